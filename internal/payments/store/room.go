package store

import (
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

// A node that is short of room ends a file once it has this fraction of the usual size.
const leastSegmentShare = 64

// Shed gives up spare data so that about room.Lacking can be freed, and returns the highest batch that may then go. The oldest
// history goes first, and then the saved head, the copies and every snapshot but the newest. Then it writes what the plan says. ErrFlawed is no failure.
func (b *Store) Shed(room Room) (limit uint64, err error) {
	want := room.Lacking + b.options.SegmentBytes // only whole files go
	if b.SpareBytes() < want {
		if err := b.keepOneSnapshot(); err != nil {
			return 0, err
		}
	}
	if b.SpareBytes() < want {
		// The file being written can't go, and would never fill while payments are paused.
		b.batches.log.EndSegment(b.options.SegmentBytes / leastSegmentShare)
	}
	b.finalMu.Lock()
	final := b.finalBlock
	b.finalMu.Unlock()
	if !b.Damaged() && plan(forRoom, b.sizesAt(final), room) != writeNothing {
		err = b.SaveSnapshot(b.StillFinal(), forRoom, room)
		if err := b.keepOneSnapshot(); err != nil {
			return 0, err
		}
	}
	return b.PruneLimit(max(0, b.SpareBytes()-want)), err
}

// SpareBytes is the history that no snapshot needs.
func (b *Store) SpareBytes() int64 {
	if kept := b.snapshots.list(); len(kept) > 0 {
		return b.batches.bytesThrough(kept[0].Block.Tip)
	}
	return 0
}

func (b *Store) keepOneSnapshot() error {
	b.saving.Lock()
	defer b.saving.Unlock()
	b.replaceSavedHead(chain.BatchRef{})
	if !b.Damaged() {
		b.noteUnmended(b.checkBeforeSparesGo())
	}
	if b.Damaged() {
		return nil
	}
	return flawIfDamage(errors.Join(b.copies.clear(), b.snapshots.keepServed(1)))
}

// checkBeforeSparesGo reads all of the newest served snapshot, if a copy or another base could still stand in for it.
func (b *Store) checkBeforeSparesGo() error {
	served := slices.DeleteFunc(b.snapshots.list(), func(k *keptSnapshot) bool { return !k.served() })
	if len(served) == 0 {
		return nil
	}
	newest := served[len(served)-1]
	if b.copies.bytes() == 0 && served[0].files[0] == newest.files[0] {
		return nil
	}
	err := b.snapshots.checkFiles(newest.snapshot)
	for i := uint64(0); i < newest.runs().Count() && err == nil; i++ {
		_, err = newest.piece(i)
	}
	return err
}

// A Shortfall is the room that a fetched snapshot lacks, if Bytes is above 0. Below and Spared bound what may go, as they do for Prune.
type Shortfall struct {
	Bytes  int64
	Below  uint64
	Spared map[chain.Hash]bool
	// Then is what the node would still lack, with that room made and the snapshot saved, to store the batches after it.
	Then int64
}

// countFreeing returns how many files, from the first, free some bytes, and what is then left to free.
func countFreeing(files []batchFile, bytes int64) (count int, left int64) {
	for ; bytes > 0 && count < len(files); count++ {
		bytes -= files[count].bytes
	}
	return count, bytes
}

// makeRoomToGoOn follows an installed snapshot. Pruning spares orphans until the node has followed the chain, which a full one can't.
func (b *Store) makeRoomToGoOn(tip chain.BatchHeader, short Shortfall) error {
	if short.Then <= 0 {
		return nil
	}
	files, err := b.settledFiles(min(short.Below, b.PruneLimit(0)), short.Spared, anchoredState{b.final.Load(), tip.Time})
	if err != nil {
		return err
	}
	count, _ := countFreeing(files, short.Then)
	return disk.UnlessFull(b.dropSettled(files[:count], short.Spared))
}

// saveOverSettled deletes batches that a fetched snapshot has settled, and if need be the older snapshots, and saves it.
// It deletes nothing unless that is enough. Once some are gone it never returns ErrNoRoom, since only a start can go on without them.
func (b *Store) saveOverSettled(d *Download, short Shortfall, save func() error) error {
	files, err := b.settledFiles(min(short.Below, d.batch.Seq), short.Spared, anchoredState{d.state, d.batch.Time})
	if err != nil {
		return err
	}
	count, left := countFreeing(files, short.Bytes)
	if lacking := left - b.SavedBytes(); lacking > 0 {
		return fmt.Errorf("%w, by %d bytes", ErrNoRoom, lacking)
	}
	if err := disk.Replace(b.snapshots.dir, borrowedMark, disk.Bytes(nil)); err != nil {
		return flawIfDamage(noRoomIfFull(err))
	}
	if err := b.saveSettled(files[:count], short.Spared); err != nil {
		return flawIfDamage(noRoomIfFull(err))
	}
	if err := b.batches.dropAll(files[:count]); err != nil {
		return err
	}
	if left > 0 {
		if err := unlessDamage(errors.Join(b.copies.clear(), b.snapshots.clear())); err != nil {
			return err
		}
	}
	if err := save(); !disk.IsFull(err) {
		return err
	}
	// Other writes have taken some of the room.
	if err := b.dropSettled(files[count:], short.Spared); err != nil {
		return err
	}
	return save()
}

func noRoomIfFull(err error) error {
	if disk.IsFull(err) {
		return fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	return err
}
