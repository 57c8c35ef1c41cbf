package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
)

func withArchive(p *plan) {
	p.validators, p.spares, p.lateSpares, p.lastArchives, p.snapshotEvery = 7, 4, 0, true, 4
}

func firstKept(n *node) uint64 { return n.process.store.Stored()[0].Seq }

func TestNodesKeepWhatAnAbsentArchiveLacks(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	play(t, 2, withArchive, func(w *world) {
		archive, others := w.nodes[len(w.nodes)-1], w.nodes[:len(w.nodes)-1]
		w.awaitTree(commitLimit)
		w.runFor(time.Minute)
		taken := archive.archive.top()
		archive.archive.guardians = others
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

func TestNodesKeepTheGapOfAnArchiveThatHasSkipped(t *testing.T) {
	t.Parallel()
	for name, skip := range map[string]func(w *world, archive *node){
		"it has lost its data": func(_ *world, archive *node) {
			archive.replaceDisks(disk.NewMemory(), nil)
			archive.start()
		},
		"it reaches only a new follower": func(w *world, archive *node) {
			follower := w.nodes[4]
			follower.replaceDisks(disk.NewMemory(), nil)
			follower.start()
			w.awaitLevel(follower, time.Minute)
			heal := w.cut([]*node{archive}, false, true)
			w.partitions[0].between = map[*node]bool{follower: true}
			archive.seeds = []*node{follower}
			archive.start()
			w.awaitLevel(archive, 10*time.Minute)
			heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 3, func(p *plan) { withArchive(p); p.validators, p.spares = 4, 2 }, func(w *world) {
				archive, validators := w.nodes[5], w.nodes[:4]
				w.awaitTree(commitLimit)
				w.runFor(20 * time.Second)
				archive.archive.guardians, archive.archive.refused = validators, w.nodes
				taken := archive.archive.top()
				archive.kill()
				w.runFor(time.Minute)
				skip(w, archive)
				w.awaitLevel(archive, 3*time.Minute)
				w.runFor(30 * time.Second)
				after, _ := archive.archive.unbroken()
				w.expect(after > taken, "the archive has no gap")
				archive.archive.refused = nil
				w.within(2*time.Minute, "the gap is filled, and then pruned", func() bool {
					return !slices.ContainsFunc(validators, func(n *node) bool { return firstKept(n) <= after })
				})
			})
		})
	}
}

func TestAnArchiveFindsTheOneValidatorThatHasItsGap(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { withArchive(p); p.spares = 1 }, func(w *world) {
		archive, validators := w.nodes[7], w.nodes[:7]
		w.awaitTree(commitLimit)
		w.runFor(10 * time.Second)
		holder := validators[slices.IndexFunc(validators, func(n *node) bool { return archive.process.links[n.index] == nil })]
		archive.archive.refused = w.nodesWhere(func(n *node) bool { return n != holder })
		archive.archive.has[archive.archive.top()] = false // newer than its last mark
		w.within(7*time.Minute, "the gap is filled", func() bool {
			after, _ := archive.archive.unbroken()
			return after == 0
		})
		w.within(time.Minute, "the visit ends", func() bool {
			return archive.process.links[holder.index] == nil || archive.process.replica.Tree.IsUpstream(holder.id)
		})
	})
}

func TestAnAbsentArchiveFillsNoDisk(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	play(t, 1, func(p *plan) {
		withArchive(p)
		p.validators, p.spares, p.maxBatch, p.paymentGap, p.rich = 4, 1, 200, 24*time.Hour, true
	}, func(w *world) {
		w.loadDisks(func(*node) int64 { return 4 << 20 })
		w.runFor(30 * time.Second)
		taken := w.nodes[4].archive.top()
		w.nodes[4].kill()
		w.runFor(20 * time.Second)
		w.expect(firstKept(w.nodes[0]) <= taken, "it kept nothing for the archive")
		w.within(5*time.Minute, "the archive is given up", func() bool {
			w.expect(!w.nodes[0].process.replica.Status().Disk.Shedding, "the disk is short")
			return firstKept(w.nodes[0]) > taken
		})
	})
}

func TestAGuestThatClaimsToBeAnArchiveCostsNoNodeItsRoom(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	play(t, 1, func(p *plan) {
		p.validators, p.spares, p.snapshotEvery, p.maxBatch, p.paymentGap, p.rich = 4, 0, 4, 200, 24*time.Hour, true
	}, func(w *world) {
		w.loadDisks(func(*node) int64 { return 4 << 20 })
		w.commitBlocks(5)
		leastFree := int64(math.MaxInt64)
		claimant, claimed, renewals := w.nodes[0].key, uint64(0), 0
		each(w.nodes, func(n *node) { asGuest(n, 0, nil) })
		for range 600 {
			for _, n := range w.nodes {
				disk := n.process.replica.Status().Disk
				w.expect(!disk.Shedding && !disk.Paused, "%s is short of room: %+v", n, disk)
				if firstKept(n) > claimed {
					_, _, final := n.process.store.Final(chain.Key{})
					claimed = final.Seq
					renewals++
				}
				leastFree = min(leastFree, disk.Free)
				mark := wire.ArchiveMark{Key: claimant.Public(), Taken: claimed}
				mark.Signature = claimant.Sign(mark.Claim(w.genesis.ChainID()).Digest)
				asGuest(n, 0, &wire.Message{Archives: []wire.ArchiveMark{mark}})
			}
			w.runFor(500 * time.Millisecond)
		}
		w.expect(leastFree < 2<<20 && renewals >= 2, "the claims never met the bound: %d bytes stayed free, with %d renewals", leastFree, renewals)
	})
}
