package pool

import (
	"errors"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
)

// selected returns what a proposer would take, if it were also offered some payments.
func (r *orderRig) selected(offered ...chain.Payment) []chain.Payment {
	owed, others, _ := r.pool.Select(r.Now, roomy, roomy, usualRation, []ledger.Lot{r.lot(offered...)})
	return append(owed, others...)
}

func (r *orderRig) refuses(payments ...chain.Payment) bool {
	batch := must.Get(r.Store.Build(r.Head().Tip, r.Now, payments, roomy))
	must.Do(r.Store.MoveTo(r.Head().Tip))
	wrongs, _ := r.pool.CompareWithOwed(batch)
	return wrongs
}

func TestNoConversionEndsABlockedPayment(t *testing.T) {
	for name, room := range map[string]int{"in the pool": 1, "shelved": 0} {
		r := newOrderRig(t, roomy)
		gap, blocked, conversion := r.Pay(4, 1, 5, 0), r.Pay(4, 1, 5, 1), r.PayOrder(r.Order(4, "", "first"), 5)
		r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(blocked)})
		r.pool.Shelve(r.Now, room)
		if !r.refuses(conversion) || len(r.selected(conversion)) > 0 {
			t.Errorf("%s: the conversion may pass", name)
		}
		ready := r.Pay(2, 1, 5, 0)
		r.pool.Reinclude(r.Now, Orphan{ID: chain.Hash{1}, Lot: r.lot(ready)})
		expect(t, r.selected(conversion), ready)
		if r.refuses(ready, gap) {
			t.Errorf("%s: the gap can't be closed", name)
		}
	}
}

func TestAnOwedPaymentWaitsForTheBlockedOneThatFundedIt(t *testing.T) {
	r := newOrderRig(t, roomy)
	gap, wage := r.Pay(0, 7, 1, 0), r.Pay(0, 1, 1000, 1)
	rent, passedOn, covered := r.Pay(1, 2, historytest.Balance+900, 1), r.Pay(2, 3, historytest.Balance+900, 0), r.Pay(1, 3, 1, 0)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(wage, covered, rent, passedOn)})
	if next := r.pool.NextOrphans(); len(next) > 0 || !r.refuses(covered, rent) {
		t.Errorf("the rent may fail, or its orphan is one of %d that may be named", len(next))
	}
	expect(t, r.selected(rent), covered)
	r.block(covered)
	if !r.refuses(rent) {
		t.Error("a voter lets the rent fail")
	}
	expect(t, r.selected(rent, passedOn))
	r.block(gap)
	expect(t, r.selected(), wage, rent, passedOn)
}

func TestAnOwedPaymentWaitsForNoFunderThatHasExpired(t *testing.T) {
	r := newOrderRig(t, roomy)
	wage, rent := r.Pay(0, 1, 1000, 1), r.Pay(1, 2, historytest.Balance+900, 0)
	wage.Expires = r.Now.Seconds() + 1
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(r.Signed(wage), rent)})
	expect(t, r.selected())
	r.block()
	r.block()
	expect(t, r.selected(), rent)
}

// The payer's balance stands for a deposit, which came between the two orders and which the new fork has made first.
func TestAnOrderThatHadFailedTakesNoMoneyFromOneThatHadPaid(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.block(r.PayOrder(r.Order(0, "", "first"), 1))
	failed, paid := r.PayOrder(r.Order(0, "", "failed"), historytest.Balance/2), r.PayOrder(r.Order(0, "", "paid"), historytest.Balance/10*9)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(failed), Failed: Failures{failed.Signature: true}})
	r.block()
	expect(t, r.selected(failed))

	r.pool.Reinclude(r.Now, Orphan{ID: chain.Hash{1}, Lot: r.lot(paid)})
	r.pool.NoteAllRead(true)
	r.block()
	expect(t, r.selected(), paid)
	r.block(paid)
	expect(t, r.selected(), failed)
}

func TestAnOrderThatHadFailedWaitsForItsPayersWithheldOne(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.block(r.PayOrder(r.Order(0, "", "first"), 1))
	gap, wage := r.Pay(2, 7, 1, 0), r.Pay(2, 0, 1000, 1)
	rent, failed := r.PayOrder(r.Order(0, "", "rent"), historytest.Balance+500), r.PayOrder(r.Order(0, "", "car"), 900)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(wage, rent, failed), Failed: Failures{failed.Signature: true}})
	r.pool.NoteAllRead(true)
	r.block()
	expect(t, r.selected())
	r.block(gap)
	expect(t, r.selected(), wage, rent, failed)
}

