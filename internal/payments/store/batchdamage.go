package store

import (
	"errors"
	"io/fs"

	"harbor.example/kestrel/chain"
)

// A damagedBatch is the failure of a read.
type damagedBatch struct {
	error
	segment uint32
}

func (d damagedBatch) Unwrap() error { return d.error }

// LeaveOut reports whether a failure came from a damaged batch. If so, the next Open does without that batch.
func (b *Store) LeaveOut(failure error) (bool, error) {
	var damaged damagedBatch
	if !errors.As(failure, &damaged) {
		return false, nil
	}
	s := b.batches
	s.indexing.Lock()
	defer s.indexing.Unlock()
	s.damagedFiles[damaged.segment] = true
	if err := s.dir.Remove(indexName(damaged.segment)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return true, nil
}

// Damage delivers a batch that a reader has found damaged, whoever it was reading for.
func (b *Store) Damage() <-chan chain.Hash { return b.damage }

func (b *Store) noteDamage(id chain.Hash, err error) error {
	if isDamage(err) {
		select {
		case b.damage <- id:
		default:
		}
	}
	return err
}

// PutBack stores anchored batches that the final state has passed, and that damage has taken. It is the Ledger lane's.
// The caller has checked their hashes.
func (b *Store) PutBack(batches []*chain.Batch) error {
	var written []storedBatch
	for _, batch := range batches {
		stored, err := b.batches.write(batch, b.batches.newRecord())
		if err != nil {
			return err
		}
		written = append(written, stored)
	}
	return b.batches.publish(written...)
}

// MendBatch writes a stored batch again in its place, which takes no room.
func (b *Store) MendBatch(id chain.Hash, content []byte) error {
	stored, err := b.batches.locate(id)
	if err != nil {
		return err
	}
	batch := chain.BatchOf(stored.header, content)
	if batch.VerifyContent() != nil {
		return errors.New("the body is another batch's")
	}
	return b.batches.log.Rewrite(stored.record, encodeRecord(batch)...)
}
