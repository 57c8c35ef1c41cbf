package history

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
)

// Pages and the search for a nonce need the index to hold the chain's batches in the chain's order.

func (b *batch) indexed() bool { return b.count > 0 && !b.gone }

func (b *batch) indexedBefore(other *batch) bool {
	return cmp.Or(cmp.Compare(b.run, other.run), cmp.Compare(b.first, other.first)) < 0
}

func lastIndexed(batches []*batch) *batch {
	for _, b := range slices.Backward(batches) {
		if b.indexed() {
			return b
		}
	}
	return nil
}

// Retained implements replica.Observer.
func (w *Writer) Retained(afterSeq uint64) {
	w.inbox.post(func() error {
		w.openedAt = min(w.openedAt, afterSeq)
		return nil
	})
}

// recordInOrder returns the records of a block's batches, and the orphans' records that these replace.
func (w *Writer) recordInOrder(added []chain.BatchHeader) (batches, replaced []*batch, err error) {
	var previous *batch
	if slices.ContainsFunc(added, func(header chain.BatchHeader) bool { return header.Count > 0 }) {
		previous = lastIndexed(w.line.batches)
	}
	for i := range added {
		b, err := w.record(&added[i])
		if err != nil {
			return nil, nil, err
		}
		switch {
		case !b.indexed() || previous == nil || previous.indexedBefore(b):
		case previous.height > w.line.final && previous.Seq <= w.openedAt:
			// A start has found batches on disk from before the history that the node last had.
			// Indexing all that follows them again would take too long, so history starts where it did.
			w.update(func() { w.line.startAt(w.line.block(previous.height).header, 0) })
		default: // an orphan that came before its parent
			replaced = append(replaced, b)
			if b, err = w.indexAnew(&added[i], arrival{}); err != nil {
				return nil, nil, err
			}
		}
		if batches = append(batches, b); b.indexed() {
			previous = b
		}
	}
	return batches, replaced, nil
}
