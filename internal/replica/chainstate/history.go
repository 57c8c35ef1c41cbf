package chainstate

import (
	"iter"
	"slices"

	"harbor.example/kestrel/chain"
)

// History finds what a node that starts can still show to clients.
type History struct {
	State   *State
	Genesis chain.Header
	// HasBody reports that a batch is whole on disk.
	HasBody func(id chain.Hash) bool
}

// Start returns the block that unbroken history starts after, given the newest whose state is on disk.
func (h History) Start(base chain.Header) chain.Header {
	oldest := base
	// History stops at a fetched snapshot, whose tip has only a header here.
	for oldest.Height > 0 && (oldest.Tip.Seq == 0 || h.HasBody(oldest.Tip.ID)) {
		parent := h.Genesis
		if oldest.Height > 1 {
			b, kept := h.State.Block(oldest.Height - 1)
			if !kept {
				break
			}
			parent = b.Header
		}
		if _, found := h.State.Between(parent.Tip, oldest.Tip); found != Linked || !h.State.Batch(parent.Tip.ID).Known() {
			break
		}
		oldest = parent
	}
	return oldest
}

// Earlier yields the blocks up to start that are still whole on disk, though a fetched
// snapshot parts them from the later ones. Each comes with the batches that it adds.
func (h History) Earlier(start chain.Header) iter.Seq2[chain.Header, []chain.BatchHeader] {
	return func(yield func(chain.Header, []chain.BatchHeader) bool) {
		parent := h.Genesis
		for _, b := range h.State.Blocks() {
			if b.Header.Height > start.Height {
				return
			}
			added, whole := h.added(parent, b.Header)
			if whole && !yield(b.Header, added) {
				return
			}
			parent = b.Header
		}
	}
}

func (h History) added(parent, block chain.Header) (added []chain.BatchHeader, whole bool) {
	if block.Parent != parent.Hash() {
		return nil, false
	}
	path, found := h.State.Between(parent.Tip, block.Tip)
	if found != Linked {
		return nil, false
	}
	for _, ref := range path {
		if !h.HasBody(ref.ID) {
			return nil, false
		}
		added = append(added, h.State.Batch(ref.ID).Header)
	}
	return added, true
}

// Orphaned returns the stored batches that are not on the published chain but lead to one of some tips, oldest first.
func (h History) Orphaned(tips []chain.BatchRef) (all []chain.BatchHeader) {
	listed := map[chain.BatchHeader]bool{}
	for _, tip := range tips {
		var run []chain.BatchHeader
		b := h.State.Batch(tip.ID)
		for ; b.Known() && !b.Published && !listed[b.Header]; b = h.State.Batch(b.Header.Parent) {
			if b.Stage == Stored {
				run = append(run, b.Header)
			}
		}
		if !b.Known() {
			continue // a run that meets no kept batch may be anchored history that a snapshot skipped
		}
		for _, header := range slices.Backward(run) {
			listed[header] = true
			all = append(all, header)
		}
	}
	return all
}
