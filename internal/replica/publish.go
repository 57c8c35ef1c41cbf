package replica

import (
	"fmt"

	"harbor.example/kestrel/chain"
)

// publish announces each committed block once it and its batches are on disk.
func (r *Replica) publish() {
	for !r.catchUp.Installing() && r.published.Height < r.head.Height && r.publishNext() {
	}
}

func (r *Replica) publishNext() bool {
	next := r.blocks[r.published.Height+1]
	if next == nil || !next.saved || !r.holds(next.header.Tip) {
		return false
	}
	path, found := r.between(r.published.Tip, next.header.Tip)
	if found != linked || next.header.Parent != r.published.Hash() {
		r.fail(fmt.Errorf("block %d does not follow block %d: a quorum is faulty, or this node's data is damaged",
			next.header.Height, r.published.Height))
		return false
	}
	added := make([]chain.BatchHeader, len(path))
	var payments uint64
	for i, ref := range path {
		b := r.batches[ref.ID]
		added[i], b.published = b.header, true
		payments += uint64(b.header.Count)
	}
	next.payments = r.blocks[r.published.Height].payments + payments
	r.counters.Blocks++
	r.counters.Payments += payments
	r.published = next.header
	r.cfg.Observer.Committed(next.header, added)
	return true
}

// unpublish takes back the blocks above the checkpoint.
func (r *Replica) unpublish(checkpoint chain.Header) {
	path, _ := r.between(checkpoint.Tip, r.published.Tip)
	for _, ref := range path {
		r.batches[ref.ID].published = false
	}
	r.published = checkpoint
}

// rebase starts history at an anchored block whose state the books hold.
func (r *Replica) rebase(base chain.Header) {
	for height := range r.blocks {
		if height < base.Height {
			delete(r.blocks, height)
		}
	}
	if r.blocks[base.Height] == nil {
		r.blocks[base.Height] = &block{header: base}
	}
	if header, ok := r.cfg.Books.BatchHeader(base.Tip.ID); ok {
		r.batches[base.Tip.ID] = &batch{header: header, state: stored, published: true}
	}
	r.oldest, r.published, r.final = base, base, base
	r.ledger.at = chain.BatchRef{}
	r.catchUp.Retrace()
	r.carryChanged()
	r.cfg.Observer.Rebased(base)
}
