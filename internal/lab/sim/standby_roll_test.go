package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/statement"
)

func (g *anchorGroup) restartAll() {
	g.cutPower()
	g.each((*anchorMember).start)
}

// The first node comes back with all that its key has acknowledged, but only stands by.
func TestARollCallAfterATakeoverEndsOnceBothNodesHaveAnswered(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lag    time.Duration
		relay  bool
		strike func(*signerMachine)
	}{
		"the signer restarted":   {relay: true, strike: (*signerMachine).kill},
		"the signer was wiped":   {relay: true, strike: func(s *signerMachine) { s.become(image{nil, disk.NewMemory(), disk.NewMemory()}) }},
		"the standby was behind": {lag: 4 * time.Second, strike: func(*signerMachine) {}},
	} {
		t.Run(name, func(t *testing.T) {
			playWithGroup(t, 3, 3, func(p *plan) { withStandby(4)(p); p.relay, p.maxLag = c.relay, 0 }, func(w *world, g *anchorGroup) {
				active, standby := w.pairOfFirst()
				standby.lag = c.lag
				w.nodes[3].kill()
				w.commitBlocks(3)
				active.cutPower()
				c.strike(active.signer)
				w.within(commitLimit, "it takes over", func() bool { return !standby.standsBy() })
				g.restartAll()
				standby.lag = 0
				w.runFor(10 * time.Second)
				w.expect(!g.signs(), "the roll call ended without the first node")
				active.start()
				w.within(commitLimit, "the anchor signs", g.signs)
			})
		})
	}
}

// Of all that answer the restored anchor, only the node that stands by has the last final blocks.
func TestANodeThatStandsByHandsBackWhatItsKeyAcknowledged(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 3, 3, func(p *plan) { withStandby(4)(p); p.relay, p.maxLag = false, 0 }, func(w *world, g *anchorGroup) {
		active, standby := w.pairOfFirst()
		w.nodes[3].kill()
		standby.lag = 4 * time.Second
		w.untilHealed(w.cut([]*node{standby}, false, true))
		w.finalizeBlock()
		w.finalizeBlock()
		saved := active.process.replica.Poll.Copy.Saved()
		active.cutPower()
		w.within(commitLimit, "it takes over", func() bool { return !standby.standsBy() })
		final := w.model.checkpoint()
		w.nodes[1].kill()
		w.nodes[2].replaceDisks(disk.NewMemory(), nil)
		g.checks.mayCall, g.checks.mayLoseFrom = true, saved
		g.each(func(m *anchorMember) { m.putBack(emptyDisks()) })
		g.each((*anchorMember).start)
		standby.lag = 0
		each(w.nodes[2:4], (*node).start)
		w.runFor(20 * time.Second)
		w.expect(!g.signs(), "the roll call ended without the first node")
		active.start()
		w.within(commitLimit, "the anchor signs", g.signs)
		w.within(commitLimit, "the last final block is back", func() bool { return g.leader().life.View().Log().Checkpoint().Height >= final.Height })
	})
}

func TestAStandbyTakesOverForARollCallThatNoNodeAnswers(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(active, standby *node){
		"the active node is dead": func(active, _ *node) { active.cutPower() },
		"both nodes stand by": func(active, standby *node) {
			active.replaceDisks(active.data.Clone(), disk.NewMemory())
			standby.kill()
			active.start()
			standby.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			playWithGroup(t, 3, 3, withStandby(4), func(w *world, g *anchorGroup) {
				active, standby := w.pairOfFirst()
				w.nodes[3].kill()
				w.commitBlocks(2)
				strike(active, standby)
				g.restartAll()
				w.within(15*time.Second, "the anchor signs", g.signs)
				w.commitBlocks(3)
			})
		})
	}
}

// A node signs off its loop, with the key that it has by then.
func TestAnAnswerFromBeforeATakeoverIsNotSignedAsTheValidators(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 1, 3, withStandby(4), func(w *world, g *anchorGroup) {
		active, standby := w.pairOfFirst()
		validator := statement.Local(active.signer.key)
		w.nodes[3].kill()
		w.commitBlocks(2)
		active.cutPower()
		g.restartAll()
		poller := &standby.process.replica.Poll
		w.within(commitLimit, "it answers for itself", func() bool { return poller.Feed.IsAnswering() && !poller.Feed.PollMustWait() })
		early := poller.Holding()
		w.expect(standby.standsBy() && !early.HasPartner(), "it has taken over already")
		w.within(commitLimit, "it takes over", func() bool { return poller.Self == validator.Public() })
		_, err := early.SignedThrough(w.chainID, validator)
		w.expect(err != nil, "the validator's key signed an answer that the anchor would count by itself")
		_, err = poller.Holding().SignedThrough(w.chainID, validator)
		w.expect(err == nil, "it can't answer now: %v", err)
	})
}

// The standby has read the outcome of a roll call that it slept through, and its signer has forgotten that one. So nothing
// that answers the restored anchor names it, and a clock that has gone back gives the next roll call an earlier name.
func TestARollCallWithAnEarlierNameStillWaitsForBothNodes(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 3, 3, func(p *plan) { withStandby(4)(p); p.relay, p.maxLag = false, 0 }, func(w *world, g *anchorGroup) {
		active, standby := w.pairOfFirst()
		each([]*node{w.nodes[3], standby}, (*node).kill)
		g.restartAll()
		w.within(commitLimit, "the anchor signs", g.signs)
		standby.start()
		w.finalizeBlock()
		w.runFor(3 * time.Second)

		standby.lag = time.Minute
		w.untilHealed(w.cut([]*node{standby}, false, true))
		w.finalizeBlock()
		w.finalizeBlock()
		saved := active.process.replica.Poll.Copy.Saved()
		active.cutPower()
		active.signer.become(image{nil, disk.NewMemory(), disk.NewMemory()})
		w.within(commitLimit, "it takes over", func() bool { return !standby.standsBy() })
		w.nodes[1].kill()
		w.nodes[2].replaceDisks(disk.NewMemory(), nil)
		final := w.model.checkpoint()
		g.checks.mayCall, g.checks.mayLoseFrom = true, saved
		g.each(func(m *anchorMember) {
			m.putBack(emptyDisks())
			m.clockOff = time.Duration(w.genesis.Time-w.now) * time.Millisecond
		})
		g.each((*anchorMember).start)
		standby.kill()
		standby.lag = 0
		each([]*node{w.nodes[2], w.nodes[3], standby}, (*node).start)
		w.runFor(20 * time.Second)
		w.expect(!g.signs(), "the roll call ended without the first node")
		g.each(func(m *anchorMember) { m.clockOff = 0 })
		active.start()
		w.within(commitLimit, "the anchor signs", g.signs)
		w.within(commitLimit, "the last final block is back", func() bool { return g.leader().life.View().Log().Checkpoint().Height >= final.Height })
	})
}
