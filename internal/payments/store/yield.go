package store

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// AllowYielding says whether the anchor's log lets a covered payment fail for a later one's sake. It reports a change.
func (b *Store) AllowYielding(allowed bool) bool { return b.rules.yielding.Swap(allowed) != allowed }

func (r *rules) admitYields(batch *chain.Batch, change *ledger.Change) error {
	if len(change.Yielded()) > 0 && !r.yielding.Load() {
		return fmt.Errorf("batch %d is %w: a covered payment fails in it: %w", batch.Header.Seq, ErrInvalid, ErrNotEnacted)
	}
	return nil
}

// Yielded returns the payments that were covered and failed, in a batch that was checked or built lately.
func (b *Store) Yielded(batch chain.BatchRef) []chain.Payment {
	if change := b.changes.get(batch); change != nil {
		return change.Yielded()
	}
	return nil
}
