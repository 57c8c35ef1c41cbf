package sim

import (
	"math"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/replica"
)

func bytesIn(dir disk.Dir) (bytes int64) {
	for _, name := range must.Get(dir.List()) {
		file := must.Get(dir.Open(name))
		bytes += must.Get(file.Size())
		must.Do(file.Close())
	}
	return bytes
}

func (n *node) measureDisk(size int64) {
	free := size - bytesIn(n.data)
	n.w.expect(free > 0, "the disk of n%d is full", n.index)
	n.process.replica.Upkeep.SetDisk(replica.Disk{Free: free, Size: size})
	n.process.wakeAt(n.w.now + 1)
}

// loadDisks pays without rest, and tells each node how much of its disk is free. No disk may fill.
func (w *world) loadDisks(size func(*node) int64) {
	var tick func()
	tick = func() {
		for _, n := range w.nodesWhere((*node).running) {
			n.measureDisk(size(n))
		}
		if !w.wallets.stopped {
			w.payInBulk(60)
		}
		w.after(250*time.Millisecond, tick)
	}
	tick()
}

func TestAProverOutageFillsNoDiskAndNeedsNoOperator(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	const size = 1 << 20
	shape := func(p *plan) { p.maxBatch, p.paymentGap, p.rich, p.snapshotEvery = 200, 24*time.Hour, true, 1<<20 }
	diskOf := func(n *node) replica.DiskStatus { return n.process.replica.Status().Disk }
	paymentsFlow := func(w *world) {
		for range 3 {
			w.within(time.Minute, "every node takes payments", func() bool {
				return len(w.nodesWhere(func(n *node) bool { return diskOf(n).Paused })) == 0 && w.model.batch(w.model.head().Tip.ID).header.Count > 0
			})
			w.runFor(10 * time.Second)
		}
	}
	for name, reset := range map[string]bool{"proofs return": false, "a reset comes": true} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, shape, func(w *world) {
				w.loadDisks(func(*node) int64 { return size })
				release := w.holdProofs()
				w.runFor(45 * time.Second)
				for _, n := range w.nodes {
					w.expect(diskOf(n).Paused && !diskOf(n).Full, "n%d has %+v", n.index, diskOf(n))
				}
				if reset {
					w.resetNow()
				}
				release()
				paymentsFlow(w)
				w.expectNoneRevoked()
			})
		})
	}
	t.Run("one small disk", func(t *testing.T) {
		play(t, 1, func(p *plan) { shape(p); p.snapshotEvery = 8 }, func(w *world) {
			small := w.nodes[3]
			w.loadDisks(func(n *node) int64 { return map[bool]int64{true: size, false: 16 * size}[n == small] })
			w.runFor(20 * time.Second)
			release := w.holdProofs()
			w.within(2*time.Minute, "the small disk takes no more", func() bool { return diskOf(small).Full })
			w.runFor(5 * time.Second)
			release()
			paymentsFlow(w)
			w.awaitLevel(small, time.Minute)
		})
	})
}

func TestANodeShortOfRoomDeletesNothingThatItsArchiveLacks(t *testing.T) {
	t.Parallel()
	var archived uint64
	play(t, 1, func(p *plan) {
		p.maxBatch, p.paymentGap, p.rich, p.snapshotEvery = 200, 24*time.Hour, true, 8
		p.mayPrune = func() uint64 { return archived }
	}, func(w *world) {
		first := w.nodes[0].process
		w.loadDisks(func(*node) int64 { return 1 << 20 })
		w.within(2*time.Minute, "the node takes no payments", func() bool { return first.replica.Status().Disk.Paused })
		w.runFor(10 * time.Second)
		w.expect(first.history.Chain().FirstHeight == 1 && first.store.Stored()[0].Seq == 0, "it starts at block %d", first.history.Chain().FirstHeight)
		archived = math.MaxUint64
		w.within(time.Minute, "it prunes what is archived, and goes on", func() bool { return !first.replica.Status().Disk.Paused })
	})
}
