package pool

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

var roomy = DefaultLimits(1000)

func TestSelectKeepsNonceOrderAndStopsAtGaps(t *testing.T) {
	r := newRig(t, roomy)
	r.submit(1, pay(1, 1), pay(2, 0))
	r.offer(9, 2, pay(1, 3), pay(1, 0))
	r.submit(3, pay(3, 0))
	expect(t, r.Select(4, 10), pay(2, 0), pay(3, 0))
	r.Check(unlimited)
	expect(t, r.Select(4, 10), pay(1, 0), pay(1, 1), pay(2, 0), pay(3, 0))
	expect(t, r.Select(4, 2), pay(1, 0), pay(1, 1))
}

func TestSelectSkipsWhatTheLedgerWouldFindUntimely(t *testing.T) {
	r := newRig(t, roomy)
	expired, distant := pay(1, 0), pay(2, 0)
	expired.Expires, distant.Expires = 1, 2*3600
	r.submit(0, expired, distant, pay(1, 1), pay(2, 0))
	expect(t, r.Select(2000, 10), pay(2, 0))
}

func TestOneSenderMayRunTenThousandAhead(t *testing.T) {
	r := newRig(t, DefaultLimits(1))
	payments := run(1, 0, 10_001)
	for _, p := range slices.Backward(payments) {
		r.submit(0, p)
	}
	expect(t, r.Select(0, 20_000), payments...)
}

func TestAResetMovesNoncesBack(t *testing.T) {
	r := newRig(t, roomy)
	r.commit(run(1, 0, 5))
	r.submit(0, pay(1, 5))
	clear(r.nonces)
	r.Prune(1)
	expect(t, r.Select(1, 10))
	r.commit(run(1, 0, 5))
	expect(t, r.Select(1, 10), pay(1, 5))
}

func TestOwedPaymentsGoFirstAndWinTheirNonce(t *testing.T) {
	r := newRig(t, roomy)
	rival := pay(1, 1)
	rival.Amount = 7
	r.submit(0, pay(2, 0), rival, pay(1, 0))
	r.commit(run(3, 0, 1))
	r.Reinclude(1, []chain.Payment{pay(3, 0), pay(3, 1), pay(1, 1)})
	if got := r.Owed(); got != 1 {
		t.Errorf("%d owed payments are ready, want 1", got)
	}
	expect(t, decode(r.Forward(1, 0, 10)), pay(2, 0), rival, pay(1, 0))
	batch := r.Select(1, 10)
	expect(t, batch, pay(3, 1), pay(2, 0), pay(1, 0), pay(1, 1))
	r.commit(batch)
	if settled := r.Prune(2); settled != 3 || r.Owed() != 0 {
		t.Errorf("%d settled and %d owed left, want 3 and 0", settled, r.Owed())
	}
}

func TestFallbackKeepsItsOrderThroughANewAccount(t *testing.T) {
	r := newRig(t, roomy)
	r.closed[key(2)], r.closed[key(4)] = true, true
	opening := pay(1, 0)
	opening.To = key(2)
	r.Reinclude(0, []chain.Payment{opening, pay(2, 0), pay(4, 0), pay(3, 0)})
	expect(t, r.Select(0, 10), opening, pay(2, 0), pay(3, 0))

	r.submit(0, pay(5, 0))
	expect(t, r.SelectOwed(0, 10), opening, pay(2, 0), pay(3, 0))
}

func TestBatchIsComparedWithWhatIsOwed(t *testing.T) {
	r := newRig(t, roomy)
	owed, rival, brief := pay(1, 0), pay(1, 0), pay(2, 0)
	rival.Amount++
	brief.Expires = 5
	r.Reinclude(0, []chain.Payment{owed, brief})
	r.Prune(6000) // a proposer with a slower clock may still include the brief one
	for i, c := range []struct {
		at               chain.Time
		payment          chain.Payment
		respends, others bool
	}{
		{0, owed, false, false}, {0, brief, false, false}, {0, rival, true, true},
		{0, pay(3, 0), false, true}, {0, pay(2, 0), true, true}, {6000, pay(2, 0), false, true},
	} {
		batch := &chain.Batch{Header: chain.BatchHeader{Time: c.at}, Body: chain.AppendEntry(nil, &c.payment, true)}
		if respends, others := r.CompareWithOwed(batch); respends != c.respends || others != c.others {
			t.Errorf("case %d: respends %t and others %t", i, respends, others)
		}
	}
}

func TestCheckSpendsNothingOnWhatCannotEnter(t *testing.T) {
	r := newRig(t, roomy)
	r.closed[key(4)] = true
	r.commit(run(1, 0, 1))
	r.submit(0, pay(2, 0))
	r.OfferOwn(0, 1, 0, unlimited)
	r.offer(8, 0, pay(1, 0), pay(2, 0), pay(3, 0), pay(4, 0))
	r.offer(9, 0, pay(3, 0))
	r.Check(unlimited)
	r.offer(7, 0, pay(3, 0))
	r.Check(unlimited)
	if _, offered := r.Len(); offered != 2 || r.verifier.checked.Load() != 1 {
		t.Errorf("%d kept and %d verified, want 2 and 1", offered, r.verifier.checked.Load())
	}
}

