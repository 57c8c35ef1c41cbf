package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
)

// Snapshots of changes share their files, and a node may be the last that holds its ledger. So while the disk has
// room, every file of the newest that is served has a copy, and no one file is vital (journal/bugs/one-base-for-all.md).
const copyPrefix = "copy-"

// A copyDir has each file's copy under the name of the original.
type copyDir struct{ disk.Dir }

func (d copyDir) Open(name string) (disk.File, error) { return d.Dir.Open(copyPrefix + name) }
func (d copyDir) Remove(name string) error            { return d.Dir.Remove(copyPrefix + name) }
func (d copyDir) Rename(from, to string) error        { return d.Dir.Rename(copyPrefix+from, copyPrefix+to) }

func (d copyDir) List() (copies []string, err error) {
	names, err := d.Dir.List()
	for _, name := range names {
		if original, isCopy := strings.CutPrefix(name, copyPrefix); isCopy {
			copies = append(copies, original)
		}
	}
	return copies, err
}

// keepCopy follows each snapshot that is served, and comes before history is pruned for it.
// The copies are spares, so any failure is only a flaw.
func (b *Store) keepCopy(s *Still, room Room) error {
	flaw, err := b.makeCopy(s, room)
	if err != nil {
		flaw = errors.Join(flaw, fmt.Errorf("%w, since its copy could not be kept: %w", ErrFlawed, err))
	}
	return flaw
}

func (b *Store) makeCopy(s *Still, room Room) (flaw, err error) {
	if err := b.forgetDeletedCopies(); err != nil {
		return nil, err
	}
	newest := b.snapshots.newest()
	// A whole snapshot shares nothing with the one before, and so needs no copy yet. But a large one gets it at once, or every
	// node would write it when a rush of payments brings the next snapshot (journal/transactions-at-a-rush.md).
	if newest.Changes == nil {
		if err := b.copies.clear(); err != nil || !b.changesAllowed.Load() || newest.bodyBytes < b.options.CopyAtOnceFrom {
			return nil, err
		}
	}
	if !b.copies.hasRoomFor(newest, room) {
		return nil, b.copies.clear()
	}
	err = b.copies.become(newest)
	if err == nil {
		flaw = b.copies.readBack(b.copies.newest(), s)
	}
	if flaw != nil {
		flaw = fmt.Errorf("%w in its copy, so that was made again: %w", ErrFlawed, flaw)
		err = errors.Join(b.copies.clear(), b.copies.become(newest))
	}
	if disk.IsFull(err) {
		return flaw, b.copies.clear()
	}
	if errors.Is(err, reclog.ErrDamaged) { // an original, which the next read-back finds
		return fmt.Errorf("%w, so it has no copy: %w", ErrFlawed, err), nil
	}
	return flaw, err
}

// forgetDeletedCopies has all made again if one has lost its name. It can still be read, but no start would find it.
func (b *Store) forgetDeletedCopies() error {
	names, err := b.copies.dir.List()
	if err == nil && slices.ContainsFunc(b.copies.files, func(f *snapshotFile) bool { return !slices.Contains(names, f.name.String()) }) {
		err = b.copies.clear()
	}
	return err
}

// hasRoomFor lets a first copy cost no history. One that is there is kept up for as long as that fits.
func (s *snapshotStore) hasRoomFor(other *snapshot, room Room) bool {
	lacking := bodyBytes(slices.DeleteFunc(slices.Clone(other.files), s.has))
	return lacking < room.Ample || (s.has(other.files[0]) && lacking < room.Free)
}

// has reports that one of the files has the name and the manifest of another store's.
func (s *snapshotStore) has(other *snapshotFile) bool {
	own := s.file(other.name.String())
	return own != nil && own.checksum == other.checksum
}

// become makes another store's snapshot the only one, and copies the files that it lacks for that.
func (s *snapshotStore) become(other *snapshot) error {
	for _, f := range other.files {
		if s.has(f) {
			continue
		}
		if err := disk.Replace(s.dir, f.name.String(), f.copyTo); err != nil {
			return err
		}
		if _, err := s.take(f.name); err != nil {
			return errors.Join(err, s.dir.Remove(f.name.String()))
		}
	}
	own, err := s.snapshotOf(s.file(other.name.String()))
	if err != nil {
		return err
	}
	return s.keepOnly(&keptSnapshot{snapshot: own})
}

func (s *snapshotStore) clear() error { return s.keepOnly() }

func (s *snapshotStore) keepOnly(kept ...*keptSnapshot) error {
	s.mu.Lock()
	s.kept = kept
	s.mu.Unlock()
	return s.sweep()
}

func (s *snapshotFile) copyTo(w io.Writer) error {
	const mostTogether = 2 << 20 // which passes the page cache by
	size, err := s.file.Size()
	if err == nil {
		_, err = io.CopyBuffer(w, io.NewSectionReader(s.file, 0, size), make([]byte, min(size+1, mostTogether)))
	}
	return err
}

// loadCopy starts from the copies, if they are sound, and puts them in place of the snapshots.
func (b *Store) loadCopy(reaches func(chain.BatchRef) bool) error {
	for _, file := range slices.Backward(b.copies.files) {
		s, _ := b.copies.snapshotOf(file)
		if s == nil || !s.served() || !reaches(s.Block.Tip) {
			continue
		}
		state, err := b.loadAtStart(s)
		if errors.Is(err, reclog.ErrDamaged) {
			b.repairs = append(b.repairs, fmt.Errorf("%s%w", copyPrefix, err))
			return nil
		} else if err != nil {
			return err
		}
		b.install(s.Block, s.Batch, state)
		b.repairs = append(b.repairs, fmt.Errorf("%s was restored from its copy", s.name))
		if err := errors.Join(b.snapshots.clear(), b.snapshots.become(s)); isDamage(err) || disk.IsFull(err) {
			b.noteUnmended(err)
		} else if err != nil {
			return err
		}
		return nil
	}
	return nil
}
