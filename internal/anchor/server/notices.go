package server

import (
	"context"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
)

var errUnnoted = api.Refuse(api.CodeNotReady, "a proof waits until over two-thirds of the stake has saved its notice; do the validators reach the anchor?")

// noted holds the validators that have saved one pending proof's notice.
type noted struct {
	of *authority.Pending
	by map[chain.Key]bool
}

// anchorProof returns once all of a checked proof's blocks are final.
func (s *service) anchorProof(ctx context.Context, proof anchor.Proof) (checkpoint remote.Checkpoint, err error) {
	ctx, cancel := context.WithTimeout(ctx, remote.PollWait)
	defer cancel()
	for anchored := false; ; {
		var seen *snapshot
		if err := s.with(func(a *authority.Authority, now chain.Time) (err error) {
			if s.faults.HoldProofs {
				return errHeld
			}
			if anchored, err = a.Announce(now, proof); err != nil {
				return proofRefusal(err)
			}
			checkpoint, seen = describe(a.Log(), now).Checkpoint, s.latest.Load()
			return s.confirm(now)
		}); err != nil || anchored {
			return checkpoint, err
		}
		if wait.ForOr(ctx, remote.PollWait, seen.stale) != nil {
			return checkpoint, errUnnoted
		}
	}
}

// noticeFor returns the notice that a node has yet to save, or nil.
func (latest *snapshot) noticeFor(h *remote.Holding) *anchor.Notice {
	if p := latest.pending; p != nil && h.Len >= p.Needs && h.Noted < p.Block.Height {
		return &p.Notice
	}
	return nil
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
		if s.noted.of != p {
			s.noted = noted{p, map[chain.Key]bool{}}
		}
		s.noted.by[h.Reader] = true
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
	if !s.start.alone && (s.noted.of != p || !set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return s.noted.by[key] }))) {
		return nil
	}
	return s.authority.Confirm(now)
}
