package replica

import (
	"math"

	"harbor.example/kestrel/chain"
)

// retains reports whether a block must stay although RetainBytes would let it go.
// Only what an archive has yet to take stays even when the disk is short.
func (r *Replica) retains(block chain.Header) bool {
	if block.Tip.Seq >= r.mayPrune() {
		return true
	}
	return r.cfg.RetainFor > 0 && !r.room.status.Shedding && r.now.Sub(r.chain.Batch(block.Tip.ID).Header.Time) < r.cfg.RetainFor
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
