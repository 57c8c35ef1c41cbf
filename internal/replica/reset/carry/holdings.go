package carry

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// holdings says in what way batches are here.
type holdings struct{ view.Batches }

// lent reports that a batch which is held has no body here.
func (h holdings) lent(ref chain.BatchRef) bool {
	b, _ := h.Find(ref.ID)
	return b.Borrowed && !b.Stored
}

// borrowed reports that a batch which is held rests on a loan.
func (h holdings) borrowed(ref chain.BatchRef) bool {
	b, _ := h.Find(ref.ID)
	return b.Borrowed
}

func (h holdings) heldOf(path []chain.BatchRef) (held int) {
	for held < len(path) && h.Holds(path[held]) {
		held++
	}
	return held
}
