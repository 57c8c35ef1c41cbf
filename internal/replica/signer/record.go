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
	recordName    = "record"
	recordVersion = 1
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
	// Recovering means that signatures were made which this record doesn't show.
	Recovering bool
	// Floor is the last height of FloorFork that lost signatures could have reached.
	FloorFork chain.Fork
	Floor     chain.Height
}

// SitsOut reports whether lost signatures bar the validator from a height.
func (r Record) SitsOut(fork chain.Fork, height chain.Height) bool {
	return r.Recovering || r.underFloor(fork, height)
}

func (r Record) underFloor(fork chain.Fork, height chain.Height) bool {
	return fork < r.FloorFork || (fork == r.FloorFork && height <= r.Floor)
}

type storedRecord struct {
	Version uint32
	Record  Record
}

func writeRecord(file disk.File, r Record) error {
	sector := make([]byte, sectorSize)
	if _, err := binary.Encode(sector, binary.BigEndian, storedRecord{recordVersion, r}); err != nil {
		return err
	}
	binary.BigEndian.PutUint32(sector[checkedLen:], crc32.ChecksumIEEE(sector[:checkedLen]))
	if _, err := file.WriteAt(sector, 0); err != nil {
		return err
	}
	return file.Sync()
}

func readRecord(file disk.File) (Record, error) {
	sector := make([]byte, sectorSize)
	n, err := file.ReadAt(sector, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return Record{}, fmt.Errorf("read the signing record: %w", err)
	}
	if n < sectorSize || binary.BigEndian.Uint32(sector[checkedLen:]) != crc32.ChecksumIEEE(sector[:checkedLen]) {
		return Record{Recovering: true}, nil
	}
	var stored storedRecord
	if err := binary.Read(bytes.NewReader(sector), binary.BigEndian, &stored); err != nil {
		return Record{}, err
	}
	if stored.Version != recordVersion {
		return Record{}, fmt.Errorf("the signing record has version %d, and this release reads version %d", stored.Version, recordVersion)
	}
	return stored.Record, nil
}
