package replica

import (
	"math"
	"time"

	"harbor.example/kestrel/chain"
)

// collectFor is how long a block stays once it is final, so that the clients who wait for that can fetch their proofs.
// After an outage of the provers, more can become final at once than the node retains.
const collectFor = 3 * time.Second

// newlyFinal lists the steps of the anchored state that are under collectFor old, oldest first.
type newlyFinal []finalStep

type finalStep struct {
	first chain.Height
	at    chain.Time
}

func (n newlyFinal) asOf(now chain.Time) newlyFinal {
	for len(n) > 0 && now.Sub(n[0].at) >= collectFor {
		n = n[1:]
	}
	return n
}

// retains reports whether a block must stay although RetainBytes would let it go.
// Only what an archive has yet to take stays even when the disk is short.
func (r *Replica) retains(block chain.Header) bool {
	if block.Tip.Seq >= r.mayPrune() {
		return true
	}
	if r.room.status.Shedding {
		return false
	}
	if steps := r.ledger.newlyFinal.asOf(r.now); len(steps) > 0 && block.Height >= steps[0].first {
		return true
	}
	return r.cfg.RetainFor > 0 && r.now.Sub(r.chain.Batch(block.Tip.ID).Header.Time) < r.cfg.RetainFor
}

func (r *Replica) mayPrune() uint64 {
	if r.cfg.MayPrune == nil {
		return math.MaxUint64
	}
	return r.cfg.MayPrune()
}

// FinalHeaders returns up to limit final blocks in a row. They start at a height, or at the block that kept history starts after.
func (r *Replica) FinalHeaders(from chain.Height, limit int) (headers []chain.Header) {
	for height := max(from, r.chain.Oldest().Height); height <= r.chain.Final().Height && len(headers) < limit; height++ {
		b, _ := r.chain.Block(height)
		headers = append(headers, b.Header)
	}
	return headers
}
