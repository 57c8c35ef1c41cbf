package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// keptSnapshots that are served leave one to fall back on if the newest is damaged.
	keptSnapshots = 2
	// A joiner's reads pin an older snapshot until a whole interval between two snapshots passes with none.
	maxPinned = 2
)

// A snapshotStore is the snapshots on disk. One caller at a time changes it.
type snapshotStore struct {
	dir     disk.Dir
	chainID chain.Hash
	// readBackFrom is the run at which the next snapshot is first compared with its state.
	readBackFrom atomic.Uint64

	mu sync.Mutex
	// kept has some that are served, oldest first, and ends with the newest of any kind. files are all that they rest on.
	kept  []*keptSnapshot
	files []*snapshotFile
	// unsound are the files that could not be opened. The next sweep deletes them.
	unsound []unsoundFile
}

type unsoundFile struct {
	name  snapshotName
	bytes int64
}

type keptSnapshot struct {
	*snapshot
	read bool
}

func (s *snapshotStore) list() []*keptSnapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.kept)
}

// newest returns nil if there is none.
func (s *snapshotStore) newest() *snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.kept) == 0 {
		return nil
	}
	return s.kept[len(s.kept)-1].snapshot
}

// write saves a snapshot that is at least as new as all that are kept.
func (s *snapshotStore) write(block chain.Header, tip chain.BatchHeader, runs ledger.Runs, write func(io.Writer, manifest) error) error {
	name := snapshotName{block.Height, block.Tip.Seq}
	if err := disk.Replace(s.dir, name.String(), disk.Cached(func(w io.Writer) error { return write(w, newManifest(s.chainID, block, tip, runs)) })); err != nil {
		return err
	}
	return s.adopt(name)
}

// adopt keeps a finished file as the newest snapshot.
func (s *snapshotStore) adopt(name snapshotName) error {
	file, err := s.take(name)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	adopted, err := s.snapshotOf(file)
	if err == nil {
		s.kept = append(s.kept, &keptSnapshot{snapshot: adopted})
	}
	return err
}

