package store

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/attached"
	"harbor.example/kestrel/internal/payments/ledger"
)

// AllowTransactions says whether the anchor's log has switched them on. It reports a change.
func (b *Store) AllowTransactions(allowed bool) bool {
	return b.rules.transactions.Swap(allowed) != allowed
}

// TakesTransactions returns what AllowTransactions was last told.
func (b *Store) TakesTransactions() bool { return b.rules.transactions.Load() }

// roomOf returns the most room that a batch can take under a max_batch, which its last transaction may pass.
func (r *rules) roomOf(maxBatch int) int {
	if r.transactions.Load() {
		return maxBatch + chain.MaxRoom - 1
	}
	return maxBatch
}

// keepOutEarly closes the standings of transactions until they are switched on, so that no pool holds or sends one.
func (r *rules) keepOutEarly(standings []ledger.Standing, payment func(i int) *chain.Payment) []ledger.Standing {
	for i := 0; i < len(standings) && !r.transactions.Load(); i++ {
		if payment(i).Attached != nil {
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
