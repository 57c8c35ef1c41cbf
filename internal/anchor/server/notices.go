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

// noted says how long one pending proof has waited for its notice to be saved.
type noted struct {
	of            *authority.Pending
	since, warned time.Time
}

// notes returns that of the proof that is pending now.
func (s *service) notes() *noted {
	if p := s.authority.Pending(); s.noted.of != p {
		s.noted = noted{of: p, since: time.Now()}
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
	notes := s.notes()
	if notes.of == nil || !s.start.over || time.Since(notes.since) < notePatience || (s.faults.HoldProofs && !notes.of.Inherited) {
		return ""
	}
	saved, set := s.authority.NoticeSaved()
	why := fmt.Sprintf("block %d is not final until over two-thirds of the stake has saved its notice, and %d of %d has; the rest may not reach the anchor",
		notes.of.Block.Height, saved, set.Total())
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

// noticeFor returns the notice that a node has yet to save once it has so many entries, or nil, and how much longer its simulated lag hides one.
func (latest *snapshot) noticeFor(h *remote.Holding, entries uint64, now chain.Time) (_ *anchor.Notice, hidden time.Duration) {
	p, lag := latest.pending, latest.faults.Lag[h.Reader]
	if p == nil || entries < p.Needs || p.IsSavedBy(h.Len, h.Noted) {
		return nil, remote.MaxWait
	}
	if hidden = min(p.Time.Add(lag).Sub(now), lag); hidden > 0 {
		return nil, hidden
	}
	return &p.Notice, 0
}

// countNote takes a signed holding.
func (s *service) countNote(latest *snapshot, h *remote.Holding) {
	if p := latest.pending; p == nil || !p.IsSavedBy(h.Len, h.Noted) || !latest.signers.Has(h.Reader) {
		return
	}
	_ = s.with(func(a *authority.Authority, now chain.Time) error { // a failure stops the server
		a.CountSaver(h.Reader, h.Len, h.Noted)
		return s.confirm(now)
	})
}

func (s *service) confirm(now chain.Time) error {
	if p := s.notes().of; p == nil || (s.faults.HoldProofs && !p.Inherited) {
		return nil
	}
	return s.authority.Confirm(now, s.start.alone)
}
