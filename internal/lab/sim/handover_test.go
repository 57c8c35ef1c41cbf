package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// Each hand-over meets another fault, the moment that the anchor has signed it.
func TestTheAnchorsKeyIsReplacedThroughFaults(t *testing.T) {
	needsFaultsTag(t)
	killLeader := func(g *anchorGroup) {
		g.checks.mayCall = len(g.members) == 1
		g.leader().kill()
	}
	lost := 0
	for _, members := range []int{1, 3} {
		playWithGroup(t, 2, members, func(p *plan) {
			p.validators, p.spares, p.lateSpares, p.summaries.Batches, p.epoch, p.maxLag = 4, 1, 1, 8, time.Hour, time.Second
		}, func(w *world, g *anchorGroup) {
			for i, fault := range []func(*anchorGroup){(*anchorGroup).restoreAll, killLeader, (*anchorGroup).restoreAll} {
				g.each((*anchorMember).takeBackup)
				handedOver := func() bool { return len(w.anchor.authority.Log().Keys().Handovers) > i }
				var strike func()
				strike = func() {
					if !handedOver() {
						w.after(time.Millisecond, strike)
						return
					}
					g.checks.mayLoseFrom, _ = w.copiedEntries()
					w.after(time.Second, onGroup(fault)(w))
				}
				strike()
				w.changeRules(chain.Settings{"anchor_key": g.newKey().String()})
				w.runFor(30 * time.Second)
				w.demandWholeGroup()
				w.finalizeBlock()
				w.expect(handedOver(), "hand-over %d was not made again", i+1)
			}
			lost += w.counts["restore lost entries"]
			joiner := w.nodes[4]
			joiner.start()
			w.awaitLevel(joiner, time.Minute)
			for _, n := range w.nodes {
				w.expect(len(n.process.replica.Anchor().Keys().Handovers) == 3, "%s lacks a hand-over", n)
			}
			w.expect(joiner.process.replica.Poll.Copy.Base() != nil, "the joiner read no summary")
		})
	}
	if lost == 0 {
		t.Error("no restore lost a hand-over")
	}
}
