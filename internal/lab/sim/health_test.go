package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/jobs"
)

const takeovers = "a standby took over"

func atTheDefaultPace(p *plan) {
	p.blockInterval, p.paymentGap, p.latency, p.epoch = 100*time.Millisecond, 50*time.Millisecond, 10*time.Millisecond, 10*time.Minute
}

func withPairs(validators, pairs int) func(*plan) {
	return func(p *plan) {
		withStandby(validators)(p)
		atTheDefaultPace(p)
		p.spares, p.standbys = pairs, pairs
	}
}

// awaitStandbys returns the nodes that have the leases and those that stand by, once all are ready.
func (w *world) awaitStandbys() (active, standbys []*node) {
	w.commitBlocks(3)
	each(w.nodes, func(n *node) {
		w.within(commitLimit, "all are ready", func() bool { return n.running() && statusOf(n).Ready })
	})
	return w.nodesWhere(func(n *node) bool { return !n.standsBy() }), w.nodesWhere((*node).standsBy)
}

// hang lets no job of a lane end.
func (w *world) hang(n *node, name jobs.Lane) (heal func()) {
	p := n.process
	queue := &p.lanes[name]
	w.within(time.Second, "the lane is idle", func() bool { return len(*queue) == 0 })
	*queue = lane{func() func() { return nil }}
	return func() {
		if p.alive() {
			p.runLane(queue)
		}
	}
}

// handicaps each leave a process up, and in reach of its signer and the anchor.
var handicaps = map[string]func(*world, *node) (heal func()){
	"its disk hangs":   func(w *world, n *node) func() { return w.hang(n, jobs.Durable) },
	"its ledger hangs": func(w *world, n *node) func() { return w.hang(n, jobs.Ledger) },
	"its disk is full": func(_ *world, n *node) func() {
		upkeep := n.process.replica.Upkeep
		upkeep.SetDisk(replica.Disk{Size: 1 << 30})
		return func() { upkeep.SetDisk(replica.Disk{Free: 1 << 30, Size: 1 << 30}) }
	},
	"its links fail":  func(w *world, n *node) func() { return w.cut([]*node{n}, false, true) },
	"nobody hears it": func(w *world, n *node) func() { return w.cut([]*node{n}, true, false) },
}

func TestAValidatorThatCannotWorkSaysSoAndIsSuspended(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	for name, harm := range handicaps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playWithGroup(t, 2, 3, atTheDefaultPace, func(w *world, _ *anchorGroup) {
				w.commitBlocks(3)
				w.suspendSoon()
				n := w.nodes[0]
				heal := harm(w, n)
				w.commitBlocks(3) // it may be the proposer, and it is not behind while the chain stands
				w.within(3*time.Second, "it sends clients away", func() bool { return !statusOf(n).Ready || statusOf(n).CutOff })
				w.awaitSuspended(chain.MinSuspendAfter+20*time.Second, n)
				heal()
				w.awaitSuspended(time.Minute)
				w.expect(w.model.fork() == 0, "there was a reset")
			})
		})
	}
}

func TestAStandbyReplacesAHolderThatCannotWork(t *testing.T) {
	t.Parallel()
	for name, harm := range handicaps {
		for _, needed := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, needed: %t", name, needed), func(t *testing.T) {
				t.Parallel()
				play(t, 3, withPairs(4, 1), func(w *world) {
					active, standby := w.pairOfFirst()
					if needed {
						w.nodes[3].kill()
						w.commitBlocks(3)
					}
					w.untilHealed(harm(w, active))
					w.awaitTakeover(standby, 13*time.Second)
					w.commitBlocks(5)
					w.expect(w.counts[takeovers] == 1 && w.model.fork() == 0, "%d takeovers, and fork %d", w.counts[takeovers], w.model.fork())
				})
			})
		}
	}
}

func TestTheLeaseGoesToTheSideOfASplitThatItGivesAQuorum(t *testing.T) {
	t.Parallel()
	play(t, 3, withPairs(4, 1), func(w *world) {
		active, standby := w.pairOfFirst()
		w.untilHealed(w.cut([]*node{active, w.nodes[1]}, false, true))
		w.awaitTakeover(standby, 20*time.Second)
		w.commitBlocks(5)
	})
}

// The chain stands meanwhile, so the anchor's log does not show the node that it is behind.
func TestANodeThatNeverHadLinksGivesTheLeaseBack(t *testing.T) {
	t.Parallel()
	play(t, 3, withPairs(4, 1), func(w *world) {
		active, standby := w.pairOfFirst()
		w.nodes[3].kill()
		w.commitBlocks(3)
		w.untilHealed(w.cut([]*node{standby}, false, true))
		active.kill()
		w.within(2*time.Second, "the standby takes over", func() bool { return !standby.standsBy() })
		active.start()
		w.awaitTakeover(active, 12*time.Second)
	})
}

