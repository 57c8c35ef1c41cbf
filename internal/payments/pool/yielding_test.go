package pool

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
)

func (r *orderRig) allowYielding() {
	r.Store.AllowYielding(true)
	r.pool.AllowYielding(true)
}

// propose commits the batch that a proposer would build, and notes whether each of its payments paid.
func (r *orderRig) propose(limit int, paid map[chain.Payment]bool, offered ...ledger.Lot) (refused bool) {
	owed, others, yields := r.pool.Select(r.Now, limit, roomy, usualRation, offered)
	batch := must.Get(r.Store.BuildFrom(r.Head().Tip, r.Now, max(limit, len(owed)), yields, &store.Serving{Lot: r.lot(slices.Concat(owed, others)...)}))
	wrongs, _ := r.pool.CompareWithOwed(batch)
	refused = wrongs || r.pool.AnyHadPaid(r.Store.Yielded(batch.Header.Ref()))
	for i := range batch.Len() {
		paid[batch.Payment(i)] = batch.Paid(i)
	}
	r.CommitBuilt(batch)
	r.Now = r.Now.Add(time.Second)
	r.pool.Reached(r.Now, true)
	r.pool.Prune(r.Now, r.Now)
	return refused
}

// proposeFor returns what came of the payments in some batches, of one payment each if that can be.
func (r *orderRig) proposeFor(batches int) map[chain.Payment]bool {
	paid := map[chain.Payment]bool{}
	for range batches {
		if r.propose(1, paid) {
			r.t.Error("a voter refuses its own batch")
		}
	}
	return paid
}

// oweAfterFailure revokes a payment of half of wallet 0's balance, which had failed, and then some that had paid.
// The balance stands for a deposit that came between.
func (r *orderRig) oweAfterFailure(paid ...chain.Payment) (failed chain.Payment) {
	r.allowYielding()
	failed = r.Pay(0, 1, historytest.Balance/2, 0)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(append([]chain.Payment{failed}, paid...)...), Failed: Failures{failed.Signature: true}})
	return failed
}

const mostOfIt = historytest.Balance / 10 * 9

func TestANoncePaymentThatHadFailedTakesNoLaterDeposit(t *testing.T) {
	r := newOrderRig(t, roomy)
	failed, rent := r.oweAfterFailure(), r.Pay(0, 2, mostOfIt, 1)
	if entered := r.proposeFor(3); len(entered) > 0 {
		t.Error("it enters while orphans are unread")
	}
	r.pool.Reinclude(r.Now, Orphan{ID: chain.Hash{1}, Lot: r.lot(rent)})
	for _, allRead := range []bool{false, true} {
		r.pool.NoteAllRead(allRead)
		if r.block(); !r.refuses(failed) || !r.refuses(failed, rent) || len(r.pool.NextOrphans()) > 0 {
			t.Errorf("a proposer may have it pay (all read: %t)", allRead)
		}
	}
	if !r.pool.AnyHadPaid([]chain.Payment{rent}) {
		t.Error("a voter would let the rent yield")
	}
	if paid := r.proposeFor(1); !paid[rent] {
		t.Error("the payment that had paid has failed")
	}
}

func TestANoncePaymentThatHadFailedPaysIfNoOtherNeedsTheMoney(t *testing.T) {
	r := newOrderRig(t, roomy)
	loan, repaid, rent := r.Pay(0, 2, 1000, 1), r.Pay(2, 0, historytest.Balance+900, 0), r.Pay(0, 3, mostOfIt, 2)
	failed := r.oweAfterFailure(loan, repaid, rent)
	r.pool.NoteAllRead(true)
	if paid := r.proposeFor(5); !paid[failed] || !paid[rent] {
		t.Errorf("it paid: %t, and the rent: %t", paid[failed], paid[rent])
	}
}

func TestNoPaymentExpiresBehindOneThatHadFailed(t *testing.T) {
	for _, allRead := range []bool{false, true} {
		r := newOrderRig(t, roomy)
		tip := r.Pay(0, 2, 5, 1)
		tip.Expires -= 20
		tip = r.Signed(tip)
		r.oweAfterFailure(tip, r.Pay(4, 0, 1000, 1), r.Pay(0, 3, historytest.Balance+500, 2))
		r.pool.NoteAllRead(allRead)
		if early, paid := r.proposeFor(5), r.proposeFor(35); len(early) > 0 || !paid[tip] {
			t.Errorf("%d entered at once, and the tip paid: %t (all read: %t)", len(early), paid[tip], allRead)
		}
	}
}

