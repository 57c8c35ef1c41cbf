package consensus

import (
	"math/bits"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	proposeTimeout = time.Second
	voteTimeout    = 500 * time.Millisecond
	// laggingTimeout lets a status that is one hop stale be corrected.
	laggingTimeout = 400 * time.Millisecond
	arriveTimeout  = 1500 * time.Millisecond
	// checkTimeout is long because only this node's own cores are being waited
	// for. Giving up would throw their work away just when they are short.
	checkTimeout = 8 * time.Second
)

func extraTime(v Verdict) time.Duration {
	switch v {
	case Arriving:
		return arriveTimeout
	case Checking:
		return checkTimeout
	}
	return 0
}

// stretch grows a timeout by the ruler sequence 0, 1, 0, 2, 0, 1, 0, 3, ... of
// half steps. Some round is long enough for any network, yet most rounds stay
// short however many an outage has used up.
func stretch(base time.Duration, round chain.Round) time.Duration {
	return base + base/2*time.Duration(bits.TrailingZeros64(uint64(round)+1))
}
