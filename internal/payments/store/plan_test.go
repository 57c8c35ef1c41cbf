package store

import (
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

// The ledger has outgrown its base, so in the smaller rooms neither a new base nor a merge fits.
func TestAStalledStoreFreesAllThatItCanAndThenRests(t *testing.T) {
	slow.Test(t)
	w := newWorld(t, 300, 2)
	_, aged, line := w.aged(t, 2*longestCycle)
	taken := map[step]bool{}
	for _, tenths := range []int64{2, 4, 7, 12} {
		dir, tip := aged.Clone(), line[len(line)-1]
		b := w.open(t, dir)
		room, block := Room{Free: b.SnapshotBytes() * tenths / 10, Lacking: 1 << 30, Stalled: true}, tip.block()
		for range 2*longestCycle + 1 {
			block.Height++
			must.Pass(t, b.Finalize(block))
			taken[plan(forRoom, b.sizesAt(block), room)] = true
			must.Pass(t, b.Prune(must.Get(b.Shed(room)), nil))
		}
		if saved := b.SavedBytes(); b.NewestSnapshot() == block.Height || b.sizesAt(block).stale > 0 || saved > b.SnapshotBytes()*5/4 {
			t.Errorf("with %d tenths of a snapshot free, it has %d bytes at block %d of %d: %+v", tenths, saved, b.NewestSnapshot(), block.Height, b.sizesAt(block))
		}
		w.wantState(t, w.open(t, dir).Final, tip)
	}
	if !taken[writeChanges] || !taken[writeMerged] || !taken[writeWhole] {
		t.Errorf("only the steps %v were taken", taken)
	}
}