func TestAPaymentThatHadFailedWaitsForNoGapForLong(t *testing.T) {
	for _, wasShelved := range []bool{false, true} {
		r := newOrderRig(t, roomy)
		r.allowYielding()
		payments := []chain.Payment{r.lasting(0, 1, 900, 0), r.lasting(0, 2, 5, 1), r.lasting(4, 0, 1000, 1), r.lasting(0, 3, historytest.Balance+500, 2)}
		orphan := Orphan{Lot: r.lot(payments...), Failed: Failures{payments[0].Signature: true}}
		r.pool.Reinclude(r.Now, orphan)
		if wasShelved {
			r.pool.Shelve(r.Now, 0)
			r.pool.Reinclude(r.Now, orphan)
		}
		r.pool.NoteAllRead(true)
		if early, paid := r.proposeFor(55), r.proposeFor(10); len(early) > 0 || !paid[payments[1]] {
			t.Errorf("%d entered at once, and %d after the wait (shelved: %t)", len(early), len(paid), wasShelved)
		}
	}
}

// lasting returns a payment with an hour to live.
func (r *orderRig) lasting(from, to int, amount, nonce uint64) chain.Payment {
	payment := r.Pay(from, to, amount, nonce)
	payment.Expires = r.Now.Add(chain.MaxExpiry).Seconds()
	return r.Signed(payment)
}

func TestPaymentsYieldToAReadyOneOnceTheWaitForAGapIsOver(t *testing.T) {
	const tenth = historytest.Balance / 10
	r := newOrderRig(t, roomy)
	r.allowYielding()
	first, second, ready := r.lasting(0, 1, 4*tenth, 0), r.lasting(0, 1, 4*tenth, 1), r.lasting(0, 2, 3*tenth, 2)
	r.pool.Reinclude(r.Now, Orphan{
		Lot: r.lot(first, second, ready, r.lasting(4, 0, 6*tenth, 1), r.lasting(0, 3, 12*tenth, 3)), Failed: Failures{first.Signature: true, second.Signature: true},
	})
	r.pool.NoteAllRead(true)
	paid := map[chain.Payment]bool{}
	for range 65 {
		r.propose(roomy, paid)
	}
	if !paid[ready] {
		t.Error("the payment that had paid has failed")
	}
}

func TestAPaymentThatHadFailedWaitsForUnreadOrphansUntilItsLastSeconds(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.oweAfterFailure()
	rent := r.lasting(0, 2, mostOfIt, 1)
	r.proposeFor(45)
	r.pool.Reinclude(r.Now, Orphan{ID: chain.Hash{1}, Lot: r.lot(rent)})
	r.pool.NoteAllRead(true)
	if paid := r.proposeFor(3); !paid[rent] {
		t.Error("the payment that had paid has failed")
	}
}

func TestAPaymentThatFailedOnOneForkAndPaidOnTheNextPays(t *testing.T) {
	for name, amount := range map[string]uint64{"by a deposit": mostOfIt, "by a wage": historytest.Balance + 500} {
		r := newOrderRig(t, roomy)
		r.allowYielding()
		never, rent := r.Pay(0, 1, historytest.Balance/2, 0), r.Pay(0, 2, amount, 1)
		r.pool.Reinclude(r.Now, Orphan{Seq: 1, Lot: r.lot(never, rent), Failed: Failures{never.Signature: true, rent.Signature: true}})
		r.pool.Reinclude(r.Now, Orphan{ID: chain.Hash{1}, Fork: 1, Seq: 2, Lot: r.lot(r.Pay(4, 0, 1000, 0), never, rent), Failed: Failures{never.Signature: true}})
		r.pool.NoteAllRead(true)
		if paid := r.proposeFor(5); !paid[rent] || r.pool.Owed()+r.pool.OwedBlocked() > 0 {
			t.Errorf("funded %s, it has not paid, or a copy is still owed", name)
		}
	}
}

