//go:build faults

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

func TestOrphansMakeRoomForAGrownLedger(t *testing.T) {
	t.Parallel()
	for _, cut := range []bool{false, true} {
		t.Run(fmt.Sprint("power cut ", cut), func(t *testing.T) {
			play(t, 1, longOutage, func(w *world) { outgrowASmallDisk(w, cut) })
		})
	}
}

func outgrowASmallDisk(w *world, cut bool) {
	small, release := w.nodes[0], w.holdProofs()
	w.shrinkDisks(w.nodes[:1])
	w.runFor(8 * time.Minute) // some of the payments open accounts
	w.resetNow()
	release()
	if cut {
		w.cutPowerOnceOrphansAreGone(small)
	}
	w.within(40*time.Second, "it has room", func() bool { return !statusOf(small).Disk.Full })
	w.awaitRoom(w.nodes)
	w.wallets.stopped = true
	w.awaitLevel(small, time.Minute)
}

// cutPowerOnceOrphansAreGone strikes before the snapshot that replaces them is saved.
func (w *world) cutPowerOnceOrphansAreGone(n *node) {
	n.data.SetHook(func(_ disk.Op, name string) error {
		if n.running() && n.fuse == nil && strings.HasPrefix(name, "snapshot-") && len(n.process.store.Settled()) > 0 {
			n.fuse = &fuse{err: errPowerCut}
		}
		return n.fuse.burn()
	})
	w.within(40*time.Second, "its power is cut", func() bool { return !n.running() })
	n.start()
	n.measureDisk(smallDisk)
	w.within(time.Second, "it has measured its disk", func() bool { return statusOf(n).Disk.Free > 0 })
}

func TestABlockedPaymentKeepsNoSettledOrphans(t *testing.T) {
	t.Parallel()
	once(t, 0, blockedOrphans, func(w *world) {
		w.wallets.stopped = true
		release, holder := w.holdProofs(), w.nodes[0]
		settled := w.smallPayment(2, 0)
		orphan := w.commitApart(settled)
		w.commitApart(w.newPaymentFor(1, 0, 50*time.Second))
		w.commitApart(w.smallPayment(1, 1))
		w.commitBlocks(1)
		w.resetWithoutHolders(release)
		w.runFor(time.Minute)
		holder.start()
		w.within(time.Minute, "only one is left", func() bool { return w.hasCommitted(settled) && heldAt(holder) == 1 })
		w.within(2*time.Minute, "the settled orphan goes", func() bool { return !holder.process.store.HasBody(orphan.ID) })
	})
}

func TestBlockedPaymentsAreFoundPastDeletedOrphans(t *testing.T) {
	t.Parallel()
	play(t, 3, blockedOrphans, func(w *world) {
		w.wallets.stopped = true
		release, holder := w.holdProofs(), w.nodes[0]
		w.commitApart(w.newPaymentFor(1, 0, 50*time.Second))
		var blocked []*payment
		var settled []chain.BatchRef
		for nonce := range uint64(2) {
			blocked = append(blocked, w.smallPayment(1, nonce+1))
			w.commitApart(blocked[nonce])
			w.commitBlocks(40)
			settled = append(settled, w.commitApart(w.smallPayment(2, nonce)))
			w.commitBlocks(40)
		}
		w.resetWithoutHolders(release)
		w.runFor(time.Minute)
		holder.start()
		w.within(10*time.Minute, "pruning passes the settled orphans", func() bool {
			return !slices.ContainsFunc(settled, func(ref chain.BatchRef) bool { return holder.process.store.HasBody(ref.ID) })
		})

		running := w.nodesWhere((*node).running)
		each(running, (*node).kill)
		each(running, (*node).start)
		w.commitBlocks(5)
		w.expect(w.nodes[4].process.submit(w.smallPayment(1, 0)), "the gap can't be filled")
		w.within(time.Minute, "both are re-included", func() bool { return w.hasCommitted(blocked[0]) && w.hasCommitted(blocked[1]) })
		w.within(2*time.Minute, "the headers go too", func() bool { return holder.process.store.Settled() == nil })
	})
}

func TestAnOrphanIsRetainedWithTheBlockThatSettledIt(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { blockedOrphans(p); p.snapshotEvery = 32 }, func(w *world) {
		w.wallets.stopped = true
		release, holder := w.holdProofs(), w.nodes[0]
		w.commitApart(w.newPaymentFor(1, 0, 50*time.Second))
		orphan := w.commitApart(w.newPaymentFor(1, 1, 8*time.Minute))
		w.commitBlocks(1)
		w.resetWithoutHolders(release)
		w.runFor(time.Minute)
		holder.start()
		w.within(time.Minute, "it is blocked", func() bool { return heldAt(holder) == 1 })
		w.within(8*time.Minute, "it expires", func() bool { return heldAt(holder) == 0 })
		expiredAt := w.model.head().Height - 1
		w.within(5*time.Minute, "the orphan goes", func() bool { return !holder.process.store.HasBody(orphan.ID) })
		if w.runFor(time.Second); holder.process.history.Chain().FirstHeight < expiredAt {
			t.Errorf("the orphan is gone, and block %d is not", expiredAt)
		}
	})
}
