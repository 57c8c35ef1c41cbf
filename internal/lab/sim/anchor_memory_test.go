package sim

import (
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
		g.members[0].cutPower()
		g.members[1].cutPower()
		g.each((*anchorMember).start)
		each(founders, func(n *node) { n.cutFromAnchor = false })
		w.expect(!w.runUntil(30*time.Second, g.signs) && g.leader() == g.members[0], "it signs without the reset, or another member leads")
	})
}
