package server

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/keys"
)

// A registry is the log as a member's gate sees it.
type registry struct{ *server }

var errLogMayBeOld = errors.New("this member has yet to vote in a group that signs")

// Revoked is sure once the member has its vote, which it gets only with the whole log.
func (r registry) Revoked(ctx context.Context) (marks []chain.Hash, err error) {
	votes := r.group.Status().Waiting == ""
	err = r.with(ctx, func(s *service.Service) error {
		var isSigning bool
		if marks, isSigning = s.Desk().RevokedAPIKeys(); !votes || !isSigning {
			return errLogMayBeOld
		}
		return nil
	})
	return marks, err
}

// bringsLog picks the calls by which nodes answer a roll call, for which they may need their keys. None of them reads the log.
func (s *server) bringsLog(r *http.Request) bool {
	reign := s.reign.Load()
	if isLed := reign.Leader != (group.Seat{}); isLed && (!reign.Role.Votes() || s.latest.Load().Stage.Signs()) {
		return false // it only has to catch up
	}
	if r.URL.Path == "/v1/log" {
		return s.isSigned(new(readHolding(&query{request: r})))
	}
	return r.URL.Path == statusPath || r.URL.Path == remote.RosterPath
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
