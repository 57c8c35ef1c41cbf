package upkeep

import "harbor.example/kestrel/internal/payments/store"

// A budget shares out a disk's free room. Each thing that a node gives up has its line here, and
// snapshots have the lowest, so that nothing which it stops can keep it from the write that frees room.
type budget struct {
	Disk
	// snapshot is kept for the node's next, and unanchored for the replay, which writes those payments a second time.
	snapshot, unanchored int64
	// offered is a peer's snapshot. It may cost history, but never the batches and blocks that would do in its place.
	offered int64
	// mend is a whole snapshot, if damage could not be mended with less. It too may cost only history.
	mend int64
	// unmeasured is a fetched snapshot that Free may not show yet. It may show it, so that costs no history.
	unmeasured int64
	wasPaused  bool
}

func (b budget) spare() int64      { return b.Free - b.snapshot }
func (b budget) lacking() int64    { return max(b.snapshot, b.offered, b.mend) + 2*b.Margin() - b.Free }
func (b budget) untilFull() int64  { return b.spare() - b.unmeasured - b.Margin()/4 }
func (b budget) takesBlocks() bool { return b.spare() > b.Margin()/8 }

// lackingAfter is what must be freed, once a fetched snapshot has taken its room, for the node to store a quarter of a margin of batches.
// The ledger may have grown, and its next snapshot takes about a quarter of the whole.
func (b budget) lackingAfter(fetched int64) int64 {
	if b.Size == 0 {
		return 0
	}
	return max(b.snapshot, fetched/4) + b.Margin()/2 - max(b.Free-fetched, 0)
}

// pauses asks more of a node that is paused, which keeps it from flapping.
func (b budget) pauses(unanchored int64) bool {
	left := b.spare() - unanchored - b.Margin()
	return left < 0 || (b.wasPaused && left < b.Margin()/4)
}

func (b budget) status() DiskStatus {
	return DiskStatus{
		Free: b.Free, Needed: b.snapshot + b.Margin() + b.unanchored,
		Shedding: b.lacking() > 0, Paused: b.pauses(b.unanchored), Full: b.untilFull() < 0,
	}
}

func (b budget) room() store.Room {
	if b.Size == 0 {
		return store.AnyRoom
	}
	return store.Room{Free: b.Free - b.Margin()/16, Ample: b.spare() - b.unanchored - 2*b.Margin(), Stalled: b.pauses(0)}
}