func TestAForgeryBarsItsPeerAndHidesNothing(t *testing.T) {
	r := newRig(t, roomy)
	forged := pay(1, 0)
	forged.Signature[0] = 1
	r.offer(8, 0, forged)
	r.offer(9, 0, pay(1, 0))
	r.Check(unlimited)
	expect(t, r.Select(0, 10), pay(1, 0))
	if err := r.Offer(seat(8), 1000, encode(pay(2, 0))); !errors.Is(err, ErrBarred) {
		t.Errorf("offer after a forgery: %v", err)
	}
	r.offer(9, 1000, pay(2, 0))
	r.offer(8, chain.Time(0).Add(barTime), pay(3, 0))
}

func TestJunkFromSomePeersLeavesRoomForOthers(t *testing.T) {
	r := newRig(t, Limits{Own: 8, Offered: 1000, Batch: 100})
	for peer := range 5 {
		if err := r.Offer(seat(peer), 0, encode(run(peer, 5, 1000)...)); !errors.Is(err, ErrFull) {
			t.Fatalf("flood from peer %d: %v", peer, err)
		}
		r.Check(unlimited)
	}
	honest := run(99, 0, 10)
	r.offer(99, 1, honest...)
	r.Check(unlimited)
	expect(t, r.Select(1, 100), honest...)
	r.Prune(chain.Time(2).Add(offerLife))
	if _, offered := r.Len(); offered != 0 {
		t.Errorf("%d offers outlived their time", offered)
	}
}

func TestABacklogIsCheckedOneBatchAtATime(t *testing.T) {
	r := newRig(t, Limits{Own: 8, Offered: 1000, Batch: 100})
	r.offer(8, 0, run(1, 5, 150)...)
	r.offer(9, 0, run(2, 0, 300)...)
	for block := range 3 {
		r.Check(unlimited)
		if checked := r.verifier.checked.Load(); r.Unchecked() != 0 || checked != int64(100*(block+1)) {
			t.Fatalf("block %d: %d unchecked, %d verified", block, r.Unchecked(), checked)
		}
		batch := r.Select(0, 100)
		expect(t, batch, run(2, uint64(100*block), 100)...)
		r.commit(batch)
		r.Prune(0)
	}
}

func TestSubmitRefusesPastTheLimitAndRecovers(t *testing.T) {
	r := newRig(t, Limits{Own: 8})
	for sender := range 8 {
		r.submit(0, pay(sender, 0))
	}
	r.submit(0, pay(0, 0))
	late := pay(8, 0)
	if err := r.Submit(0, &late); !errors.Is(err, ErrFull) || !r.Full() {
		t.Fatalf("ninth payment: %v", err)
	}
	r.commit(r.Select(0, 1))
	r.Prune(1)
	if r.Full() {
		t.Error("still full after a payment committed")
	}
	r.submit(1, late)
}

func TestStuckPaymentsLockNobodyOut(t *testing.T) {
	r := newRig(t, Limits{Own: 100})
	for sender := range 200 {
		gapped := pay(sender, 1)
		_ = r.Submit(0, &gapped)
	}
	if own, _ := r.Len(); own != 75 {
		t.Fatalf("gapped payments took %d places of 100, want 75", own)
	}
	ordered := run(500, 0, 20)
	r.submit(0, ordered...)
	for second := range chain.Time(11) {
		r.Prune(1000 * second)
	}
	if own, _ := r.Len(); own != 50 {
		t.Fatalf("%d payments left, want half the limit", own)
	}
	expect(t, decode(r.Forward(1, 0, 100)), ordered...)
	r.submit(11_000, pay(501, 1), pay(501, 0))
}

func TestOneSenderGetsAQuarterAndCanStillFillItsGap(t *testing.T) {
	r := newRig(t, Limits{Own: 100})
	r.submit(0, run(1, 1, 25)...)
	extra := pay(1, 26)
	if err := r.Submit(0, &extra); !errors.Is(err, ErrFull) {
		t.Fatalf("26th payment of one sender: %v", err)
	}
	r.submit(0, pay(2, 7), pay(1, 0))
	expect(t, r.Select(0, 100), run(1, 0, 26)...)
}

func TestAHaltedChainEvictsNothing(t *testing.T) {
	r := newRig(t, Limits{Own: 8})
	for sender := range 6 {
		r.submit(0, pay(sender, 1))
	}
	r.Prune(600_000)
	if got := decode(r.Forward(1, 0, 10)); len(got) != 6 {
		t.Errorf("%d of 6 payments are still forwarded", len(got))
	}
}

