package replica

func (r *Replica) snapshot() {
	r.ledger.finalizing = true
	var limit uint64
	r.run(Final, "write a snapshot", func() error {
		err := r.cfg.Books.Snapshot()
		limit = r.cfg.Books.PruneLimit(r.cfg.RetainBytes)
		return err
	}, func() {
		r.ledger.finalizing = false
		r.prune(limit)
	})
}

// prune forgets history up to a batch, unless a carry or fallback may still need orphans among it.
func (r *Replica) prune(limit uint64) {
	through := r.oldest
	for b := r.blocks[through.Height+1]; b != nil && b.header.Tip.Seq < limit; b = r.blocks[through.Height+1] {
		through = b.header
	}
	if through == r.oldest || len(r.orphans) > 0 {
		return
	}
	r.oldest = through
	r.cfg.Observer.Pruned(through)
	firstSegment := ^uint32(0)
	for height, b := range r.blocks {
		if height < through.Height {
			delete(r.blocks, height)
		} else if b.ref.Segment > 0 {
			firstSegment = min(firstSegment, b.ref.Segment)
		}
	}
	for id, b := range r.batches {
		if b.header.Seq < through.Tip.Seq {
			delete(r.batches, id)
		}
	}
	r.supply = supply{}
	r.run(Final, "prune batches", func() error { return r.cfg.Books.Prune(through.Tip.Seq) }, nil)
	if firstSegment != ^uint32(0) {
		r.run(Durable, "prune blocks", func() error { return r.blockLog.DropBefore(firstSegment) }, nil)
	}
}
