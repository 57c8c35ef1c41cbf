package replica

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// longSeen is longer than an honest proposer's view of the anchor lags.
	longSeen = 5 * time.Second
	// Liars can make a voter and a proposer disagree on what a quorum has seen,
	// so only the first rounds insist.
	insistRounds = 3
)

// seenRegistrations is the first sighting of a quorum having read past the head's cursor.
type seenRegistrations struct {
	cursor uint64
	at     chain.Time
}

// quorumSeen returns how many registrations a block can include without waiting for slow readers.
func (r *Replica) quorumSeen() uint64 {
	own := r.anchor.Registrations()
	if own == r.head.Cursor {
		return own
	}
	seen := r.reachedBy(r.height.set.IsQuorum, own, func(s *wire.Status) uint64 { return s.Registrations })
	return max(min(seen, own), r.head.Cursor)
}

func (r *Replica) markSeenRegistrations() {
	if r.seen.cursor <= r.head.Cursor {
		r.seen = seenRegistrations{cursor: r.quorumSeen(), at: r.now}
	}
}

func (r *Replica) omitsRegistrations(block chain.Header, round chain.Round) bool {
	return round < insistRounds && block.Cursor < r.seen.cursor && r.now.Sub(r.seen.at) > longSeen
}

// deadlineNear reports whether the registration at cursor is due within half an epoch.
func (r *Replica) deadlineNear(cursor uint64) bool {
	return cursor < r.anchor.Registrations() && r.anchor.Deadline(cursor).Sub(r.now) < r.cfg.Genesis.Epoch/2
}
