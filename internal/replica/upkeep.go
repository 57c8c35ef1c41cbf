package replica

import (
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/upkeep"
)

// Disk is the room on the disk that holds a node's data, and DiskStatus what the node makes of it.
type (
	Disk       = upkeep.Disk
	DiskStatus = upkeep.DiskStatus
)

// SetDisk gives the latest measure of the disk. Until the first, room is taken to be unlimited.
func (r *Replica) SetDisk(disk Disk) { r.upkeep.SetDisk(disk) }

func (r *Replica) openUpkeep() {
	r.upkeep = upkeep.New(upkeep.Config{
		SnapshotEvery: r.cfg.SnapshotEvery, RetainBytes: r.cfg.RetainBytes, RetainFor: r.cfg.RetainFor, MayPrune: r.cfg.MayPrune,
		Clock: &r.clock, Jobs: r.jobs, Chain: r.chain, Anchor: r.anchor, Store: r.cfg.Store, Log: r.cfg.Log,
		Spared:       func() map[chain.Hash]bool { return r.orphans.Fallback.Keeper.Spared() },
		SettledAfter: func(height chain.Height) map[chain.Hash]bool { return r.orphans.Fallback.Keeper.SettledAfter(height) },
		OnlyBlocked:  func() bool { return r.orphans.Fallback.Keeper.OnlyBlocked() },
		Freeze:       r.ledger.Freeze, Pause: r.cfg.Pool.Pause, Finalized: r.cfg.Observer.Finalized,
		Pruned: func(through chain.Header) {
			r.cfg.Observer.Pruned(through)
			r.catchUp.Retrace()
			if !r.keepsOrphans() {
				r.feed.Forget(min(through.Height, anchor.SpanAbove(r.height.number))) // the turns need the span's registrations
			}
		},
		DropBlocks: func(firstKept uint32) { r.blockLog.DropBefore(firstKept, r.orphans.Fallback.Keeper.Unsettled()) },
	})
}

func (r *Replica) keepsArchive() bool {
	return r.cfg.MayPrune != nil && r.cfg.MayPrune() != math.MaxUint64
}

// archived returns the newest batch that peers can have from the archive, or 0.
func (r *Replica) archived() uint64 {
	if r.cfg.ReadArchive == nil {
		return 0
	}
	return r.cfg.MayPrune()
}

// unarchived reports that the archive could still take final blocks that a jump would leave behind.
func (r *Replica) unarchived() bool {
	final := r.chain.Final()
	return r.keepsArchive() && r.cfg.MayPrune() < final.Tip.Seq && final.Height > max(r.chain.Oldest().Height, r.anchor.Anchored()[0].Height)
}

// FinalHeaders returns up to limit final blocks in a row. They start at a height, or at the block that kept history starts after.
func (r *Replica) FinalHeaders(from chain.Height, limit int) (headers []chain.Header) {
	for height := max(from, r.chain.Oldest().Height); height <= r.chain.Final().Height && len(headers) < limit; height++ {
		b, _ := r.chain.Block(height)
		headers = append(headers, b.Header)
	}
	return headers
}
