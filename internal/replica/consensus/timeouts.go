package consensus

import (
	"math/bits"
	"time"

	"harbor.example/kestrel/chain"
)

// These count from the start of a round, so nothing that a proposer or a voter does can add them up.
const (
	// laggingBy lets a status that is one hop stale be corrected.
	laggingBy = 400 * time.Millisecond
	// locksBy is two hops. Within one, every honest validator has given up the round before, and
	// within another, its lock has reached the proposer.
	locksBy     = 350 * time.Millisecond
	proposalBy  = time.Second
	batchBy     = 1600 * time.Millisecond
	prevotesBy  = 1850 * time.Millisecond
	precommitBy = 2100 * time.Millisecond
)

const (
	// stragglers is the least wait after a quorum has voted, however late in the round that is.
	stragglers = 200 * time.Millisecond
	// checkingAtMost is long because only this node's own cores are being waited
	// for. Giving up would throw their work away just when they are short.
	checkingAtMost = 8 * time.Second
	// usualRoundTrip is the longest that the times above allow for.
	usualRoundTrip = 300 * time.Millisecond
)

// stretch fits a wait to a round and to the network.
//
// Every eighth round is longer, by the ruler sequence 2, 3, 2, 4, 2, 3, 2, 5, ... So some round is long
// enough for any network, yet most rounds stay short however many an outage has used up. Liars can't
// make the measured round trip longer than it is, and all waits grow with that at once.
func stretch(base time.Duration, round chain.Round, roundTrip time.Duration) time.Duration {
	base = base / time.Millisecond * (max(roundTrip, usualRoundTrip) / (usualRoundTrip / time.Millisecond))
	return base * time.Duration(rulerMark(round))
}

func rulerMark(round chain.Round) int { return max(bits.TrailingZeros64(uint64(round)+1)-1, 1) }
