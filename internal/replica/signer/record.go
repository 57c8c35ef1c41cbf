package signer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
)

const (
	recordName = "record"
	// foreignName keeps the record of another chain or key, which may be that key's only one.
	foreignName = "record.foreign"
	// Each version adds fields at the end, where the one before has zeros.
	recordVersion = 4
	// localVersion is all that a local key needs, and the release before can read it.
	localVersion = 3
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

	// The rest is zero unless a signer and a node share the record.

	// Digest names this record among all that there have been, and Prior the one that it was built on.
	Digest, Prior chain.Hash
	// First is the lowest ballot signed on Last's fork.
	First chain.Ballot
	// Displaced is the digest at which the lease last went to a node with another copy.
	Displaced chain.Hash
}

// Shared reports that this is a signer's record, or a node's copy of one.
func (r Record) Shared() bool { return !r.Digest.IsZero() }

func (r Record) sector(o owner) []byte {
	if r.Shared() {
		return storedRecord{recordVersion, r, o}.sector()
	}
	return storedRecord{localVersion, r, o}.sector()
}

// Marks say what a node is known to have lost. They are saved so that no restart forgets it.
type Marks struct {
	// Recovering means that signatures may have been made which this record doesn't show, and that no floor bounds them yet.
	Recovering bool
	// Floor is the last height of FloorFork that lost signatures could have reached.
	FloorFork chain.Fork
	Floor     chain.Height
	// LostData means that the node may once have held certificates that it now lacks.
	LostData bool
	// Name is what the anchor's log lists the record by. One that may be a copy has none, until start-up gives it a new one.
	Name chain.Hash
	// Replaces is the name that a sound record had, until a quorum has saved the entry that lists its new one.
	Replaces chain.Hash
	// Inherits is what another node may have acknowledged under the key, until the one that took over holds as much.
	Inherits Holdings
	// NoVoids means that the node knows of no void that waits, so that a restart would make it forget none.
	NoVoids bool
}

// Holdings bound what a node can have acknowledged: so many entries of the anchor's log, the notice of a block, and the commit of one on a fork.
type Holdings struct {
	Entries uint64
	Noted   chain.Height
	Fork    chain.Fork
	Kept    chain.Height
	// Roll is the last roll call that it can have answered, after which it must count for no earlier group.
	// A record's sector has no room for it, so the node that inherits it saves it with its own promises.
	Roll chain.Hash
}

// unknownHoldings are more than any node will have.
var unknownHoldings = Holdings{Entries: math.MaxUint64}

// Covers reports that they are no less than some others.
func (h Holdings) Covers(other Holdings) bool { return h == h.with(other) }

func (h Holdings) with(other Holdings) Holdings {
	if other.Fork > h.Fork || (other.Fork == h.Fork && other.Kept > h.Kept) {
		h.Fork, h.Kept = other.Fork, other.Kept
	}
	if anchor.RollOutranks(other.Roll, h.Roll) {
		h.Roll = other.Roll
	}
	h.Entries, h.Noted = max(h.Entries, other.Entries), max(h.Noted, other.Noted)
	return h
}

// SitsOut reports whether lost signatures bar the validator from a height.
func (m Marks) SitsOut(fork chain.Fork, height chain.Height) bool {
	return m.Recovering || m.UnderFloor(fork, height)
}

// UnderFloor reports whether a height is at or below the floor.
func (m Marks) UnderFloor(fork chain.Fork, height chain.Height) bool {
	return fork < m.FloorFork || (fork == m.FloorFork && height <= m.Floor)
}

// AtOpening reports that the floor stands for no signature on its fork, which opened after all that were lost.
func (m Marks) AtOpening() bool { return m.Floor == 0 }

// WithFloor returns the marks with the floor raised to a height.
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
}

func lostRecord() Record { return Record{Marks: Marks{Recovering: true, LostData: true}} }

// fields gives their order on disk.
func (stored *storedRecord) fields() []any {
	r := &stored.Record
	return []any{&stored.Version, &r.Last, &r.Lock, &r.Recovering, &r.FloorFork, &r.Floor, &r.LostData, &r.PriorLock, &stored.Owner, &r.Name, &r.NoVoids,
		&r.Digest, &r.Prior, &r.First, &r.Replaces, &r.Displaced,
		&r.Inherits.Entries, &r.Inherits.Noted, &r.Inherits.Fork, &r.Inherits.Kept}
}

func (stored storedRecord) sector() []byte {
	sector, at := make([]byte, sectorSize), 0
	for _, field := range stored.fields() {
		size, _ := binary.Encode(sector[at:], binary.BigEndian, field) // all sizes are fixed, and fit
		at += size
	}
	binary.BigEndian.PutUint32(sector[checkedLen:], crc32.ChecksumIEEE(sector[:checkedLen]))
	return sector
}

func saveSector(file disk.File, sector []byte) error {
	if _, err := file.WriteAt(sector, 0); err != nil {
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
		return storedRecord{Version: localVersion, Record: lostRecord()}, nil
	}
	from := bytes.NewReader(sector)
	for _, field := range stored.fields() {
		if err := binary.Read(from, binary.BigEndian, field); err != nil {
			return stored, err
		}
	}
	if stored.Version < 1 || stored.Version > recordVersion {
		return stored, fmt.Errorf("the signing record has version %d, and this release reads versions up to %d", stored.Version, recordVersion)
	}
	return stored, nil
}

func setAside(dir disk.Dir, foreign storedRecord) error {
	file, err := dir.Open(foreignName)
	if err != nil {
		return err
	}
	return errors.Join(saveSector(file, foreign.sector()), file.Close())
}
