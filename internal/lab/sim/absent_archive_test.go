package sim

import (
	"slices"
	"testing"
	"time"
)

func withArchive(p *plan) {
	p.validators, p.spares, p.lateSpares, p.lastArchives, p.snapshotEvery = 7, 4, 0, true, 4
}

func firstKept(n *node) uint64 { return n.process.store.Stored()[0].Seq }

func TestNodesKeepWhatAnAbsentArchiveLacks(t *testing.T) {
	t.Parallel()
	play(t, 2, withArchive, func(w *world) {
		archive, others := w.nodes[len(w.nodes)-1], w.nodes[:len(w.nodes)-1]
		w.awaitTree(commitLimit)
		w.runFor(time.Minute)
		taken := archive.process.archived()()
		archive.kill()
		w.runFor(30 * time.Second)
		each(others, (*node).kill)
		each(others, (*node).start)
		w.runFor(time.Minute)
		for _, n := range others {
			w.expect(firstKept(n) <= taken, "%s starts at batch %d, and the archive ends at %d", n, firstKept(n), taken)
		}
		archive.start()
		w.awaitLevel(archive, time.Minute)
		w.within(2*time.Minute, "all prune what the archive has taken", func() bool {
			return !slices.ContainsFunc(others, func(n *node) bool { return firstKept(n) <= taken })
		})
	})
}

func TestAnAbsentArchiveFillsNoDisk(t *testing.T) {
	t.Parallel()
	play(t, 1, func(p *plan) {
		withArchive(p)
		p.validators, p.spares, p.maxBatch, p.paymentGap, p.rich = 4, 1, 200, 24*time.Hour, true
	}, func(w *world) {
		w.loadDisks(func(*node) int64 { return 4 << 20 })
		w.runFor(30 * time.Second)
		taken := w.nodes[4].process.archived()()
		w.nodes[4].kill()
		w.runFor(20 * time.Second)
		w.expect(firstKept(w.nodes[0]) <= taken, "it kept nothing for the archive")
		w.within(5*time.Minute, "the archive is given up", func() bool {
			w.expect(!w.nodes[0].process.replica.Status().Disk.Shedding, "the disk is short")
			return firstKept(w.nodes[0]) > taken
		})
	})
}