// The loan had failed, and now pays. The car waits behind the tip, and so is freed with the loan. The wage waits behind a gap.
func TestAnOrderThatHadFailedTakesNoMoneyByWayOfARevivedPayment(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.allowYielding()
	loan, gap, wage := r.lasting(0, 3, 500, 0), r.lasting(4, 2, 5, 0), r.lasting(4, 3, 1000, 1)
	car, rent := r.PayOrder(r.Order(3, "", "car"), historytest.Balance+400), r.PayOrder(r.Order(3, "", "rent"), historytest.Balance+900)
	tip := r.lasting(3, 2, 1, 0)
	conversion := r.Signed(chain.Conversion(tip.From, 1, car.Since()-1))
	r.pool.Reinclude(r.Now, Orphan{
		Lot: r.lot(tip, conversion, loan, car, wage, rent), Failed: Failures{tip.Signature: true, loan.Signature: true, car.Signature: true},
	})
	r.pool.NoteAllRead(true)
	for range 5 {
		r.propose(roomy, map[chain.Payment]bool{})
	}
	r.block(gap)
	if paid := r.proposeFor(5); !paid[rent] {
		t.Error("the payment that had paid has failed")
	}
}

// The loan had failed, and now opens the account that the gift could not afford to. The wage waits behind a gap.
func TestAnOrderThatHadFailedTakesNoMoneyOnceARevivedPaymentOpensItsPayee(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.allowYielding()
	r.Amend(func(rules *chain.LedgerRules) { rules.OpeningFee = 50 })
	tip, loan, gap, wage := r.lasting(3, 2, 1, 0), r.lasting(0, 1, 500, 0), r.lasting(4, 2, 5, 0), r.lasting(4, 3, 1000, 1)
	loan.To = key(1)
	loan = r.Signed(loan)
	gift, rent := r.Signed(r.Order(3, "", "gift").Pay(loan.To, historytest.Balance-20, 0, r.Now.Seconds())), r.PayOrder(r.Order(3, "", "rent"), historytest.Balance+900)
	conversion := r.Signed(chain.Conversion(tip.From, 1, gift.Since()-1))
	r.pool.Reinclude(r.Now, Orphan{
		Lot: r.lot(tip, conversion, loan, gift, wage, rent), Failed: Failures{tip.Signature: true, loan.Signature: true, gift.Signature: true},
	})
	r.pool.NoteAllRead(true)
	for range 5 {
		r.propose(roomy, map[chain.Payment]bool{})
	}
	r.block(gap)
	if paid := r.proposeFor(5); !paid[rent] {
		t.Error("the payment that had paid has failed")
	}
}

func TestAPaymentYieldsThoughItsRivalHadPaidOnAnotherFork(t *testing.T) {
	r := newOrderRig(t, roomy)
	rent := r.Pay(0, 2, mostOfIt, 1)
	r.oweAfterFailure(rent)
	r.pool.NoteAllRead(true)
	r.block()
	r.pool.Reinclude(r.Now, Orphan{ID: chain.Hash{1}, Fork: 1, Seq: 1, Lot: r.lot(r.Pay(0, 0, 0, 0))})
	if paid := r.proposeFor(3); !paid[rent] {
		t.Error("the payment that had paid has failed")
	}
}

func TestNothingYieldsBeforeThatIsAllowed(t *testing.T) {
	r := newOrderRig(t, roomy)
	rent := r.Pay(0, 2, mostOfIt, 1)
	failed := r.oweAfterFailure(rent)
	r.pool.AllowYielding(false)
	r.block()
	if paid := r.proposeFor(2); !paid[failed] || len(paid) != 2 {
		t.Errorf("%d entered, and the first paid: %t", len(paid), paid[failed])
	}
}

func TestOpenAPaymentCannotYieldToOneThatNoBatchReaches(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.Amend(func(rules *chain.LedgerRules) { rules.MaxBatch = 2 })
	rent := r.Pay(0, 3, mostOfIt, 2)
	r.oweAfterFailure(r.Pay(0, 2, 5, 1), rent)
	r.pool.NoteAllRead(true)
	paid, entered := r.proposeFor(5)[rent]
	if !entered {
		t.Fatal("the rent never entered")
	}
	var wrong error
	if !paid {
		wrong = errors.New("a revoked payment that had paid has failed")
	}
	openbug.Expect(t, wrong)
}
