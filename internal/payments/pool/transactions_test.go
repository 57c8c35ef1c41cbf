package pool

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/tx"
)

func (r *orderRig) transfers(count int, amount uint64) []tx.Transfer {
	return slices.Repeat([]tx.Transfer{{To: r.Wallets[1].Public(), Amount: amount}}, count)
}

func (r *orderRig) transaction(from int, id string, transfers int) chain.Payment {
	return r.Payer(from).Pay(id, r.Now.Seconds(), r.transfers(transfers, 1)...).Handle()
}

// everyIngress runs a test for a client's payments, and again for a peer's.
func everyIngress(t *testing.T, test func(r *orderRig, give func(...chain.Payment))) {
	t.Run("posted", func(t *testing.T) {
		r := newOrderRig(t, roomy)
		test(r, func(payments ...chain.Payment) {
			r.submit(payments...)
			r.hand(payments...)
		})
	})
	t.Run("handed", func(t *testing.T) {
		r := newOrderRig(t, roomy)
		test(r, r.hand)
	})
}

func TestAStrangersTransactionTakesNoPlace(t *testing.T) {
	everyIngress(t, func(r *orderRig, give func(...chain.Payment)) {
		stranger := r.Payer(2)
		e := stranger.Envelope("rent", r.Now.Seconds())
		e.Payer = tx.Authority{Account: r.Wallets[0].Public(), Keyholders: tx.OneKey(stranger.Signer.Public())}
		cancel, theft := stranger.One(e, tx.Step{Cancel: true}).Handle(), stranger.One(e, tx.Step{Transfers: r.transfers(1, 5)}).Handle()
		give(cancel, theft)
		r.wantEmpty()

		own := r.transaction(0, "rent", 1)
		give(own, cancel)
		expect(r.t, r.cut(roomy, 1), own)
		lineup := r.pool.NewLineup(r.Now, roomy, usualRation)
		lineup.Add(r.lot(cancel, theft, own))
		expect(r.t, lineup.Take(), own)
	})
}

func TestATransactionThatCannotEnterKeepsOutNoneThatCan(t *testing.T) {
	for _, stuckFirst := range []bool{true, false} {
		everyIngress(t, func(r *orderRig, give func(...chain.Payment)) {
			payer := r.Payer(0)
			stuck := payer.Pay("rent", r.Now.Seconds(), r.transfers(1, 2*historytest.Balance)...).Handle()
			e := payer.Envelope("rent", r.Now.Seconds())
			e.Expiry-- // so the other would win by its life
			sound := payer.One(e, tx.Step{Transfers: r.transfers(1, 5)}).Handle()
			if stuckFirst {
				give(stuck)
			}
			give(sound)
			give(stuck)
			expect(r.t, r.cut(roomy, 1), sound)
			r.block(sound)
			r.wantEmpty()
		})
	}
}

func TestTheSigningThatLastsLongerIsKept(t *testing.T) {
	everyIngress(t, func(r *orderRig, give func(...chain.Payment)) {
		long := r.transaction(0, "rent", 1)
		r.block()
		e := r.Payer(0).Envelope("rent", r.Now.Seconds())
		e.Expiry = e.Since + 5
		short := r.Payer(0).One(e, tx.Step{Transfers: r.transfers(1, 1)}).Handle()
		give(short)
		give(long)
		give(short)
		expect(r.t, r.cut(roomy, 1), long)
	})
}

func TestACancelBeatsItsOrderAndStepsAreNoRivals(t *testing.T) {
	r := newOrderRig(t, roomy)
	steps := handles(r.Payer(2).Payroll("may", r.Now.Seconds(), r.transfers(2500, 1)))
	cancel := r.Payer(0).Cancel("rent", r.Now.Seconds()).Handle()
	r.hand(slices.Concat(steps, []chain.Payment{r.transaction(0, "rent", 1), cancel}, steps)...)
	run := r.cut(roomy, 1)
	expect(t, run, append([]chain.Payment{cancel}, steps...)...)
	r.block(run...)
	r.wantEmpty()
}

func TestARunIsCutByRoomAndALargeTransactionGoesAlone(t *testing.T) {
	r := newOrderRig(t, roomy)
	a, b, large, c := r.transaction(0, "a", 1), r.transaction(0, "b", 1), r.transaction(0, "large", 200), r.transaction(0, "c", 1)
	r.hand(a, b, large, c)
	if got, want := r.pool.Stats().Owned, 3*a.Room()+large.Room(); got != want {
		t.Errorf("it owns %d, want %d", got, want)
	}
	expect(t, r.cut(2*a.Room()-1, 1), a)
	expect(t, r.cut(100, 1), b)
	expect(t, r.cut(100, 1), large)
	expect(t, r.cut(100, 1), c)
	r.block(a, b, large, c)
	r.wantEmpty()
}

