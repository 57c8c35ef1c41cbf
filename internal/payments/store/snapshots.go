package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// keptSnapshots leaves one to fall back on if the newest is damaged.
	keptSnapshots = 2
	// A joiner's reads pin an older snapshot until a whole interval between two
	// snapshots passes with none. These limits keep a peer from filling the disk so.
	maxPinned   = 2
	maxReprieve = 8
)

// A snapshotStore is the snapshots on disk, oldest first. One caller at a time changes it.
type snapshotStore struct {
	dir     disk.Dir
	chainID chain.Hash

	mu   sync.Mutex
	kept []*keptSnapshot
}

type keptSnapshot struct {
	*snapshot
	read      bool
	reprieves int
}

func (s *snapshotStore) list() []*keptSnapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.kept)
}

// write saves a snapshot that is newer than all that are kept.
func (s *snapshotStore) write(block chain.Header, tip chain.BatchHeader, runs ledger.Runs, write func(io.Writer, manifest) error) error {
	name := snapshotName{block.Height, block.Tip.Seq}
	m := manifest{ChainID: s.chainID, Block: block, Batch: tip, Total: runs.Total, Size: runs.Size, Orders: runs.Orders, Amendments: runs.Amendments}
	if err := disk.Replace(s.dir, name.String(), func(w io.Writer) error { return write(w, m) }); err != nil {
		return err
	}
	written, err := openSnapshot(s.dir, name, s.chainID)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept = append(s.kept, &keptSnapshot{snapshot: written})
	return nil
}

// retire deletes the snapshots that are neither among the newest nor pinned.
func (s *snapshotStore) retire() error {
	pinned := 0
	return s.remove(func(k *keptSnapshot, newer int) bool {
		read := k.read
		k.read = false
		if newer < keptSnapshots {
			return false
		}
		if !read || k.reprieves == maxReprieve || pinned == maxPinned {
			return true
		}
		k.reprieves++
		pinned++
		return false
	})
}

// remove deletes the snapshots that drop picks, given how many are newer.
func (s *snapshotStore) remove(drop func(k *keptSnapshot, newer int) bool) error {
	var kept, dropped []*keptSnapshot
	s.mu.Lock()
	for i, k := range s.kept {
		if drop(k, len(s.kept)-1-i) {
			dropped = append(dropped, k)
		} else {
			kept = append(kept, k)
		}
	}
	s.kept = kept
	s.mu.Unlock()
	var errs []error
	for _, k := range dropped {
		errs = append(errs, k.file.Close(), s.dir.Remove(k.name.String()))
	}
	return errors.Join(errs...)
}

// pin returns the snapshot at a height, or nil.
func (s *snapshotStore) pin(height chain.Height) *snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, k := range s.kept {
		if k.Block.Height == height {
			k.read = true
			return k.snapshot
		}
	}
	return nil
}

func (s *snapshotStore) close() error {
	var errs []error
	for _, k := range s.list() {
		errs = append(errs, k.file.Close())
	}
	return errors.Join(errs...)
}

// Piece reads a piece of a snapshot, or returns ErrNotFound. Reading a snapshot keeps it for a while.
func (b *Store) Piece(height, index uint64) (*SnapshotPiece, error) {
	if s := b.snapshots.pin(chain.Height(height)); s != nil {
		if piece, err := s.piece(index); !errors.Is(err, fs.ErrClosed) { // closed if it was retired just now
			return piece, err
		}
	}
	return nil, fmt.Errorf("snapshot at height %d: %w", height, ErrNotFound)
}
