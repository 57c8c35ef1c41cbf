package service

import (
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
)

// notePatience is how long a notice may wait before the anchor says so.
const notePatience = 15 * time.Second

// ErrHeld refuses a proof while a simulated fault loses them.
var ErrHeld = api.Refuse(api.CodeProofsHeld, "proofs are held by a simulated fault; this one is lost")

// noted says how long one pending proof has waited for its notice to be saved.
type noted struct {
	of            *authority.Pending
	since, warned time.Time
}

// Checker checks the proof that follows all that were taken. It may run on another goroutine.
func (s *Service) Checker() (*anchor.Checker, error) {
	if err := s.mustSign(); err != nil {
		return nil, err
	}
	return s.authority.Checker(), nil
}

// ProofRefusal is what a prover is told of an error of a Checker.
func ProofRefusal(err error) error {
	if errors.Is(err, anchor.ErrWrongFork) {
		return api.Refuse(api.CodeWrongFork, "%v", err)
	}
	return api.Refuse(api.CodeBadProof, "%v", err)
}

// Prove takes a checked proof, whose last certificate is given. It is done once the group has the proof, and does not
// wait for the notice, since a prover would take the delay for a proof that is too long.
func (s *Service) Prove(proof anchor.Proof, newest *chain.Certificate, done func(remote.Checkpoint, error)) {
	refuse := func(err error) { done(remote.Checkpoint{}, err) }
	accept := last(func() { done(describe(s.authority.Log(), 0).Checkpoint, nil) })
	s.submit(refuse, func() (*command, step) {
		change, err := s.draftProof(proof)
		if err != nil {
			refuse(err)
			return nil, nil
		}
		if change == nil {
			return nil, accept
		}
		s.turn.readers.noteVotes(s.authority.Log().SetAt(newest.Header.SetCursor), newest.Signers)
		if s.state.Stage == Alone {
			return commandFor(change), func() (*command, step) { return s.goOnSigning(), accept }
		}
		return commandFor(change), accept
	})
}

func (s *Service) draftProof(proof anchor.Proof) (*authority.Change, error) {
	if err := s.mustSign(); err != nil {
		return nil, err
	}
	if s.faults().HoldProofs {
		return nil, ErrHeld
	}
	change, err := s.authority.DraftProof(s.now(), proof)
	if err != nil {
		return nil, ProofRefusal(err)
	}
	return change, nil
}

func (s *Service) isHeld(p *authority.Pending) bool { return s.faults().HoldProofs && !p.Inherited }

func (s *Service) draftFinal() *authority.Change {
	if p := s.authority.Pending(); p == nil || s.isHeld(p) {
		return nil
	}
	return s.authority.DraftFinal(s.now(), s.state.Stage == Alone)
}

// recountSavers goes through the polls that wait, once there is a new notice. Their readers may hold a higher one.
func (s *Service) recountSavers() {
	t := s.turn
	if p := s.authority.Pending(); t.noted.of != p {
		t.noted = noted{of: p, since: s.clock.Steady()}
		for key, poll := range t.readers.last {
			s.authority.CountSaver(key, poll.entries, poll.noted)
		}
	}
}

// stalled says why no proof is logged, or returns "".
func (s *Service) stalled() string {
	if s.turn == nil || !s.state.Stage.Signs() {
		return ""
	}
	p := s.turn.noted.of
	if p == nil || s.clock.since(s.turn.noted.since) < notePatience || s.isHeld(p) {
		return ""
	}
	saved, set := s.authority.NoticeSaved()
	why := fmt.Sprintf("block %d is not final until over two-thirds of the stake has saved its notice, and %d of %d has; the rest may not reach the anchor",
		p.Block.Height, saved, set.Total())
	if p.Inherited {
		why += ". The notice is from before the roll call, so no epoch ends meanwhile. If the rest is gone for good, start the anchor once with --alone"
	}
	return why
}

func (s *Service) sayWhyStalled() {
	if why := s.stalled(); why != "" && s.clock.since(s.turn.noted.warned) > time.Minute {
		s.turn.noted.warned = s.clock.Steady()
		s.log.Warn("nothing becomes final", "cause", why)
	}
}
