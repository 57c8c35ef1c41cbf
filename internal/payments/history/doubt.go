package history

import (
	"fmt"

	"harbor.example/kestrel/chain"
)

var errDoubted = fmt.Errorf("%w: a reset will change this answer, once a quorum has saved it", ErrBusy)

// Doubted implements replica.Observer.
func (w *Writer) Doubted(checkpoint chain.Header) {
	w.inbox.post(func() error {
		w.update(func() { w.line.firstDoubted = checkpoint.Height + 1 })
		return nil
	})
}

// doubts reports that the block at a height can be called neither committed nor discarded.
func (t *timeline) doubts(height chain.Height) bool {
	return t.firstDoubted != 0 && height >= t.firstDoubted
}