func TestAStuckPaymentMovesOnWithItsSender(t *testing.T) {
	r := newRig(t, roomy)
	waiting := pay(1, 1)
	r.submit(0, waiting)
	for second := range chain.Time(60) {
		r.Prune(1000 * second)
	}
	expect(t, decode(r.Forward(1, 0, 10)))
	if !r.Holds(waiting.ID(chain.Hash{})) {
		t.Fatal("a pool with room let a payment go")
	}
	r.commit(run(1, 0, 1))
	r.Prune(60_000)
	expect(t, decode(r.Forward(1, 0, 10)), waiting)
}

func TestForwardSendsEachPaymentOnceASlot(t *testing.T) {
	r := newRig(t, roomy)
	const pending = 5
	r.submit(1, pay(1, 2), pay(1, 1))
	expect(t, decode(r.Forward(pending, NoSlot, 10)), pay(1, 2), pay(1, 1))
	r.submit(2, pay(1, 0), pay(2, 0))
	expect(t, decode(r.Forward(1, pending, 10)), pay(1, 0), pay(2, 0))
	expect(t, decode(r.Forward(1, 0, 10)), pay(1, 2), pay(1, 1))
	expect(t, decode(r.Forward(2, 0, 1)), pay(1, 1), pay(1, 0))
	r.submit(3, pay(3, 0))
	r.Prune(3)
	expect(t, decode(r.Forward(1, 0, 10)), pay(3, 0))
	expect(t, decode(r.Forward(2, 0, 1)))
	expect(t, decode(r.Forward(2, 0, 10)), pay(1, 2), pay(2, 0), pay(3, 0))
	for slot := range uint64(3 * maxTurns) {
		if got := decode(r.Forward(10+slot, 0, 10)); len(got) != 5 {
			t.Fatalf("a new slot got %d of 5 payments", len(got))
		}
		expect(t, decode(r.Forward(1, 0, 10)))
	}
}

func TestEveryPaymentCommitsOnceUnderConcurrentUse(t *testing.T) {
	const senders, each = 8, 300
	r := newRig(t, DefaultLimits(100))
	var wg sync.WaitGroup
	for sender := range senders {
		wg.Go(func() {
			for _, p := range run(sender, 0, each) {
				if err := errors.Join(r.Offer(seat(sender), 0, encode(p)), r.Submit(0, &p)); err != nil {
					t.Error(err)
				}
				if p.Nonce%50 == 0 {
					r.Check(unlimited)
					r.Forward(p.Nonce, 0, 50)
				}
			}
		})
	}
	for committed := 0; committed < senders*each && !t.Failed(); r.Prune(0) {
		batch := r.Select(0, 100)
		r.commit(batch)
		committed += len(batch)
	}
	wg.Wait()
	r.Prune(0)
	r.Check(unlimited)
	r.Prune(0)
	if own, offered := r.Len(); own+offered != 0 {
		t.Errorf("%d own and %d offered payments left", own, offered)
	}
}

// slowMarks announces each batch check, and then takes its time.
type slowMarks struct {
	marks
	started chan struct{}
}

func (m *slowMarks) Forged(claims []chain.Claim) []int {
	m.started <- struct{}{}
	time.Sleep(20 * time.Millisecond)
	return m.marks.Forged(claims)
}

func TestAProposalMissesNothingThatAnEarlierCheckHasInHand(t *testing.T) {
	r, slow := newRig(t, roomy), &slowMarks{started: make(chan struct{})}
	r.Pool.verifier = slow
	r.offer(9, 0, pay(1, 0))
	go r.Check(unlimited)
	<-slow.started
	r.Check(unlimited)
	expect(t, r.Select(0, 10), pay(1, 0))
}

func FuzzOffer(f *testing.F) {
	f.Add(encode(pay(1, 1), pay(1, 0), pay(1, 0), pay(2, 1<<64-1)))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, raw []byte) {
		r := newRig(t, Limits{Own: 4, Offered: 12, Batch: 3})
		err := r.Offer(seat(1), 0, raw)
		if _, offered := r.Len(); len(raw)%chain.PaymentSize != 0 && (err == nil || offered > 0) {
			t.Fatalf("took %d payments from %d bytes, error %v", offered, len(raw), err)
		}
		r.Check(unlimited)
		batch := r.Select(0, 10)
		if slices.ContainsFunc(batch, func(p chain.Payment) bool { return p.Signature[0] != 0 }) {
			t.Fatal("selected a forgery")
		}
		r.commit(batch)
		r.Prune(chain.Time(1).Add(barTime))
		expectEmpty(t, r.Pool)
	})
}

func expectEmpty(t interface{ Fatalf(string, ...any) }, p *Pool) {
	left := []int{
		len(p.own.payments), len(p.own.ids), len(p.own.senders), len(p.owed), p.owedReady, p.offers.total,
		len(p.offers.validators.queues), len(p.offers.guests.queues), p.offers.ofGuests, p.own.rationed, p.offers.queued, p.offers.lined, p.offers.filled, len(p.lineup.known), len(p.lineup.parked),
		len(p.offers.checked), len(p.offers.byPeer), len(p.offers.barredUntil),
	}
	if slices.Max(left) != 0 || slices.Min(left) != 0 {
		t.Fatalf("an emptied pool still counts %v", left)
	}
}