// expectOpenFailure commits a batch, in which a payment that had paid should pay again.
func (r *orderRig) expectOpenFailure(batch []chain.Payment, hadPaid chain.Payment) {
	var wrong error
	if at := slices.Index(batch, hadPaid); at >= 0 && !r.refuses(batch...) && !r.Commit(batch...).Paid(at) {
		wrong = errors.New("a revoked payment that had paid has failed")
	}
	openbug.Expect(r.t, wrong)
}

func TestNoProposerPutsAnOrderThatHadFailedFirst(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.block(r.PayOrder(r.Order(0, "", "first"), 1))
	failed, paid := r.PayOrder(r.Order(0, "", "failed"), historytest.Balance/2), r.PayOrder(r.Order(0, "", "paid"), historytest.Balance/10*9)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(failed, paid), Failed: Failures{failed.Signature: true}})
	if !r.refuses(failed, paid) || !r.refuses(failed) || r.refuses(paid, failed) {
		t.Error("a voter lets it take the other's money, or refuses it in the last place")
	}
}

func TestNoProposerPutsAPaymentThatHadFailedAfterLaterMoney(t *testing.T) {
	r := newOrderRig(t, roomy)
	failed, wage, rent := r.Pay(0, 1, historytest.Balance+500, 0), r.Pay(2, 0, 1000, 0), r.Pay(0, 3, historytest.Balance+900, 1)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(failed, wage, rent), Failed: Failures{failed.Signature: true}})
	if !r.refuses(wage, failed, rent) || r.refuses(failed, wage, rent) {
		t.Error("a voter lets it take the wage, or refuses the old sequence")
	}
}

func TestAnOwedPaymentWaitsForAShelvedFunder(t *testing.T) {
	r := newOrderRig(t, roomy)
	gap, wage, rent := r.Pay(0, 7, 1, 0), r.Pay(0, 1, 1000, 1), r.Pay(1, 2, historytest.Balance+900, 0)
	wages, rents := Orphan{Seq: 1, Lot: r.lot(wage)}, Orphan{ID: chain.Hash{1}, Seq: 2, Lot: r.lot(rent)}
	waits := func(when string) {
		if r.block(); len(r.selected(rent)) > 0 || !r.refuses(rent) {
			t.Errorf("the rent may fail %s", when)
		}
	}
	r.pool.Reinclude(r.Now, wages)
	r.pool.Shelve(r.Now, 0)
	r.pool.Reinclude(r.Now, rents)
	waits("while the wage is shelved")
	r.pool.Reinclude(r.Now, wages)
	waits("once the wage is read again")
	r.pool.Shelve(r.Now, 0)
	waits("if it is sent again while both are shelved")
	r.block(gap)
	if r.refuses(wage, rent) {
		t.Error("a voter refuses a proposer that has read them again first")
	}
	r.pool.Reinclude(r.Now, wages, rents)
	expect(t, r.selected(), wage, rent)
}

func TestAnOwedPaymentWaitsForNoShelvedPaymentThatCameLaterOrHasEntered(t *testing.T) {
	for name, seq := range map[string]uint64{"later": 3, "entered": 1} {
		r := newOrderRig(t, roomy)
		gap, tip, rent := r.Pay(0, 7, 1, 0), r.Pay(0, 1, 5, 1), r.Pay(1, 2, historytest.Balance+900, 0)
		tips := Orphan{Seq: seq, Lot: r.lot(tip)}
		r.pool.Reinclude(r.Now, tips)
		r.pool.Shelve(r.Now, 0)
		r.pool.Reinclude(r.Now, Orphan{ID: chain.Hash{1}, Seq: 2, Lot: r.lot(rent)})
		if name == "entered" {
			r.pool.Reinclude(r.Now, tips)
			r.block(gap, tip)
		}
		expect(t, r.selected(), rent)
	}
}

func TestNoStopOrFailedOrderPassesAShelvedRow(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.block(r.PayOrder(r.Order(0, "", "first"), 1))
	row := r.Order(0, "rents", "1")
	wage, rent, failed := r.Pay(2, 0, 1000, 1), r.PayOrder(row, historytest.Balance+500), r.PayOrder(r.Order(0, "", "car"), 900)
	r.pool.Reinclude(r.Now, Orphan{Seq: 1, Lot: r.lot(wage, rent)})
	r.pool.Shelve(r.Now, 0)
	r.pool.Reinclude(r.Now, Orphan{ID: chain.Hash{1}, Seq: 2, Lot: r.lot(failed), Failed: Failures{failed.Signature: true}})
	r.pool.NoteAllRead(true)
	r.block()
	expect(t, r.selected(r.Signed(row.Stop(r.Now.Seconds()))))
}

