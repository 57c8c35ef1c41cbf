//go:build faults

package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
)

// loseASiteAfterARush has one validator take longer than the others by some share. A second after a rush a
// site is lost, so that the quorum needs that one. It returns the p99 to a commit in the 10 s that follow.
func loseASiteAfterARush(t *testing.T, seed uint64, slowerBy float64, beforeRush func(*world)) (p99 time.Duration) {
	t.Helper()
	const usual, rush = 1000, 4000
	shape := func(p *plan) {
		cardDay(10, 100*time.Microsecond)(p)
		p.maxBatch, p.extraWallets, p.alwaysBusy = 1<<15, 4000, true
	}
	once(t, seed, shape, func(w *world) {
		lost, slow := w.site(0), w.site(3)[0]
		slow.slowerBy = slowerBy
		crowd := w.gatherCrowd()
		crowd.shunned = append(w.site(0), slow)
		crowd.offer(usual, 2*time.Second)
		beforeRush(w)
		crowd.offer(rush, 5*time.Second)
		crowd.offer(usual, time.Second)
		w.cut(lost, false, false)
		began := w.now
		w.runFor(30 * time.Second)
		crowd.stopped = true
		p99 = crowd.wait(0.99, began, began.Add(10*time.Second))
	})
	return p99
}

// Nothing becomes final, so the slow validator checks every signature, and is 6.6 s of work behind when the site is lost.
// Batches that it can execute within a round clear the backlog in under 15 s.
func TestBatchesFitTheQuorumThatALostSiteLeaves(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p99 := loseASiteAfterARush(t, seed, 5, func(w *world) { w.holdProofs() })
			if t.Logf("the p99 is %s", describeWait(p99)); p99 > 17*time.Second {
				t.Error("that is too long")
			}
		})
	}
}

// One validator can do twice the usual rate and half of the rush's, or all of that if it puts the signatures off.
func TestASiteLostAfterARushWaitsLittleForTheSlowestSurvivor(t *testing.T) {
	t.Parallel()
	p99 := loseASiteAfterARush(t, 0, 4, func(*world) {})
	if t.Logf("the p99 is %s", describeWait(p99)); p99 > 2*time.Second {
		t.Error("that is too long")
	}
}

func TestOpenASiteLostAfterARushWaitsForASurvivorThatCannotHasten(t *testing.T) {
	t.Parallel()
	var wrong error
	if p99 := loseASiteAfterARush(t, 0, 4, func(w *world) { w.holdProofs() }); p99 > 2*time.Second {
		wrong = fmt.Errorf("the p99 to a commit was %s in the 10 s after the loss", describeWait(p99))
	}
	openbug.Expect(t, wrong)
}

// Machines stall by turns, so that some proposer is two batches behind and passes its turn on with an idle block.
// More runs reach the next one during each of its checks, so it always has some left.
func TestABatchFollowsAnIdleBlockAtOnceInARush(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) {
		cardDay(10, 100*time.Microsecond)(p)
		p.maxBatch, p.extraWallets, p.alwaysBusy = 1<<15, 4000, true
	}
	once(t, 0, shape, func(w *world) {
		w.gatherCrowd().offer(4000, 2*time.Second)
		idleBlocks, idleAt := 0, chain.Time(0)
		proposesNext := func(n *node) bool { return n.process.replica.Height.ProposerAt(w.model.head().Height+1, 0) == n.id }
		for i := 0; idleBlocks < 5; i++ {
			w.expect(i < 400, "only %d idle blocks came", idleBlocks)
			each(w.nodes, func(n *node) { n.slowerBy, n.process.slowness = 0, 0 })
			w.nodes[i/4%len(w.nodes)].slowerBy = 8
			before := w.model.head()
			if idleAt != 0 {
				each(w.nodesWhere(proposesNext), func(n *node) { n.process.slowness = 100 * time.Millisecond })
			}
			w.within(commitLimit, "a block commits", func() bool { return w.model.head() != before })
			if idleAt != 0 {
				w.expect(w.now.Sub(idleAt) < time.Second, "the block after an idle one took %s", w.now.Sub(idleAt))
			}
			idleAt = 0
			if w.model.head().Tip == before.Tip {
				idleBlocks, idleAt = idleBlocks+1, w.now
			}
		}
	})
}
