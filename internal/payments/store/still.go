package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A Still is the final state as it was at one block. It takes memory for each account that changes while it is kept.
type Still struct {
	block chain.Header
	batch chain.BatchHeader
	state *ledger.State
}

// A Purpose says what a snapshot is taken for.
type Purpose int

const (
	// ForRestarts only spares a start the batches up to it.
	ForRestarts Purpose = iota
	// ForPeers is served too, and so lets history be pruned.
	ForPeers
	// forRoom is ForPeers, but only if the snapshot helps to free room.
	forRoom
)

// AllowChanges lets the store write files of changes, which the release before can't read.
func (b *Store) AllowChanges() { b.changesAllowed.Store(true) }

// StillFinal returns the final state for SaveSnapshot, or nil if there is none to save.
func (b *Store) StillFinal() *Still {
	b.finalMu.Lock()
	defer b.finalMu.Unlock()
	final, batch, err := b.restingFinal()
	if err != nil || b.finalBlock.Height == 0 {
		return nil
	}
	b.unsaved.add(b.finalBlock.Height, final.TakeChanged())
	return &Still{b.finalBlock, batch, final.Still()}
}

// NewestSnapshot returns the block that a start would begin at, whether or not its snapshot is served, or 0.
func (b *Store) NewestSnapshot() chain.Height {
	if newest := b.snapshots.newest(); newest != nil {
		return newest.Block.Height
	}
	return 0
}

// SaveSnapshot writes a snapshot if it fits and there is none as good, mends any damage, and deletes the snapshots
// that are no longer needed. It uses up the Still. Both states may move meanwhile. ErrFlawed is no failure.
func (b *Store) SaveSnapshot(s *Still, purpose Purpose, room Room) error {
	b.saving.Lock()
	defer b.saving.Unlock()
	if s == nil || s.state == nil {
		return nil
	}
	defer func() {
		s.state.Release()
		s.state = nil
	}()
	if s.block.Height < b.NewestSnapshot() || !b.MayReplaceFiles(s.block.Tip) {
		return nil
	}
	b.oldSpans.sync() // a start from this snapshot will not pass those spans again
	if files := b.sizesAt(s.block); !files.damaged {
		next := plan(purpose, files, room)
		if next == writeNothing {
			return nil
		}
		if err := b.write(s, next, purpose, room); err != nil {
			return flawIfDamage(err)
		}
		written := b.snapshots.newest()
		room.Free -= written.bodyBytes
		if written.Changes == nil {
			// Ample had left out the room for this snapshot already, and must now leave out the next one's.
			room.Ample -= max(written.bodyBytes+b.NextSnapshotBytes()-files.next, 0)
		}
		if !written.served() {
			return flawIfDamage(b.snapshots.keepServed(keptSnapshots + maxPinned))
		}
		if written.Changes != nil {
			b.noteUnmended(b.snapshots.readBack(written, s))
		}
	}
	var flaw error
	if damage := b.unmended.Load(); damage != nil {
		if err := b.mend(s, room); isTheDisksFault(err) {
			return errors.Join(fmt.Errorf("%w, and could not be mended (%w): %w", ErrFlawed, err, *damage), b.snapshots.keepServed(math.MaxInt))
		} else if err != nil {
			return err
		}
		// The older snapshots may share the damage.
		flaw = errors.Join(fmt.Errorf("%w, so it was written again: %w", ErrFlawed, *damage), b.snapshots.keepServed(1))
		b.unmended.Store(nil)
	}
	flaw = errors.Join(flaw, b.keepCopy(s, room))
	return cmp.Or(flawIfDamage(b.retire()), flaw)
}

// A snapshotWriter writes a file, given the manifest of its state.
type snapshotWriter = func(io.Writer, manifest) error

// write takes a step of the plan.
func (b *Store) write(s *Still, next step, purpose Purpose, room Room) error {
	before, runs, write := b.snapshots.newest(), s.state.Runs(uint64(b.options.PieceAccounts)), s.writeWhole
	switch next {
	case writeHashes:
		write = s.writeServed(before)
	case writeChanges:
		write = s.writeChanges(newChangeWriter(before, longestCycle, s.state, runs, b.unsaved.all()), purpose)
	case writeMerged:
		write = within(room, s.writeChanges(newChangeWriter(before, 1, s.state, runs, &ledger.Marks{}), purpose))
	case writePatched:
		sound, err := b.snapshots.soundPart(before)
		if err != nil {
			return err
		}
		write = within(room, s.writeChanges(newPatchWriter(sound, s.state), purpose))
	default:
	}
	if err := b.snapshots.write(s.block, s.batch, runs, write); err != nil {
		if before != nil && before.Block == s.block && !disk.IsFull(err) {
			b.noteUnmended(err) // the new file may have taken the place of the one that is open
		}
		return err
	}
	b.unsaved.dropThrough(s.block.Height)
	b.dropPassedHead()
	return nil
}

// within is for a file that grows with the damage that its writer meets.
func within(room Room, write snapshotWriter) snapshotWriter {
	return func(w io.Writer, m manifest) error { return write(disk.AtMost(w, room.Free), m) }
}

func (s *Still) writeWhole(w io.Writer, m manifest) error { return writeSnapshot(w, m, s.state.Run) }

// Snapshot saves the final state where it is.
func (b *Store) Snapshot() error { return b.SaveSnapshot(b.StillFinal(), ForPeers, AnyRoom) }

func (s *Still) writeChanges(changes *changeWriter, purpose Purpose) snapshotWriter {
	return func(w io.Writer, m manifest) (err error) {
		m.Changes, err = changes.writeBody(w)
		if err != nil {
			return err
		}
		return s.writeTrailer(w, m, purpose)
	}
}

// writeServed copies a file of this state that was only for restarts, and adds the hashes that peers need.
func (s *Still) writeServed(unserved *snapshot) snapshotWriter {
	return func(w io.Writer, _ manifest) error {
		if _, err := io.Copy(w, io.NewSectionReader(unserved.file, 0, unserved.bodyBytes)); err != nil {
			return err
		}
		return s.writeTrailer(w, unserved.manifest, ForPeers)
	}
}

func (s *Still) writeTrailer(w io.Writer, m manifest, purpose Purpose) error {
	if purpose != ForRestarts {
		if err := m.setHashes(s.state.RunHashes(m.runs())); err != nil {
			return err
		}
	}
	_, err := w.Write(m.trailer())
	return err
}

// unsavedMarks are on the accounts that the final state changed between the newest snapshot and the newest Still.
type unsavedMarks struct {
	mu sync.Mutex
	// sets are oldest first.
	sets []markSet
}

type markSet struct {
	through chain.Height
	*ledger.Marks
}

// mostMarkSets has one each for the Still that is being saved, the one that waits, and the one that takes its place.
const mostMarkSets = 3

func (u *unsavedMarks) add(through chain.Height, marks *ledger.Marks) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.sets = append(u.sets, markSet{through, marks})
	if len(u.sets) > mostMarkSets {
		u.sets[1].Add(u.sets[0].Marks)
		u.sets = slices.Delete(u.sets, 0, 1)
	}
}

func (u *unsavedMarks) all() *ledger.Marks {
	u.mu.Lock()
	defer u.mu.Unlock()
	all := &ledger.Marks{}
	for _, set := range u.sets {
		all.Add(set.Marks)
	}
	return all
}

func (u *unsavedMarks) dropThrough(saved chain.Height) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.sets = slices.DeleteFunc(u.sets, func(set markSet) bool { return set.through <= saved })
}
