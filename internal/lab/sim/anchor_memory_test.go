package sim

import (
	"strings"
	"testing"
	"time"
)

func TestAResetThatOnlyAFollowersMachineKeepsIsWaitedFor(t *testing.T) {
	playWithGroup(t, 2, 3, func(p *plan) { p.spares = 1 }, func(w *world, g *anchorGroup) {
		backup := g.members[0].disks.clone()
		founders, joiner := w.seatJoinerUnheard()
		w.runFor(time.Second)
		w.untilHealed(cutFromAnchor(joiner))
		g.killAll()
		g.each(func(m *anchorMember) { m.putBack(emptyDisks()) })
		g.members[0].putBack(backup)
		g.members[0].changeMachine()
		g.members[1].changeMachine()
		g.each((*anchorMember).start)
		each(founders, func(n *node) { n.cutFromAnchor = false })
		w.expect(!w.runUntil(30*time.Second, g.signs) && g.leader() == g.members[0], "it signs without the reset, or another member leads")
	})
}

// The one member whose machine is left was down during the rescue. One of the rescue's witnesses has since lost its disk.
func TestAMinoritysNotesRuleOutNoRescue(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 1, 3, ofValidators(10), func(w *world, g *anchorGroup) {
		lost, witnesses := w.nodes[:6], w.nodes[6:]
		w.lose(lost...)
		w.runFor(time.Second)
		backup := g.copyDisks()
		g.members[0].kill()
		w.finalizePayment(2 * rescueLimit)
		g.checks.mayLoseFrom = w.model.entries
		w.runFor(time.Second)

		each(witnesses, (*node).halt)
		g.checks.mayCall = true
		for i, m := range g.members {
			if m.putBack(backup[i]); i > 0 {
				m.changeMachine()
			}
		}
		wipe(witnesses[0])()
		each(lost, (*node).start)
		g.each((*anchorMember).start)
		w.expect(!w.runUntil(time.Minute, g.signs), "it signs without the rescue")
		w.expect(strings.Contains(g.leader().life.View().Waiting, "the rest of the validators"), "%s", g.describe())
	})
}
