package store

import (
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

// ProveWorth proves all that an account has in the final state, with records of up to room bytes, or else with one page of them.
// Its errors are those of ProveRecords.
func (b *Store) ProveWorth(address chain.Key, room int, page *tx.Cursor) (*tx.Worth, error) {
	queries := tx.WorthQueries
	if page != nil {
		queries = []tx.Query{{Kind: tx.KindSettings}}
	}
	final, err := b.ProveRecordsWithin(address, room, page, queries...)
	if err != nil {
		return nil, err
	}
	return &tx.Worth{Account: address, Batch: final.Batch, Records: *final.Records}, nil
}

// FinalAddresses yields those of the final state, which must not move meanwhile.
func (b *Store) FinalAddresses() iter.Seq[chain.Key] { return b.final.Load().Addresses }
