package consensus

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// PingEvery is how often a validator measures the network, while it has a reason to.
	PingEvery = time.Second
	// pingAfter is longer than a round with a hostile proposer, so that those cost no pings.
	pingAfter = 3 * time.Second
	// pingsKept is a minute's worth. On a slower network only the long rounds help.
	pingsKept = 64
)

// RoundTrips measures how long a quorum takes to answer a ping, or a later one. While a quorum is
// honest and up, liars can only make that sooner, and it falls again with the first answers after an outage.
type RoundTrips struct {
	// open are the times of the pings that no quorum has answered, oldest first.
	open []chain.Time
	// answered has the newest ping that each validator has answered.
	answered map[chain.Key]chain.Time
	quorum   time.Duration
}

// Wanted reports whether to ping, at a height whose proposal was due at the given time.
func (r *RoundTrips) Wanted(now, due chain.Time) bool {
	return r.quorum > usualRoundTrip || now.Sub(due) >= pingAfter
}

// Pinged notes a ping that has just been sent.
func (r *RoundTrips) Pinged(now chain.Time) {
	if len(r.open) == 0 {
		r.answered = map[chain.Key]chain.Time{}
	}
	r.open = append(r.open[max(len(r.open)+1-pingsKept, 0):], now)
}

// Answered takes a validator's answer to the ping that it says was sent at asked. self needs no answer.
func (r *RoundTrips) Answered(set *chain.Set, self, validator chain.Key, asked, now chain.Time) {
	if !slices.Contains(r.open, asked) || asked <= r.answered[validator] {
		return
	}
	r.answered[validator], r.answered[self] = asked, r.open[len(r.open)-1]
	newest := chain.Time(set.Reached(set.IsQuorum, func(i int) uint64 { return uint64(r.answered[set.At(i).Key]) }))
	if at := slices.Index(r.open, newest); at >= 0 {
		r.open, r.quorum = r.open[at+1:], now.Sub(newest)
	}
}

// Quorum returns the round trip within which a quorum last answered, or 0 if none has.
func (r *RoundTrips) Quorum() time.Duration { return r.quorum }
