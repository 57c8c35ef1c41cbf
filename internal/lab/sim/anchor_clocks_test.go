package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/must"
)

var wildClocks = map[string]time.Duration{"slow": -2 * time.Hour, "fast": 2 * time.Hour}

func TestALeaderWithAWildClockHandsOver(t *testing.T) {
	for name, off := range wildClocks {
		t.Run(name, func(t *testing.T) {
			playWithGroup(t, 2, 3, func(p *plan) { p.epoch = 24 * time.Hour }, func(w *world, g *anchorGroup) {
				wild := g.leader()
				wild.clockOff = off
				w.within(2*time.Minute, "another member leads", func() bool { return g.leader() != nil && g.leader() != wild })
				w.changeRules(chain.Settings{"block_interval": "700ms"})
				for _, e := range w.model.log {
					w.expect(!e.IsRuleStep() || w.now.Sub(e.Time).Abs() < time.Hour, "entry %d is dated by the wild clock", e.Index)
				}
			})
		})
	}
}

// With the third member down, nothing shows which of two clocks is right.
func TestNoDateBindsMoneyUntilMostClocksAgree(t *testing.T) {
	for name, off := range wildClocks {
		t.Run(name, func(t *testing.T) {
			playWithEscrow(t, 2, func(p *plan) { p.anchors, p.epoch = 3, 24*time.Hour }, func(w *world, g *anchorGroup) {
				wild, down := g.leader(), g.follower()
				down.kill()
				wild.clockOff = off
				w.within(2*time.Minute, "it believes its clock", func() bool { return wild.life.View().ClockLead().Abs() < time.Second })

				enacted := w.counts["rules-enacted"]
				w.proposeRules(chain.Settings{"block_interval": "700ms"}, 0)
				w.within(commitLimit, "the proposal is open", func() bool { return w.anchor.authority.Log().Rulebook().Proposal() != nil })
				each(w.nodes, func(n *node) { w.approveRules(w.anchor.authority.Log().Rulebook().Proposal().ID, n) })
				var refusal error
				deposit := must.Get(authority.CheckDeposit(api.Deposit{ID: "1", To: w.wallets.keys[0].Public(), Amount: 1}))
				wild.do(func(life *memberLife) {
					life.Desk().Instruct(deposit, func(_ api.Claimed, err error) { refusal = err })
				})
				w.expect(refusal != nil, "the escrow took a movement by one clock")
				w.runFor(10 * time.Second)
				w.expect(w.counts["rules-enacted"] == enacted, "a change was enacted by one clock")
				w.finalizeBlock()

				down.start()
				w.within(commitLimit, "the change is enacted", func() bool { return w.counts["rules-enacted"] > enacted })
				w.expect(g.leader() != wild, "the wild clock has dated it")
			})
		})
	}
}
