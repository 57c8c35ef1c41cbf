package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
)

// A command takes longer than a block, so a newer block is due whenever one lands.
func TestProofsLeaveTurnsForOtherEntries(t *testing.T) {
	playWithEscrow(t, 2, func(p *plan) { p.anchors, p.epoch, p.maxLag = 3, time.Hour, 0 }, func(w *world, g *anchorGroup) {
		w.changeRules(chain.Settings{"block_interval": "100ms"})
		g.each(func(m *anchorMember) { w.untilHealed(set(&m.slowness, 170*time.Millisecond)) })
		w.runFor(3 * time.Second)
		confirmed := w.anchor.authority.Log().Escrow().Confirmed
		w.depositTo(0, 5)
		w.within(5*time.Second, "the deposit is confirmed", func() bool { return w.anchor.authority.Log().Escrow().Confirmed > confirmed })
		w.finalizeBlock()
	})
}

func TestAnyMembersWordToSignAloneCounts(t *testing.T) {
	for name, stop := range map[string]func(*anchorGroup){"in a roll call": (*anchorGroup).killAll, "while a notice waits": func(*anchorGroup) {}} {
		t.Run(name, func(t *testing.T) {
			playWithGroup(t, 2, 3, nil, func(w *world, g *anchorGroup) {
				for _, n := range w.nodes[2:] {
					w.untilHealed(cutFromAnchor(n))
				}
				w.within(time.Minute, "a notice has long waited", func() bool { return g.leader().life.View().Stalled != "" })
				stop(g)
				g.each((*anchorMember).start)
				w.runFor(10 * time.Second)
				told := g.follower()
				told.kill()
				told.alone = true
				told.start()
				w.finalizeBlock()
			})
		})
	}
}

// The next leader needs 15 s of its own to find that the notice has stalled.
func TestAWordToSignAloneCountsAtTheMemberThatLed(t *testing.T) {
	playWithGroup(t, 2, 3, func(p *plan) { p.epoch = time.Hour }, func(w *world, g *anchorGroup) {
		for _, n := range w.nodes[2:] {
			w.untilHealed(cutFromAnchor(n))
		}
		w.within(time.Minute, "a notice has long waited", func() bool { return g.leader().life.View().Stalled != "" })
		told := g.leader()
		told.kill()
		told.alone = true
		told.start()
		was := w.model.checkpoint()
		w.within(time.Minute, "a block becomes final", func() bool { return w.model.checkpoint() != was })
	})
}

func TestAWordToSignAloneEndsOneRollCall(t *testing.T) {
	playWithGroup(t, 2, 3, nil, func(w *world, g *anchorGroup) {
		for _, n := range w.nodes {
			w.untilHealed(cutFromAnchor(n))
		}
		g.killAll()
		g.members[0].alone = true
		g.each((*anchorMember).start)
		w.within(time.Minute, "the group signs alone", g.signs)
		w.runFor(10 * time.Second)

		g.checks.mayCall = true
		for _, m := range g.members[1:] {
			m.kill()
			m.start()
		}
		w.within(time.Minute, "another roll call begins or ends", func() bool { return !g.signs() })
		w.expect(!w.runUntil(time.Minute, g.signs), "the word has ended a second roll call")
	})
}

func TestAWordToSignAloneHoldsOnlyForTheLogThatItWasGivenOn(t *testing.T) {
	playWithGroup(t, 2, 3, nil, func(w *world, g *anchorGroup) {
		g.backUpSome()
		w.finalizeBlock()
		w.finalizeBlock()
		w.runFor(time.Second)
		for _, n := range w.nodes {
			w.untilHealed(cutFromAnchor(n))
		}
		w.within(time.Second, "the third member is no old copy", func() bool { return g.members[2].life.Length() == w.model.entries })
		signed := w.model.entries
		g.checks.mayLoseFrom, _ = w.copiedEntries()
		g.killAll()
		for _, m := range g.members[:2] {
			m.putBack(m.oldDisks())
			m.start()
		}
		w.within(time.Minute, "the old copies form a group", func() bool { return g.leader() != nil })
		g.members[2].alone = true
		g.members[2].start()
		signsWithout := func() bool {
			return g.signs() && (len(g.checks.lost) > 0 || g.leader().life.Length() < signed)
		}
		w.expect(!w.runUntil(20*time.Second, signsWithout), "it signs from an old copy")
		w.expect(g.signs(), "it has not taken the sound member's log")
	})
}

// Members save that a command is committed only with their next write.
func TestALagThatWasSetLastOutlivesAPowerCut(t *testing.T) {
	playWithGroup(t, 2, 3, nil, func(w *world, g *anchorGroup) {
		reader, isSet := chain.Key{1}, false
		g.leader().do(func(life *memberLife) {
			life.Desk().SetFaults(&remote.Faults{Lag: map[chain.Key]time.Duration{reader: time.Second}}, func(err error) { isSet = err == nil })
		})
		w.within(commitLimit, "the lag is set", func() bool { return isSet })
		g.cutPower()
		g.each((*anchorMember).start)
		w.within(wholeLimit, "the group is whole", g.isWhole)
		w.expect(g.leader().life.View().Faults.Lag[reader] == time.Second, "the lag is lost")
	})
}

func TestARestartedGroupCountsItsOutageTowardsTheEpoch(t *testing.T) {
	playWithGroup(t, 2, 3, func(p *plan) { p.epoch = time.Minute }, func(w *world, g *anchorGroup) {
		epoch := w.model.epoch
		g.killAll()
		w.runFor(w.plan.epoch)
		g.each((*anchorMember).start)
		w.within(15*time.Second, "the overdue epoch ends", func() bool { return w.model.epoch > epoch })
	})
}

// Three see the anchor late, so the fourth alone has read the last proof. One of the three stops for good in the roll call.
func TestALatecomerWithALostProofCompletesTheQuorum(t *testing.T) {
	for _, anchors := range []int{1, 3} {
		playWithGroup(t, 2, anchors, func(p *plan) { p.relay, p.maxLag, p.epoch = false, 0, time.Hour }, func(w *world, g *anchorGroup) {
			late, dying := w.nodes[0], w.nodes[1]
			g.each((*anchorMember).takeBackup)
			each(w.nodes[1:], func(n *node) { w.untilHealed(set(&n.lag, time.Second)) })
			w.runFor(5 * time.Second)
			w.finalizeBlock()
			w.runFor(200 * time.Millisecond)
			final := late.process.replica.Anchor().Checkpoint()
			w.expect(final.Height > dying.process.replica.Anchor().Checkpoint().Height, "the others have read that proof")
			g.checks.mayLoseFrom, _ = w.copiedEntries()
			late.kill()
			onGroup((*anchorGroup).restoreAll)(w)()
			w.within(wholeLimit, "the roll call ends", g.signs)
			dying.kill()
			w.runFor(3 * time.Second)
			w.expect(g.leader().life.Authority().Log().Checkpoint().Height < final.Height, "the restore has lost no proof")
			late.start()
			w.within(wholeLimit, "later blocks become final", func() bool { return w.model.checkpoint().Height > final.Height+8 })
		})
	}
}
