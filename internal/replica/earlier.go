package replica

import (
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
)

// announceEarlier tells the observer of the blocks that are still whole on disk, though a
// fetched snapshot parts them from the history that starts after base.
func (r *Replica) announceEarlier(base chain.Header) {
	parent := r.cfg.Genesis.Header()
	for _, height := range slices.Sorted(maps.Keys(r.blocks)) {
		if height > base.Height {
			return
		}
		header := r.blocks[height].header
		if header.Parent == parent.Hash() {
			path, found := r.between(parent.Tip, header.Tip)
			if found == linked && !slices.ContainsFunc(path, func(ref chain.BatchRef) bool { return !r.cfg.Books.HasBody(ref.ID) }) {
				added := make([]chain.BatchHeader, len(path))
				for i, ref := range path {
					added[i] = r.batches[ref.ID].header
				}
				r.cfg.Observer.Kept(header, added)
			}
		}
		parent = header
	}
}
