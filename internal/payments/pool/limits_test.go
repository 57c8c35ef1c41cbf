package pool

import (
	"slices"
	"sync"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
)

func TestNeitherARunNorAnOrderTakesWhatTheLedgerWouldFindUntimely(t *testing.T) {
	r, expired, distant := newRig(t, roomy), pay(1, 0), pay(2, 0)
	expired.Expires, distant.Expires = 10, 2*3600
	payments := []chain.Payment{expired, distant, pay(1, 1), pay(2, 0)}
	r.hand(0, payments...)
	expect(t, r.cut(20_000, 10), pay(2, 0))
	expect(t, r.linedUp(20_000, payments...), pay(2, 0))
}

func TestOneSenderMayPostTenThousandBackward(t *testing.T) {
	r, payments := newRig(t, DefaultLimit(1)), run(1, 0, 10_001)
	for _, p := range slices.Backward(payments) {
		r.submit(0, p)
	}
	expect(t, r.offers(false), payments...)
	r.hand(0, r.handOver(0, true)[0]...)
	expect(t, r.cut(0, 20_000), payments...)
}

func TestDrainingAnAccountBuysNoRoomForThePaymentsBehind(t *testing.T) {
	for _, blockBetween := range []bool{false, true} {
		r, payments := newRig(t, roomy), run(1, 0, 2000)
		payments[0].Amount = plenty - 1
		r.hand(0, payments...)
		first := r.cut(10_000, 1)
		if blockBetween {
			r.balances[key(1)] = 0
			r.block(10_000, first...)
		}
		if got := len(r.cut(10_000, roomy)); got != 2*OverdraftsPerSecond {
			t.Errorf("with a block between (%t), %d overdrafts were spread", blockBetween, got)
		}
	}
}

func TestOpeningsKeepToTheirRateOverTime(t *testing.T) {
	slow.Test(t)
	const seconds, mostEach = 3000, 500
	r, payee := newRig(t, roomy), key(-2)
	r.closed[payee] = true
	r.Prune(0, 0)
	next := uint64(0)
	for second := range chain.Time(seconds) {
		now := 1000 * second
		for ; next < r.nonces[key(1)]+mostEach; next++ {
			r.hand(now, chain.Payment{From: key(1), To: payee, Nonce: next, Expires: now.Seconds() + 3000})
		}
		cut := r.cut(now, roomy)
		r.opened += len(cut)
		r.block(now+1000, cut...)
	}
	if want := openingBurst + seconds*openingsPerSecond; r.opened < want-2*mostEach || r.opened > want+2*mostEach {
		t.Errorf("%d accounts were opened, want about %d", r.opened, want)
	}
}

func TestEveryPaymentCommitsOnceUnderConcurrentUse(t *testing.T) {
	const senders, each = 8, 300
	r := newRig(t, roomy)
	var wg sync.WaitGroup
	for sender := range senders {
		wg.Go(func() {
			for _, p := range run(sender, 0, each) {
				if err := r.post(0, p); err != nil {
					t.Error(err)
				}
				r.hand(0, p)
				r.why(0, p)
				if p.Nonce%50 == 0 {
					r.offers(false)
					r.handOver(0, true)
					r.Prune(0, 0)
				}
			}
		})
	}
	for committed := 0; committed < senders*each && !t.Failed(); r.Recall(0, r.runs) {
		cut := r.cut(0, 100)
		r.block(0, cut...)
		committed += len(cut)
	}
	wg.Wait()
	r.Prune(0, 0)
	if s := r.Stats(); s.Waiting+s.Posted+s.Owned != 0 {
		t.Errorf("some are left: %+v", s)
	}
}

func TestALineOfOpeningsKeepsItsPaceWhenTheBurstReturns(t *testing.T) {
	r, payee := newRig(t, roomy), key(-2)
	r.closed[payee] = true
	r.Prune(0, 0)
	r.opened += openingBurst
	r.Prune(0, 0)
	for nonce := range uint64(5000) {
		r.hand(0, chain.Payment{From: key(1), To: payee, Nonce: nonce, Expires: 3000})
	}
	r.block(10_000, r.cut(0, roomy)...)
	if got, plenty := len(r.cut(10_000, roomy)), 10*openingsPerSecond; r.Scarce() || got != plenty/2 {
		t.Errorf("%d openings were spread at once; scarce is %t", got, r.Scarce())
	}
}
