//go:build faults

package sim

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/lab/openbug"
)

// The members restart together while the nodes still serve proofs. The nodes are then retired.
func TestOpenAClosedChainsAnchorCannotSeatAMember(t *testing.T) {
	t.Parallel()
	var wrong error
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
			wrong = errors.New("the new member never votes")
		}
	})
	openbug.Expect(t, wrong)
}
