package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// Rebased implements replica.Observer.
func (h *History) Rebased(base chain.Header) {
	tip, _ := h.store.BatchHeader(base.Tip.ID)
	h.inbox.post(func() error {
		h.update(func() {
			h.line.discardAbove(max(base.Height, h.line.base))
			h.line.final = min(h.line.final, h.line.height())
			h.line.startAt(&base, tip.Time)
			h.events.breakOff()
		})
		return h.dropRuns()
	})
}

// Kept implements replica.Observer.
func (h *History) Kept(header chain.Header, added []chain.BatchHeader) {
	added = slices.Clone(added)
	h.inbox.post(func() error {
		for i := range added {
			b, err := h.record(&added[i])
			if err != nil {
				return err
			}
			h.update(func() {
				h.line.place(b, &header)
				h.line.earlier = append(h.line.earlier, b)
			})
		}
		return nil
	})
}

// Pruned implements replica.Observer.
func (h *History) Pruned(through chain.Header) {
	h.inbox.post(func() error {
		if through.Height <= h.line.base {
			return nil
		}
		if err := h.checkAnnounced("pruned", &through); err != nil {
			return err
		}
		h.update(func() {
			h.line.startAt(&through, 0)
			h.line.forgetEarlier()
		})
		return h.dropRuns()
	})
}

func (h *History) dropRuns() error {
	h.mu.Lock()
	dropped := h.index.dropGone()
	emptied := h.index.emptyGone()
	h.mu.Unlock()
	for _, file := range emptied {
		if err := file.Truncate(int64(file.bounds[0])); err != nil {
			return err
		}
	}
	for _, file := range dropped {
		if err := errors.Join(file.Close(), h.index.dir.Remove(file.name)); err != nil {
			return err
		}
	}
	return nil
}

// Committed implements replica.Observer.
func (h *History) Committed(header chain.Header, added []chain.BatchHeader) {
	added = slices.Clone(added)
	h.inbox.post(func() error {
		parent := h.line.head()
		if header.Parent != parent.hash || header.Tip.Seq != parent.tip.Seq+uint64(len(added)) {
			return fmt.Errorf("block %d of fork %d with %d batches does not extend the announced block %d",
				header.Height, header.Fork, len(added), h.line.height())
		}
		batches, replaced, err := h.recordInOrder(added)
		if err != nil {
			return err
		}
		h.timings.commit(&header, batches, h.inbox.now())
		h.update(func() {
			for _, b := range replaced {
				b.gone = true
			}
			h.line.extend(&header, batches)
			if header.Carrying {
				h.incidents.noteCarry(header.Fork, &h.line)
			}
			h.events.add(event{name: api.EventBlock, data: h.line.describe(header.Height), batches: batches})
		})
		return nil
	})
}

// Orphaned implements replica.Observer.
func (h *History) Orphaned(headers []chain.BatchHeader) {
	headers = slices.Clone(headers)
	h.inbox.post(func() error {
		for _, header := range h.withAncestors(headers) {
			b, err := h.record(&header)
			if err != nil {
				return err
			}
			h.update(func() { h.line.discard(b) })
		}
		return nil
	})
}

// withAncestors returns the batches off the chain that lead to these, parents
// first. The index must get a chain in order, and after a restart an orphan's
// ancestors may be in blocks that are not yet announced again.
func (h *History) withAncestors(headers []chain.BatchHeader) (all []chain.BatchHeader) {
	seen := map[chain.Hash]bool{}
	for _, header := range headers {
		for kept := true; kept && header.Seq > h.line.baseSeq(); header, kept = h.store.BatchHeader(header.Parent) {
			ref := header.Ref()
			if seen[ref.ID] || h.line.holds(ref) {
				break
			}
			seen[ref.ID], all = true, append(all, header)
		}
	}
	slices.SortStableFunc(all, func(a, b chain.BatchHeader) int { return cmp.Compare(a.Seq, b.Seq) })
	return all
}

// record returns a batch's record, and indexes it if it is new. A new one stays
// hidden until it is put on the chain or among the orphans.
func (h *History) record(header *chain.BatchHeader) (*batch, error) {
	id := header.ID()
	arrived := h.uncommitted.take(id)
	if orphan := h.line.orphans[id]; orphan != nil {
		return orphan, nil
	}
	return h.indexAnew(header, arrived)
}

