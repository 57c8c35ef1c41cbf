package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// payroll signs rows that each pay 1 to wallet 2, dated now.
func (w *world) payroll(payer int, name string, count int) (rows []*payment) {
	in := &series{}
	for i := range count {
		d := w.debtOf(payer, fmt.Sprint(name, i), w.now.Seconds(), in)
		rows = append(rows, w.signOrder(d, d.Pay(w.wallets.keys[2].Public(), 1, 0, d.Placed)))
	}
	return rows
}

func (w *world) entered(pay *payment) bool {
	_, entered := pay.placeIn(w.model.batch(w.model.head().Tip.ID))
	return entered
}

func (w *world) allEntered(payments []*payment) bool {
	return !slices.ContainsFunc(payments, func(pay *payment) bool { return !w.entered(pay) })
}

func (n *node) postAll(payments ...*payment) {
	for _, pay := range payments {
		n.process.post(pay)
	}
}

func TestAStalledRunCannotBeatAStop(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) {
		noWallets(p)
		p.validators, p.maxBatch, p.epoch, p.alwaysBusy = 16, 2000, time.Minute, true
	}
	play(t, 3, shape, func(w *world) {
		const payer = 1
		w.commitBlocks(3)
		owner := w.byKey[w.firstOwnerOf(payer)][0]
		w.runFor(w.dice.span(0, time.Second))
		var stalled []func()
		runs := 0
		heal := w.drop(func(from, to *node, m *wire.Message) bool {
			if from != owner && to != owner {
				return false
			}
			runs += min(len(m.Run), 1)
			stalled = append(stalled, func() { to.process.receive(from.id, m) })
			return true
		})
		rows := w.payroll(payer, "row", 20)
		owner.postAll(rows...)
		w.runFor(400 * time.Millisecond)
		stop := w.signStop(rows[0].debt, w.now.Seconds())
		w.nodesWhere(func(n *node) bool { return n != owner })[0].postAll(stop)
		w.runFor(3 * time.Second)
		w.expect(runs > 0, "no run was stalled")
		heal()
		for _, deliver := range stalled {
			deliver()
		}
		each(w.nodes, func(n *node) { n.postAll(rows...) })
		w.commitBlocks(8)
		w.expect(w.entered(stop) && !slices.ContainsFunc(rows, w.entered), "a stopped row paid")
	})
}

func TestAStopPassesTheBacklogOfItsRows(t *testing.T) {
	t.Parallel()
	play(t, 4, func(p *plan) { noWallets(p); p.rich, p.epoch = true, time.Minute }, func(w *world) {
		w.commitBlocks(2)
		rows := w.payroll(1, "row", 40*w.plan.maxBatch)
		w.nodes[0].postAll(rows...)
		w.commitBlocks(4)
		w.runFor(w.dice.span(0, time.Second))
		stop, height := w.signStop(rows[0].debt, w.now.Seconds()), w.model.head().Height
		pick(w.dice, w.nodes...).postAll(stop)
		w.within(commitLimit, "the stop commits", func() bool { return w.entered(stop) })
		w.expect(w.model.head().Height <= height+2, "the stop took %d blocks", w.model.head().Height-height)
		w.commitBlocks(8)
		each(w.nodes, func(n *node) { w.expect(n.process.pool.Stats().Waiting == 0, "%s still holds stopped rows", n) })
	})
}

func TestTwentyWorkersPayEachOrderOnceThroughEveryOwner(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { noWallets(p); p.rich, p.alwaysBusy, p.maxBatch, p.epoch = true, true, 1000, time.Minute }
	play(t, 2, shape, func(w *world) {
		w.commitBlocks(2)
		rows, spreaders := w.payroll(1, "row", 200), map[*node]bool{}
		w.untilHealed(w.drop(func(from, _ *node, m *wire.Message) bool {
			spreaders[from] = spreaders[from] || len(m.Run) > 0
			return false
		}))
		for worker := range 20 {
			w.nodes[worker%len(w.nodes)].postAll(rows...)
			w.runFor(20 * time.Millisecond)
		}
		w.within(2*time.Second, "all rows pay", func() bool { return w.allEntered(rows) })
		w.commitBlocks(3)
		each(w.nodes, func(n *node) {
			stats := n.process.pool.Stats()
			w.expect(spreaders[n] && stats.Recalled+stats.HandedAgain == 0, "%s spread %t, and has %+v", n, spreaders[n], stats)
		})
	})
}

