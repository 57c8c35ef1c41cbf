package store

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A Still is the final state as it was at one block. It takes memory for each account that changes while it is kept.
type Still struct {
	block chain.Header
	batch chain.BatchHeader
	state *ledger.State
}

// A Purpose says what a snapshot is taken for. Each includes those before it.
type Purpose int

const (
	// ForRestarts only spares a start the batches up to it.
	ForRestarts Purpose = iota
	// ForPeers is served too, and so lets history be pruned.
	ForPeers
	// ForBase may be written whole if that pays, or else be given a copy, since the disk has room.
	ForBase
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

// SaveSnapshot writes a snapshot unless there is one as good, and deletes those that are no
// longer needed. It uses up the Still. Both states may move meanwhile. ErrFlawed is no failure.
func (b *Store) SaveSnapshot(s *Still, purpose Purpose) error {
	b.saving.Lock()
	defer b.saving.Unlock()
	if s == nil || s.state == nil {
		return nil
	}
	defer func() {
		s.state.Release()
		s.state = nil
	}()
	write := b.writerFor(s, purpose)
	if write == nil {
		return nil
	}
	if err := b.snapshots.write(s.block, s.batch, s.state.Runs(uint64(b.options.PieceAccounts)), write); err != nil {
		return err
	}
	b.unsaved.dropThrough(s.block.Height)
	var flaw, err error
	switch written := b.snapshots.newest(); {
	case !written.served():
		return errors.Join(b.snapshots.keepServed(keptSnapshots+maxPinned), b.dropSavedHead())
	case written.Changes != nil:
		if flaw, err = b.checkAndMend(s, purpose); err != nil {
			return err
		}
	}
	flaw = errors.Join(flaw, b.keepCopy(s, purpose))
	return cmp.Or(errors.Join(b.retire(), b.dropSavedHead()), flaw)
}

// A snapshotWriter writes a file, given the manifest of its state.
type snapshotWriter = func(io.Writer, manifest) error

// writerFor returns nil if the newest snapshot already serves the purpose.
func (b *Store) writerFor(s *Still, purpose Purpose) snapshotWriter {
	switch before := b.snapshots.newest(); {
	case before == nil:
		return s.writeWhole
	case before.Block.Height == s.block.Height && !before.served() && purpose != ForRestarts:
		return s.writeServed(before)
	case before.Block.Height >= s.block.Height:
		return nil
	case !b.changesAllowed.Load() || (purpose == ForBase && before.needsNewBase()):
		return s.writeWhole
	default:
		return s.writeChanges(before, longestCycle, b.unsaved.all(), purpose)
	}
}

func (s *Still) writeWhole(w io.Writer, m manifest) error { return writeSnapshot(w, m, s.state.Run) }

// Snapshot saves the final state where it is.
func (b *Store) Snapshot() error { return b.SaveSnapshot(b.StillFinal(), ForBase) }

// needsNewBase reports that a whole file would soon repay its writing. Addresses that the base lacks
// are written again in each cycle, and the changes to a small ledger can outweigh it many times.
func (s *snapshot) needsNewBase() bool {
	var changeBytes int64
	for _, f := range s.files[1:] {
		changeBytes += f.bodyBytes
	}
	return 4*s.files[0].Total < 3*s.Total || changeBytes > 2*s.wholeBytes()
}

func (s *Still) writeChanges(before *snapshot, cycle uint64, changed *ledger.Marks, purpose Purpose) snapshotWriter {
	return func(w io.Writer, m manifest) (err error) {
		m.Changes, err = newChangeWriter(before, cycle, s.state, m.runs(), changed).writeBody(w)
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
