package signer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

const (
	recordName = "record"
	// foreignName keeps the record of another chain or key, which may be that key's only one.
	foreignName = "record.foreign"
	// Each version adds fields at the end, where the one before has zeros.
	recordVersion = 3
	// imprintedFrom is the first version that only a running node writes, and that has an imprint.
	imprintedFrom = 3
	// The record fills one sector, so that overwriting it is atomic. It has no
	// second copy: falling back to an older one would be forgetting a signature.
	sectorSize = 512
	checkedLen = sectorSize - crc32.Size
)

// A Record is all that a validator must remember to stay honest.
type Record struct {
	// Last is the highest ballot signed.
	Last chain.Ballot
	// Lock is the last precommit for a block. Kept here, a lock outlives the data folder.
	Lock chain.Ballot
	Marks
	// PriorLock is the last lock on a fork below Lock's. The carry needs its certificate.
	PriorLock chain.Ballot
}

// Marks say what a node is known to have lost. They are saved so that no restart forgets it.
type Marks struct {
	// Recovering means that signatures were made which this record doesn't show, and that no floor bounds them yet.
	Recovering bool
	// Floor is the last height of FloorFork that lost signatures could have reached.
	FloorFork chain.Fork
	Floor     chain.Height
	// LostData means that the node may once have held certificates that it now lacks.
	LostData bool
}

// SitsOut reports whether lost signatures bar the validator from a height.
func (m Marks) SitsOut(fork chain.Fork, height chain.Height) bool {
	return m.Recovering || m.UnderFloor(fork, height)
}

// UnderFloor reports whether a height is at or below the floor.
func (m Marks) UnderFloor(fork chain.Fork, height chain.Height) bool {
	return fork < m.FloorFork || (fork == m.FloorFork && height <= m.Floor)
}

// WithFloor returns the marks with the floor raised to a height. A floor never falls.
func (m Marks) WithFloor(fork chain.Fork, height chain.Height) Marks {
	if !m.UnderFloor(fork, height) {
		m.FloorFork, m.Floor = fork, height
	}
	return m
}

// An owner is the chain and key that a record belongs to. It is zero in version 1, and in a blank of version 2.
type owner struct {
	ChainID chain.Hash
	Key     chain.Key
}

type storedRecord struct {
	Version uint32
	Record  Record
	Owner   owner
	Imprint disk.Imprint
}

// isWhole reports that nothing suggests a signature which the record doesn't show. Earlier releases put a blank
// in every home that they made, even for a key that had signed, so a record of theirs counts only once it shows one.
func (stored *storedRecord) isWhole(file disk.File) (bool, error) {
	if stored.Version < imprintedFrom {
		return stored.Record.Last != chain.Ballot{}, nil
	}
	return file.Bears(stored.Imprint)
}

func lostRecord() Record { return Record{Marks: Marks{Recovering: true, LostData: true}} }

func writeRecord(file disk.File, version uint32, r Record, o owner) error {
	imprint, err := file.Imprint()
	if err != nil {
		return err
	}
	sector := make([]byte, sectorSize)
	if _, err := binary.Encode(sector, binary.BigEndian, storedRecord{version, r, o, imprint}); err != nil {
		return err
	}
	binary.BigEndian.PutUint32(sector[checkedLen:], crc32.ChecksumIEEE(sector[:checkedLen]))
	_, err = file.WriteAt(sector, 0)
	return err
}

func saveRecord(file disk.File, version uint32, r Record, o owner) error {
	if err := writeRecord(file, version, r, o); err != nil {
		return err
	}
	return file.Sync()
}

func readRecord(file disk.File) (stored storedRecord, err error) {
	sector := make([]byte, sectorSize)
	n, err := file.ReadAt(sector, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return stored, fmt.Errorf("read the signing record: %w", err)
	}
	if n < sectorSize || binary.BigEndian.Uint32(sector[checkedLen:]) != crc32.ChecksumIEEE(sector[:checkedLen]) {
		return storedRecord{Version: recordVersion, Record: lostRecord()}, nil
	}
	if err := binary.Read(bytes.NewReader(sector), binary.BigEndian, &stored); err != nil {
		return stored, err
	}
	if stored.Version < 1 || stored.Version > recordVersion {
		return stored, fmt.Errorf("the signing record has version %d, and this release reads versions up to %d", stored.Version, recordVersion)
	}
	whole, err := stored.isWhole(file)
	if err != nil {
		return stored, fmt.Errorf("examine the signing record's file: %w", err)
	}
	if !whole {
		stored.Record.Recovering, stored.Record.LostData = true, true
	}
	return stored, nil
}

func setAside(dir disk.Dir, foreign storedRecord) error {
	file, err := dir.Open(foreignName)
	if err != nil {
		return err
	}
	return errors.Join(saveRecord(file, foreign.Version, foreign.Record, foreign.Owner), file.Close())
}
