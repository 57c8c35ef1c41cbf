package store

import (
	"crypto/sha256"
	"errors"

	"harbor.example/kestrel/chain"
)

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

// MendBatch writes a stored batch again in its place, which takes no room.
func (b *Store) MendBatch(id chain.Hash, body []byte) error {
	stored, err := b.batches.locate(id)
	if err != nil {
		return err
	}
	if sha256.Sum256(body) != stored.header.BodyHash {
		return errors.New("the body is another batch's")
	}
	start, body, sums := encodeRecord(&chain.Batch{Header: stored.header, Body: body})
	return b.batches.log.Rewrite(stored.record, start, body, sums)
}
