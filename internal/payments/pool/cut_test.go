package pool

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

func TestARunHoldsOnlyWhatIsReadyOldestFirstAndNothingTwice(t *testing.T) {
	r := newRig(t, roomy)
	r.hand(1, pay(1, 1), pay(1, 3))
	r.hand(2, pay(2, 0), pay(2, 0))
	r.submit(3, pay(3, 0)) // posted here, and another's to spread
	r.hand(4, pay(1, 0))
	expect(t, r.cut(5, 2), pay(1, 0), pay(1, 1))
	expect(t, r.cut(6, 10), pay(2, 0))
	r.hand(7, pay(1, 2), pay(1, 0))
	expect(t, r.cut(8, 10), run(1, 2, 2)...)
	expect(t, r.cut(9, 10))
}

// At the back of the line, each gap would cost its sender the whole of an overload's wait.
func TestAPaymentThatClosesAGapTakesATurnOfItsSenderAndAddsNone(t *testing.T) {
	r := newRig(t, roomy)
	r.hand(1, pay(1, 1))
	r.hand(2, pay(2, 0))
	r.hand(3, pay(1, 0))
	for i, want := range []chain.Payment{pay(1, 0), pay(2, 0), pay(1, 1)} {
		expect(t, r.cut(chain.Time(4+i), 1), want)
	}
}

func TestAGapThatAnotherOwnerClosesFreesWhatWaitsBehindIt(t *testing.T) {
	r := newRig(t, roomy)
	r.hand(0, pay(1, 1))
	r.block(1000, pay(1, 0))
	expect(t, r.cut(1000, 10), pay(1, 1))
}

func TestWhatARunLeftIsCutAgainOnce(t *testing.T) {
	r := newRig(t, roomy)
	r.hand(0, run(1, 0, 4)...)
	r.cut(0, 2)
	r.cut(0, 2)
	r.commit(run(1, 0, 1))
	r.Recall(0, 1)
	expect(t, r.cut(0, 10), run(1, 1, 3)...)
	r.Recall(0, 2)
	expect(t, r.cut(0, 10))
}

func TestAResetThatUndoesNoncesStopsTheirFollowersUntilTheyAreBack(t *testing.T) {
	r := newRig(t, roomy)
	r.commit(run(1, 0, 2))
	r.hand(0, pay(1, 2))
	r.nonces[key(1)] = 1
	r.block(1000)
	expect(t, r.cut(1000, 10))
	r.hand(1000, pay(1, 1))
	expect(t, r.cut(1000, 10), run(1, 1, 2)...)
}

func TestOccasionalOverdraftsDoNotSlowTheirSender(t *testing.T) {
	r, payments := newRig(t, roomy), run(1, 0, 100_000)
	r.balances[key(1)] = 1_000_000
	for i := 0; i < len(payments); i += 100 {
		payments[i].Amount = 1_100_000
	}
	r.hand(0, payments...)
	expect(t, r.cut(1000, len(payments)), payments...)
}

func TestOverdraftsAloneGetTheirRationInOrderOfAge(t *testing.T) {
	r := newRig(t, roomy)
	var overdrafts []chain.Payment
	for i := range 2000 {
		r.balances[key(i)] = uint64(i) // the later are the richer
		p := pay(i, 0)
		p.Amount = 5000
		overdrafts = append(overdrafts, p)
		r.hand(chain.Time(i), p)
	}
	const saved = 2 * OverdraftsPerSecond
	expect(t, r.cut(10_000, roomy), overdrafts[:saved]...)
	expect(t, r.cut(11_000, roomy), overdrafts[saved:saved+OverdraftsPerSecond]...)
	r.balances[key(1999)] = plenty
	r.block(11_000)
	expect(t, r.cut(11_000, roomy), overdrafts[1999])
}

