package upkeep

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

func TestSnapshotsComeByBytesAtTheSameBatchesForAJoiner(t *testing.T) {
	stretchEnds := func(perBatch uint32, joinedAt uint64) (ends []uint64) {
		known := map[chain.Hash]chain.BatchHeader{}
		headerOf := func(id chain.Hash) (chain.BatchHeader, bool) {
			header, ok := known[id]
			return header, ok
		}
		var parent chain.Hash
		for seq := joinedAt + 1; seq <= 1100; seq++ {
			header := chain.BatchHeader{Seq: seq, Parent: parent, Count: perBatch}
			parent = header.ID()
			known[parent] = header
			if endsStretch(header, 1024, leastSnapshotGap, headerOf) {
				ends = append(ends, seq)
			}
		}
		return ends
	}
	if ends := stretchEnds(3000, 0); len(ends) > 0 {
		t.Errorf("at 3,000 a second, bytes called for snapshots at %v", ends)
	}
	ends := stretchEnds(200_000, 0)
	for i, end := range ends {
		if end != 32*uint64(i+1) {
			t.Fatalf("at 200,000 a second, snapshots came at %v", ends)
		}
	}
	if joiners := stretchEnds(200_000, 67); !slices.Equal(joiners, ends[2:]) {
		t.Errorf("a joiner took snapshots at %v", joiners)
	}
}