// The new set gets the orphans from holders that come late, and is sent the payer's second thoughts all the while.
func TestTheFallbackKeepsOrdersAheadOfLaterCancels(t *testing.T) {
	t.Parallel()
	play(t, 4, func(p *plan) { noWallets(p); p.spares, p.lateSpares, p.maxBatch = 4, 4, 4 }, func(w *world) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitBlocks(2)
		rows, cancelled := w.payroll(1, "row", 20), w.payroll(3, "cancelled", 3)
		owedStop, byNonce := w.signStop(cancelled[0].debt, w.now.Seconds()), w.newPaymentFor(4, 1, longLife)
		owed := append(slices.Clone(rows), owedStop, w.newPaymentFor(4, 0, longLife), byNonce)
		w.nodes[0].postAll(owed...)
		w.within(2*commitLimit, "all commit", func() bool { return w.allEntered(owed) })
		w.commitBlocks(1)
		old := w.resetWithoutHolders(release)
		w.demandProgress(blocks)
		w.within(settlementLimit, "the carry ends", func() bool { return !w.model.head().Carrying })
		w.expect(!w.entered(rows[0]), "the orphans were carried")

		each(old, (*node).start)
		w.within(settlementLimit, "the fallback starts", func() bool { return slices.ContainsFunc(owed, w.entered) })
		last := rows[len(rows)-1].debt
		rivals := append(cancelled, w.signStop(last, w.now.Seconds()), w.signOrder(last, last.Void(last.Placed)),
			w.signOnce(4, chain.Conversion(byNonce.From, 1, w.now.Seconds())))
		each(w.nodes[4:], func(n *node) { n.postAll(rivals...) })
		w.within(settlementLimit, "all are re-included", func() bool { return w.allEntered(owed) })
		w.commitBlocks(3)
		w.expect(!slices.ContainsFunc(cancelled, w.entered), "a row passed its owed stop")
	})
}

func TestAnOwedOrderThatTheFloorHasPassedIsDropped(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { noWallets(p); p.spares, p.lateSpares, p.orderTable, p.snapshotEvery = 4, 4, 4, 1000 }, func(w *world) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitBlocks(2)
		owed := w.payroll(1, "owed", 1)[0]
		w.nodes[0].postAll(owed)
		w.within(commitLimit, "it commits", func() bool { return w.entered(owed) })
		w.commitBlocks(1)
		old := w.resetWithoutHolders(release)
		w.within(settlementLimit, "the carry ends", func() bool { return w.model.head().Fork > 0 && !w.model.head().Carrying })
		for i := 0; w.model.batch(w.model.head().Tip.ID).orders.Floor < owed.Since(); i++ {
			w.expect(i < 20, "the floor does not rise")
			w.nodes[4].postAll(w.payroll(3, fmt.Sprint("fill", i), 3)...)
			w.commitBlocks(1)
		}
		each(old, (*node).start)
		w.within(settlementLimit, "its node calls it too old", func() bool {
			r, _ := old[0].process.history.Receipt(owed.id)
			return r.Reason == chain.ReasonTooOld
		})
		w.commitBlocks(5)
		each(w.nodes, func(n *node) {
			w.expect(heldAt(n) == 0, "%s still owes it", n)
		})
	})
}

// Validators that have all restarted wait to hear of the voids of nonces, which can cancel no order.
func TestOrdersDoNotWaitForNoticesAfterARestart(t *testing.T) {
	t.Parallel()
	for _, busy := range []bool{false, true} {
		play(t, 3, func(p *plan) {
			noWallets(p)
			p.epoch, p.alwaysBusy, p.blockInterval = time.Minute, busy, 500*time.Millisecond
		}, func(w *world) {
			w.commitBlocks(3)
			each(w.nodes, (*node).kill)
			each(w.nodes, (*node).start)
			door := w.nodes[0]
			w.within(commitLimit, "a node answers", door.process.answers)
			order, byNonce := w.payroll(1, "row", 1)[0], w.newPaymentFor(3, 0, longLife)
			door.postAll(byNonce, order)
			w.within(commitLimit, "the order pays", func() bool { return w.entered(order) })
			w.expect(!w.entered(byNonce), "the order waited as long as the nonce payment")
		})
	}
}
