package store

import (
	"errors"
	"io"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

// SavedHead returns the batch whose state SaveHead has on disk, or zero.
func (b *Store) SavedHead() chain.BatchRef {
	if saved := b.savedHead.Load(); saved != nil {
		return *saved
	}
	return chain.BatchRef{}
}

// SaveHead writes a view in place of the last, so that a start need not execute the batches up to it, or have them.
// Both states may move meanwhile. The file is only a shortcut, and goes once a snapshot has reached it.
func (b *Store) SaveHead(v *View) error {
	b.saving.Lock()
	defer b.saving.Unlock()
	if v.batch.Seq <= b.finalAt().Seq {
		return nil
	}
	m := newManifest(b.chainID, chain.Header{Tip: v.batch.Ref()}, v.batch, v.frozen.Runs())
	final := b.StillFinal()
	if final == nil && b.snapshots.newest() != nil {
		return nil // the final state is in the middle of a long step toward it
	}
	write := b.headWriter(v, final)
	if err := disk.Replace(b.snapshots.dir, headName(v.batch.Seq).String(), disk.Cached(func(w io.Writer) error { return write(w, m) })); err != nil {
		return flawIfDamage(err)
	}
	b.replaceSavedHead(v.batch.Ref())
	return nil
}

// dropPassedHead goes by the snapshots, since a start has no use of the final state in memory. It needs saving.
func (b *Store) dropPassedHead() {
	if newest := b.snapshots.newest(); newest != nil && b.SavedHead().Seq <= newest.Block.Tip.Seq {
		b.replaceSavedHead(chain.BatchRef{})
	}
}

func (b *Store) replaceSavedHead(next chain.BatchRef) {
	if old := b.savedHead.Swap(&next); old != nil && old.Seq != 0 && old.Seq != next.Seq {
		_ = b.snapshots.dir.Remove(headName(old.Seq).String()) // the next start deletes what this could not
	}
}

// headWriter writes only the accounts that have changed since the newest snapshot, if it
// can tell which those are. Their edits then lead to the view from any snapshot on the way to it.
func (b *Store) headWriter(v *View, final *Still) snapshotWriter {
	before, head := b.snapshots.newest(), v.frozen.Still()
	if before == nil || !b.changesAllowed.Load() || !head.RestsOn(final.state) {
		return func(w io.Writer, m manifest) error { return writeSnapshot(w, m, v.frozen.Run) }
	}
	changed := head.DiffersFrom(final.state)
	changed.Add(b.unsaved.all())
	return func(w io.Writer, m manifest) (err error) {
		changes := &changeWriter{state: head, runs: m.runs(), editor: head.Editor(int(before.Total), changed), under: before.files}
		m.Changes, err = changes.writeBody(w)
		if err == nil {
			_, err = w.Write(m.trailer())
		}
		return err
	}
}

// HeadBytes is about the most room that SaveHead can need.
func (b *Store) HeadBytes() int64 {
	if l := b.loan.Load(); l != nil && !l.trunk.RestsOn(b.final.Load()) {
		return b.SnapshotBytes()
	}
	return b.NextSnapshotBytes()
}

// errHeadPassedBy means that a saved head does not lead on from the snapshot that was loaded, which may be of a later fork.
var errHeadPassedBy = errors.New("the saved head rests on another snapshot")

// loadHead takes a saved head as a loan.
func (b *Store) loadHead(name snapshotName) error {
	file, err := openSnapshotFile(b.snapshots.dir, name, b.chainID)
	if err != nil {
		return err
	}
	defer file.file.Close()
	saved, loader, unsound := newSnapshot(nil, file), b.newLoader(file.Total), file.damaged
	if file.Changes != nil {
		base := b.snapshots.newest()
		if base == nil {
			return errHeadPassedBy
		}
		if !slices.Contains(file.Changes.Under[max(len(file.Changes.Under), 1)-1:], base.name.String()) {
			unsound = func(any) error { return errHeadPassedBy }
		}
		saved.over, loader = b.final.Load(), b.final.Load().LoaderLike()
	}
	if err = loader.ReadRuns(file.runs(), saved.readRun); err == nil {
		err = b.takeLoan(loader, file.Batch)
	}
	if err != nil {
		return unsound(err)
	}
	b.savedHead.Store(new(file.Batch.Ref()))
	b.endLoan()
	return nil
}