// No standby could do better in any of these, and each takeover is a new start for its key.
func TestTroubleThatAllShareMovesNoLease(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(w *world, active, standbys []*node){
		"every disk hangs": func(w *world, _, _ []*node) {
			for _, n := range w.nodes {
				defer w.hang(n, jobs.Durable)()
			}
			w.runFor(30 * time.Second)
		},
		"every disk is slow": func(w *world, _, _ []*node) {
			for _, n := range w.nodes {
				defer set(&n.process.slowness, 400*time.Millisecond)()
			}
			w.runFor(time.Minute)
		},
		"the chain splits in halves": func(w *world, active, _ []*node) {
			defer w.cut([]*node{active[0], active[0].partner, active[1], active[1].partner}, false, true)()
			w.runFor(time.Minute)
		},
		"every link fails": func(w *world, _, _ []*node) {
			for _, n := range w.nodes {
				defer w.cut([]*node{n}, false, true)()
			}
			w.runFor(30 * time.Second)
		},
		"everything restarts": func(w *world, active, standbys []*node) {
			each(w.nodes, (*node).kill)
			w.runFor(10 * time.Second)
			each(standbys, (*node).start)
			each(active, (*node).start)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 3, withPairs(4, 4), func(w *world) {
				active, standbys := w.awaitStandbys()
				trouble(w, active, standbys)
				w.commitBlocks(100)
				w.awaitStandbys()
				w.expect(w.counts[takeovers] == 0 && w.model.fork() == 0, "%d takeovers, and fork %d", w.counts[takeovers], w.model.fork())
			})
		})
	}
}

func TestAnOverloadMovesNoLeaseAndLeavesAQuorumReady(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const limit, seconds = 300, 30
	shape := func(p *plan) {
		withPairs(4, 4)(p)
		p.limitMachines(limit)
		p.maxBatch, p.extraWallets, p.paymentGap, p.snapshotEvery, p.bulky, p.rich = 1024, 4*seconds, time.Hour, 1000, true, true
	}
	play(t, 2, shape, func(w *world) {
		active, _ := w.awaitStandbys()
		for second := range seconds {
			for i, n := range active {
				w.payAt(n, payingWallets+4*second+i, limit/2)
			}
			w.runFor(time.Second)
			ready := w.nodesWhere(func(n *node) bool { return !n.standsBy() && statusOf(n).Ready })
			w.expect(len(ready) >= len(active)-1, "only %v are ready", ready)
		}
		w.expect(w.counts[takeovers] == 0, "%d takeovers", w.counts[takeovers])
	})
}

// The node that has announced the block has 40% of the new set, and is the only one to come back.
// A standby that takes over before the reset is too far behind to place the certificate that it inherits.
func TestATakeoverRevokesNoReceiptOfANodeThatComesBack(t *testing.T) {
	t.Parallel()
	for _, early := range []time.Duration{0, 2 * time.Second} {
		play(t, 4, func(p *plan) { withStandby(4)(p); p.epoch = 8 * time.Second }, func(w *world) {
			active, standby := w.pairOfFirst()
			old, rest := []*node{active, w.nodes[1], w.nodes[2]}, w.nodes[3]
			release, heal := w.holdProofs(), w.cut(old, false, true)
			w.commitBlocks(3)
			w.post(active.key, 4*usualStake)
			w.post(rest.key, 6*usualStake)
			each(old[1:], func(n *node) { w.post(n.key, 0) })
			w.runFor(w.anchor.authority.Log().NextDeadline().Sub(w.now) - early - 100*time.Millisecond)
			each(old, (*node).kill)
			heal()
			w.awaitReset()
			release()
			w.runFor(18*time.Second - early)
			w.expect(!standby.standsBy(), "it has not taken over")
			active.start()
			w.within(time.Minute, "a fresh batch is final", w.freshBatchIsAnchored)
			w.expectNoneRevoked()
		})
	}
}

func TestACarryEndsIfTheNodesThatLostTheirLeasesAreGoneForGood(t *testing.T) {
	t.Parallel()
	play(t, 2, withPairs(4, 4), func(w *world) {
		active, _ := w.awaitStandbys()
		release := w.holdProofs()
		w.untilHealed(w.cut(active, false, true))
		w.commitBlocks(3)
		each(active, (*node).kill)
		release()
		w.finalizePayment(35 * time.Second)
	})
}
