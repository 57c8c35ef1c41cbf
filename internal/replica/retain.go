package replica

import "harbor.example/kestrel/chain"

// retains reports whether a block must stay although RetainBytes would let it go.
// Only what an archive has yet to take stays even when the disk is short.
func (r *Replica) retains(block chain.Header) bool {
	if r.cfg.MayPrune != nil && block.Tip.Seq >= r.cfg.MayPrune() {
		return true
	}
	return r.cfg.RetainFor > 0 && !r.room.status.Shedding && r.now.Sub(r.chain.Batch(block.Tip.ID).Header.Time) < r.cfg.RetainFor
}

// FinalHeaders returns up to limit final blocks in a row. They start at a height, or at the block that kept history starts after.
func (r *Replica) FinalHeaders(from chain.Height, limit int) (headers []chain.Header) {
	for height := max(from, r.chain.Oldest().Height); height <= r.chain.Final().Height && len(headers) < limit; height++ {
		b, _ := r.chain.Block(height)
		headers = append(headers, b.Header)
	}
	return headers
}
