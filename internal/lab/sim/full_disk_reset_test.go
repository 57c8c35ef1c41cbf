//go:build faults

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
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

func TestAPaymentBehindAGapStopsNoPruningButItsHolders(t *testing.T) {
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
		w.within(time.Minute, "it is owed", func() bool { return validators[0].process.pool.OwedBlocked() == 1 })
		w.wallets.stopped, w.anchor.uploadTime = false, 700*time.Millisecond
		w.shrinkDisks(w.nodes)
		w.within(5*time.Minute, "the holder is full", func() bool { return statusOf(holders[0]).Disk.Full })
		w.awaitRoom(validators)

		// Only the holder can then say what is owed.
		each(validators, (*node).kill)
		each(validators, (*node).start)
		w.commitBlocks(5)
		w.expect(validators[0].process.submit(w.smallPayment(payingWallets, 0)), "the gap can't be filled")
		w.within(time.Minute, "it is re-included", func() bool { return w.hasCommitted(blocked) })
		w.awaitRoom(holders[:1])
	})
}
