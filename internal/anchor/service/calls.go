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

// A Desk takes the calls of operators, wallets and nodes that ask for an entry, or for what the log says. It queues each as a task of the turn.
type Desk struct{ *Service }

// Desk returns those calls.
func (s *Service) Desk() *Desk { return &Desk{s} }

// A request is a node's, and waits for the next command.
type request struct {
	authority.Request
	done func(error)
}

// Request acts on a node's request, which has no answer but what the log then shows. Those that come while a command
// is in flight share the next, as when all the validators start at once.
func (d *Desk) Request(r authority.Request, done func(error)) {
	if err := d.mustSign(); err != nil {
		done(err)
		return
	}
	d.turn.requests = append(d.turn.requests, request{r, done})
	var taken []request
	tell := func(err error) {
		for _, r := range taken {
			r.done(err)
		}
	}
	d.submit(tell, func() (*command, step) {
		taken, d.turn.requests = d.turn.requests, nil
		if err := d.mustSign(); err != nil {
			tell(err)
			return nil, nil
		}
		all := make([]authority.Request, len(taken))
		for i := range taken {
			all[i] = taken[i].Request
		}
		change := d.authority.Requests.DraftFor(d.now(), all...)
		return commandFor(change), last(func() {
			if change != nil && change.OpensFork() {
				d.log.Warn("posted a renewal: over a third of the stake says that records that it can't trust, or lost data, have stopped the chain", "fork", d.authority.Log().Fork())
			}
			tell(nil)
		})
	})
}

// Remove takes a key's stake, and bars it for good.
func (d *Desk) Remove(key chain.Key, done func(remote.Posted, error)) {
	refuse := func(err error) { done(remote.Posted{}, err) }
	d.submit(refuse, func() (*command, step) {
		if err := d.mustTakeToken(); err != nil {
			refuse(err)
			return nil, nil
		}
		seq := d.authority.Log().Registrations()
		change, err := d.authority.Stakes.DraftRemoval(d.now(), key)
		if err != nil {
			return d.onceFresh(refuse, func() { refuse(asRefusal(err)) })
		}
		return commandFor(change), last(func() {
			d.log.Warn("the operator removed a key", "key", key, "registration", seq)
			done(place(d.authority.Log(), seq), nil)
		})
	})
}

// SetFaults replaces the simulated faults. A new group keeps only the lags.
func (d *Desk) SetFaults(faults *remote.Faults, done func(error)) {
	d.submit(done, func() (*command, step) {
		if d.seating.token().RevokedBy(d.authority.Log()) {
			done(ErrRevoked)
			return nil, nil
		}
		return &command{Change: d.authority.Draft(d.now()), Faults: faults}, last(func() {
			d.log.Info("simulated faults replaced", "hold_proofs", faults.HoldProofs, "lagged_readers", len(faults.Lag))
			done(nil)
		})
	})
}

var noFaults = new(remote.Faults)

func (m *member) faults() *remote.Faults {
	if m.state.Faults == nil {
		return noFaults
	}
	return m.state.Faults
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
