package consensus

import (
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// PingEvery is how often a validator measures the network, while it has a reason to.
	PingEvery = time.Second
	// pingAfter is longer than a round with a hostile proposer, so that those cost no pings.
	pingAfter = 3 * time.Second
)

// RoundTrips measures how long a quorum takes to answer a ping. While a quorum is honest and up,
// liars can't make that longer, and it falls again with the first answers after an outage.
type RoundTrips struct {
	latest map[chain.Key]answer
	quorum time.Duration
	stale  bool
}

type answer struct{ asked, came chain.Time }

// Wanted reports whether to ping, at a height whose proposal was due at the given time.
func (r *RoundTrips) Wanted(now, due chain.Time) bool {
	return r.quorum > usualRoundTrip || now.Sub(due) >= pingAfter
}

// Answered takes a validator's answer to the ping that was sent at asked.
func (r *RoundTrips) Answered(validator chain.Key, asked, now chain.Time) {
	if asked > now || asked <= r.latest[validator].asked {
		return
	}
	if r.latest == nil {
		r.latest = map[chain.Key]answer{}
	}
	r.latest[validator], r.stale = answer{asked, now}, true
}

// Quorum returns the round trip within which a quorum last answered, or 0 if none has.
func (r *RoundTrips) Quorum(set *chain.Set, self chain.Key) time.Duration {
	if !r.stale {
		return r.quorum
	}
	// Reached finds the highest value, so a quick answer is given a high one.
	const instant = 1 << 62
	speed := set.Reached(set.IsQuorum, func(i int) uint64 {
		key := set.At(i).Key
		if a, answered := r.latest[key]; answered || key == self {
			return instant - uint64(a.came-a.asked)
		}
		return 0
	})
	if r.quorum, r.stale = 0, false; speed > 0 {
		r.quorum = time.Duration(instant-speed) * time.Millisecond
		// Old answers would otherwise count when the next trouble begins.
		if r.quorum <= usualRoundTrip {
			clear(r.latest)
		}
	}
	return r.quorum
}
