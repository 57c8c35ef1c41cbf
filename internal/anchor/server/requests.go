package server

import (
	"math"
	"net/http"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/keys"
)

const maxRequestBytes = 1 << 10

func (s *server) postRequest(r *http.Request) (any, error) {
	var request anchor.Request
	if err := readJSON(r, maxRequestBytes, "request", &request); err != nil {
		return nil, err
	}
	if s.checks.Enter(r.Context(), intake.ClientOf(r).Source) != nil {
		return nil, errStopping
	}
	defer s.checks.Leave()
	checked, err := authority.CheckRequest(s.chainID, keys.Verifier{}, request)
	if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "%v", err)
	}
	return struct{}{}, s.with(func(a *authority.Authority, now chain.Time) error {
		read := a.Log().Len()
		err := a.Consider(now, checked)
		if slices.ContainsFunc(a.Log().Entries(read, math.MaxInt), func(e anchor.Entry) bool { return e.Renewal }) {
			s.log.Warn("posted a renewal: over a third of the stake says that records that it can't trust, or lost data, have stopped the chain", "fork", a.Log().Fork())
		}
		return err
	})
}
