package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// Order matters, since a payment may spend what an earlier one brought. Here some proposers miss the batch before theirs.
func TestFallbackKeepsItsOrderWhenProposersLag(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	shape := func(p *plan) { p.spares, p.lateSpares, p.paymentGap, p.maxBatch = 4, 4, 24*time.Hour, 4 }
	play(t, 6, shape, func(w *world) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitBlocks(2)
		// Senders take turns, so that nonces alone keep no order.
		for i := range uint64(15) {
			for k := range uint64(w.plan.maxBatch) {
				w.nodes[0].process.submit(w.newPaymentFor(1+int(i%5), i/5*uint64(w.plan.maxBatch)+k, longLife))
			}
		}
		w.commitBlocks(18)
		before := w.committedPayments()
		w.expect(len(before) == len(w.wallets.payments), "only %d payments committed", len(before))
		old := w.resetWithoutHolders(release)
		w.demandProgress(payments)

		w.untilHealed(w.drop(func(_, to *node, m *wire.Message) bool {
			return m.Proposal != nil && m.Proposal.Round == 0 && m.Proposal.Header.Height%3 == 0 && slices.Contains(w.nodes[6:], to)
		}))
		each(old, (*node).start)
		w.within(settlementLimit, "all are re-included", func() bool { return len(w.committedPayments()) == len(before) })
		w.expect(slices.Equal(w.committedPayments(), before), "they came back in another order")
	})
}

// A new account is paid and then pays a wallet that needs the money. All the proposers must fetch these from the holders.
func TestFallbackKeepsItsOrderThroughANewAccount(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { p.spares, p.lateSpares, p.paymentGap = 4, 4, 24*time.Hour }
	play(t, 6, shape, func(w *world) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitBlocks(2)
		for i, step := range []struct{ from, to, amount int }{{1, 0, 300}, {0, 2, 200}, {2, 3, openingBalance + 100}} {
			pay := w.signPayment(step.from, chain.Payment{
				To: w.wallets.keys[step.to].Public(), Amount: uint64(step.amount), Expires: w.now.Add(longLife).Seconds(),
			})
			w.nodes[0].process.submit(pay)
			w.within(commitLimit, "the payment commits", func() bool { return len(w.committedPayments()) > i })
			w.commitBlocks(1)
		}
		payeeBalance := func() uint64 {
			return w.model.batch(w.model.head().Tip.ID).accounts[w.wallets.keys[3].Public()].Balance
		}
		before := payeeBalance()
		w.expect(before > openingBalance, "the last payment did not pay")
		old := w.resetWithoutHolders(release)
		w.demandProgress(payments)

		each(old, (*node).start)
		w.within(settlementLimit, "all are re-included", func() bool { return len(w.committedPayments()) == 3 })
		w.expect(payeeBalance() == before, "the last payee has %d, and had %d", payeeBalance(), before)
	})
}

// A revoked payment waits behind one that has expired. The validators then restart, and so forget it, before its sender fills the gap.
func TestARevokedPaymentBehindAGapOutlastsRestarts(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.spares, p.lateSpares = 4, 4; noWallets(p) }, func(w *world) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitBlocks(2)
		brief, blocked := w.newPaymentFor(1, 0, 15*time.Second), w.smallPayment(1, 1)
		w.nodes[0].process.submit(brief)
		w.nodes[0].process.submit(blocked)
		w.within(commitLimit, "both commit", func() bool { return w.hasCommitted(blocked) })
		w.commitBlocks(1)
		holders, validators := w.resetWithoutHolders(release), w.nodes[4:]
		w.runFor(30 * time.Second)
		each(holders, (*node).start)
		w.runFor(30 * time.Second)
		for _, n := range validators {
			n.kill()
			n.start()
			w.commitBlocks(5)
		}
		w.expect(!w.hasCommitted(blocked), "it did not wait")
		needed := func(n *node) bool { return statusOf(n).StillNeeded }
		w.expect(slices.ContainsFunc(holders, needed), "its holders are free to stop")
		validators[0].process.submit(w.smallPayment(1, 0))
		w.within(commitLimit, "it is re-included", func() bool { return w.hasCommitted(blocked) })
		w.within(time.Minute, "its holders are let go", func() bool { return !slices.ContainsFunc(holders, needed) })
	})
}

// resetWithoutHolders brings a reset to a new set while the old one, which it returns, is down.
func (w *world) resetWithoutHolders(releaseProofs func()) (old []*node) {
	old = w.nodes[:4]
	each(old, (*node).cutPower)
	w.replaceSet()
	releaseProofs()
	w.awaitReset()
	return old
}

// heldAt counts the revoked payments that a node has in memory.
func heldAt(n *node) int { return n.process.replica.Orphans.Replay.Held() }

// committedPayments lists the chain's payments, newest first.
func (w *world) committedPayments() (all []chain.Payment) {
	for b := w.model.batch(w.model.head().Tip.ID); b.body != nil; b = b.parent {
		for i := b.body.Len() - 1; i >= b.body.FirstSigned() && !b.body.Moves(); i-- {
			all = append(all, b.body.Payment(i))
		}
	}
	return all
}

// A follower stops while proofs are held, and is back when the others have pruned the batches that it takes for orphans.
// If those were carried, nobody may be set to read them again. If not, their payments must still come back.
func TestAHolderThatReturnsAfterPruningStartsOnlyATrueFallback(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, carried := range map[string]bool{"carried": true, "parted from": false} {
		t.Run(name, func(t *testing.T) {
			shape := func(p *plan) { p.spares, p.lateSpares, p.snapshotEvery = 5, 4, 4; noWallets(p) }
			play(t, 3, shape, func(w *world) {
				w.wallets.stopped = true
				follower, release := w.nodes[8], w.holdProofs()
				w.commitBlocks(2)
				for nonce := range uint64(6) {
					pay := w.smallPayment(1, nonce)
					w.nodes[0].process.submit(pay)
					w.within(commitLimit, "the payment commits", func() bool { return w.hasCommitted(pay) })
				}
				w.awaitLevel(follower, commitLimit)
				follower.kill()
				held, before := w.model.head().Tip, len(w.committedPayments())
				w.commitBlocks(2)
				validators := w.nodes[:4]
				if carried {
					w.resetNow()
					release()
				} else {
					follower.retired = true // so that it is not in the new set
					each(w.resetWithoutHolders(release), func(n *node) { n.retired = true })
					follower.retired, validators = false, w.nodes[4:8]
				}
				w.runFor(65 * time.Second)
				w.expect(carried == (len(w.committedPayments()) == before), "%d payments are on the chain", len(w.committedPayments()))
				each(validators, func(n *node) {
					_, kept := n.process.store.BatchHeader(held.ID)
					w.expect(!kept, "%s has not pruned the follower's batches", n)
				})

				offered := false
				w.untilHealed(w.drop(func(_, _ *node, m *wire.Message) bool {
					offered = offered || (m.Report != nil && m.Report.Serves != wire.Span{})
					return false
				}))
				follower.start()
				w.runFor(30 * time.Second)
				w.awaitLevel(follower, commitLimit)
				w.expect(offered != carried, "orphans were offered for a fallback: %t", offered)
				w.expect(len(w.committedPayments()) == before, "%d of %d payments are on the chain", len(w.committedPayments()), before)
			})
		})
	}
}