func TestAConversionSaysWhatItsKeysRevokedPaymentsWaitFor(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.block(r.Pay(4, 1, 5, 0))
	conversion := r.Signed(chain.Conversion(r.Pay(4, 1, 5, 0).From, 1, r.Now.Seconds()))
	r.submit(conversion)
	says := func(when string, want chain.Reason) {
		if got := r.pool.Why(r.Now, &conversion, conversion.ID(r.ChainID)); got != want {
			t.Errorf("%s it says %q, want %q", when, got, want)
		}
	}
	says("with nothing owed", "")
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(r.Pay(4, 1, 5, 3))})
	says("while orphans are coming", chain.ReasonRevokedFirst)
	r.pool.NoteAllRead(true)
	says("once all are read", chain.ReasonRevokedGap)
	if gap := r.pool.Gap(r.Now, &conversion); gap != 2 {
		t.Errorf("the gap is of %d nonces", gap)
	}
	r.pool.Reinclude(r.Now, Orphan{ID: chain.Hash{1}, Lot: r.lot(r.Pay(4, 1, 5, 1))})
	says("if its own nonce is owed", chain.ReasonRevokedFirst)
}

func TestNoConversionEndsTheOrdersBehindABlockedOne(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.block(r.Pay(4, 1, 5, 0))
	order := r.PayOrder(r.Order(4, "", "first"), 5)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(r.Signed(chain.Conversion(order.From, 2, order.Since()-1)), order)})
	if other := r.Signed(chain.Conversion(order.From, 1, r.Now.Seconds())); !r.refuses(other) || len(r.selected(other)) > 0 {
		t.Error("it may pass")
	}
}

// A wallet would otherwise void one nonce after another.
func TestAShelvedPaymentThatHasEnteredBarsNoConversion(t *testing.T) {
	r := newOrderRig(t, roomy)
	gap, blocked := r.Pay(4, 1, 5, 0), r.Pay(4, 1, 5, 1)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(blocked)})
	r.pool.Shelve(r.Now, 0)
	r.block(gap, blocked)
	conversion := r.Signed(chain.Conversion(gap.From, 2, r.Now.Seconds()))
	expect(t, r.selected(conversion), conversion)
}

// The payer's balance stands for a deposit that came after the conversion and the first order.
func TestAConversionThatHadFailedKeepsItsPlace(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.block(r.Pay(0, 1, 5, 0))
	failed, paid := r.PayOrder(r.Order(0, "", "failed"), historytest.Balance/2), r.PayOrder(r.Order(0, "", "paid"), historytest.Balance/10*9)
	conversion := r.Signed(chain.Conversion(paid.From, 1, paid.Since()-1))
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(conversion, failed, paid), Failed: Failures{conversion.Signature: true, failed.Signature: true}})
	expect(t, r.selected(), conversion, paid)
}

func TestNothingOfItsPayersPassesAWithheldFirstOrder(t *testing.T) {
	for name, room := range map[string]int{"in the pool": roomy, "shelved": 0} {
		r := newOrderRig(t, roomy)
		row := r.Order(0, "rents", "1")
		rent, goods, stop := r.PayOrder(row, historytest.Balance+500), r.PayOrder(r.Order(0, "", "goods"), 900), r.Signed(row.Stop(r.Now.Seconds()))
		r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(r.Pay(2, 0, 1000, 1), rent, goods, stop), Failed: Failures{stop.Signature: true}})
		r.pool.Shelve(r.Now, room)
		byNonce := r.Pay(0, 1, 1, 0)
		expect(t, r.selected(byNonce, goods, stop))
		if !r.refuses(byNonce) || !r.refuses(stop) || (room > 0 && !r.refuses(goods)) {
			t.Errorf("%s: a voter lets a nonce payment, a stop or a later order pass", name)
		}
	}
}

func TestNoProposerTakesACopyOfAPaymentThatWaitsForAHole(t *testing.T) {
	r := newOrderRig(t, roomy)
	rent := r.Pay(1, 2, historytest.Balance+900, 0)
	r.pool.Reserve(r.Now, chain.Hash{1}, []chain.Payment{rent}, nil)
	expect(t, r.selected(rent))
}

func TestAnOwedPaymentWaitsForNoFunderThatIsTooSmall(t *testing.T) {
	r := newOrderRig(t, roomy)
	rent := r.Pay(1, 2, historytest.Balance+900, 0)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(r.Pay(0, 1, 900, 1), rent)})
	expect(t, r.selected(), rent)
}

