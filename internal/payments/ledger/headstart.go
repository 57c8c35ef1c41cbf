package ledger

import "harbor.example/kestrel/chain"

const (
	// The index is begun once this share of the accounts has come, since a false root can claim any number.
	indexAfterShare = 8
	// runsFiled with each that comes let the index catch up, and keep each call short.
	runsFiled = 3
)

// A headStart is what a Loader has of the index and the tree while runs are still coming.
type headStart struct {
	// names and leaves are zero where a run has yet to come.
	names, leaves column[chain.Hash]
	index         *indexBuilder
	accounts      int
}

// Keep is SetRun for a run that was verified. It does most of Load's work on it, so that little is left after the
// last. A loader takes all its runs by one of the two, and by this one each only once.
func (l *Loader) Keep(r Runs, run *SoundRun) {
	if run.chunk != nil {
		l.setChunk(r, run.Index, run.chunk)
		return
	}
	l.SetRun(r, run.Index, run.data)
	if len(run.leaves) == 0 || (l.like != nil && l.like.elder == nil) { // what rests on a trunk needs neither
		return
	}
	h := &l.ahead
	from, end := r.bounds(run.Index)
	h.leaves.set(from/chain.LeafAccounts, run.leaves)
	if l.like != nil { // it inherits the rest
		return
	}
	h.names.set(from/chain.LeafAccounts, run.names)
	h.accounts += end - from
	if total := int(r.Total); h.index == nil && total >= splitFrom && h.accounts >= total/indexAfterShare {
		h.index = newIndexBuilder(&l.addresses, total)
	}
	for filed := 0; h.index != nil && filed < runsFiled && h.index.next < int(r.Total) && h.has(h.index.next); filed++ {
		h.index.fileUpTo(min(h.index.next+int(r.Size), int(r.Total)))
	}
}

// has reports that an account's run has come.
func (h *headStart) has(index int) bool {
	leaf := index / chain.LeafAccounts
	return leaf < h.leaves.len && !h.leaves.at(leaf).IsZero()
}
