package server

import (
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
)

// notePatience is how long a notice may wait before the anchor says so.
const notePatience = 15 * time.Second

// noted holds the validators that have saved one pending proof's notice.
type noted struct {
	of            *authority.Pending
	by            map[chain.Key]bool
	since, warned time.Time
}

// notes returns those of the proof that is pending now.
func (s *service) notes() *noted {
	if p := s.authority.Pending(); s.noted.of != p {
		s.noted = noted{of: p, by: map[chain.Key]bool{}, since: time.Now()}
	}
	return &s.noted
}

// takeProof does not wait for the notice, since a prover would take the delay for a proof that is too long.
func (s *service) takeProof(proof anchor.Proof, last *chain.Certificate) (checkpoint remote.Checkpoint, err error) {
	err = s.with(func(a *authority.Authority, now chain.Time) error {
		if s.faults.HoldProofs {
			return errHeld
		}
		isNews, err := a.Take(now, proof)
		if err != nil {
			return proofRefusal(err)
		}
		if isNews {
			s.readers.noteVotes(a.Log().SetAt(last.Header.SetCursor), last.Signers)
		}
		err = s.confirm(now)
		checkpoint = describe(a.Log(), now).Checkpoint
		return err
	})
	return checkpoint, err
}

// stalled says why no proof is logged, or returns "".
func (s *service) stalled() string {
	notes, log := s.notes(), s.authority.Log()
	if notes.of == nil || !s.start.over || time.Since(notes.since) < notePatience || (s.faults.HoldProofs && !notes.of.Inherited) {
		return ""
	}
	set := log.SetAt(log.Required())
	why := fmt.Sprintf("block %d is not final until over two-thirds of the stake has saved its notice, and %d of %d has; the rest may not reach the anchor",
		notes.of.Block.Height, set.StakeOf(notes.has), set.Total())
	if notes.of.Inherited {
		why += ". The notice is from before this start, so no epoch ends meanwhile. If the rest is gone for good, start the anchor once with --alone"
	}
	return why
}

func (s *service) sayWhyStalled() {
	if why := s.stalled(); why != "" && time.Since(s.noted.warned) > time.Minute {
		s.noted.warned = time.Now()
		s.log.Warn("nothing becomes final", "cause", why)
	}
}

func (n *noted) has(key chain.Key) bool { return n.by[key] }

// noticeFor returns the notice that a node has yet to save once it has so many entries, or nil, and how much longer its simulated lag hides one.
func (latest *snapshot) noticeFor(h *remote.Holding, entries uint64, now chain.Time) (_ *anchor.Notice, hidden time.Duration) {
	p, lag := latest.pending, latest.faults.Lag[h.Reader]
	if p == nil || entries < p.Needs || (h.Len >= p.Needs && h.Noted >= p.Block.Height) {
		return nil, remote.MaxWait
	}
	if hidden = min(p.Time.Add(lag).Sub(now), lag); hidden > 0 {
		return nil, hidden
	}
	return &p.Notice, 0
}

// countNote takes a signed holding. One with enough entries is of the pending block's fork, so a higher notice will do too.
func (s *service) countNote(latest *snapshot, h *remote.Holding) {
	p := latest.pending
	if p == nil || h.Len < p.Needs || h.Noted < p.Block.Height || !latest.signers.Has(h.Reader) {
		return
	}
	_ = s.with(func(a *authority.Authority, now chain.Time) error { // a failure stops the server
		if a.Pending() != p {
			return nil
		}
		s.notes().by[h.Reader] = true
		return s.confirm(now)
	})
}

// confirm anchors the pending proof once a quorum has its notice. That is a quorum of the set which a roll call would go by.
func (s *service) confirm(now chain.Time) error {
	p, log := s.authority.Pending(), s.authority.Log()
	if p == nil || (s.faults.HoldProofs && !p.Inherited) {
		return nil
	}
	set := log.SetAt(log.Required())
	if !s.start.alone && !set.IsQuorum(set.StakeOf(s.notes().has)) {
		return nil
	}
	return s.authority.Confirm(now, p)
}
