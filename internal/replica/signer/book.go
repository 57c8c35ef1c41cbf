package signer

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

// A book is a record's file with its witness.
type book struct {
	owner   owner
	file    disk.File
	witness witness
	record  Record
	// said is what the witness says of the record.
	said    Testimony
	foreign error
}

// openBook reads the record as it is. The first save makes the witness vouch, so the caller must first have judged it.
func openBook(dir, memory disk.Dir, witnessName string, o owner) (b *book, err error) {
	b = &book{owner: o}
	b.witness, err = openWitness(memory, witnessName)
	if err != nil {
		return nil, err
	}
	b.file, err = dir.Open(recordName)
	if err != nil {
		return nil, errors.Join(err, b.witness.file.Close())
	}
	if err := b.load(dir); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

func (b *book) load(dir disk.Dir) error {
	stored, err := readRecord(b.file)
	if err != nil {
		return err
	}
	if stored.Owner != (owner{}) && stored.Owner != b.owner {
		if err := setAside(dir, stored); err != nil {
			return fmt.Errorf("set aside another chain's or key's signing record: %w", err)
		}
		b.foreign = fmt.Errorf("the signing record belonged to key %s on chain %s, so it was set aside as %s and this key's own counts as lost",
			stored.Owner.Key, stored.Owner.ChainID, foreignName)
		stored.Record = lostRecord()
	}
	b.record = stored.Record
	b.said, err = b.witness.testify(stored.sector())
	return err
}

// Foreign says whose record was found in place of this key's, or returns nil.
func (b *book) Foreign() error { return b.foreign }

// Record returns what is saved.
func (b *book) Record() Record { return b.record }

// Close releases the files.
func (b *book) Close() error { return errors.Join(b.file.Close(), b.witness.file.Close()) }

func (b *book) save(next Record) error {
	if err := b.write(next.sector(b.owner)); err != nil {
		return fmt.Errorf("save the signing record: %w", err)
	}
	b.record = next
	return nil
}

// write leaves the witness in step with the disk wherever the process dies. Once it returns, no earlier record passes.
func (b *book) write(sector []byte) error {
	if b.said == Vouched {
		if err := b.witness.expect(b.record.sector(b.owner), sector); err != nil {
			return err
		}
	}
	if err := saveSector(b.file, sector); err != nil {
		return err
	}
	b.said = Vouched
	return b.witness.expect(sector, sector)
}

func (b *book) vote(key chain.Signer, ballot chain.Ballot) chain.Vote {
	return chain.Vote{Ballot: ballot, Signature: key.Sign(ballot.Digest(b.owner.ChainID))}
}
