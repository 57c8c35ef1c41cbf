package store

import (
	"slices"

	"harbor.example/kestrel/chain"
)

const (
	// accountBytes is what an account takes in a snapshot.
	accountBytes = 48
	// editBytes is what it takes in a file of changes, if its balance is very large.
	editBytes = 12
)

// MemoryBytes is about what the ledger takes at rest. An order's share includes those that are kept below the floor.
func (b *Store) MemoryBytes() uint64 {
	const perAccount, perOrder = 70, 30
	return perAccount*uint64(b.HeadSize()) + perOrder*b.head.Load().Orders().Len() + b.lastingBytes()*4/3
}

func (b *Store) lastingBytes() uint64 { return b.head.Load().Lasting().Sum().Bytes }

// SnapshotBytes is about the size of a whole snapshot.
func (b *Store) SnapshotBytes() int64 { return accountBytes*int64(b.HeadSize()) + b.orderBytes() }

// orderBytes counts the table's records and the lasting ones.
func (b *Store) orderBytes() int64 {
	return int64(chain.RecordSize*b.head.Load().Orders().Len() + b.lastingBytes())
}

// changesBytes is about the most that a file of changes takes, if it leaves out that many addresses.
func (b *Store) changesBytes(leftOut uint64) int64 {
	return b.SnapshotBytes() - (accountBytes-editBytes)*int64(min(leftOut, uint64(b.HeadSize())))
}

// NextSnapshotBytes is about the most room that the next snapshot can need. One of changes may have
// every balance and order, but only the new addresses and its turn's share of those that the base lacks.
func (b *Store) NextSnapshotBytes() int64 {
	newest := b.snapshots.newest()
	if newest == nil || !b.changesAllowed.Load() {
		return b.SnapshotBytes()
	}
	saved := min(newest.Total, uint64(b.HeadSize()))
	return b.changesBytes(saved - (saved-min(saved, newest.files[0].Total))/newest.shares())
}

// shares is how many files it takes to restate all accounts.
func (s *snapshot) shares() uint64 { return min(longestCycle, s.runs().AccountRuns()) }

// SnapshotBytes is about how much room the whole snapshot of a piece 0 needs.
func (p *SnapshotPiece) SnapshotBytes() int64 {
	return accountBytes*int64(p.Total) + chain.RecordSize*int64(p.Orders.Records()) + int64(p.Lasting.Sum().Bytes)
}

// sizesAt measures the files against the final state at a block.
func (b *Store) sizesAt(block chain.Header) sizes {
	s := sizes{whole: b.SnapshotBytes(), next: b.NextSnapshotBytes(), file: b.options.SegmentBytes, damaged: b.Damaged()}
	var served chain.BatchRef
	for _, k := range b.snapshots.list() {
		if k.served() {
			served = k.Block.Tip
		}
	}
	history := b.batches.bytesThrough(block.Tip)
	s.spare = b.batches.bytesThrough(served)
	s.unsaved, s.freed = history-s.spare, b.freedBySnapshot(block.Tip.Seq)-b.freedBySnapshot(served.Seq)
	newest := b.snapshots.newest()
	if newest == nil {
		s.reserve = s.whole
		if b.changesAllowed.Load() {
			s.reserve = b.changesBytes(uint64(b.HeadSize()))
		}
		return s
	}
	base := newest.files[0]
	s.saved, s.served = newest.Block.Height == block.Height, newest.served()
	s.hasBase = b.changesAllowed.Load() && base.Block.Height < block.Height
	if !s.hasBase {
		return s
	}
	// A payment's edits, address and order take under half of what it does in a batch.
	edits := (history-b.batches.bytesThrough(newest.Block.Tip))/2 + b.orderBytes()
	restated := b.changesBytes(base.Total)
	s.next = min(s.next, edits+2*restated/int64(newest.shares()))
	if s.saved {
		s.next = newest.bodyBytes
	}
	changes := bodyBytes(newest.files[1:])
	s.merged, s.stale = min(restated, changes+edits), changes-newest.restatedBytes()
	// Addresses that the base lacks are written again in each cycle, and the changes to a small ledger can outweigh it many times.
	s.grown, s.outgrown = base.Total < newest.Total, 4*base.Total < 3*newest.Total || changes > 2*newest.wholeBytes()
	return s
}

func bodyBytes(files []*snapshotFile) (bytes int64) {
	for _, f := range files {
		bytes += f.bodyBytes
	}
	return bytes
}

// restatedBytes counts each run's newest restatement, and the sections that the ledger still has.
func (s *snapshot) restatedBytes() (bytes int64) {
	changes := s.files[1:]
	for run := range s.runs().AccountRuns() {
		for _, f := range slices.Backward(changes) {
			if f.restates(run) {
				bytes += int64(f.editBytes(run))
				break
			}
		}
	}
	for _, section := range s.runs().Sections() {
		if slices.ContainsFunc(changes, func(f *snapshotFile) bool { return f.holds(section) }) {
			bytes += section.Bytes()
		}
	}
	return bytes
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

// SavedBytes counts the files of snapshots and their copies, sound or not.
func (b *Store) SavedBytes() int64 { return b.snapshots.bytes() + b.copies.bytes() }

func (s *snapshotStore) bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes := bodyBytes(s.files)
	for _, f := range s.unsound {
		bytes += f.bytes
	}
	return bytes
}
