package upkeep

import (
	"testing"

	"harbor.example/kestrel/chain"
)

func TestANodeGivesUpOnlyTheExcessOfWhatAnArchiveLacks(t *testing.T) {
	const size, ownRoom = 252 << 30, 3*snapshotBytes + 3*mostMargin
	for _, c := range []struct {
		free    int64
		oldest  chain.Height
		awaited bool
	}{
		{size, 1, false}, {size / 10, 1, false}, {ownRoom + 1<<10, 1, false},
		{ownRoom + 2*batchBytes, 1, true}, {ownRoom - 3*batchBytes, 6, true}, {ownRoom - 1<<20, 7, true},
	} {
		r := newRig(t)
		r.m.cfg.Archived = func() uint64 { return 2 }
		r.anchor(5, 0)
		r.anchor(8, collectFor)
		r.m.SetDisk(Disk{Free: c.free, Size: size})
		r.m.snapshotAtRest()
		r.anchor(8, collectFor)
		if oldest, disk := r.known.Oldest().Height, r.m.Disk(); oldest != c.oldest || disk.ArchiveAwaited != c.awaited || disk.Shedding {
			t.Errorf("with %d bytes free, history starts after block %d: %+v", c.free, oldest, disk)
		}
	}
}

func TestTheBlocksHeldForAnArchiveGrowWithTheMemory(t *testing.T) {
	const hour = 36_000 // blocks, at the default pace
	for memory, hours := range map[uint64]chain.Height{0: 13, 2 << 30: 13, 16 << 30: 29, 64 << 30: 116} {
		if got := mostHeldBlocks(memory) / hour; got != hours {
			t.Errorf("%d bytes hold %d hours", memory, got)
		}
	}
}

func TestANodeRetainsNoMoreBlocksThanItsMemoryHolds(t *testing.T) {
	for memory, oldest := range map[uint64]chain.Height{0: 0, 1 << 30: 0, 3 * 2 * blockMemory: 4} {
		r := newRig(t)
		r.m.cfg.RetainBytes, r.m.cfg.Memory = 1<<40, memory
		r.anchor(8, 0)
		r.m.snapshotAtRest()
		if r.anchor(8, collectFor); r.known.Oldest().Height != oldest {
			t.Errorf("with %d bytes of memory, history starts after block %d", memory, r.known.Oldest().Height)
		}
	}
}
