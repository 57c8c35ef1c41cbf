package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

// blockInANewSet leaves a new set of four with a revoked payment that waits for a nonce. It returns that nonce and a rival too.
func (w *world) blockInANewSet() (set []*node, blocked, gap, rival *payment) {
	w.wallets.stopped = true
	release, holder := w.holdProofs(), w.nodes[0]
	w.commitApart(w.newPaymentFor(1, 0, 50*time.Second))
	set, blocked = w.nodes[4:], w.smallPayment(1, 1)
	w.commitApart(blocked)
	w.commitBlocks(1)
	w.resetWithoutHolders(release)
	w.runFor(time.Minute)
	holder.start()
	w.within(time.Minute, "it is blocked", func() bool { return heldAt(set[1]) == 1 })
	w.commitBlocks(3)
	terms := blocked.Payment
	terms.Amount++
	return set, blocked, w.smallPayment(1, 0), w.signPayment(1, terms)
}

// A second reset comes in a pause. Honest proposers' fresh batches are lost until the liar has had its turn.
func TestNoRivalEntersTheBatchThatEndsACarry(t *testing.T) {
	t.Parallel()
	once(t, 0, forRevocation, func(w *world) {
		r := w.revokePayments(80)
		r.startSlowly(time.Second)
		w.within(commitLimit, "the replay begins", func() bool { return len(w.committedPayments()) > 0 })
		liar, z, lied := r.liar, w.takeOver([]*node{r.liar}, func() bool { return false }), false
		w.drop(func(from, _ *node, m *wire.Message) bool {
			return !lied && from != liar && m.Proposal != nil && m.Proposal.Header.Fork == 2 && !m.Proposal.Header.Carrying
		})
		w.resetNow()
		z.replaceProposals(liar, func(own *wire.Proposal) *wire.Message {
			p := &wire.Proposal{Header: own.Header, Round: own.Round, Evidence: own.Evidence}
			if own.Header.Carrying || own.Batch == nil {
				return &wire.Message{Proposal: p}
			}
			rival := r.revoked[len(r.revoked)-1-len(w.committedPayments())]
			rival.Amount++
			batch := z.as(liar).forcedBatch(p, w.signPayment(payingWallets, rival).Payment)
			w.model.bodies[batch.Header.ID()], lied = batch, true
			p.Header.Tip, p.Batch = batch.Header.Ref(), &batch.Header
			return &wire.Message{Proposal: p, Batch: batch}
		})
		w.within(anchoringLimit, "the carry ends", func() bool { return w.model.head().Fork == 2 && !w.model.head().Carrying })
		w.expect(lied, "no rival was offered")
		r.expectAllBack()
	})
}

func TestAProposerThatRestartsInACarryTakesNoPaymentBeforeItKnowsWhichWait(t *testing.T) {
	t.Parallel()
	once(t, 0, blockedOrphans, func(w *world) {
		set, blocked, gap, _ := w.blockInANewSet()
		restarted, other, proposed := set[0], w.smallPayment(2, 0), -1
		release := w.drop(func(from, _ *node, m *wire.Message) bool {
			if from == restarted && m.Proposal != nil && m.Proposal.Batch != nil {
				proposed = int(m.Proposal.Batch.Count)
			}
			return m.Proposal != nil && m.Proposal.Header.Fork == 2 && !m.Proposal.Header.Carrying
		})
		w.resetNow()
		restarted.kill()
		restarted.start()
		w.within(commitLimit, "it takes a payment", func() bool { return restarted.process.submit(other) })
		w.runFor(5 * time.Second)
		proposed = -1
		w.within(anchoringLimit, "it proposes a batch", func() bool { return proposed >= 0 })
		w.expect(proposed == 0, "its batch holds %d payments", proposed)
		release()
		restarted.process.submit(gap)
		w.within(2*commitLimit, "all are paid", func() bool { return w.hasCommitted(other) && w.hasCommitted(blocked) })
	})
}

// Every node forgets the blocked payment at once. The holder's first offers are lost.
func TestNoRivalEntersBeforeRestartedNodesHaveReadTheOrphansAgain(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, stop := range map[string]func(*node){"killed": (*node).kill, "power cut": (*node).cutPower} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, blockedOrphans, func(w *world) {
				set, blocked, gap, rival := w.blockInANewSet()
				running, heardFrom := w.nodesWhere((*node).running), w.model.head().Tip.Seq+2
				each(running, stop)
				w.drop(func(from, _ *node, m *wire.Message) bool {
					return from == w.nodes[0] && m.Report != nil && m.Report.Serves != wire.Span{} && w.model.head().Tip.Seq < heardFrom
				})
				each(running, (*node).start)
				for range 300 {
					each(set, func(n *node) { n.process.submit(gap); n.process.submit(rival) })
					w.runFor(100 * time.Millisecond)
				}
				_, back := blocked.placeIn(w.model.batch(w.model.head().Tip.ID))
				w.expect(back, "the revoked payment is not back (its nonce is used: %t)", w.hasCommitted(rival))
			})
		})
	}
}
