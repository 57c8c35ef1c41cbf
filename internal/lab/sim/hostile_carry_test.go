package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

// twoSpends returns two payments of wallet 1 with one nonce.
func (w *world) twoSpends() (first, second *payment) {
	spend := func(to int) *payment {
		return w.signPayment(1, chain.Payment{To: w.wallets.keys[to].Public(), Amount: 300, Expires: w.now.Add(longLife).Seconds()})
	}
	return spend(2), spend(3)
}

func statusAt(n *node, pay *payment) chain.Receipt {
	receipt, _ := n.process.history.Receipt(pay.id)
	return receipt
}

// One validator of a cold new set proposes an orphan for rounds to come, and drips junk shards of it, so that the others
// might never pull it. All four old validators are up and serve every orphan, so no receipt may be revoked.
func TestDrippingAnOrphanRunsOutTheCarry(t *testing.T) {
	t.Parallel()
	for _, drip := range []bool{false, true} {
		t.Run(map[bool]string{false: "control", true: "drip"}[drip], func(t *testing.T) {
			shape := func(p *plan) { p.spares, p.lateSpares, p.paymentGap, p.snapshotEvery = 4, 4, 24*time.Hour, 1024 }
			once(t, 0, shape, func(w *world) {
				w.wallets.stopped = true
				w.commitBlocks(3)
				release := w.holdProofs()
				w.commitBlocks(2)
				old, liar, joiners := w.nodes[:4], w.nodes[4], w.nodes[5:]
				paid, respend := w.twoSpends()
				old[0].process.submit(paid)
				w.commitBlocks(3)
				receipt := statusAt(old[0], paid)
				w.expect(receipt.Status == chain.StatusCommitted, "the payment is %s", receipt.Status)
				orphan := w.model.batch(receipt.Batch).header

				each(w.nodes[4:], func(n *node) { w.register(n.key, 5*usualStake) })
				each(old, func(n *node) { w.register(n.key, 0) })
				liar.start()
				z := w.takeOver([]*node{liar}, func() bool { return false })
				w.awaitReset()
				release()
				each(joiners, (*node).start)
				w.untilHealed(w.drop(func(from, _ *node, m *wire.Message) bool {
					return drip && from == liar && !z.allowed[m] && (m.Proposal != nil || m.Batch != nil)
				}))

				layout, shards := shard.Split(make([]byte, chain.PaymentSize), shard.MaxCount)
				fork, began := w.model.current(), w.now
				for i := 0; (fork.head.Fork == 0 || fork.head.Carrying) && w.now.Sub(began) < time.Minute; i++ {
					for _, n := range joiners {
						head := n.process.replica.Status().HeadHeight
						for height := head + 1; drip && height <= head+2; height++ {
							parent := w.model.decided[slot{1, height - 1}]
							if height == fork.base.Height+2 {
								parent, _ = w.anchor.authority.Log().ForkBlock(1)
							}
							p := &wire.Proposal{
								Header: chain.Header{Fork: 1, Height: height, Parent: parent.Hash(), Tip: orphan.Ref()},
								Round:  chain.Round(slices.Index(w.rota(1, height), liar.id)), Batch: &orphan, Shards: layout,
							}
							z.send(liar, n, &wire.Message{Proposal: z.signed(liar, p), Shard: &shards[i%127]})
						}
						if i%20 == 0 {
							n.process.submit(respend)
						}
					}
					w.runFor(50 * time.Millisecond)
				}
				took := w.now.Sub(began)
				w.runFor(20 * time.Second)
				if after := statusAt(old[0], paid); after.Batch != receipt.Batch || !after.Status.Paid() {
					t.Errorf("a committed payment is now %s (%s); the carry gave up %s after the reset", after.Status, after.Reason, took)
				}
			})
		})
	}
}

// A liar and one honest node that reads the anchor sooner report at once, which is half of the old set. The other
// two learn of the reset 4 s late, and go on giving receipts with the liar's votes. The relay is off.
func TestOneLyingReporterEndsTheCarry(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { p.spares, p.relay, p.paymentGap, p.snapshotEvery = 4, false, 24*time.Hour, 1024 }
	once(t, 0, shape, func(w *world) {
		w.wallets.stopped = true
		w.commitBlocks(3)
		release := w.holdProofs()
		old, joiners := w.nodes[:4], w.nodes[4:]
		liar, late := old[3], old[:2]
		// The old set misses the deadline because it can't read the anchor for that epoch.
		w.runFor(w.anchor.authority.Log().Epoch().Ends.Sub(w.now) - time.Millisecond)
		each(old, func(n *node) { n.cutFromAnchor = true })
		each(joiners, func(n *node) { w.register(n.key, 5*usualStake) })
		each(old, func(n *node) { w.register(n.key, 0) })
		z := w.takeOver([]*node{liar}, func() bool { return false })
		w.awaitReset()
		release()
		old[2].cutFromAnchor = false
		old[2].askAnchorAgain()
		w.after(4*time.Second, func() { each(old, func(n *node) { n.cutFromAnchor = false; n.askAnchorAgain() }) })
		w.runFor(200 * time.Millisecond)
		each(joiners, func(n *node) { z.send(liar, n, &wire.Message{Report: &wire.Report{Fork: 1}}) })

		paid, respend := w.twoSpends()
		w.runFor(time.Second)
		joiners[0].process.submit(respend)
		late[0].process.submit(paid)
		w.within(3*time.Second, "the payment commits", func() bool { return statusAt(late[0], paid).Status == chain.StatusCommitted })
		w.runFor(20 * time.Second)
		if after := statusAt(late[0], paid); !after.Status.Paid() {
			t.Errorf("a committed payment is now %s (%s), with %d carry timeouts", after.Status, after.Reason, w.counts["receipts revoked: the carry timed out"])
		}
	})
}