func TestAPoolsLimitCountsRoom(t *testing.T) {
	const limit = 2000
	r := newOrderRig(t, limit)
	var err error
	for i := 0; err == nil; i++ {
		err = r.post(r.transaction(i%8, fmt.Sprint(i), 98))
	}
	if s := r.pool.Stats(); !errors.Is(err, ErrFull) || s.Posted != 100*s.Waiting || s.Posted > limit+100 || s.Waiting == 0 {
		t.Errorf("it said %v, with %+v", err, s)
	}
}

func TestNoTransactionIsHeldBeforeTheyAreSwitchedOn(t *testing.T) {
	everyIngress(t, func(r *orderRig, give func(...chain.Payment)) {
		r.Store.AllowTransactions(false)
		give(r.transaction(0, "early", 1))
		r.wantEmpty()
	})
}

func handles(all []*tx.Signed) (payments []chain.Payment) {
	for _, t := range all {
		payments = append(payments, t.Handle())
	}
	return payments
}

func TestAPayrollLosesNoStepToARivalThatItBeats(t *testing.T) {
	for _, rivalRows := range []int{1, 1001} {
		everyIngress(t, func(r *orderRig, give func(...chain.Payment)) {
			rival := handles(r.Payer(0).Payroll("may", r.Now.Seconds(), r.transfers(rivalRows, 2)))[0]
			steps := handles(r.Payer(0).Payroll("may", r.Now.Seconds(), r.transfers(1001, 1)))
			give(rival)
			give(steps...)
			r.block(steps[1])
			expect(r.t, r.cut(roomy, 1), steps[0])
		})
	}
}

func TestATransactionIsGivenUpWhenItsStandInCannotEnter(t *testing.T) {
	for _, displaced := range []bool{false, true} {
		r := newOrderRig(t, roomy)
		small := r.transaction(0, "rent", 1)
		if displaced {
			r.submit(small)
			r.block()
		}
		r.submit(r.Payer(0).Pay("rent", r.Now.Seconds(), r.transfers(1, historytest.Balance/2)...).Handle())
		if !displaced {
			r.submit(small)
		}
		r.block()
		if why := r.pool.Why(r.Now, &small, small.ID(r.ChainID)); why != "" || r.pool.Stats().GivenUp != 0 {
			t.Fatalf("with a sound stand-in it waits because of %q", why)
		}
		r.block(r.Payer(0).Pay("car", r.Now.Seconds(), r.transfers(1, historytest.Balance/2)...).Handle())
		if why := r.pool.Why(r.Now, &small, small.ID(r.ChainID)); why != chain.ReasonGivenUp || r.pool.Stats().GivenUp != 1 {
			t.Fatalf("it waits because of %q, and the pool has %+v", why, r.pool.Stats())
		}
		r.submit(small)
		r.hand(small)
		expect(t, r.cut(roomy, 1), small)
	}
}

// Otherwise one fee would waste any amount of an owner's credit, block after block.
func TestEndingAPayrollThatIsInRunsMakesAnOwnerWary(t *testing.T) {
	for name, wary := range map[string]bool{"itself": false, "a cancel": true, "other terms": true} {
		r := newOrderRig(t, roomy)
		payroll := func(amount uint64) []chain.Payment {
			return handles(r.Payer(0).Payroll("may", r.Now.Seconds(), r.transfers(2001, amount)))
		}
		r.hand(payroll(1)...)
		r.cut(roomy, 1)
		r.block(map[string][]chain.Payment{
			"itself": payroll(1), "a cancel": {r.Payer(0).Cancel("may", r.Now.Seconds()).Handle()}, "other terms": payroll(2)[2:],
		}[name]...)
		if r.wantEmpty(); r.pool.orders.waste.wary != wary {
			t.Errorf("ended by %s, wary is %t", name, !wary)
		}
	}
}

func TestATransactionLargerThanATurnsRoomKeepsNoOtherFromIt(t *testing.T) {
	r := newOrderRig(t, roomy)
	large, small := r.transaction(0, "large", 200), r.transaction(2, "small", 1)
	r.submit(large, small)
	offers, _ := r.pool.Offers(0, ToProposers, 50)
	expect(t, offers, small, large)
}

// A payroll's step would use the spare room up, and its cancel would then never reach that turn.
func TestATransactionLargerThanATurnsSpareRoomTakesNoneOfIt(t *testing.T) {
	r := newOrderRig(t, roomy)
	large, small := r.transaction(0, "large", 200), r.transaction(2, "small", 1)
	r.submit(large, small)
	offers, _ := r.pool.FirstOffers(0, ToProposers, 32)
	expect(t, offers, small)
}
