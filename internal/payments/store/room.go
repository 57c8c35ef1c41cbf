package store

import (
	"slices"

	"harbor.example/kestrel/chain"
)

const (
	// accountBytes is what an account takes in a snapshot.
	accountBytes = 48
	// A node that is short of room ends a file once it has this fraction of the usual size.
	leastSegmentShare = 64
)

// SnapshotBytes is about how much room the next snapshot needs.
func (b *Store) SnapshotBytes() int64 { return accountBytes * int64(b.HeadSize()) }

// SnapshotBytes is about how much room the piece's whole snapshot needs.
func (p *SnapshotPiece) SnapshotBytes() int64 { return accountBytes * int64(p.Total) }

// Shed gives up spare data so that about want bytes can be freed, and returns the highest batch that
// may then go. The oldest history goes first, and then every snapshot but the newest. If
// maySnapshot is set, it takes a snapshot ahead of time when that frees more than it costs.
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
	if maySnapshot && spare < want && b.snapshotPays(spare) {
		if err := b.Snapshot(); err != nil {
			return 0, err
		}
		if err := b.keepOneSnapshot(); err != nil {
			return 0, err
		}
	}
	return b.PruneLimit(max(0, b.spareBytes()-want)), nil
}

// snapshotPays reports whether a snapshot of the final state would free more than it takes.
func (b *Store) snapshotPays(spare int64) bool {
	final, cost := b.finalAt(), b.SnapshotBytes()
	return b.batches.bytesThrough(final)-spare > max(cost, b.options.SegmentBytes) ||
		b.batches.bytesInFilesBelow(final.Seq)-b.batches.bytesInFilesBelow(b.PruneLimit(0)) > cost
}

// spareBytes is the history that no snapshot needs.
func (b *Store) spareBytes() int64 {
	if kept := b.snapshots.list(); len(kept) > 0 {
		return b.batches.bytesThrough(kept[0].Block.Tip)
	}
	return 0
}

func (b *Store) keepOneSnapshot() error {
	b.finalLane.Lock()
	defer b.finalLane.Unlock()
	return b.snapshots.remove(func(_ *keptSnapshot, newer int) bool { return newer > 0 })
}

// bytesThrough counts the stored batches up to tip, as beyond does.
func (s *batchStore) bytesThrough(tip chain.BatchRef) (bytes int64) {
	for batch, _ := s.get(tip.ID); batch.record.Segment != 0; batch, _ = s.get(batch.header.Parent) {
		bytes += max(int64(batch.record.Length), minBatchBytes)
	}
	return bytes
}

// bytesInFilesBelow counts what a snapshot at seq lets go. History is pruned to the block before a snapshot's.
func (s *batchStore) bytesInFilesBelow(seq uint64) (bytes int64) {
	sealed := s.log.Sealed()
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, segment := range sealed {
		if slices.ContainsFunc(s.bySegment[segment], func(id chain.Hash) bool { return s.byID[id].header.Seq+1 >= seq }) {
			continue
		}
		for _, id := range s.bySegment[segment] {
			bytes += int64(s.byID[id].record.Length)
		}
	}
	return bytes
}
