package replica

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/chainstate"
)

// announceEarlier tells the observer of the blocks that are still whole on disk, though a
// fetched snapshot parts them from the history that starts after base.
func (r *Replica) announceEarlier(base chain.Header) {
	parent := r.cfg.Genesis.Header()
	for _, b := range r.chain.Blocks() {
		header := b.Header
		if header.Height > base.Height {
			return
		}
		if header.Parent == parent.Hash() {
			path, found := r.chain.Between(parent.Tip, header.Tip)
			if found == chainstate.Linked && !slices.ContainsFunc(path, func(ref chain.BatchRef) bool { return !r.cfg.Store.HasBody(ref.ID) }) {
				added := make([]chain.BatchHeader, len(path))
				for i, ref := range path {
					added[i] = r.chain.Batch(ref.ID).Header
				}
				r.cfg.Observer.Kept(header, added)
			}
		}
		parent = header
	}
}
