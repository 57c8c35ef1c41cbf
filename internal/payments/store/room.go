package store

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

const (
	// accountBytes is what an account takes in a snapshot.
	accountBytes = 48
	// editBytes is what it takes in a file of changes, if its balance is very large.
	editBytes = 12
	// A node that is short of room ends a file once it has this fraction of the usual size.
	leastSegmentShare = 64
)

// MemoryBytes is about what the ledger takes at rest. An order's share includes those that are kept below the floor.
func (b *Store) MemoryBytes() uint64 {
	const perAccount, perOrder = 70, 30
	return perAccount*uint64(b.HeadSize()) + perOrder*b.head.Load().Orders().Len()
}

// SnapshotBytes is about the size of a whole snapshot.
func (b *Store) SnapshotBytes() int64 {
	return accountBytes*int64(b.HeadSize()) + chain.RecordSize*int64(b.head.Load().Orders().Len())
}

// NextSnapshotBytes is about the most room that the next snapshot can need. One of changes may have
// every balance and order, but only the new addresses and its turn's share of those that the base lacks.
func (b *Store) NextSnapshotBytes() int64 {
	newest := b.snapshots.newest()
	if newest == nil || !b.changesAllowed.Load() {
		return b.SnapshotBytes()
	}
	saved := min(newest.Total, uint64(b.HeadSize()))
	restated := (saved - min(saved, newest.files[0].Total)) / min(longestCycle, newest.runs().AccountRuns())
	return b.SnapshotBytes() - (accountBytes-editBytes)*int64(saved-restated)
}

// SnapshotBytes is about how much room the piece's whole snapshot needs.
func (p *SnapshotPiece) SnapshotBytes() int64 {
	return accountBytes*int64(p.Total) + chain.RecordSize*int64(p.Orders.Records())
}

// Shed gives up spare data so that about want bytes can be freed, and returns the highest batch that
// may then go. The oldest history goes first, and then the copies and every snapshot but the newest. If
// maySnapshot is set, it takes a snapshot ahead of time when that frees more than it costs. ErrFlawed is no failure.
func (b *Store) Shed(want int64, maySnapshot bool) (limit uint64, err error) {
	want += b.options.SegmentBytes // only whole files go
	if b.spareBytes() < want {
		if err := b.keepOneSnapshot(); err != nil {
			return 0, err
		}
	}
	spare := b.spareBytes()
	if spare < want {
		// The file being written can't go, and would never fill while payments are paused.
		b.batches.log.EndSegment(b.options.SegmentBytes / leastSegmentShare)
	}
	var flaw error
	if maySnapshot && spare < want && b.snapshotPays(spare) {
		if flaw = b.SaveSnapshot(b.StillFinal(), ForPeers); flaw != nil && !errors.Is(flaw, ErrFlawed) {
			return 0, flaw
		}
		if err := b.keepOneSnapshot(); err != nil {
			return 0, err
		}
	}
	return b.PruneLimit(max(0, b.spareBytes()-want)), flaw
}

// snapshotPays reports whether a snapshot of the final state would free more than it takes.
func (b *Store) snapshotPays(spare int64) bool {
	final, cost := b.finalAt(), b.NextSnapshotBytes()
	return b.batches.bytesThrough(final)-spare > max(cost, b.options.SegmentBytes) ||
		b.freedBySnapshot(final.Seq)-b.freedBySnapshot(b.PruneLimit(0)) > cost
}

// spareBytes is the history that no snapshot needs.
func (b *Store) spareBytes() int64 {
	if kept := b.snapshots.list(); len(kept) > 0 {
		return b.batches.bytesThrough(kept[0].Block.Tip)
	}
	return 0
}

func (b *Store) keepOneSnapshot() error {
	b.saving.Lock()
	defer b.saving.Unlock()
	return errors.Join(b.copies.clear(), b.snapshots.keepServed(1))
}

// bytesThrough counts the stored batches up to tip, as beyond does.
func (s *batchStore) bytesThrough(tip chain.BatchRef) (bytes int64) {
	for batch, _ := s.get(tip.ID); batch.record.Segment != 0; batch, _ = s.get(batch.header.Parent) {
		bytes += max(int64(batch.record.Length), minBatchBytes)
	}
	return bytes
}

// BytesBelow counts the files whose batches are all below seq.
func (b *Store) BytesBelow(seq uint64) (bytes int64) {
	for _, file := range b.batches.filesBelow(seq) {
		bytes += file.bytes
	}
	return bytes
}

// freedBySnapshot counts what one at seq lets go. History is pruned to the block before a snapshot's.
func (b *Store) freedBySnapshot(seq uint64) int64 { return b.BytesBelow(max(seq, 1) - 1) }

// A Shortfall is the room that a fetched snapshot lacks, if Bytes is above 0. Below and Spared bound what may go, as they do for Prune.
type Shortfall struct {
	Bytes  int64
	Below  uint64
	Spared map[chain.Hash]bool
}

// saveOverSettled deletes batches that a fetched snapshot has settled, and saves it. It deletes none unless that is enough.
// Once some are gone it never returns ErrNoRoom, since only a start can go on without them.
func (b *Store) saveOverSettled(d *Download, short Shortfall, save func() error) error {
	files, err := b.settledFiles(min(short.Below, d.batch.Seq), short.Spared, anchoredState{d.state, d.batch.Time})
	if err != nil {
		return err
	}
	count := 0
	for ; short.Bytes > 0 && count < len(files); count++ {
		short.Bytes -= files[count].bytes
	}
	if short.Bytes > 0 {
		return fmt.Errorf("%w, by %d bytes", ErrNoRoom, short.Bytes)
	}
	if err := disk.Replace(b.snapshots.dir, borrowedMark, disk.Bytes(nil)); err != nil {
		return noRoomIfFull(err)
	}
	if err := b.saveSettled(files[:count], short.Spared); err != nil {
		return noRoomIfFull(err)
	}
	if err := b.batches.dropAll(files[:count]); err != nil {
		return err
	}
	if err := save(); !disk.IsFull(err) {
		return err
	}
	// Other writes have taken some of the room.
	if err := b.saveSettled(files[count:], short.Spared); err != nil {
		return err
	}
	if err := b.batches.dropAll(files[count:]); err != nil {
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
