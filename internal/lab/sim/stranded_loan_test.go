package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/disk"
)

// Only the joiners keep what was committed on the loan. Whatever of it can pay must, and they must answer for the rest.
func TestPaymentsOnAStrandedLoanPayOrHaveAReceipt(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t) // those that wait for the lost batches are followed for 50 minutes
	play(t, 2, func(p *plan) { slowToReplay(p); p.snapshotEvery = 1024 }, func(w *world) {
		c, holder, heal := w.loneHolder()
		w.commitBlocks(3)
		onLoan := w.model.batch(w.model.head().Tip.ID)
		w.runFor(500 * time.Millisecond)
		holder.kill()
		each(c.warm[2:], func(n *node) {
			n.replaceDisks(disk.NewMemory(), n.signerDisk)
			n.start()
		})
		each(c.joiners, func(n *node) { crash(n)() })
		heal()
		w.within(anchoringLimit, "a fresh batch anchors", func() bool { return w.model.checkpoint().Fork == 2 && !w.model.checkpoint().Carrying })
		w.runFor(25 * time.Second)
		earlier := w.model.batch(w.model.head().Tip.ID).accounts
		w.runFor(5 * time.Second)

		asked, accounts := 0, w.model.batch(w.model.head().Tip.ID).accounts
		var justFreed []*payment // their wallets closed the gap in the last 5 s
		for _, pay := range w.wallets.payments {
			_, committed := pay.placeIn(onLoan)
			if _, inHole := pay.placeIn(w.model.batch(c.tip.ID)); !committed || inHole {
				continue
			}
			asked++
			awaitsHole := pay.Amount+onLoan.rules.Fee > accounts[pay.From].Balance && w.isBehindAHole(pay, w.model.batch(w.model.head().Tip.ID))
			if accounts[pay.From].Nonce == pay.Nonce && !awaitsHole && !pay.ExpiredAt(w.now) {
				w.expect(earlier[pay.From].Nonce < pay.Nonce, "payment %s was left out", short(pay.id))
				justFreed = append(justFreed, pay)
			}
			_, known := c.joiners[0].process.askReceipt(pay)
			w.expect(known, "a holder of payment %s has no receipt", short(pay.id))
		}
		w.expect(asked > 0, "no payment was committed on the loan")
		w.runFor(5 * time.Second)
		for _, pay := range justFreed {
			w.expect(w.headAccount(pay.From).Nonce > pay.Nonce, "payment %s was left out once its gap had closed", short(pay.id))
		}
	})
}

// The fault budget keeps ordinary seeds from losing every honest holder of a loan's batches, so these begin there.
func TestStrandedLoansUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstLoanSeed; seed < *firstLoanSeed+*loanSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			once(t, seed, func(p *plan) { slowToReplay(p); p.snapshotEvery = 1024 }, func(w *world) {
				c, holder, heal := w.loneHolder()
				w.runFor(w.dice.span(0, 5*time.Second))
				holder.kill()
				each(c.warm[2:], func(n *node) {
					n.replaceDisks(disk.NewMemory(), nil)
					n.start()
				})
				heal()
				for end := w.now.Add(w.dice.span(0, time.Minute)); w.now < end; w.runFor(w.dice.span(0, 4*time.Second)) {
					w.inject(pick(w.dice, loanFaults...))
					each(c.joiners, w.askAboutHistory)
				}
				w.endFaults()
				each(w.nodes, (*node).start)
				from := w.model.checkpoint()
				w.within(anchoringLimit, "a fresh batch anchors", func() bool {
					return !w.model.checkpoint().Carrying && w.model.checkpoint().Tip.Seq > from.Tip.Seq
				})
			})
		})
	}
}
