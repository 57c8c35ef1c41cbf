package store

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/payments/ledger"
)

// borrowedMark is an empty file. It says that the log may hold batches whose ancestors it lacks, though there is no snapshot.
const borrowedMark = "borrowed"

// A loan is the state after a batch that the stored ones don't lead to yet. Later batches are executed on it.
type loan struct {
	batch chain.BatchHeader
	ref   chain.BatchRef
	// trunk stays at the batch, and stands to head as the final state does to the store's own.
	trunk, head *ledger.State
}

// takeLoan makes the state after a batch the head's, in place of any earlier loan, unless it does not match the batch's root.
func (b *Store) takeLoan(loader *ledger.Loader, batch chain.BatchHeader) error {
	state, err := b.build(loader, batch)
	if err != nil {
		return err
	}
	l := &loan{batch: batch, ref: batch.Ref(), trunk: state}
	if state.RestsOn(b.final.Load()) {
		l.head = b.own.Fork()
		l.head.TakeArray() // while that costs nothing
		l.head.ResetTo(state)
		if err := sameRoot(l.head.Root(), batch); err != nil {
			b.own.TakeArray()
			b.head.Load().TakeArray()
			return err
		}
	} else {
		l.trunk, l.head = state.Split()
	}
	b.loan.Store(l)
	b.useHead(l.head)
	return nil
}

// Loan returns the batch of the borrowed state, if there is one.
func (b *Store) Loan() (chain.BatchHeader, bool) {
	if l := b.loan.Load(); l != nil {
		return l.batch, true
	}
	return chain.BatchHeader{}, false
}

// Borrow makes a finished download the head state, in place of any earlier loan, and uses it up.
// The final state stays where it is. The state is not on disk until SaveHead. It returns ErrInvalid if the accounts are no ledger.
func (b *Store) Borrow(d *Download) error {
	loader, err := d.useUp()
	if err != nil {
		return err
	}
	if err := disk.Replace(b.snapshots.dir, borrowedMark, disk.Bytes(nil)); err != nil {
		return err
	}
	if err := b.takeLoan(loader, d.batch); err != nil {
		return fmt.Errorf("the lent state is %w: %w", ErrInvalid, err)
	}
	return nil
}

// Backfill is AddRun for batches that a loan has skipped. It executes them on the store's own state, and leaves a borrowed head where it is.
func (b *Store) Backfill(batches []*chain.Batch) (stored int, err error) {
	own, err := b.ownHead()
	if err != nil {
		return 0, err
	}
	if own == b.head.Load() {
		b.children = nil
	}
	parent := batches[0].Header.ParentRef()
	if err := b.checkOpen(parent); err != nil {
		return 0, err
	}
	if err := b.travel(own, parent); err != nil {
		return 0, err
	}
	return b.saveBeside(batches, func(batches []*chain.Batch, checked chan<- *chain.Batch) error {
		before := b.knownParent(batches[0])
		for _, batch := range batches {
			if err := b.checkForm(batch, before); err != nil {
				return err
			}
			executed, err := b.check(own, batch)
			if err != nil {
				return err
			}
			own.Apply(executed.ref, executed.change, executed.preview)
			before = &batch.Header
			checked <- batch
		}
		return nil
	})
}

func (b *Store) useHead(head *ledger.State) {
	if b.head.Swap(head) != head {
		b.children = nil
	}
}

// endLoan makes the borrowed head the store's own once the stored batches lead to it, and drops one that the final state has passed by.
func (b *Store) endLoan() {
	l := b.loan.Load()
	if l == nil || !b.finalIsLoaded() {
		return
	}
	if !b.batches.descends(b.finalAt(), l.head.At()) && b.finalAt().Seq < l.ref.Seq {
		return // spares the lock, which a long Finalize holds
	}
	b.finalMu.Lock()
	defer b.finalMu.Unlock()
	final := b.final.Load()
	if b.batches.descends(final.At(), l.head.At()) {
		l.head.Graft(final)
		b.own = l.head
		b.thinIfLarge(final)
	} else if final.At().Seq < l.ref.Seq {
		return
	} else if b.own == nil {
		b.branchOff(final)
	}
	b.own.TakeArray()
	b.useHead(b.own)
	b.loan.Store(nil)
}

// moveOnLoan is MoveTo for a tip that descends from the loan's batch. It reports false for any other.
func (b *Store) moveOnLoan(tip chain.BatchRef) (moved bool, err error) {
	l := b.loan.Load()
	if l == nil {
		return false, nil
	}
	if !b.batches.descends(l.ref, tip) {
		return false, nil
	}
	b.useHead(l.head)
	if l.head.At() == tip || b.moveToChild(tip) {
		return true, nil
	}
	b.undo(l.head, tip)
	path, ok := b.batches.path(l.head.At(), tip)
	if !ok {
		if path, ok = b.batches.path(l.ref, tip); !ok {
			return false, nil // the Final lane has pruned the way meanwhile
		}
		l.head.ResetTo(l.trunk)
	}
	if err := b.replay(l.head, path, func() {}); errors.Is(err, ErrNotFound) && b.finalAt().Seq >= l.ref.Seq {
		b.endLoan() // the Final lane has pruned the way meanwhile
		return false, nil
	} else if err != nil {
		return true, fmt.Errorf("on the state borrowed at batch %d: %w", l.ref.Seq, err)
	}
	return true, b.checkRoot(l.head)
}

// headerOf also knows the loan's batch, which is not stored.
func (b *Store) headerOf(id chain.Hash) (chain.BatchHeader, bool) {
	if l := b.loan.Load(); l != nil && l.ref.ID == id {
		return l.batch, true
	}
	return b.BatchHeader(id)
}
