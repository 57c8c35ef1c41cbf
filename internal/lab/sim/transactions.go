package sim

import (
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// transactors are wallets that sign only transactions. They never run out of money, so that the model needs few of the ledger's rules.
const transactors = 3

// withTransactions adds them to a drawn plan. It comes before withOrders, whose wallets are the last.
func withTransactions(p plan) plan {
	p.firstTransactor, p.protocol = payingWallets+p.extraWallets, max(p.protocol, release.Transactions)
	p.extraWallets += transactors
	return p
}

func (p *plan) isTransactor(wallet int) bool {
	return p.firstTransactor > 0 && wallet >= p.firstTransactor && wallet < p.firstTransactor+transactors
}

// A bill is one order, with every transaction that has been signed for it.
type bill struct {
	payer    int
	envelope tx.Envelope
	steps    []tx.Step
	signed   []*payment
}

// keepTransacting pays, repeats, changes and cancels bills at any node, at about a quarter of what batches can take.
func (w *world) keepTransacting() {
	var bills []*bill
	var again func()
	again = func() {
		if w.wallets.stopped {
			return
		}
		roll := w.dice.IntN(10)
		if roll < 5 || len(bills) == 0 {
			bills = append(bills, w.newBill(fmt.Sprint(len(bills))))
		}
		b := bills[len(bills)-1-w.dice.IntN(1+w.dice.IntN(min(len(bills), 8)))]
		steps := b.steps
		switch {
		case roll < 5:
			b = bills[len(bills)-1]
			steps = b.steps
		case roll == 8:
			steps = []tx.Step{{Cancel: true}}
		case roll == 9:
			steps = []tx.Step{w.drawStep(1)}
		}
		room := 0
		for _, pay := range w.signBill(b, steps) {
			room += pay.Room()
			w.after(w.dice.span(0, 300*time.Millisecond), func() { w.submitAnywhere(pay) })
		}
		w.after(w.dice.span(0, 400*time.Millisecond)+min(4*time.Second*time.Duration(room)/time.Duration(w.plan.maxBatch), 5*time.Second), again)
	}
	w.after(time.Second, again)
}

func (w *world) newBill(id string) *bill {
	b := &bill{payer: w.plan.firstTransactor + w.dice.IntN(transactors), steps: []tx.Step{w.drawStep(w.dice.between(1, 3))}}
	b.envelope = txtest.Payer{Chain: w.chainID, Signer: w.wallets.keys[b.payer]}.Envelope(id, w.now.Add(w.dice.span(0, 3*time.Second)-2*time.Second).Seconds())
	switch roll := w.dice.IntN(20); {
	case roll < 12:
		b.envelope.Date, b.envelope.Made = b.envelope.Since, roll < 8
	case roll < 15:
		b.steps = append(b.steps, w.drawStep(2), w.drawStep(1))
	case roll == 15:
		b.steps = append(b.steps, w.drawStep(pick(w.dice, 40, tx.MaxOperations)))
	}
	return b
}

func (w *world) drawStep(transfers int) (step tx.Step) {
	for range transfers {
		payee := pick(w.dice, w.wallets.keys...).Public()
		step.Transfers = append(step.Transfers, tx.Transfer{To: payee, Amount: uint64(w.dice.between(1, 9)), Reference: tx.Reference(w.dice.hash())})
	}
	return step
}

// signBill keeps the bill's since, and now and then gives it a short life.
func (w *world) signBill(b *bill, steps []tx.Step) (all []*payment) {
	e := b.envelope
	if w.dice.chance(0.15) {
		e.Expiry = min(e.Expiry, max(e.Since, w.now.Add(w.dice.span(time.Second, 10*time.Second)).Seconds()))
	}
	for _, t := range txtest.Sign(e, steps, w.wallets.keys[b.payer]) {
		pay := w.wallets.byID[t.ID()]
		if pay == nil {
			pay = &payment{Payment: t.Handle(), id: t.ID(), sender: b.payer, bill: b}
			w.wallets.payments, w.wallets.byID[pay.id], b.signed = append(w.wallets.payments, pay), pay, append(b.signed, pay)
		}
		all = append(all, pay)
	}
	return all
}

// isClosedAt reports that a transaction, or one that excludes it, is on the chain that ends at tip.
func (p *payment) isClosedAt(tip *batchState) bool {
	own, steps := tx.Of(&p.Payment), 0
	return slices.ContainsFunc(p.bill.signed, func(other *payment) bool {
		if _, entered := other.placeIn(tip); !entered {
			return false
		}
		t := tx.Of(&other.Payment)
		if steps++; t.IsCancel() || steps == t.Envelope().Steps {
			return true
		}
		return !own.IsCancel() && (t.Step() == own.Step() || t.Envelope().Terms() != own.Envelope().Terms())
	})
}
