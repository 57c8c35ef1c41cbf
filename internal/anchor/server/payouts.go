package server

import (
	"errors"
	"io"
	"net/http"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/tx"
)

func (s *server) getPayouts(r *http.Request) (any, error) {
	q := query{request: r}
	limit := min(q.number("limit", maxMovements), maxMovements)
	if q.err != nil {
		return nil, q.err
	}
	return lookUp(r.Context(), s.shared, func(d *service.Desk) (api.Payouts, error) { return d.Payouts(r.URL.Query().Get("after"), limit) })
}

// postPayout takes a body as large as a page of the log, since a claim has all of an account's holds.
func (s *server) postPayout(r *http.Request) (any, error) {
	log := s.latest.Load().Log()
	if log.Closing() == nil {
		return nil, authority.ErrOpen
	}
	body := s.uploads.quota.Meter(intake.ClientOf(r), r.Body)
	defer body.Release()
	r.Body = io.NopCloser(body)
	claim := new(tx.Claim)
	if err := readJSON(r, remote.MaxPageBytes, "claim", claim); err != nil {
		return nil, err
	}
	checked, err := s.claims.Check(log, s.cfg.verifier, claim)
	if errors.Is(err, authority.ErrMorePages) {
		return api.PaidOut{More: true}, nil
	} else if err != nil {
		return nil, err
	}
	return call(r.Context(), s.shared, func(s *service.Service, done func(api.PaidOut, error)) { s.Desk().PayOut(checked, done) })
}
