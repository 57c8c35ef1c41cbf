package store_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// oweAsCommitted has an old fork pay each of some payments, and makes an orphan of each batch.
func (f *newFork) oweAsCommitted(old *historytest.Chain, payments ...chain.Payment) {
	f.t.Helper()
	for i, p := range payments {
		o := ledger.ReadOrphan(f.ChainID, old.Commit(p))
		if o.Len() != 1 || o.Had[0] == chain.Failed {
			f.t.Fatalf("the old fork did not pay payment %d", i)
		}
		o.Seq, o.Fees = uint64(len(f.orphans)+1), old.Store.HeadRules().Fees()
		f.orphans = append(f.orphans, o)
	}
}

func (f *newFork) payer(wallet int) txtest.Payer {
	return txtest.Payer{Chain: f.ChainID, Signer: f.Wallets[wallet]}
}

func (f *newFork) transfer(to int, amount uint64) tx.Transfer {
	return tx.Transfer{To: f.Wallets[to].Public(), Amount: amount}
}

// The old fork's clocks were ahead of the new one's.
func TestATransactionThatIsDatedAheadWaitsForItsTime(t *testing.T) {
	t.Parallel()
	f, old := startFork(t), startFork(t)
	old.skip(5 * time.Second)
	wage, rent := f.payer(0).Pay("wage", old.Now.Seconds(), f.transfer(1, 1000)).Handle(), f.pay(1, 2, balance+900, 0)
	f.oweAsCommitted(old.Chain, wage, rent)
	f.replay(10)
	f.want(pays, wage, rent)
}

// A customer's wage waits behind a gap, and so do the hold that it had paid for and the shop's draw on that.
func TestAPaymentWaitsForAFunderWhoseGrantStillWaits(t *testing.T) {
	t.Parallel()
	const employer, customer, shop = 0, 1, 2
	f, old := startFork(t), startFork(t)
	now, gap, wage := f.Now.Seconds(), f.pay(employer, 7, 1, 0), f.pay(employer, customer, 1000, 1)
	old.Commit(gap)
	keyholders := tx.OneKey(f.Wallets[shop].Public())
	hold := f.payer(customer).One(f.payer(customer).Envelope("hold", now), tx.Step{Grant: &tx.Grant{Keyholders: keyholders, End: now + 2*tx.MaxLife, Amount: balance + 900}})
	e := f.payer(customer).Envelope("draw", now)
	e.Payer.Keyholders, e.Payer.Grant = keyholders, hold.Key()
	draw, stock := f.payer(shop).One(e, tx.Step{Transfers: []tx.Transfer{f.transfer(shop, 500)}}), f.pay(shop, 3, balance+400, 0)
	f.oweAsCommitted(old.Chain, wage, hold.Handle(), draw.Handle(), stock)
	f.replay(20)
	f.fresh(gap)
	f.replay(2)
	f.want(pays, wage, hold.Handle(), draw.Handle(), stock)
}

// If the order behind the hole goes first, neither of those in the hole can ever pay.
func TestAStrangersExpiryLetsNoOrderPassAHole(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	loan, repaid, rent := f.order(0, "loan", 1, balance-5), f.order(1, "repaid", 0, 2*balance-10), f.order(0, "rent", 2, balance-10)
	brief := f.pay(5, 6, 1, 1)
	brief.Expires = f.Now.Add(time.Minute).Seconds()
	f.owe(paid(f.pay(5, 6, 1, 0)), paid(loan), paid(repaid))
	f.owe(paid(f.Signed(brief)), paid(rent))
	f.missing[1] = true
	f.replay(45)
	delete(f.missing, 1)
	f.replay(3)
	f.want(pays, loan, repaid, rent)
}

// A hostile old set says that each pending payment to a saver, whose account is old, had opened it.
func TestNoOrphanChargesForOpeningAnOldAccount(t *testing.T) {
	t.Parallel()
	for _, counted := range []bool{false, true} {
		f := startFork(t)
		f.amend(func(rules *chain.LedgerRules) { rules.OpeningFee = 50 })
		f.fresh(f.payStranger(5, 1, 0))
		f.Finalize(f.Head().Height)
		if counted {
			f.census()
		}
		first, second := f.payStranger(0, 10, 0), f.payStranger(1, 10, 0)
		f.owe(opened(first), opened(second))
		f.replay(2)
		if a, b := f.charged[first.ID(f.ChainID)], f.charged[second.ID(f.ChainID)]; a != 1 || b != 1 {
			t.Errorf("they paid %d and %d in fees; a census was taken: %t", a, b, counted)
		}
	}
}

func TestACensusIsTakenOnceAndLapses(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	f.amend(func(rules *chain.LedgerRules) { rules.OpeningFee = 50 })
	f.census()
	if _, err := f.Store.BuildInstalment(f.Head().Tip, f.Now, &chain.Instalment{}, nil, true); !errorSays(err, "has been taken") {
		t.Errorf("a second census gives %v", err)
	}
	f.fresh(f.payStranger(5, 1, 0))
	for i, want := range []uint64{51, 1} {
		gift := f.payStranger(i, 10, 0)
		f.owe(opened(gift))
		if f.replay(2); f.charged[gift.ID(f.ChainID)] != want {
			t.Errorf("after %d hours it paid %d in fees", 3*i, f.charged[gift.ID(f.ChainID)])
		}
		f.skip(3 * time.Hour)
	}
}

func TestNoTransactionEntersInAPause(t *testing.T) {
	t.Parallel()
	f, control := startFork(t), startFork(t)
	rival := f.payer(0).Pay("rival", f.Now.Seconds(), f.transfer(1, 5)).Handle()
	valid := control.Commit(rival)
	f.oweMissing()
	forged := chain.NewBatch(f.ChainID, f.Head().Tip, f.Now, valid.Body, chain.Hash{})
	forged.Attached = valid.Attached
	if err := f.voter.Add(forged); !errorSays(err, "held back") {
		t.Errorf("a voter says: %v", err)
	}
	f.fresh(rival)
	f.want(waits, rival)
	f.replay(12)
	f.fresh(rival)
	f.want(pays, rival)
}
