package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/payments/ledger"
)

// readBackBytes is how much of a snapshot is compared with the state before history is pruned for it. Of a larger one, the next goes on from there.
const readBackBytes = 512 << 20

// ErrFlawed marks trouble with a snapshot's files, for the operator's log. It is no reason to stop, since only a running node can mend them.
var ErrFlawed = errors.New("a snapshot is not as it should be")

func isDamage(err error) bool { return disk.IsUnreadable(err) || errors.Is(err, reclog.ErrDamaged) }

func flawIfDamage(err error) error {
	if isDamage(err) {
		return fmt.Errorf("%w: %w", ErrFlawed, err)
	}
	return err
}

// unlessDamage is for deleting files that nothing rests on. The next start names any that is left.
func unlessDamage(err error) error {
	if isDamage(err) {
		return nil
	}
	return err
}

// Damaged reports that a snapshot was found damaged. Until SaveSnapshot or Restore has mended that, no served snapshot or copy goes.
func (b *Store) Damaged() bool { return b.unmended.Load() != nil }

func (b *Store) noteUnmended(damage error) {
	if damage != nil {
		b.unmended.CompareAndSwap(nil, &damage)
	}
}

// mend saves a state so that it rests on nothing that is damaged. Snapshots share
// their files, so that must be done while the state is in memory. A start would have to fetch it.
func (b *Store) mend(s *Still, room Room) (err error) {
	// A whole file comes first only with ample room. If it left the logs none, the node would start afresh without the state.
	whole := b.SnapshotBytes()
	tries := []Room{{Free: min(room.Free, whole)}}
	if whole < room.Ample {
		tries = []Room{room, tries[0]}
	} else if whole < room.Free {
		tries = append(tries, room)
	}
	for _, room := range tries {
		err = b.mendWithin(s, room)
		if !isTheDisksFault(err) {
			break
		}
	}
	return err
}

func isTheDisksFault(err error) bool {
	return errors.Is(err, ErrNoRoom) || disk.IsFull(err) || isDamage(err)
}

func (b *Store) mendWithin(s *Still, room Room) error {
	next := plan(ForRestarts, b.sizesAt(s.block), room)
	if next == writeChanges {
		if err := b.write(s, next, ForRestarts, room); err != nil {
			return err
		}
		room.Free -= b.snapshots.newest().bodyBytes
		next = plan(ForRestarts, b.sizesAt(s.block), room)
	}
	if next == writeNothing {
		return ErrNoRoom
	}
	if err := b.write(s, next, ForPeers, room); err != nil {
		return err
	}
	return b.snapshots.readBack(b.snapshots.newest(), s)
}

// soundPart returns a snapshot of changes without the files that no start could open. It can't do without its base,
// so it gives that its manifest again, which takes no room.
func (s *snapshotStore) soundPart(of *snapshot) (*snapshot, error) {
	names, err := s.dir.List()
	if err != nil {
		return nil, err
	}
	if base := of.files[0]; base.check(names) != nil {
		if err := errors.Join(base.rewriteManifest(), base.check(names)); err != nil {
			return nil, err
		}
	}
	under := slices.DeleteFunc(slices.Clone(of.files[:len(of.files)-1]), func(f *snapshotFile) bool { return f != of.files[0] && f.check(names) != nil })
	return newSnapshot(under, of.snapshotFile), nil
}

func (s *snapshotFile) rewriteManifest() error {
	trailer := s.trailer()
	if _, err := s.file.WriteAt(trailer, s.bodyBytes); err != nil {
		return err
	}
	return errors.Join(s.file.Truncate(s.bodyBytes+int64(len(trailer))), s.file.Sync())
}

func (s *snapshotStore) checkFiles(of *snapshot) error {
	names, err := s.dir.List()
	if err != nil {
		return err
	}
	for _, f := range of.files {
		if err := f.check(names); err != nil {
			return err
		}
	}
	return nil
}

func (s *snapshotStore) readBack(written *snapshot, still *Still) error {
	if err := s.checkFiles(written); err != nil {
		return err
	}
	count, first := written.runs().Count(), s.readBackFrom.Load()
	reader := comparer{snapshot: written, state: still.state}
	i := first
	for left := readBackBytes; i < first+count && left > 0; i, left = i+1, left-len(reader.onDisk) {
		if err := reader.compare(i % count); err != nil {
			return err
		}
	}
	s.readBackFrom.CompareAndSwap(first, i%count)
	return nil
}

// A comparer reads a snapshot back against its state.
type comparer struct {
	*snapshot
	state            *ledger.State
	onDisk, inMemory []byte
}

func (c *comparer) compare(run uint64) (err error) {
	c.onDisk, err = c.readRun(c.onDisk, run)
	if err != nil {
		return err
	}
	c.inMemory = c.state.AppendRun(c.inMemory[:0], c.runs(), run)
	if !bytes.Equal(c.onDisk, c.inMemory) {
		return c.unsound(fmt.Sprintf("piece %d is not that of the state", run))
	}
	return nil
}

// check fails unless a start would find and open the file. One that was deleted can still be read.
func (s *snapshotFile) check(names []string) error {
	if !slices.Contains(names, s.name.String()) {
		return s.damaged("it was deleted")
	}
	return (&snapshotFile{name: s.name, file: s.file}).readManifest()
}
