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

const (
	// notePatience is how long a notice may wait before the anchor says so.
	notePatience = 15 * time.Second
	// noticesApart bounds how fast the log grows when there is no least time between blocks.
	noticesApart = 100 * time.Millisecond
	// noticesAhead may come sooner than that, so that a block which is a little early does not wait.
	noticesAhead = 3
)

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
	return s.authority.Proofs.Checker(), nil
}

// ProofRefusal is what a prover is told of an error of a Checker.
func ProofRefusal(err error) error {
	if errors.Is(err, anchor.ErrClosed) {
		return anchor.ErrClosed
	}
	if errors.Is(err, anchor.ErrWrongFork) {
		return api.Refuse(api.CodeWrongFork, "%v", err)
	}
	return errors.Join(api.Refuse(api.CodeBadProof, "%v", err), err)
}

// Prove takes a checked proof, whose last certificate is given. It does not wait for the notice, since a prover would
// take the delay for a proof that is too long. Only the end of an epoch must come first.
func (s *Service) Prove(proof anchor.Proof, newest *chain.Certificate, done func(remote.Checkpoint, error)) {
	answer := func(err error) { done(describe(s.authority.Log(), 0).Checkpoint, err) }
	if s.state.Stage == Signing && !s.authority.EpochIsDue(s.now()) {
		if err := s.takeProof(proof, newest); err != nil {
			answer(err)
			return
		}
		s.advance()
		s.Fresh(answer) // the notice is out already, but a leader that is cut off must send the prover on to the next
		return
	}
	s.submit(answer, func() (*command, step) {
		if err := s.takeProof(proof, newest); err != nil {
			return nil, last(func() { answer(err) })
		}
		return nil, s.afterAllDue(last(func() { answer(nil) }))
	})
}

// afterAllDue lets an anchor that signs alone answer with the proof already logged.
func (s *Service) afterAllDue(then step) step {
	return func() (*command, step) {
		if c := s.due(); c != nil {
			return c, s.afterAllDue(then)
		}
		return nil, then
	}
}

func (s *Service) takeProof(proof anchor.Proof, newest *chain.Certificate) error {
	if err := s.mustSign(); err != nil {
		return err
	}
	if s.faults().HoldProofs {
		return ErrHeld
	}
	isNews, err := s.authority.Proofs.AddProof(proof)
	if err != nil {
		return ProofRefusal(err)
	}
	if isNews {
		s.log.Debug("proof taken", "height", newest.Header.Height)
		s.turn.readers.noteVotes(s.authority.Log().SetAt(newest.Header.SetCursor), newest.Signers)
	}
	return nil
}

// signPlain needs no command, so it also runs while one is in flight, unless that may be the end of the epoch.
func (s *Service) signPlain() {
	t, now := s.turn, s.now()
	if !s.state.Stage.Signs() || (t.inFlight != nil && s.authority.EpochIsDue(now)) {
		return
	}
	if (s.untilNextNotice() <= 0 || s.state.Stage == Alone) && s.authority.Proofs.SignPlain(now) {
		t.nextNotice = s.clock.Steady().Add(noticesApart + min(max(s.untilNextNotice(), -noticesAhead*noticesApart), 0))
	}
	s.recountSavers()
}

func (s *Service) untilNextNotice() time.Duration {
	return s.turn.nextNotice.Sub(s.clock.Steady())
}

func (s *Service) isHeld(p *authority.Pending) bool { return s.faults().HoldProofs && !p.Inherited }

// refusalBehind refuses while a notice from before the roll call waits, since a restore may have lost its block's entry.
func refusalBehind(p *authority.Pending) error {
	if p == nil || !p.Inherited {
		return nil
	}
	return retrySoon(fmt.Sprintf("block %d may be final already, and the anchor is waiting for over two-thirds of the stake to save its notice again", p.Block.Height))
}

func (s *Service) draftFinal() *authority.Change {
	if p := s.authority.Proofs.Pending(); p == nil || s.isHeld(p) || s.turn.proofsYield || s.lacksWitnesses() {
		return nil
	}
	return s.authority.Proofs.DraftFinal(s.now(), s.state.Stage == Alone)
}

// recountSavers goes through the polls that wait, once there is a new notice. Their readers may hold a higher one.
func (s *Service) recountSavers() {
	t := s.turn
	if p := s.authority.Proofs.Pending(); t.noted.of != p {
		t.noted = noted{of: p, since: s.clock.Steady()}
		for key, poll := range t.readers.last {
			s.authority.Proofs.CountSaver(key, poll.saved)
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
	saved, set := s.authority.Proofs.NoticeSaved(p)
	if set.IsQuorum(saved) && s.lacksWitnesses() {
		return fmt.Sprintf("block %d is not final until more of the validators that voted before the rescue have saved that", p.Block.Height)
	}
	why := fmt.Sprintf("block %d is not final until over two-thirds of the stake has saved its notice, and %d of %d has; the rest may not reach the anchor",
		p.Block.Height, saved, set.Total())
	if p.Inherited {
		why += ". The notice is from before the roll call, so no epoch ends meanwhile. If the rest is gone for good, restart the anchor, or any one member, once with --alone"
	}
	return why
}

func (s *Service) sayWhyStalled() {
	if why := s.stalled(); why != "" && s.clock.since(s.turn.noted.warned) > time.Minute {
		s.turn.noted.warned = s.clock.Steady()
		s.log.Warn("nothing becomes final", "cause", why)
	}
}
