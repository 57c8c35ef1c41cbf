package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

// The warm validators and a liar look like a quorum that holds everything, while
// a joiner that the true quorum needs can fetch nothing for a minute.
func TestInflatedStatusesDoNotRunOutTheCarry(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { withLateJoiner(p); p.paymentGap, p.snapshotEvery = 24*time.Hour, 1024 }, func(w *world) {
		w.wallets.stopped = true
		w.commitBlocks(3)
		release := w.holdProofs()
		liar, joiner := w.nodes[3], w.nodes[4]
		paid, respend := w.twoSpends()
		w.nodes[0].process.submit(paid)
		w.commitBlocks(3)
		z := w.takeOver([]*node{liar}, func() bool { return false })
		each(w.nodes[:4], func(n *node) { n.cutFromAnchor = true })
		w.expect(w.register(joiner.key, usualStake), "over the fault budget")
		w.awaitReset()
		release()
		w.drop(func(from, to *node, m *wire.Message) bool {
			if from == liar && !z.allowed[m] && m.Status != nil {
				s := *m.Status
				s.Held += 1000
				z.send(from, to, &wire.Message{Status: &s})
			}
			return from == liar && !z.allowed[m]
		})
		cold := w.drop(func(_, to *node, m *wire.Message) bool { return to == joiner && m.Batch != nil })
		each(w.nodes[:4], func(n *node) { n.cutFromAnchor = false; n.askAnchorAgain() })
		joiner.start()
		w.runFor(2 * time.Second)
		w.nodes[0].process.submit(respend)
		w.runFor(time.Minute)
		w.expect(w.model.current().reached > w.model.current().base.Height+10, "too few idle blocks to show anything")
		cold()
		w.within(time.Minute, "the payment is carried", func() bool { return statusAt(w.nodes[0], paid).Status.Paid() })
		w.expectNoneRevoked()
	})
}

// A faulty validator asks the holders for the orphans over and over, and proposes a respend in each of
// its turns. Voters that never held the orphans must refuse it, and the fallback must keep its pace.
func TestFaultyProposerNeitherStarvesNorBeatsTheFallback(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { p.spares, p.lateSpares, p.paymentGap, p.maxBatch = 4, 4, 24*time.Hour, 4 }
	respent := 0
	for seed := range uint64(4) {
		once(t, seed, shape, func(w *world) {
			w.wallets.stopped = true
			release := w.holdProofs()
			w.commitBlocks(2)
			for i := range uint64(60) {
				w.nodes[0].process.submit(w.newPaymentFor(4, i, longLife))
			}
			w.commitBlocks(17)
			paid, respend := w.twoSpends()
			w.nodes[0].process.submit(paid)
			w.commitBlocks(3)
			orphan := w.model.batch(statusAt(w.nodes[0], paid).Batch).header.ID()
			old := w.resetWithoutHolders(release)
			w.demandProgress(payments)

			liar, before := w.nodes[4], len(w.committedPayments())
			z := w.takeOver([]*node{liar}, func() bool { return false })
			each(old, func(n *node) { w.dripOrphans(n, 300*time.Millisecond); n.start() })
			w.within(time.Minute, "the replay starts", func() bool { return len(w.committedPayments()) > before+8 })
			rivals := map[*wire.Proposal]*wire.Message{}
			w.drop(func(from, to *node, m *wire.Message) bool {
				if from != liar || z.allowed[m] {
					return false
				}
				z.send(liar, to, &wire.Message{Want: &wire.Want{Kind: wire.WantOrphan, ID: orphan}})
				if m.Proposal == nil || m.Proposal.Batch == nil || w.model.head().Height+1 != m.Proposal.Header.Height {
					return false
				}
				if rivals[m.Proposal] == nil {
					p := &wire.Proposal{Header: m.Proposal.Header, Round: m.Proposal.Round}
					batch := z.as(liar).forcedBatch(p, respend.Payment)
					if batch == nil {
						return false // the forger has not seen the parent's body
					}
					w.model.bodies[batch.Header.ID()] = batch
					p.Header.Tip, p.Batch = batch.Header.Ref(), &batch.Header
					rivals[m.Proposal] = &wire.Message{Proposal: z.signed(liar, p), Batch: batch}
					respent += batch.Len()
				}
				z.send(liar, to, rivals[m.Proposal])
				return true
			})
			// At one block a second, the 13 batches that are left would take longer.
			w.within(10*time.Second, "the last payment is re-included", func() bool { return statusAt(old[0], paid).Status.Paid() })
		})
	}
	if respent == 0 {
		t.Error("the respend was never proposed")
	}
}

// A newcomer with most of the stake registers and does not start. A faulty proposer includes it in each of its turns.
func TestAbsentJoinerWaitsUntilItIsLiveOrItsDeadlineIsNear(t *testing.T) {
	t.Parallel()
	for _, starts := range []bool{true, false} {
		once(t, 0, func(p *plan) { withLateJoiner(p); p.epoch = 30 * time.Second }, func(w *world) {
			liar, joiner, log := w.nodes[0], w.nodes[4], w.anchor.authority.Log()
			z, tried := w.takeOver([]*node{liar}, func() bool { return false }), 0
			w.drop(func(from, to *node, m *wire.Message) bool {
				if from != liar || z.allowed[m] || m.Proposal == nil || m.Proposal.Header.Cursor == log.Registrations() {
					return false
				}
				parent := w.model.headers[m.Proposal.Header.Parent]
				z.send(liar, to, &wire.Message{Proposal: z.signed(liar, &wire.Proposal{Header: log.Child(parent, 1), Round: m.Proposal.Round})})
				tried++
				return true
			})
			w.commitBlocks(2)
			w.expect(w.register(joiner.key, 10*usualStake), "over the fault budget")
			lastHalf := log.Deadline(0).Add(-w.plan.epoch / 2)
			gap := longestGap(w, lastHalf.Sub(w.now)-10*time.Second, func() uint64 { return w.model.head().Tip.Seq })
			w.expect(tried > 0 && w.model.head().Cursor == 0 && gap < 3*time.Second, "%d tries; blocks were up to %s apart", tried, gap)
			included := func() bool { return w.model.head().Cursor == 1 }
			if starts {
				joiner.start()
				w.within(8*time.Second, "the live joiner is included", included)
				w.commitBlocks(3)
				return
			}
			w.within(13*time.Second, "the absent joiner is included", included)
			w.expect(w.now >= lastHalf, "it was included %s early", lastHalf.Sub(w.now))
		})
	}
}
