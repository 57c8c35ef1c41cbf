package authority

import (
	"crypto/sha256"
	"encoding/binary"

	"harbor.example/kestrel/chain"
)

const (
	departedName = "departed"
	// With a million departed keys, a look-up reads about 250 rows.
	departedLists = 4096
)

// departed keeps the nonces of keys that have left, as linked lists in a file that is only appended to.
// So the rows that a saved start names never change, whatever a crash does to later ones.
type departed struct {
	table[departure]
	// salt is secret, so that nobody can pick keys that share a list.
	salt chain.Signature
	departedEnds
}

type departedEnds struct {
	Rows uint32
	// Newest gives each list's newest row, counted from 1.
	Newest [departedLists]uint32
}

type departure struct {
	Key       chain.Key
	NextNonce uint64
	Before    uint32
}

func (d *departed) listOf(key chain.Key) *uint32 {
	sum := sha256.Sum256(append(key[:], d.salt[:]...))
	return &d.Newest[binary.BigEndian.Uint32(sum[:])%departedLists]
}

func (d *departed) add(key chain.Key, nextNonce uint64) error {
	list := d.listOf(key)
	if err := d.write(uint64(d.Rows), departure{key, nextNonce, *list}); err != nil {
		return err
	}
	d.Rows++
	*list = d.Rows
	return nil
}

func (d *departed) nextNonce(key chain.Key) (uint64, error) {
	for at := *d.listOf(key); at > 0; {
		row, err := d.read(uint64(at - 1))
		if err != nil || row.Key == key {
			return row.NextNonce, err
		}
		at = row.Before
	}
	return 0, nil
}
