//go:build faults

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica"
)

const smallDisk = 3 << 20

// shrinkDisks loads the chain, and leaves some nodes little room.
func (w *world) shrinkDisks(small []*node) {
	w.loadDisks(func(n *node) int64 {
		if slices.Contains(small, n) {
			return smallDisk
		}
		return 32 * smallDisk
	})
}

// awaitRoom demands that some nodes go on taking payments.
func (w *world) awaitRoom(nodes []*node) {
	for range 3 {
		w.within(time.Minute, "they take payments", func() bool {
			return !slices.ContainsFunc(nodes, func(n *node) bool { return statusOf(n).Disk.Paused }) &&
				!w.model.head().Carrying && w.model.batch(w.model.head().Tip.ID).header.Count > 0
		})
		w.runFor(10 * time.Second)
	}
}

// The orphans are what fills those disks. Two such nodes stop the carry from ending, and one falls behind it.
func TestNodesThatAResetFindsFullMakeRoom(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 2} {
		t.Run(fmt.Sprint(count, " of 4"), func(t *testing.T) {
			play(t, 2, func(p *plan) { p.maxBatch, p.paymentGap, p.rich, p.snapshotEvery = 200, 24*time.Hour, true, 8 }, func(w *world) {
				small := w.nodes[4-count:]
				w.anchor.uploadTime = 700 * time.Millisecond // so that the head is always past the checkpoint
				w.shrinkDisks(small)
				release := w.holdProofs()
				each(small, func(n *node) {
					w.within(5*time.Minute, "a small disk takes no more", func() bool { return statusOf(n).Disk.Full })
				})
				w.resetNow()
				release()
				w.awaitRoom(w.nodes)
				w.expectNoneRevoked()
			})
		})
	}
}

func TestAPaymentBehindAGapStopsNoPruning(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) {
		noWallets(p)
		p.spares, p.lateSpares, p.maxBatch, p.rich, p.extraWallets, p.snapshotEvery = 4, 4, 200, true, 1, 8
	}
	once(t, 0, shape, func(w *world) {
		release := w.holdProofs()
		w.commitBlocks(2)
		brief, blocked := w.newPaymentFor(payingWallets, 0, 15*time.Second), w.smallPayment(payingWallets, 1)
		w.wallets.stopped = true
		w.nodes[0].process.submit(brief)
		w.nodes[0].process.submit(blocked)
		w.within(commitLimit, "both commit", func() bool { return w.hasCommitted(blocked) })
		w.commitBlocks(1)
		holders, validators := w.resetWithoutHolders(release), w.nodes[4:]
		w.runFor(30 * time.Second)
		holders[0].start()
		w.within(time.Minute, "it is owed", func() bool { return heldAt(validators[0]) == 1 })
		w.wallets.stopped, w.anchor.uploadTime = false, 700*time.Millisecond
		w.shrinkDisks(w.nodes)
		w.within(10*time.Minute, "the holder has stored twice what its disk holds", func() bool {
			return statusOf(holders[0]).Counters.Entries*chain.EntrySize > 2*smallDisk
		})
		w.awaitRoom(w.nodesWhere((*node).running))

		// Only the holder's disk can then say what is owed.
		each(w.nodesWhere((*node).running), (*node).kill)
		holders[0].start()
		each(validators, (*node).start)
		w.commitBlocks(5)
		w.expect(validators[0].process.submit(w.smallPayment(payingWallets, 0)), "the gap can't be filled")
		w.within(time.Minute, "it is re-included", func() bool { return w.hasCommitted(blocked) })
		w.awaitRoom(holders[:1])
	})
}

func TestAHolderWithNoRoomToCatchUpOffersItsOrphans(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.spares, p.lateSpares = 4, 4; noWallets(p) }, func(w *world) {
		w.wallets.stopped = true
		release, revoked := w.holdProofs(), w.smallPayment(1, 0)
		w.commitBlocks(2)
		w.nodes[0].process.submit(revoked)
		w.within(commitLimit, "it commits", func() bool { return w.hasCommitted(revoked) })
		w.commitBlocks(1)
		holder := w.resetWithoutHolders(release)[0]
		w.runFor(30 * time.Second)
		w.expect(!w.hasCommitted(revoked), "it was carried")
		holder.start()
		holder.process.replica.Upkeep.SetDisk(replica.Disk{Size: smallDisk})
		w.within(commitLimit, "it is re-included", func() bool { return w.hasCommitted(revoked) })
		holder.measureDisk(32 * smallDisk)
	})
}

func TestAFallbackMayBeLargerThanTheNewSetsDisks(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) {
		noWallets(p)
		p.spares, p.lateSpares, p.maxBatch, p.rich, p.extraWallets = 4, 4, 200, true, 1
	}, func(w *world) {
		release := w.holdProofs()
		w.shrinkDisks(w.nodes[4:])
		w.within(10*time.Minute, "more is unanchored than a small disk holds", func() bool {
			return statusOf(w.nodes[0]).UnanchoredEntries*chain.EntrySize > smallDisk*3/2
		})
		last := w.smallPayment(payingWallets, 0)
		w.nodes[0].process.submit(last)
		w.within(commitLimit, "the last commits", func() bool { return w.hasCommitted(last) })
		w.wallets.stopped = true
		w.commitBlocks(2)
		holders := w.resetWithoutHolders(release)
		w.runFor(30 * time.Second)
		w.expect(!w.hasCommitted(last), "it was carried")
		holders[0].start()
		for end := w.now.Add(3 * time.Minute); !w.hasCommitted(last); w.runFor(250 * time.Millisecond) {
			w.expect(w.now < end, "the fallback has stopped")
			each(w.nodes[4:], func(n *node) { n.measureDisk(smallDisk) })
		}
		each(w.nodes[4:], func(n *node) { n.measureDisk(32 * smallDisk) })
	})
}

func longOutage(p *plan) {
	p.maxBatch, p.paymentGap, p.rich, p.snapshotEvery, p.epoch = 200, 24*time.Hour, true, 8, 30*time.Second
}

// measureDisksFor adds no load.
func (w *world) measureDisksFor(span time.Duration, small []*node) {
	for end := w.now.Add(span); w.now < end; w.runFor(250 * time.Millisecond) {
		each(small, func(n *node) { n.measureDisk(smallDisk) })
	}
}

// Blocks go on long after the last batch that fits, and their certificates take room too.
func TestALongOutageLeavesRoomToPrune(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 2} {
		for _, reset := range []bool{false, true} {
			t.Run(fmt.Sprint(count, " of 4, reset ", reset), func(t *testing.T) {
				play(t, 1, longOutage, func(w *world) {
					small, release := w.nodes[:count], w.holdProofs()
					w.shrinkDisks(small)
					w.within(5*time.Minute, "a small disk takes no more", func() bool { return statusOf(small[0]).Disk.Full })
					w.wallets.stopped = true
					w.measureDisksFor(4*time.Minute, small)
					if reset {
						w.resetNow()
						w.measureDisksFor(2*time.Minute, small)
					}
					release()
					w.wallets.stopped = false
					w.shrinkDisks(small)
					w.awaitRoom(w.nodes)
					w.expectNoneRevoked()
				})
			})
		}
	}
}
