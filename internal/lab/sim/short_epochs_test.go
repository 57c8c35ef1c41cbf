//go:build faults

package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A liar with a quarter of the stake keeps registering. In each of its turns it commits an empty block, with the registrations that give it the next turn too.
func TestALiarDoesNotKeepTheTurnsWhenEpochsAreShort(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { p.epoch = 4 * time.Second }
	forSomeSeeds(t, shape, func(w *world) {
		w.commitBlocks(2)
		liar, log, opened := w.nodes[0], w.anchor.authority.Log(), 0
		w.takeOver([]*node{liar}, func() bool { return false }).replaceProposals(liar, func(p *wire.Proposal) *wire.Message {
			if p.Round == 0 {
				opened++
			}
			head := w.model.head()
			cursor := max(head.Cursor+8, log.Registrations()) - 8 // the voters have yet to see the newest
			for cursor > head.Cursor && w.rotaAfter(log.Child(head, cursor))[0] != liar.id {
				cursor--
			}
			return &wire.Message{Proposal: &wire.Proposal{Header: log.Child(head, cursor), Round: p.Round}}
		})
		var register func()
		register = func() {
			w.post(liar.key, usualStake+chain.Stake(log.Registrations()%2))
			w.after(50*time.Millisecond, register)
		}
		register()
		from := w.model.head().Height
		gap := longestGap(w, time.Minute, func() uint64 { return w.model.head().Tip.Seq })
		blocks := int(w.model.head().Height - from)
		t.Logf("the liar opened %d of %d heights, and payments waited up to %s", opened, blocks, gap)
		w.expect(opened <= blocks/2, "the liar opened most heights")
	})
}
