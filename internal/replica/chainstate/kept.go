package chainstate

import (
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
