package server

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/keys"
)

// A registry is the log as a member's gate sees it.
type registry struct{ *server }

// Revoked goes by whatever log the member has, since nodes need their keys to bring a restored anchor the rest.
func (r registry) Revoked(ctx context.Context) (marks []chain.Hash, err error) {
	err = r.with(ctx, func(s *service.Service) error {
		marks = s.Desk().RevokedAPIKeys()
		return nil
	})
	return marks, err
}

// Revoke takes the way that a node's request to this member would.
func (r registry) Revoke(ctx context.Context, mark chain.Hash) error {
	request, reign := r.latest.Load().RequestRevocation(mark), r.reign.Load()
	if reign.leads() {
		checked, err := authority.CheckRequest(r.chainID, keys.Verifier{}, request)
		if err != nil {
			return err
		}
		return r.run(ctx, func(s *service.Service, done func(error)) { s.Desk().Request(checked, done) })
	}
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, reign.Leader.URL+"/v1/requests", bytes.NewReader(body))
	if err != nil {
		return err
	}
	answer, err := r.forwarder.RoundTrip(post)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return errors.New("the leader answered " + answer.Status)
	}
	return nil
}
