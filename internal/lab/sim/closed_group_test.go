//go:build faults

package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
)

// The members restart together while the nodes still serve proofs. The nodes are then retired.
func TestAClosedChainsAnchorSeatsAMemberWithNoNodeLeft(t *testing.T) {
	t.Parallel()
	playClosable(t, 1, 3, func(w *world, g *anchorGroup) {
		w.endChain(ending{death: "all are lost", returns: true})
		g.listenFor = authority.RollCallTime
		g.killAll()
		g.each((*anchorMember).start)
		w.within(wholeLimit, "the group signs", g.signs)
		each(w.nodes, (*node).kill)
		w.runFor(time.Second)
		name, url := memberName(g.made), memberURL(g.made)
		g.addMember(group.Roster{}).start()
		if !w.runUntil(wholeLimit, func() bool {
			leader := g.leader()
			if leader == nil {
				return false
			}
			leader.do(func(life *memberLife) { _ = life.raft.Add(name, url) }) // it is repeated
			return leader.life.raft.Status().Roster.Seat(name).Votes
		}) {
			t.Error("the new member never votes")
		}
	})
}