// take adds a finished file to those that are open, in place of any that had its name.
func (s *snapshotStore) take(name snapshotName) (*snapshotFile, error) {
	file, err := openSnapshotFile(s.dir, name, s.chainID)
	var size int64
	if err != nil {
		size, _ = disk.SizeOf(s.dir, name.String()) // or it frees more than was counted on
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsound = slices.DeleteFunc(s.unsound, func(f unsoundFile) bool { return f.name == name })
	replaced := s.file(name.String())
	if err != nil {
		if replaced == nil {
			s.unsound = append(s.unsound, unsoundFile{name, size})
		}
		return nil, err
	}
	if replaced != nil {
		_ = replaced.file.Close() // it was only read
		s.files = slices.DeleteFunc(s.files, func(f *snapshotFile) bool { return f == replaced })
		s.kept = slices.DeleteFunc(s.kept, func(k *keptSnapshot) bool { return k.snapshotFile == replaced })
	}
	s.files = append(s.files, file)
	return file, nil
}

// takeAll opens the files whose names, in order, are a snapshot's after a prefix. It returns the last batch that one is named for, and their damage.
func (s *snapshotStore) takeAll(names []string, prefix string) (newest uint64, damage []error, err error) {
	for _, text := range names {
		text, prefixed := strings.CutPrefix(text, prefix)
		name, ok := parseSnapshotName(text)
		if !prefixed || !ok {
			continue
		}
		newest = name.seq
		if _, err := s.take(name); errors.Is(err, reclog.ErrDamaged) {
			damage = append(damage, fmt.Errorf("%s%w", prefix, err))
		} else if err != nil {
			return 0, nil, err
		}
	}
	return newest, damage, nil
}

func (s *snapshotStore) file(name string) *snapshotFile {
	if i := slices.IndexFunc(s.files, func(f *snapshotFile) bool { return f.name.String() == name }); i >= 0 {
		return s.files[i]
	}
	return nil
}

// snapshotOf finds the files that one rests on.
func (s *snapshotStore) snapshotOf(own *snapshotFile) (*snapshot, error) {
	if own.Changes == nil {
		return newSnapshot(nil, own), nil
	}
	var under []*snapshotFile
	for _, name := range own.Changes.Under {
		file := s.file(name)
		if file == nil {
			return nil, own.damaged("it rests on " + name + ", which is missing or damaged")
		}
		under = append(under, file)
	}
	return newSnapshot(under, own), nil
}

// retire deletes the snapshots that are neither among the newest nor pinned. It follows each that is served.
//
// A pin holds back pruning, so it ends once the batches since outweigh two whole snapshots. Batches travel at
// half their size, so a reader that is not done by then has a link too slow to follow the chain.
func (b *Store) retire() error {
	pinned, stored := 0, b.batches.bytesThrough(b.snapshots.newest().Block.Tip)
	return b.snapshots.remove(func(k *keptSnapshot, newer int) bool {
		read := k.read
		k.read = false
		if newer < keptSnapshots {
			return false
		}
		if !read || pinned == maxPinned || stored-b.batches.bytesThrough(k.Block.Tip) > max(b.options.PinBytes, 2*k.wholeBytes()) {
			return true
		}
		pinned++
		return false
	})
}

// remove deletes the served snapshots that drop picks, given how many such are newer. Of the others only the newest stays.
func (s *snapshotStore) remove(drop func(k *keptSnapshot, newer int) bool) error {
	newer := len(s.heights())
	s.mu.Lock()
	var kept []*keptSnapshot
	for i, k := range s.kept {
		keep := i == len(s.kept)-1
		if k.served() {
			newer--
			keep = !drop(k, newer)
		}
		if keep {
			kept = append(kept, k)
		}
	}
	s.kept = kept
	s.mu.Unlock()
	return s.sweep()
}

// keepServed is remove for all but the newest n that are served.
func (s *snapshotStore) keepServed(n int) error {
	return s.remove(func(_ *keptSnapshot, newer int) bool { return newer >= n })
}

// sweep deletes the files that no kept snapshot rests on.
func (s *snapshotStore) sweep() error {
	var needless []*snapshotFile
	s.mu.Lock()
	s.files = slices.DeleteFunc(s.files, func(f *snapshotFile) bool {
		needed := slices.ContainsFunc(s.kept, func(k *keptSnapshot) bool { return slices.Contains(k.files, f) })
		if !needed {
			needless = append(needless, f)
		}
		return !needed
	})
	unsound := s.unsound
	s.unsound = nil
	s.mu.Unlock()
	var errs []error
	for _, f := range unsound {
		errs = append(errs, s.dir.Remove(f.name.String()))
	}
	for _, f := range needless {
		errs = append(errs, f.file.Close(), s.dir.Remove(f.name.String()))
	}
	return errors.Join(slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, fs.ErrNotExist) })...)
}

// heights returns those of the snapshots that are served, rising.
func (s *snapshotStore) heights() (heights []chain.Height) {
	for _, k := range s.list() {
		if k.served() {
			heights = append(heights, k.Block.Height)
		}
	}
	return heights
}

// pin returns the snapshot that is served at a height, or nil.
func (s *snapshotStore) pin(height chain.Height) *snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, k := range s.kept {
		if k.Block.Height == height && k.served() {
			k.read = true
			return k.snapshot
		}
	}
	return nil
}

func (s *snapshotStore) close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var errs []error
	for _, f := range s.files {
		errs = append(errs, f.file.Close())
	}
	return errors.Join(errs...)
}

// Piece reads a piece of a snapshot, or returns ErrNotFound. Reading a snapshot keeps it for a while.
func (b *Store) Piece(height, index uint64) (*SnapshotPiece, error) {
	if s := b.snapshots.pin(chain.Height(height)); s != nil {
		piece, err := s.piece(index)
		if newest := b.snapshots.newest(); isDamage(err) && newest != nil && newest.files[0] == s.files[0] {
			b.noteUnmended(err)
		}
		if !errors.Is(err, fs.ErrClosed) { // closed if it was retired just now
			return piece, err
		}
	}
	return nil, fmt.Errorf("snapshot at height %d: %w", height, ErrNotFound)
}