// No node is faulty. The fallback is under way when a wallet respends the nonce of its last payment, which no proposer holds.
func TestRespendBeatsABorrowedPayment(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	t.Run("orphans come at once", func(t *testing.T) { respendInMidFallback(t, 0) })
	t.Run("the last orphan comes late", func(t *testing.T) { respendInMidFallback(t, 2500*time.Millisecond) })
}

// respendInMidFallback keeps the last payment's orphan back for a while after the payments before it are all re-included.
func respendInMidFallback(t *testing.T, late time.Duration) {
	lost := 0
	const seeds = 10
	shape := func(p *plan) { p.spares, p.lateSpares, p.paymentGap, p.maxBatch = 4, 4, 24*time.Hour, 4 }
	for seed := range uint64(seeds) {
		once(t, seed, shape, func(w *world) {
			w.wallets.stopped = true
			release := w.holdProofs()
			w.commitBlocks(2)
			for i := range uint64(24) {
				w.nodes[0].process.submit(w.signPayment(4, chain.Payment{To: w.wallets.keys[5].Public(), Amount: 1, Nonce: i, Expires: w.now.Add(longLife).Seconds()}))
			}
			w.commitBlocks(8)
			paid, respend := w.twoSpends()
			w.nodes[0].process.submit(paid)
			w.commitBlocks(3)
			orphan := statusAt(w.nodes[0], paid).Batch
			old := w.resetWithoutHolders(release)
			heal := w.drop(func(_, _ *node, m *wire.Message) bool {
				return late > 0 && m.Batch != nil && m.Batch.Header.ID() == orphan
			})
			w.demandProgress(payments)
			each(old, (*node).start)
			w.within(time.Minute, "the fallback starts", func() bool { return len(w.committedPayments()) > 0 })
			w.nodes[4].process.submit(respend)
			w.runUntil(20*time.Second, func() bool { return len(w.committedPayments()) >= 24 })
			w.runFor(late)
			heal()
			w.runFor(20 * time.Second)
			// The chain is the judge, since the nodes prune these receipts within seconds.
			if !slices.Contains(w.committedPayments(), paid.Payment) {
				lost++
			}
		})
	}
	if lost > 0 {
		t.Errorf("a respend sent in mid-fallback won in %d of %d seeds", lost, seeds)
	}
}

// Fork 1 gives up on fork 0's orphans, and gives a receipt of its own. A second reset brings the first set back, which
// still holds those orphans, and hears from the second set a moment late. Carrying them would revoke that receipt.
func TestASecondResetWaitsForReportsBeforeItCarriesOlderOrphans(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { noWallets(p); p.spares, p.snapshotEvery = 4, 1024 }
	once(t, 0, shape, func(w *world) {
		w.wallets.stopped = true
		w.commitBlocks(2)
		w.holdProofs()
		first, second := w.nodes[:4], w.nodes[4:]
		each(second, (*node).kill)
		w.commitBlocks(3)
		w.resetWithoutHolders(func() {})
		w.within(settlementLimit, "the carry ends", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
		w.commitBlocks(2)
		pay := w.payThrough(second[0], 1, 1)
		w.within(commitLimit, "the payment commits", func() bool { return w.hasCommitted(pay) })
		batch := w.model.batch(w.model.head().Tip.ID)

		heal := w.cut(first, false, false)
		w.drop(func(_, _ *node, m *wire.Message) bool { return m.Proposal != nil && m.Proposal.Header.Fork == 1 })
		w.replaceSet()
		w.awaitReset()
		w.runFor(2 * time.Second)
		heal()
		w.within(settlementLimit, "the carry ends", func() bool { return w.model.head().Fork == 2 && !w.model.head().Carrying })
		w.expect(w.model.batch(w.model.head().Tip.ID).extends(batch), "the receipt was revoked")
	})
}