// One client spends the burst of new accounts, and then keeps 1,000 richer payers in line with three openings each.
func TestOneClientCannotTakeEveryScarceOpening(t *testing.T) {
	const payers = 1000
	opening := func(from int, nonce uint64) chain.Payment {
		p := pay(from, nonce)
		p.To = key(-2)
		return p
	}
	r := newRig(t, roomy)
	r.closed[key(-2)] = true
	r.Prune(0, 0)
	r.opened += 1 << 17
	r.Prune(1000, 1000)
	honest, opened := opening(payers, 0), 0
	r.balances[honest.From] = 10
	for second := range chain.Time(600) {
		now := 1000 * (second + 2)
		for payer := range payers {
			for ahead := range uint64(3) {
				r.hand(now, opening(payer, r.nonces[key(payer)]+ahead))
			}
		}
		r.hand(now+1, honest)
		if got := r.why(now, honest); got != chain.ReasonNewAccount {
			t.Fatalf("it waits for %q", got)
		}
		cut := r.cut(now+2, roomy)
		if at := slices.Index(cut, honest); at >= 0 {
			if opened+at < payers || opened+at > payers+2*openingsPerSecond || opened > (int(second)+2)*openingsPerSecond {
				t.Errorf("after %d s it came behind %d openings, and %d payers were before it", second, opened+at, payers)
			}
			return
		}
		opened, r.opened = opened+len(cut), r.opened+len(cut)
		r.block(now+500, cut...)
	}
	t.Errorf("%d accounts were opened for one client, and none for the honest payer", opened)
}

func TestAnOwnerChecksNothingThatItHoldsOrCouldNotUse(t *testing.T) {
	r := newRig(t, roomy)
	r.closed[key(4)] = true
	r.commit(run(2, 0, 1))
	r.submit(0, pay(1, 0))
	expired := pay(3, 0)
	expired.Expires = 1
	handed := []chain.Payment{pay(1, 0), pay(2, 0), expired, pay(4, 0), pay(5, 0)}
	expect(t, r.Wanted(5000, ledger.NewLot(chain.Hash{}, handed, nil), Delivery{At: 5000}).Payments, pay(5, 0))
	expect(t, r.cut(5000, 10), pay(1, 0))
}

func TestALongBacklogMakesNoPaymentFleeting(t *testing.T) {
	r, now := overloaded(t)
	payments := run(1, 0, 100)
	for i := range payments {
		payments[i].Expires = now.Seconds() + 10
	}
	r.hand(now, payments...)
	expect(t, r.cut(now, roomy), payments...)
}

func TestOnlySpareCreditIsRiskedBehindPaymentsThatMayExpire(t *testing.T) {
	r, chains := newRig(t, roomy), [][]chain.Payment{run(1, 0, 100), run(2, 0, 100), run(3, 0, 5)}
	r.spare = 10
	for _, payments := range chains {
		payments[0].Expires = 2
	}
	r.hand(0, chains[0]...)
	expect(t, r.cut(0, roomy), chains[0][:10]...)
	r.hand(0, chains[1]...)
	expect(t, r.cut(0, roomy), chains[1][0])
	r.block(500, chains[0][:10]...)
	r.Recall(500, 1)
	expect(t, r.cut(500, roomy), chains[0][10:]...)
	r.hand(500, chains[2]...)
	expect(t, r.cut(500, roomy), chains[2]...)
}

func TestAWaryOwnerSpreadsASenderFasterAsItPays(t *testing.T) {
	r, payments := newRig(t, roomy), run(2, 0, 1000)
	r.hand(0, run(1, 0, 100)...)
	r.cut(0, roomy)
	r.balances[key(1)] = 0
	r.block(1000, rival(pay(1, 0)))
	r.hand(1000, payments...)
	for _, count := range []int{leastAhead, 3 * leastAhead, 7 * leastAhead} {
		expect(t, r.cut(1000, roomy), payments[:count]...)
		r.block(1000, payments[:count]...)
		payments = payments[count:]
	}
	expect(t, r.cut(chain.Time(1000).Add(staysWary), roomy), payments...)
}
