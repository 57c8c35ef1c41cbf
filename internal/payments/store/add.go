package store

import (
	"cmp"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/payments/ledger"
)

// syncBytes bounds what a run leaves unsynced, since a vote's sync may have to wait for it.
const syncBytes = 4 << 20

// Add checks and saves a batch that has passed Verify, and whose parent is
// stored. It leaves the head at the parent. Errors other than ErrInvalid and
// ErrSettled are fatal.
func (b *Store) Add(batch *chain.Batch) error {
	_, err := b.AddRun([]*chain.Batch{batch})
	return err
}

// AddRun is Add for batches that each follow the one before. It writes some while it checks others, and they share
// syncs. It returns how many are now stored, and the error for the next. The head is left at the parent of the last
// that it checked, and on the way it passes batches that are not yet listed.
func (b *Store) AddRun(batches []*chain.Batch) (stored int, err error) {
	for stored < len(batches) && b.has(batches[stored].Header.ID()) {
		stored++
	}
	if batches = batches[stored:]; len(batches) == 0 {
		return stored, nil
	}
	if err := b.checkForm(batches[0], b.knownParent(batches[0])); err != nil {
		return stored, err
	}
	if err := b.MoveTo(batches[0].Header.ParentRef()); err != nil {
		return stored, err
	}
	saved, err := b.saveBeside(batches, b.checkAll)
	return stored + saved, err
}

// saveBeside saves the batches that checkAll hands on, while it checks the next.
func (b *Store) saveBeside(batches []*chain.Batch, checkAll func([]*chain.Batch, chan<- *chain.Batch) error) (saved int, err error) {
	checked := make(chan *chain.Batch, len(batches))
	var refusal, failure error
	cores.Beside(len(batches) > 1, func() { saved, failure = b.saveAll(checked) }, func() {
		defer close(checked)
		refusal = checkAll(batches, checked)
	})
	if failure != nil {
		b.children = nil
	}
	return saved, cmp.Or(failure, refusal)
}

func (b *Store) has(id chain.Hash) bool {
	_, stored := b.batches.get(id)
	return stored
}

func (b *Store) knownParent(batch *chain.Batch) *chain.BatchHeader {
	if parent, known := b.headerOf(batch.Header.Parent); known {
		return &parent
	}
	return nil
}

func invalid(batch *chain.Batch, format string, args ...any) error {
	return fmt.Errorf("batch %d is %w: %s", batch.Header.Seq, ErrInvalid, fmt.Sprintf(format, args...))
}

// checkForm checks what needs no accounts. parent is nil if it is unknown.
func (b *Store) checkForm(batch *chain.Batch, parent *chain.BatchHeader) error {
	switch header := &batch.Header; {
	case header.Seq == 0 || (parent != nil && header.Seq != parent.Seq+1):
		return invalid(batch, "its number does not follow its parent's")
	case parent != nil && header.Time < parent.Time:
		return invalid(batch, "it is dated before its parent")
	case len(batch.Body) != int(header.Count)*chain.EntrySize:
		return invalid(batch, "it has %d bytes for %d payments", len(batch.Body), header.Count)
	}
	return nil
}

// checkAll executes a run from the head, whose first batch has the right form, and hands on each that is sound.
func (b *Store) checkAll(batches []*chain.Batch, checked chan<- *chain.Batch) error {
	head := b.head.Load()
	b.running.park()
	for i, batch := range batches {
		if i > 0 {
			parent := &batches[i-1].Header
			if batch.Header.Parent != parent.ID() {
				return fmt.Errorf("batch %d does not follow the one before it in the run", batch.Header.Seq)
			}
			if err := b.checkForm(batch, parent); err != nil {
				return err
			}
			b.moveToChild(parent.Ref())
		}
		executed, err := b.check(head, batch)
		if err != nil {
			return err
		}
		b.adopt(executed)
		checked <- batch
	}
	return nil
}

// check executes a batch on its parent's state, and leaves that as it is.
func (b *Store) check(state *ledger.State, batch *chain.Batch) (child, error) {
	if err := b.rules.admitTransactions(batch); err != nil {
		return child{}, err
	}
	limit := limitOf(batch, state.Book().Rules().MaxBatch)
	if len(batch.Attached) > 0 {
		limit = b.rules.roomOf(limit)
	}
	if batch.Len() > limit {
		return child{}, invalid(batch, "it has %d payments, over the limit of %d", batch.Len(), limit)
	}
	if batch.Size() > chain.MostContent(limit) {
		return child{}, invalid(batch, "it has %d bytes, over the limit of %d", batch.Size(), chain.MostContent(limit))
	}
	if err := b.rules.admit(batch); err != nil {
		return child{}, err
	}
	if err := b.rules.admitReplay(batch, state.Book()); err != nil {
		return child{}, err
	}
	change, err := state.Execute(batch)
	if err != nil {
		return child{}, invalid(batch, "%v", err)
	}
	if err := b.rules.admitYields(batch, change); err != nil {
		return child{}, err
	}
	preview := state.Preview(change)
	if preview.Root != batch.Header.LedgerRoot {
		return child{}, invalid(batch, "its payments don't lead to its ledger root")
	}
	if batch.Moves() {
		if err := b.rules.admitSupply(change.Supply()); err != nil {
			return child{}, fmt.Errorf("batch %d is %w", batch.Header.Seq, err)
		}
	}
	b.rules.note(&batch.Header)
	return child{batch.Header.Ref(), change, preview}, nil
}

// saveAll saves batches as they come, and returns how many are durable.
func (b *Store) saveAll(batches <-chan *chain.Batch) (saved int, err error) {
	var written []storedBatch
	taken, unsynced := 0, 0
	for batch := range batches {
		taken++
		if b.has(batch.Header.ID()) {
			continue
		}
		stored, err := b.batches.write(batch, b.batches.newRecord())
		if err != nil {
			return saved, err
		}
		if written, unsynced = append(written, stored), unsynced+len(batch.Body); unsynced >= syncBytes {
			if err := b.batches.publish(written...); err != nil {
				return saved, err
			}
			saved, written, unsynced = taken, written[:0], 0
		}
	}
	if err := b.batches.publish(written...); err != nil {
		return saved, err
	}
	return taken, nil
}
