package store

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/attached"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx"
)

// AllowTransactions says whether the anchor's log has switched them on. It reports a change.
func (b *Store) AllowTransactions(allowed bool) bool {
	return b.rules.transactions.Swap(allowed) != allowed
}

// TakesTransactions returns what AllowTransactions was last told.
func (b *Store) TakesTransactions() bool { return b.rules.transactions.Load() }

// RequireStrictBatches says whether the anchor's log has fresh batches made by a ledger's Strict execution.
// The ledger itself takes more, since an earlier batch may have it.
func (b *Store) RequireStrictBatches(required bool) { b.rules.strict.Store(required) }

// IsStrict returns what RequireStrictBatches was last told.
func (b *Store) IsStrict() bool { return b.rules.strict.Load() }

// RefusesAsFresh reports that a batch which was checked or built lately may not be a fresh one.
func (b *Store) RefusesAsFresh(batch chain.BatchRef) bool {
	change := b.changes.get(batch)
	return b.IsStrict() && change != nil && change.Lax()
}

// roomOf returns the most room that a batch can take under a max_batch, which its last transaction may pass.
func (r *rules) roomOf(maxBatch int) int {
	if r.transactions.Load() {
		return maxBatch + chain.MaxRoom - 1
	}
	return maxBatch
}

// keepOutEarly closes the standings of the transactions that the protocol does not take, so that no pool holds or sends one.
func (r *rules) keepOutEarly(standings []ledger.Standing, payment func(i int) *chain.Payment) []ledger.Standing {
	allowed, strict := r.transactions.Load(), r.strict.Load()
	for i := 0; i < len(standings) && (!allowed || strict); i++ {
		if p := payment(i); p.Attached != nil && (!allowed || tx.Of(p).Envelope().SplitsPull()) {
			standings[i] = ledger.Malformed
		}
	}
	return standings
}

func (r *rules) admitTransactions(batch *chain.Batch) error {
	if len(batch.Attached) > 0 && !r.transactions.Load() {
		return fmt.Errorf("batch %d is %w: it has a transaction: %w", batch.Header.Seq, ErrInvalid, ErrNotEnacted)
	}
	return nil
}

// AttachedBytes returns those of a stored batch's transactions. It reads no file.
func (b *Store) AttachedBytes(id chain.Hash) int {
	stored, _ := b.batches.get(id)
	return max(int(stored.record.Length)-attachedOffset(int(stored.header.Count)), 0)
}

// Transaction reads the bytes of the one whose lead is at an index of a batch, or returns ErrNotFound.
func (b *Store) Transaction(id chain.Hash, index int) ([]byte, error) {
	transaction, err := b.batches.transaction(id, index)
	return transaction, b.noteDamage(id, err)
}

func (s *batchStore) transaction(id chain.Hash, index int) ([]byte, error) {
	lead, _, err := s.entry(id, index)
	if err != nil {
		return nil, err
	}
	if !lead.IsLead() {
		return nil, fmt.Errorf("a transaction at entry %d: %w", index, ErrNotFound)
	}
	stored, err := s.locate(id)
	if err != nil {
		return nil, err
	}
	count := int(stored.header.Count)
	transaction, err := attached.Reader(func(offset, size int) ([]byte, error) {
		if offset += plainLength(count); offset+size > int(stored.record.Length) {
			return nil, attached.ErrWrong
		}
		bytes := make([]byte, size)
		return bytes, s.log.ReadUnchecked(stored.record, offset, bytes)
	}).Find(&lead, index, count)
	if errors.Is(err, attached.ErrWrong) {
		err = stored.damaged(fmt.Sprintf("the transaction of entry %d fails its hash", index))
	}
	if err != nil {
		return nil, stored.readFailed(err)
	}
	return transaction, nil
}
