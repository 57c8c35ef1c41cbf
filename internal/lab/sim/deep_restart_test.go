package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// The Ledger lane is held back at each start, so that the final state finds the head still on its way.
func TestEveryNodeStartsTwiceFromASavedHeadAsACarryIsAnchored(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for _, after := range []time.Duration{0, 20 * time.Millisecond, 60 * time.Millisecond, 150 * time.Millisecond, 400 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			t.Parallel()
			play(t, 2, func(p *plan) { p.paymentGap, p.maxLag = 20*time.Millisecond, 100*time.Millisecond }, func(w *world) {
				release := w.holdProofs()
				w.runFor(27 * time.Second)
				each(w.nodes, func(n *node) { w.expect(n.process.store.SavedHead().Seq > 0, "%s has saved no head", n) })
				w.resetNow()
				release()
				w.within(anchoringLimit, "the carry is anchored", func() bool { return w.model.checkpoint().Fork > 0 && !w.model.checkpoint().Carrying })
				for _, stop := range []func(*node){(*node).kill, (*node).cutPower} {
					w.runFor(after)
					each(w.nodes, stop)
					each(w.nodes, func(n *node) {
						n.ledgerBusyUntil = w.now.Add(300 * time.Millisecond)
						n.start()
					})
					w.runFor(300 * time.Millisecond)
				}
				w.demandProgress(payments)
				w.expectNoneRevoked()
			})
		})
	}
}

// Until it has the carry's last batches the node can publish none of it, so its published block is the old checkpoint.
func TestANodeThatLacksTheEndOfACarryKeepsItsSavedHead(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.paymentGap, p.maxLag = 20*time.Millisecond, 100*time.Millisecond }, func(w *world) {
		release, n := w.holdProofs(), w.nodes[0]
		w.within(time.Minute, "a head is saved", func() bool { return n.process.store.SavedHead().Seq > 0 })
		saved := n.process.store.SavedHead()
		n.kill()
		w.commitBlocks(3)
		w.resetNow()
		release()
		w.within(anchoringLimit, "the carry is anchored", func() bool { return w.model.checkpoint().Fork > 0 && !w.model.checkpoint().Carrying })
		n.start()
		tip := w.model.checkpoint().Tip
		w.within(commitLimit, "the node catches up", func() bool {
			_, _, head := n.process.store.Head(chain.Key{})
			w.expect(head.Seq >= saved.Seq, "its head went back from batch %d to %d", saved.Seq, head.Seq)
			_, _, final := n.process.store.Final(chain.Key{})
			return final.Seq >= tip.Seq
		})
	})
}
