package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
)

// stopLeavers stops each node for good as soon as its status lets it.
func (w *world) stopLeavers(leavers []*node) {
	for _, n := range leavers {
		if n.running() && statusOf(n).MayStop {
			n.kill()
			n.retired = true
		}
	}
	if slices.ContainsFunc(leavers, (*node).running) {
		w.after(50*time.Millisecond, func() { w.stopLeavers(leavers) })
	}
}

func (w *world) expectPlaces(leavers, validators []*node) {
	for _, n := range validators {
		for _, leaver := range leavers {
			_, named := n.process.wanted[leaver.id]
			w.expect(named, "%s has only a guest's place at %s", leaver, n)
		}
	}
}

// expectPaidIn fails if a payment up to a batch could still enter the chain.
func (w *world) expectPaidIn(tip chain.BatchRef) {
	accounts := w.model.batch(w.model.head().Tip.ID).accounts
	for _, pay := range w.wallets.payments {
		_, committed := pay.placeIn(w.model.batch(tip.ID))
		w.expect(!committed || accounts[pay.From].Nonce != pay.Nonce || pay.ExpiredAt(w.now), "payment %s was left out", short(pay.id))
	}
}

func TestLeaversStayUntilTheNewSetHasTheirPayments(t *testing.T) {
	t.Parallel()
	for name, byReset := range map[string]bool{"a handover": false, "a reset": true} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(p *plan) { p.spares, p.lateSpares = 4, 4 }, func(w *world) {
				leavers, joiners := w.nodes[:4], w.nodes[4:]
				w.wallets.shunned = joiners // or they could get every discarded payment without a batch
				w.commitBlocks(5)
				w.within(commitLimit, "a payment commits", func() bool { return w.model.batch(w.model.head().Tip.ID).header.Count > 0 })
				heal := w.drop(func(_, to *node, m *wire.Message) bool {
					return slices.Contains(joiners, to) && (m.Batch != nil || m.Piece != nil)
				})
				release := func() {}
				if byReset {
					release = w.holdProofs()
				}
				w.replaceSet()
				w.stopLeavers(leavers)
				if byReset {
					w.awaitReset()
				}
				release()
				w.within(anchoringLimit, "the new set anchors a block", func() bool { return w.model.checkpoint().SetCursor == 8 })
				w.runFor(10 * time.Second)
				w.expect(!slices.ContainsFunc(leavers, func(n *node) bool { return n.retired }), "a leaver was let go")
				w.expect(byReset || w.model.fork() == 0, "the handover was not proved in time")
				w.expectPlaces(leavers, joiners)

				heal()
				w.wallets.shunned = nil
				w.within(time.Minute, "all are let go", func() bool { return !slices.ContainsFunc(leavers, (*node).running) })
				w.demandProgress(payments)
				w.expectPaidIn(w.model.forks[0].head.Tip)
			})
		})
	}
}

func TestALeaverKeepsItsPlaceForTheFallback(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.spares = 4 }, func(w *world) {
		leavers, joiners := w.nodes[:4], w.nodes[4:]
		w.commitBlocks(5)
		w.runFor(3 * time.Second)
		release, heal := w.holdProofs(), w.cut(leavers, false, true)
		w.replaceSet()
		w.awaitReset()
		release()
		w.within(anchoringLimit, "the new set goes on", func() bool { return w.model.checkpoint().Fork == 1 && !w.model.checkpoint().Carrying })
		w.commitBlocks(10)
		w.expectPlaces(leavers, joiners)
		owed := w.model.forks[0].head.Tip
		w.stopLeavers(leavers)
		heal()
		w.within(time.Minute, "all are let go", func() bool { return !slices.ContainsFunc(leavers, (*node).running) })
		w.expectPaidIn(owed)
	})
}

// Its join, its payments and its leave are all discarded, and the others have none of its batches.
func TestAValidatorWhoseSeatWasNeverAnchoredStaysForTheFallback(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.spares, p.epoch, p.paymentGap = 1, 20*time.Second, 24*time.Hour }, func(w *world) {
		w.wallets.stopped = true
		founders, brief := w.nodes[:4], w.nodes[4]
		w.commitBlocks(3)
		release := w.holdProofs()
		w.post(brief.key, 100*usualStake)
		w.within(commitLimit, "it is seated", func() bool { return w.model.head().SetCursor == 1 })
		heal := w.drop(func(from, _ *node, m *wire.Message) bool {
			return from == brief && (m.Batch != nil || m.Shard != nil || m.Proposal != nil || len(m.Payments)+len(m.Handed)+len(m.Run) > 0)
		})
		for i := range 3 {
			brief.process.submit(w.newPaymentFor(1, uint64(i), longLife))
		}
		w.commitBlocks(3)
		w.post(brief.key, 0)
		w.awaitReset()
		release()
		w.within(anchoringLimit, "the founders go on", func() bool { return w.model.checkpoint().Fork == 1 && !w.model.checkpoint().Carrying })
		w.commitBlocks(8)
		w.expect(statusOf(brief).StillNeeded && !statusOf(brief).MayStop, "it may stop")
		w.expectPlaces([]*node{brief}, founders)
		heal()
		w.within(time.Minute, "it may stop", func() bool { return statusOf(brief).MayStop })
		w.expectPaidIn(w.model.forks[0].head.Tip)
	})
}

func TestALeaverIsStillFreeToStopOnceASummaryHasForgottenIt(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.validators, p.spares, p.summaries = 5, 1, anchor.Period{Batches: p.snapshotEvery} }, func(w *world) {
		leaver, follower := w.nodes[4], w.nodes[5]
		w.commitBlocks(2)
		w.expect(w.register(leaver.key, 0), "the anchor refused a leave")
		w.within(anchoringLimit, "its log forgets the leave", func() bool { return leaver.process.replica.Anchor().FirstCursor() > 0 })
		w.runFor(commitLimit)
		w.expect(statusOf(leaver).MayStop && !statusOf(follower).MayStop, "the leaver, and only it, is free to stop")
	})
}
