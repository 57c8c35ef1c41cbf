package chainstate

import (
	"cmp"
	"slices"
	"sort"

	"harbor.example/kestrel/chain"
)

// LastKept returns the newest block, from the checkpoint on, whose unanchored batches are all on disk here.
// A commit does not show that anyone still has its batch, since its voters may have lost their data.
func (s *State) LastKept(checkpoint chain.Header) chain.Header {
	last := checkpoint
	if s.published.Height > last.Height {
		last = s.published
	}
	idle := sort.Search(int(max(s.head.Height, last.Height)-last.Height), func(i int) bool {
		b, known := s.blocks[last.Height+chain.Height(i)+1]
		return !known || b.Header.Tip != last.Tip
	})
	if idle == 0 {
		return last
	}
	return s.blocks[last.Height+chain.Height(idle)].Header
}

// OffChain returns the batches on disk that lead to some tips and are not on the published chain, oldest first.
// Those from before kept history are left out, since they may be on it.
func (s *State) OffChain(tips []chain.BatchRef) (all []chain.BatchHeader) {
	listed := map[chain.Hash]bool{}
	for _, ref := range tips {
		for b := s.batches[ref.ID]; b.Known() && !b.Published && !listed[ref.ID] && b.Header.Seq > s.oldest.Tip.Seq; b = s.batches[ref.ID] {
			listed[ref.ID], ref = true, b.Header.ParentRef()
			if b.OnDisk() {
				all = append(all, b.Header)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b chain.BatchHeader) int { return cmp.Compare(a.Seq, b.Seq) })
	return all
}
