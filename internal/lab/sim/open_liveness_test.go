//go:build faults

package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/peer/wire"
)

func lateFirstBlock(took time.Duration) error {
	if took > commitLimit {
		return fmt.Errorf("the block after the fork block took %s, and promise 5 says %s", took, commitLimit)
	}
	return nil
}

// 5 of 16 validators lie, and the draw gives them the first turns after the fork block.
func TestOpenHostileTurnsMissTheTenSeconds(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { noWallets(p); p.validators, p.latency, p.snapshotEvery = 16, 150*time.Millisecond, 1024 }
	openbug.Expect(t, firstMiss(t, 3, "", shape, func(w *world) error {
		return lateFirstBlock(w.firstBlockAfterAReset(5, 5, (*puppets).splitTheVotes))
	}))
}

// A liar with a quarter of the stake keeps registering. In each of its turns it commits an empty block, with the registrations that give it the next turn too.
func TestOpenALiarKeepsTheTurnsWhenEpochsAreShort(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { p.epoch = 4 * time.Second }
	openbug.Racy(t, firstMiss(t, 3, "", shape, func(w *world) error {
		w.commitBlocks(2)
		liar, log, opened := w.nodes[0], w.anchor.authority.Log(), 0
		w.takeOver([]*node{liar}, func() bool { return false }).replaceProposals(liar, func(p *wire.Proposal) *wire.Message {
			if p.Round == 0 {
				opened++
			}
			head := w.model.head()
			cursor := max(head.Cursor+8, log.Registrations()) - 8 // the voters have yet to see the newest
			for cursor > head.Cursor && log.Rota(head.Fork, cursor, head.Height+2)[0] != liar.id {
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
		if blocks := int(w.model.head().Height - from); opened > blocks/2 {
			return fmt.Errorf("the liar opened %d of %d heights, and payments waited up to %s", opened, blocks, gap)
		}
		return nil
	}))
}
