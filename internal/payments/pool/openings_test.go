package pool

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// Each block has all that the owner spreads.
func TestAPayrollOpensNoAccountsPastTheRation(t *testing.T) {
	const seconds = 5
	r := newOrderRig(t, roomy)
	allowed := openingBurst + seconds*r.Store.HeadRules().NewAccounts + chain.MaxRoom
	rows := make([]tx.Transfer, allowed+10_000)
	for i := range rows {
		rows[i] = tx.Transfer{To: key(1 + i), Amount: 1}
	}
	r.block()
	before := r.Store.HeadSize()
	r.hand(handles(r.Payer(0).Payroll("wages", r.Now.Seconds(), rows))...)
	for range seconds {
		r.block(r.cut(r.Genesis.MaxBatch/2, 1)...)
	}
	if opened := r.Store.HeadSize() - before; opened > allowed || opened < openingBurst {
		t.Errorf("%d accounts opened in %d s, and the burst, the rule and one more step allow %d", opened, seconds, allowed)
	}
}

func scarceOrderRig(t *testing.T) *orderRig {
	r := newOrderRig(t, roomy)
	r.block()
	r.pool.openings.spent = 2 * openingBurst
	r.block()
	return r
}

// A step's first payee says nothing of the rest.
func TestAnOwnerOpensAccountsAtTheRuleWhateverTheirShape(t *testing.T) {
	const seconds = 8
	for _, width := range []int{1, 7, tx.MaxOperations - 1} {
		r := scarceOrderRig(t)
		rate, before := r.Store.HeadRules().NewAccounts, r.Store.HeadSize()
		for n := 0; n*width < 2*seconds*rate && n < roomy/4; n++ {
			rows := []tx.Transfer{{To: r.Wallets[1].Public(), Amount: 1}}
			for i := range width {
				rows = append(rows, tx.Transfer{To: key(1 + n*width + i), Amount: 1})
			}
			r.hand(r.Payer(0).Pay(fmt.Sprint(n), r.Now.Seconds(), rows...).Handle())
		}
		for range seconds {
			r.block(r.cut(r.Genesis.MaxBatch/2, 1)...)
		}
		// It begins with the savings of two seconds.
		if opened := r.Store.HeadSize() - before; opened < (seconds-1)*rate || opened > (seconds+2)*rate {
			t.Errorf("steps of %d new payees opened %d accounts in %d s", width, opened, seconds)
		}
	}
}

func TestALargeStepKeepsNoOtherNewAccountWaiting(t *testing.T) {
	r, small := scarceOrderRig(t), Shares{Openings: 0.01}
	step := r.Payer(0).Shaped(txtest.Rows, 0, r.Now.Seconds())
	r.hand(step)
	for second := range 5 {
		single := r.Payer(1).Shaped(txtest.OneTransfer, 1+second, r.Now.Seconds())
		r.hand(single)
		var run []chain.Payment
		for range 2 { // the first brings it to the line
			r.runs++
			cut := r.pool.Cut(r.Now, r.runs, roomy, 10, small).Payments
			run = append(run, cut...)
			r.block(cut...)
		}
		expect(t, run, single)
	}
}

func TestAStepThatIsSignedAgainKeepsWhatItHasSavedUp(t *testing.T) {
	const life, lives = 10, 4
	r, small := scarceOrderRig(t), Shares{Openings: 0.01}
	rows := make([]tx.Transfer, 5*life*r.Store.HeadRules().NewAccounts/200) // the share of two and a half lives
	for i := range rows {
		rows[i] = tx.Transfer{To: key(1 + i), Amount: 1}
	}
	before := r.Store.HeadSize()
	for range lives {
		envelope := r.Payer(0).Envelope("wages", r.Now.Seconds())
		envelope.Expiry = envelope.Since + life
		step := r.Payer(0).One(envelope, tx.Step{Transfers: rows}).Handle()
		r.hand(step)
		for range life + 5 {
			r.runs++
			r.pool.openings.spent = 2 * openingBurst // others use the rest
			r.block(r.pool.Cut(r.Now, r.runs, roomy, 10, small).Payments...)
		}
		if r.Store.HeadSize() > before {
			return
		}
	}
	t.Errorf("it has not paid in %d lives", lives)
}

// Each batch has a fresh ration, so an overdraft of one would be forgotten.
func TestOffersOfNoShapeOverdrawTheRation(t *testing.T) {
	for shape, enters := range map[txtest.Shape]bool{txtest.Plain: true, txtest.OneTransfer: true, txtest.Rows: false, txtest.Imports: true} {
		r := scarceOrderRig(t)
		lineup := r.pool.NewLineup(r.Now, roomy, r.pool.OfferedRation(r.Now-100, r.Now, false))
		lineup.Add(r.lot(r.Payer(0).Shaped(shape, 0, r.Now.Seconds())))
		if got := len(lineup.Take()) > 0; got != enters {
			t.Errorf("%s enters: %t", shape, got)
		}
	}
}

func TestLastingRecordsWaitOnlyOnceTheLedgerIsFull(t *testing.T) {
	r, full := scarceOrderRig(t), false
	r.pool.OpenAccountsUntil(func() bool { return full })
	to := tx.Transfer{To: r.Wallets[1].Public(), Amount: 1}
	lasting, dated := r.Payer(0).Pay("a", r.Now.Seconds(), to).Handle(), r.Payer(0).PayMade("b", r.Now.Seconds(), to).Handle()
	if r.pool.opens(&lasting) > 0 {
		t.Error("a payment to a known account waits for the ration of new ones")
	}
	full = true
	r.block()
	r.hand(lasting, dated)
	expect(t, r.cut(roomy, 1), dated)
}

func TestATransactionCostsItsOpeningFees(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.Amend(func(rules *chain.LedgerRules) { rules.Fee, rules.OpeningFee = 1, 10 })
	r.block()
	for n, shape := range []txtest.Shape{txtest.Plain, txtest.OneTransfer, txtest.Rows, txtest.Imports} {
		item := r.Payer(n).Shaped(shape, n, r.Now.Seconds())
		before, _, _ := r.Store.Head(item.From)
		cost := r.pool.CostOf(&item)
		r.block(item)
		if after, _, _ := r.Store.Head(item.From); cost != before.Balance-after.Balance {
			t.Errorf("%s took %d, and the pool had counted %d", shape, before.Balance-after.Balance, cost)
		}
	}
}
