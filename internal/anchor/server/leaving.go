package server

import (
	"bytes"
	"io"
	"net/http"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// orLeave takes one key's leave with no token, since its signature is enough. Any other call goes on.
func (s *server) orLeave(next handler) handler {
	return func(r *http.Request) (any, error) {
		if c := credentialOf(r); c.signature != nil || c.token != "" {
			return next(r)
		}
		var leave chain.Registration
		body, err := readBody(r.Body, maxRequestBytes)
		if err != nil || decodeJSON(body, &leave) != nil || leave.Stake > 0 || len(s.cfg.verifier.Forged([]chain.Claim{leave.Claim(s.chainID)})) > 0 {
			return next(r)
		}
		if !s.latest.Load().Log().HasStake(leave.Key) { // so strangers never hold up the leader
			return nil, api.Refuse(api.CodeBadRegistration, "key %s has no stake, so it can't leave", leave.Key)
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		return s.postRegistrations(r, nil)
	}
}