func (h *History) indexAnew(header *chain.BatchHeader, arrived arrival) (b *batch, err error) {
	b = newBatch(header)
	if b.count == 0 {
		return b, nil
	}
	if arrived.extract == nil && arrived.batch == nil {
		arrived.batch, err = h.store.Batch(b.ID)
		if err != nil {
			if _, kept := h.store.BatchHeader(b.ID); kept {
				return nil, err
			}
			b.gone = true // pruned while its announcement waited here
			return b, nil
		}
	}
	e := arrived.extract
	if e == nil {
		e = h.extract(arrived.batch)
	}
	b.maxExpires = e.maxExpires
	h.committed.put(arrival{id: b.ID, extract: &extract{listing: e.listing}})
	if err := h.sealIfFull(); err != nil {
		return nil, err
	}
	h.mu.Lock()
	h.index.add(b, e.slots)
	b.hidden, h.firstHiddenRun = true, min(h.firstHiddenRun, b.run)
	h.mu.Unlock()
	taken := h.pending.remove(e.ids) // readers need not wait, since a hidden batch's payments are pending too
	// A node that catches up announces old blocks.
	if h.state.Ready {
		h.timings.add(b.ID, taken)
	}
	return b, nil
}

// Finalized implements replica.Observer.
func (h *History) Finalized(header chain.Header) {
	h.inbox.post(func() error {
		if header.Height <= h.line.final {
			return nil
		}
		if err := h.checkAnnounced("finalized", &header); err != nil {
			return err
		}
		if err := h.keepCarried(&header); err != nil {
			return err
		}
		closed := h.closePending(h.line.block(header.Height))
		h.timings.finalize(h.line.added(h.line.final, header.Height), h.inbox.now())
		h.update(func() {
			h.events.add(event{
				name: api.EventFinal, data: api.Final{Fork: header.Fork, Height: header.Height, Hash: header.Hash()},
				batches: slices.Clone(h.line.added(h.line.final, header.Height)), closed: closed,
			})
			h.line.finalize(header.Height)
			h.noteDeletedOrphans()
		})
		// Once orphans are settled the replica stops listing them, so only the index can remember them.
		if slices.ContainsFunc(h.index.open(), func(b *batch) bool { return b.height == 0 && !b.gone && b.Seq <= header.Tip.Seq }) {
			return h.seal()
		}
		return nil
	})
}

// Reset implements replica.Observer.
func (h *History) Reset(oldFork, fork chain.Fork, checkpoint chain.Header) {
	at := h.inbox.now()
	h.inbox.post(func() error {
		if checkpoint.Height < h.line.final {
			return fmt.Errorf("reset to block %d would discard the anchored block %d", checkpoint.Height, h.line.final)
		}
		reset := api.Reset{OldFork: oldFork, Fork: fork,
			FirstDiscarded: checkpoint.Height + 1, LastDiscarded: max(checkpoint.Height, h.line.height())}
		h.update(func() {
			discarded := h.line.discardAbove(checkpoint.Height)
			for _, b := range discarded {
				reset.Payments += uint64(b.count)
				b.rules.Store(new(h.store.RulesOf(b.BatchRef)))
			}
			h.line.fork, h.line.firstDoubted = max(h.line.fork, fork), 0
			h.incidents.addReset(api.PastReset{Reset: reset, Time: at, Partial: !h.state.Ready})
			h.events.add(event{name: api.EventReset, data: reset, batches: discarded})
		})
		return nil
	})
}

// Equivocated implements replica.Observer.
func (h *History) Equivocated(evidence chain.Equivocation) {
	if h.incidents.addEvidence(evidence) {
		h.inbox.post(func() error { return nil }) // Drain saves it
	}
}

func (h *History) checkAnnounced(verb string, header *chain.Header) error {
	if h.line.block(header.Height).hash != header.Hash() {
		return fmt.Errorf("block %d of fork %d is %s but was not announced", header.Height, header.Fork, verb)
	}
	return nil
}
