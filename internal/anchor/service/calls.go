package service

import (
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/reclog"
)

// A request is a node's, and waits for the next command.
type request struct {
	authority.Request
	done func(error)
}

// Request acts on a node's request, which has no answer but what the log then shows. Those that come while a command
// is in flight share the next, as when all the validators start at once.
func (s *Service) Request(r authority.Request, done func(error)) {
	if err := s.mustSign(); err != nil {
		done(err)
		return
	}
	s.turn.requests = append(s.turn.requests, request{r, done})
	var taken []request
	tell := func(err error) {
		for _, r := range taken {
			r.done(err)
		}
	}
	s.submit(tell, func() (*command, step) {
		taken, s.turn.requests = s.turn.requests, nil
		if err := s.mustSign(); err != nil {
			tell(err)
			return nil, nil
		}
		all := make([]authority.Request, len(taken))
		for i := range taken {
			all[i] = taken[i].Request
		}
		change := s.authority.Requests.DraftFor(s.now(), all...)
		return commandFor(change), last(func() {
			if change != nil && change.OpensFork() {
				s.log.Warn("posted a renewal: over a third of the stake says that records that it can't trust, or lost data, have stopped the chain", "fork", s.authority.Log().Fork())
			}
			tell(nil)
		})
	})
}

// Remove takes a key's stake, and bars it for good.
func (s *Service) Remove(key chain.Key, done func(remote.Posted, error)) {
	refuse := func(err error) { done(remote.Posted{}, err) }
	s.submit(refuse, func() (*command, step) {
		if err := s.mustTakeToken(); err != nil {
			refuse(err)
			return nil, nil
		}
		seq := s.authority.Log().Registrations()
		change, err := s.authority.Stakes.DraftRemoval(s.now(), key)
		if err != nil {
			return s.onceFresh(refuse, func() { refuse(asRefusal(err)) })
		}
		return commandFor(change), last(func() {
			s.log.Warn("the operator removed a key", "key", key, "registration", seq)
			done(place(s.authority.Log(), seq), nil)
		})
	})
}

// SetFaults replaces the simulated faults. A new group keeps only the lags.
func (s *Service) SetFaults(faults *remote.Faults, done func(error)) {
	s.submit(done, func() (*command, step) {
		if s.token().RevokedBy(s.authority.Log()) {
			done(ErrRevoked)
			return nil, nil
		}
		return &command{Change: s.authority.Draft(s.now()), Faults: faults}, last(func() {
			s.log.Info("simulated faults replaced", "hold_proofs", faults.HoldProofs, "lagged_readers", len(faults.Lag))
			done(nil)
		})
	})
}

var noFaults = new(remote.Faults)

func (s *Service) faults() *remote.Faults {
	if s.state.Faults == nil {
		return noFaults
	}
	return s.state.Faults
}

// Idle calls done once the leader has done all that is due, or at once if this member does not lead.
func (s *Service) Idle(done func()) { s.submit(func(error) { done() }, last(done)) }

// asRefusal is what the sender of a registration is told.
func asRefusal(err error) *api.Error {
	switch {
	case errors.Is(err, anchor.ErrClosed):
		return anchor.ErrClosed
	case errors.Is(err, authority.ErrNonce):
		return api.Refuse(api.CodeWrongNonce, "%v", err)
	case errors.Is(err, reclog.ErrDamaged):
		return api.Refuse(api.CodeInternal, "%v", err)
	}
	return api.Refuse(api.CodeBadRegistration, "%v", err)
}
