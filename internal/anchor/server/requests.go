package server

import (
	"net/http"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/keys"
)

const maxRequestBytes = 1 << 10

func (s *server) postRequest(r *http.Request) (any, error) {
	var request anchor.Request
	if err := readJSON(r, maxRequestBytes, "request", &request); err != nil {
		return nil, err
	}
	checked, err := authority.CheckRequest(s.chainID, keys.Verifier{}, request)
	if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "%v", err)
	}
	return struct{}{}, s.with(func(a *authority.Authority, now chain.Time) error {
		posted := a.Log().Registrations()
		err := a.Consider(now, checked)
		if a.Log().Registrations() > posted {
			s.log.Warn("posted a renewal: over a third of the stake says that lost signing records have stopped the chain", "registration", posted)
		}
		return err
	})
}
