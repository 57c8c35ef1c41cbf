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

// A notary paces the leader's notices, logs their proofs, and says when that stalls.
type notary struct {
	*member
	noted noted
	// nextNotice is the earliest that another plain notice may be signed.
	nextNotice time.Time
}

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
func (n *notary) signPlain() {
	now := n.now()
	if !n.state.Stage.Signs() || (n.turn.inFlight != nil && n.authority.EpochIsDue(now)) {
		return
	}
	if (n.untilNextNotice() <= 0 || n.state.Stage == Alone) && n.authority.Proofs.SignPlain(now) {
		n.nextNotice = n.clock.Steady().Add(noticesApart + min(max(n.untilNextNotice(), -noticesAhead*noticesApart), 0))
	}
	n.recountSavers()
}

func (n *notary) untilNextNotice() time.Duration {
	return n.nextNotice.Sub(n.clock.Steady())
}

func (n *notary) isHeld(p *authority.Pending) bool { return n.faults().HoldProofs && !p.Inherited }

// refusalBehind refuses while a notice from before the roll call waits, since a restore may have lost its block's entry.
func refusalBehind(p *authority.Pending) error {
	if p == nil || !p.Inherited {
		return nil
	}
	return retrySoon(fmt.Sprintf("block %d may be final already, and the anchor is waiting for over two-thirds of the stake to save its notice again", p.Block.Height))
}

func (n *notary) draftFinal() *authority.Change {
	if p := n.authority.Proofs.Pending(); p == nil || n.isHeld(p) || n.turn.proofsYield || n.turn.suspending.lacksWitnesses() {
		return nil
	}
	return n.authority.Proofs.DraftFinal(n.now(), n.state.Stage == Alone)
}

// recountSavers goes through the polls that wait, once there is a new notice. Their readers may hold a higher one.
func (n *notary) recountSavers() {
	if p := n.authority.Proofs.Pending(); n.noted.of != p {
		n.noted = noted{of: p, since: n.clock.Steady()}
		for key, poll := range n.turn.readers.last {
			n.authority.Proofs.CountSaver(key, poll.saved)
		}
	}
}

// stalled says why no proof is logged, or returns "".
func (m *member) stalled() string {
	if m.turn == nil || !m.state.Stage.Signs() {
		return ""
	}
	p := m.turn.notary.noted.of
	if p == nil || m.clock.since(m.turn.notary.noted.since) < notePatience || m.turn.notary.isHeld(p) {
		return ""
	}
	saved, set := m.authority.Proofs.NoticeSaved(p)
	if set.IsQuorum(saved) && m.turn.suspending.lacksWitnesses() {
		return fmt.Sprintf("block %d is not final until more of the validators that voted before the rescue have saved that", p.Block.Height)
	}
	why := fmt.Sprintf("block %d is not final until over two-thirds of the stake has saved its notice, and %d of %d has; the rest may not reach the anchor",
		p.Block.Height, saved, set.Total())
	if p.Inherited {
		why += ". The notice is from before the roll call, so no epoch ends meanwhile. If the rest is gone for good, restart the anchor, or any one member, once with --alone"
	}
	return why
}

func (n *notary) sayWhyStalled() {
	if why := n.stalled(); why != "" && n.clock.since(n.noted.warned) > time.Minute {
		n.noted.warned = n.clock.Steady()
		n.log.Warn("nothing becomes final", "cause", why)
	}
}