func TestAFirstOrderNamesAGapAtNonce0(t *testing.T) {
	r := newOrderRig(t, roomy)
	order := r.PayOrder(r.Order(4, "", "first"), 5)
	r.submit(order)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(r.Pay(4, 1, 5, 1))})
	r.pool.NoteAllRead(true)
	if got := r.pool.Why(r.Now, &order, order.ID(r.ChainID)); got != chain.ReasonRevokedGap {
		t.Errorf("it says %q", got)
	}
	r.block(r.Pay(4, 4, 0, 0))
	if got := r.pool.Why(r.Now, &order, order.ID(r.ChainID)); got != chain.ReasonNeedsConversion {
		t.Errorf("after nonce 0 it says %q", got)
	}
}

func TestNoNewOrderPassesAWithheldOneToItsOwnPayer(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.block(r.PayOrder(r.Order(0, "", "first"), 1))
	own := r.Signed(r.Order(0, "", "own").Pay(r.Wallets[0].Public(), historytest.Balance+500, 0, r.Now.Seconds()))
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(r.Pay(2, 0, 1000, 1), own)})
	if fresh := r.PayOrder(r.Order(0, "", "new"), 900); len(r.selected(fresh)) > 0 || !r.refuses(fresh) {
		t.Error("a proposer or a voter lets it take the money")
	}
}

func TestNoNewOrderSpendsWhatAWithheldOneNeeds(t *testing.T) {
	for name, room := range map[string]int{"in the pool": roomy, "shelved": 0} {
		r := newOrderRig(t, roomy)
		gap, wage, rent := r.Pay(2, 7, 1, 0), r.Pay(2, 0, 1000, 1), r.PayOrder(r.Order(0, "", "rent"), historytest.Balance+500)
		orphan, fresh := Orphan{Lot: r.lot(wage, rent)}, r.PayOrder(r.Order(0, "", "new"), 900)
		r.pool.Reinclude(r.Now, orphan)
		gone, _ := r.pool.Shelve(r.Now, room)
		r.submit(fresh)
		if why := r.pool.Why(r.Now, &fresh, fresh.ID(r.ChainID)); !r.refuses(fresh) || why != chain.ReasonRevokedFirst {
			t.Errorf("%s: a voter lets it pass, or it says %q", name, why)
		}
		r.block(r.selected(fresh)...)
		r.block(gap)
		if len(gone) > 0 {
			r.pool.Reinclude(r.Now, orphan)
		}
		if paid := r.proposeFor(3); !paid[rent] {
			t.Errorf("%s: the rent has not paid", name)
		}
		expect(t, r.selected(fresh), fresh)
	}
}

func TestNoProposerLetsANewOrderSpendWhatAnOwedOneNeeds(t *testing.T) {
	r := newOrderRig(t, roomy)
	rent, car, tip := r.PayOrder(r.Order(0, "", "rent"), mostOfIt), r.PayOrder(r.Order(0, "", "car"), mostOfIt), r.PayOrder(r.Order(0, "", "tip"), 5)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(rent)})
	if !r.refuses(car) || !r.refuses(car, rent) || r.refuses(rent, car) || r.refuses(tip) {
		t.Error("a voter lets it take the rent's money, or refuses a batch that takes none")
	}
}

func TestNoNewOrderPassesOneThatWaitsForAHole(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.pool.Reserve(r.Now, chain.Hash{1}, []chain.Payment{r.PayOrder(r.Order(0, "", "rent"), mostOfIt)}, nil)
	expect(t, r.selected(r.PayOrder(r.Order(0, "", "car"), mostOfIt)))
}

func TestOpenARiseOfTheFeeFailsARevokedPayment(t *testing.T) {
	r := newOrderRig(t, roomy)
	all := r.Pay(0, 1, historytest.Balance-1, 0)
	r.Amend(func(rules *chain.LedgerRules) { rules.Fee++ })
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(all)})
	r.expectOpenFailure(r.selected(), all)
}

func TestOpenANewConversionBarsTheOrdersOfAnExpiredOne(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.block(r.Pay(4, 1, 5, 0))
	order := r.PayOrder(r.Order(4, "", "first"), 5)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(order)})
	var wrong error
	if conversion := r.Signed(chain.Conversion(order.From, 1, r.Now.Seconds())); !r.refuses(conversion) && slices.Contains(r.selected(conversion), conversion) {
		wrong = errors.New("a conversion may end the revoked order")
	}
	openbug.Expect(t, wrong)
}
