package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
)

// setClocksBack leaves committed payments dated 45 s ahead of every clock, with proofs held. The simulated anchor's clock
// can't move, so the nodes' run fast first.
func (w *world) setClocksBack() (releaseProofs func()) {
	restartWith := func(skew time.Duration) {
		each(w.nodesWhere((*node).running), func(n *node) { n.kill(); n.skew = skew; n.start() })
	}
	w.commitBlocks(2)
	releaseProofs = w.holdProofs()
	restartWith(45 * time.Second)
	w.commitBlocks(2)
	pay := w.smallPayment(1, 0)
	w.within(commitLimit, "a payment commits", func() bool {
		each(w.nodes[:4], func(n *node) { n.process.submit(pay) })
		return w.hasCommitted(pay)
	})
	w.commitBlocks(2)
	restartWith(0)
	return releaseProofs
}

func TestClocksThatFallBackRevokeNoReceipt(t *testing.T) {
	t.Parallel()
	once(t, 0, noWallets, func(w *world) {
		release := w.setClocksBack()
		w.resetNow()
		release()
		w.within(anchoringLimit, "a fresh batch anchors", w.freshBatchIsAnchored)
		w.expectNoneRevoked()
	})
}

// replaceSetAsClocksFallBack starts the old set again after the reset, so that it can serve the orphans.
func (w *world) replaceSetAsClocksFallBack() {
	release := w.setClocksBack()
	each(w.nodes[:4], (*node).kill)
	each(w.nodesWhere((*node).running), func(n *node) { n.cutPower(); n.start() })
	w.replaceSet()
	w.awaitReset()
	release()
	each(w.nodes, (*node).start)
	w.within(anchoringLimit, "a fresh batch anchors", w.freshBatchIsAnchored)
	w.expectNoneRevoked()
}

// Those of the new set that followed the old one know that their own clocks reached the orphans' dates. The cold ones take their word.
func TestClocksThatFallBackRevokeNoReceiptOfAReplacedSet(t *testing.T) {
	t.Parallel()
	for _, cold := range []int{0, 2} {
		t.Run(fmt.Sprint(cold, " of 3 are cold"), func(t *testing.T) {
			once(t, 0, func(p *plan) { noWallets(p); p.spares, p.lateSpares = 3, cold }, (*world).replaceSetAsClocksFallBack)
		})
	}
}

// No clock that a cold set can trust has reached those dates, so it sees just what a hostile old set would show it.
func TestOpenClocksThatFallBackRevokeReceiptsBeforeAColdSet(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, firstMiss(t, 1, checkHonoured, func(p *plan) { noWallets(p); p.spares, p.lateSpares = 3, 3 }, func(w *world) error {
		w.replaceSetAsClocksFallBack()
		return nil
	}))
}
