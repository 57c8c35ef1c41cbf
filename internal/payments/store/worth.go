package store

import (
	"fmt"
	"iter"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// Closed reports that the anchor's log has closed the chain.
func (b *Store) Closed() bool { return b.ClosedAt() != nil }

// ClosedAt returns the block at which it has, or nil.
func (b *Store) ClosedAt() *chain.Header {
	b.rules.mu.RLock()
	defer b.rules.mu.RUnlock()
	if b.rules.escrow.Closing == nil {
		return nil
	}
	return &b.rules.escrow.Closing.Block
}

// ProveWorth proves all that an account has in the final state, with records of up to room bytes. Its errors are those of ProveRecords.
func (b *Store) ProveWorth(address chain.Key, room int) (*tx.Worth, error) {
	b.lockHashedFinal()
	final, batch, err := b.restingFinal()
	if err != nil {
		b.finalMu.Unlock()
		return nil, err
	}
	prove, exists := final.ProveRecordsWithin(address, room)
	b.finalMu.Unlock()
	if !exists {
		return nil, fmt.Errorf("account %s: %w", address, ErrNotFound)
	}
	records, err := prove(tx.WorthQueries...)
	if err != nil {
		return nil, err
	}
	return &tx.Worth{Account: address, Batch: batch, Records: *records}, nil
}

// FinalAddresses yields those of the final state, which must not move meanwhile.
func (b *Store) FinalAddresses() iter.Seq[chain.Key] { return b.final.Load().Addresses }
