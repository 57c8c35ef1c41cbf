package pool

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
)

func (p *Pool) reserve(payments ...chain.Payment) {
	p.Reserve([]*ledger.Orphan{{Lot: ledger.Lot{Payments: payments}}})
}

// linedUp returns what a proposer would take of some offers.
func (p *Pool) linedUp(now chain.Time, offers ...chain.Payment) []chain.Payment {
	lineup := p.NewLineup(now, roomy, usualRation)
	lineup.Add(ledger.Lot{Payments: offers})
	return lineup.Take()
}

func TestANonceThatARevokedPaymentWaitsWithGoesToNoRivalOrCopy(t *testing.T) {
	for _, next := range []chain.Payment{rival(pay(1, 1)), pay(1, 1)} {
		r, posted := newRig(t, roomy), []chain.Payment{pay(1, 0), next, pay(2, 0)}
		r.reserve(pay(1, 1))
		expect(t, r.linedUp(0, posted...), pay(1, 0), pay(2, 0))
		r.hand(0, posted...)
		expect(t, r.cut(0, 10), pay(1, 0), pay(2, 0))
	}
}

func TestARivalIsSpreadOnceTheReservationEnds(t *testing.T) {
	r := newRig(t, roomy)
	r.reserve(pay(1, 0))
	r.hand(0, rival(pay(1, 0)))
	expect(t, r.cut(0, 10))
	r.reserve()
	r.block(0)
	expect(t, r.cut(0, 10), rival(pay(1, 0)))
}

func TestNothingThatWouldEndARevokedPaymentPassesIt(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.block(r.Pay(2, 1, 5, 0))
	now, single, converting := r.Now.Seconds(), r.Order(0, "", "single"), r.Wallets[2].Public()
	row, stop := r.rows("payroll", 1, 5)[0], r.Signed(r.Order(0, "payroll", "0").Stop(0))
	byNonce, byOrder := r.Pay(4, 1, 5, 0), r.PayOrder(r.Order(4, "", "first"), 5)
	for name, c := range map[string]struct{ revoked, passing chain.Payment }{
		"a stop": {row, stop}, "a row": {stop, row}, "a first order": {byNonce, byOrder}, "a first nonce": {byOrder, byNonce},
		"a void":                           {r.PayOrder(single, 5), r.Signed(single.Void(now))},
		"other terms":                      {r.PayOrder(single, 5), r.PayOrder(single, 6)},
		"a payment of a void":              {r.Signed(single.Void(now)), r.PayOrder(single, 5)},
		"an order that takes its money":    {r.PayOrder(single, 5), r.PayOrder(r.Order(0, "", "car"), 5)},
		"a conversion at its nonce":        {r.Pay(2, 1, 5, 1), r.Signed(chain.Conversion(converting, 1, now))},
		"a conversion at the gap":          {r.Pay(2, 1, 5, 2), r.Signed(chain.Conversion(converting, 1, now))},
		"a conversion before its own":      {r.Signed(chain.Conversion(converting, 2, now)), r.Signed(chain.Conversion(converting, 1, now))},
		"a nonce in place of a conversion": {r.Signed(chain.Conversion(converting, 1, now)), r.Pay(2, 1, 5, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			r.pool = New(r.ChainID, r.Store, roomy, 0)
			other := r.PayOrder(r.Order(6, "", "other"), 5)
			expect(t, r.pool.linedUp(r.Now, c.passing), c.passing)
			r.pool.reserve(c.revoked)
			expect(t, r.pool.linedUp(r.Now, c.passing, other), other)
			r.hand(c.passing, other)
			expect(t, r.cut(roomy, 1), other)
		})
	}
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
	r.pool.reserve(r.Pay(4, 1, 5, 3))
	r.pool.NoteReplaying(true)
	says("while orphans are coming", chain.ReasonRevokedFirst)
	r.pool.NoteReplaying(false)
	says("once all are read", chain.ReasonRevokedGap)
	if gap := r.pool.Gap(&conversion); gap != 2 {
		t.Errorf("the gap is of %d nonces", gap)
	}
	r.pool.reserve(r.Pay(4, 1, 5, 1), r.Pay(4, 1, 5, 3))
	says("if its own nonce is owed", chain.ReasonRevokedFirst)
}

func TestAFirstOrderNamesAGapAtNonce0(t *testing.T) {
	r := newOrderRig(t, roomy)
	order := r.PayOrder(r.Order(4, "", "first"), 5)
	r.submit(order)
	r.pool.reserve(r.Pay(4, 1, 5, 1))
	if got := r.pool.Why(r.Now, &order, order.ID(r.ChainID)); got != chain.ReasonRevokedGap {
		t.Errorf("it says %q", got)
	}
	r.block(r.Pay(4, 4, 0, 0))
	if got := r.pool.Why(r.Now, &order, order.ID(r.ChainID)); got != chain.ReasonNeedsConversion {
		t.Errorf("after nonce 0 it says %q", got)
	}
}

// Another revoked payment had opened its payer's account.
func TestATransactionThatWaitsForItsAccountIsNotLeftOut(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.Wallets = append(r.Wallets, keys.TestWallet("unopened", 0))
	revoked := r.Payer(len(r.Wallets)-1).Cancel("rent", r.Now.Seconds()).Handle()
	r.pool.NoteReviewed(true)
	r.pool.reserve(revoked)
	if r.pool.IsLeftOut(r.Now, &revoked) {
		t.Error("it is called left out while it waits")
	}
	r.pool.reserve()
	if !r.pool.IsLeftOut(r.Now, &revoked) {
		t.Error("it is not called left out once the replay has let it go")
	}
}
