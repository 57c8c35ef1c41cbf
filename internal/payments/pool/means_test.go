package pool

import (
	"errors"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

func overdraft(from int, nonce uint64) chain.Payment {
	p := pay(from, nonce)
	p.Amount = 2 * plenty
	return p
}

// flood submits what the pool will take, and returns how many that was.
func (r *rig) flood(now chain.Time, payments []chain.Payment) (taken int) {
	for i := range payments {
		if err := r.Submit(now, &payments[i]); err == nil {
			taken++
		} else if !errors.Is(err, ErrFull) {
			r.t.Fatal(err)
		}
	}
	return taken
}

func (r *rig) wantIn(batch []chain.Payment, want ...chain.Payment) {
	r.t.Helper()
	for _, p := range want {
		if !slices.Contains(batch, p) {
			r.t.Fatalf("nonce %d of %x is not among the %d payments", p.Nonce, p.From[:8], len(batch))
		}
	}
}

func TestEmptyAccountsCannotCloseThePool(t *testing.T) {
	for name, first := range map[string]uint64{"in order": 0, "behind a gap": 1} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Limits{Own: 1 << 14})
			for sender := range 16 {
				r.balances[key(sender)] = 0
				r.flood(0, run(sender, first, 1<<12))
			}
			if own, _ := r.Len(); own > 1<<10 {
				t.Fatalf("empty accounts hold %d places", own)
			}
			honest := []chain.Payment{pay(100, 1), pay(100, 0), overdraft(101, 0), pay(101, 1)}
			r.submit(0, honest...)
			r.wantIn(decode(r.Forward(1, NoSlot, 1000)), honest...)
			r.wantIn(r.Select(0, 1000), honest...)
		})
	}
}

func TestFundedSendersBehindGapsLeaveRoomForOthersOutOfOrder(t *testing.T) {
	r := newRig(t, Limits{Own: 1 << 12})
	for sender := range 16 {
		r.flood(0, run(sender, 1, 1<<10))
	}
	r.submit(0, pay(100, 2), pay(100, 1))
}

func TestPaymentsWhoseMoneyHasGoneAreEvicted(t *testing.T) {
	r := newRig(t, Limits{Own: 100})
	for sender := range 4 {
		r.submit(0, run(sender, 0, 25)...)
		r.balances[key(sender)] = 0
	}
	r.Prune(0)
	r.Prune(1000)
	r.submit(1000, run(9, 0, 25)...)
}

func TestUnpaidPaymentsGetARationOfABatch(t *testing.T) {
	const batch = 2000
	r := newRig(t, DefaultLimits(batch))
	for peer := range 40 {
		var junk []chain.Payment
		for sender := 1000 * (peer + 1); len(junk) < 200; sender++ {
			r.balances[key(sender)] = 0
			junk = append(junk, pay(sender, 0))
		}
		r.offer(peer, 0, junk...)
	}
	r.Check(unlimited)
	honest := append(run(1, 0, 1000), overdraft(2, 0), pay(2, 1), overdraft(3, 0))
	r.offer(99, 0, honest...)
	for r.Unchecked() > 0 {
		r.Check(unlimited)
	}
	picked := r.Select(0, batch)
	r.wantIn(picked, honest...)
	if unpaid := len(picked) - 1001; unpaid > ration(1001)+reservedRation {
		t.Errorf("the batch has %d payments that pay no fee", unpaid)
	}
	r.commit(picked)
}

func TestARichSendersOverdraftsAreRationedToo(t *testing.T) {
	r := newRig(t, roomy)
	var junk []chain.Payment
	for nonce := range uint64(5000) {
		junk = append(junk, overdraft(1, nonce))
	}
	if taken := r.flood(0, junk); taken != rationedPerSender {
		t.Errorf("the pool took %d", taken)
	}
	if sent := len(decode(r.Forward(1, NoSlot, 1000))); sent != leastRation {
		t.Errorf("the pool forwarded %d", sent)
	}
	r.offer(9, 0, junk...)
	r.Check(unlimited)
	if checked := r.verifier.checked.Load(); checked > 1000 {
		t.Errorf("the pool verified %d", checked)
	}
}

func TestOrdinaryOverdraftsHoldNothingUp(t *testing.T) {
	r := newRig(t, DefaultLimits(1<<16))
	payments := run(1, 0, 30_000)
	for i := 0; i < len(payments); i += 50 {
		payments[i] = overdraft(1, uint64(i))
	}
	r.submit(0, payments...)
	proposer := New(chain.Hash{}, &r.verifier, r, r.limits)
	if err := proposer.Offer(seat(1), 0, r.Forward(1, NoSlot, unlimited)); err != nil {
		t.Fatal(err)
	}
	proposer.Check(unlimited)
	expect(t, proposer.Select(0, unlimited), payments...)
}

func TestTheFallbackIsNeitherRationedNorPaused(t *testing.T) {
	r := newRig(t, roomy)
	r.balances[key(1)] = 0
	r.submit(0, pay(2, 0))
	r.Pause(true)
	r.Reinclude(0, run(1, 0, 900))
	expect(t, r.Select(0, 1000), run(1, 0, 900)...)
	if r.flood(0, run(3, 0, 1)) != 0 {
		t.Error("a paused pool took a payment")
	}
	r.Pause(false)
	r.wantIn(r.Select(0, 1000), pay(2, 0))
}

func TestNewAccountsAreRationedOnceTheBurstIsSpent(t *testing.T) {
	r := newRig(t, DefaultLimits(10_000))
	opening := func(from int, nonce uint64) chain.Payment {
		p := pay(from, nonce)
		p.To = key(-2)
		return p
	}
	r.closed[key(-2)] = true
	r.Prune(0)
	// second offers a batch of openings from one payer, and returns how many accounts opened.
	second := func(now chain.Time, others ...chain.Payment) int {
		for i := range uint64(10_000 - len(others)) {
			_ = r.Offer(seat(1), now, encode(opening(1, r.nonces[key(1)]+i)))
		}
		r.offer(2, now, others...)
		r.Check(unlimited)
		batch := r.Select(now, 10_000)
		r.wantIn(batch, others...)
		r.EndTurn()
		r.commit(batch)
		r.opened += len(batch)
		r.Prune(now + 1000)
		return len(batch)
	}
	for now := range chain.Time(7) {
		if opened := second(1000 * now); opened != 10_000 {
			t.Fatalf("second %d of the burst opened %d", now, opened)
		}
	}
	second(7000)
	for now := chain.Time(8); now < 12; now++ {
		if opened := second(1000*now, opening(int(now), 0)); opened != scarceOpenings {
			t.Fatalf("second %d opened %d", now, opened)
		}
	}
	r.Prune(3600_000)
	if opened := second(3600_000); opened != 10_000 {
		t.Errorf("an hour later, a batch opened %d", opened)
	}
}

func TestOfferRoomGoesByStakeAndGuestsShareTheirs(t *testing.T) {
	r := newRig(t, Limits{Offered: 1000, Batch: 100})
	for peer := range 200 {
		_ = r.Offer(Peer{Key: key(peer)}, 0, encode(run(peer, 5, 1000)...))
	}
	if _, offered := r.Len(); offered > 250 {
		t.Fatalf("guests hold %d offers", offered)
	}
	for peer := 200; peer < 400; peer++ {
		_ = r.Offer(seat(peer), 0, encode(run(peer, 5, 1000)...))
	}
	err := errors.Join(r.Offer(Peer{key(500), 0.2}, 0, encode(run(500, 0, 90)...)), r.Offer(Peer{Key: key(501)}, 0, encode(pay(501, 0))))
	if err != nil {
		t.Fatal(err)
	}
	r.Check(unlimited)
	r.wantIn(r.Select(0, 100), append(run(500, 0, 90), pay(501, 0))...)
}

func TestNothingIsTakenBehindARefusedOrMissingNonce(t *testing.T) {
	r := newRig(t, roomy)
	r.LimitBacklog(leastBacklog)
	r.submit(0, pay(-3, 1))
	for sender := range leastBacklog {
		r.submit(0, pay(sender, 0))
	}
	for now := range chain.Time(4) {
		r.Prune(1000 * now)
	}
	for _, p := range append(run(-2, 0, 3), pay(-3, 2)) {
		if err := r.Backlogged(3000, &p, p.ID(chain.Hash{})); !errors.Is(err, ErrFull) {
			t.Fatalf("nonce %d of %x would have its signature checked: %v", p.Nonce, p.From[:8], err)
		}
	}
	r.commit(r.Select(3000, unlimited))
	r.Prune(3000)
	r.submit(3000, run(-2, 0, 3)...)
}

func TestDrainingAnAccountBuysNoRoomForThePaymentsBehind(t *testing.T) {
	credit, drain := pay(2, 0), pay(1, 0)
	credit.To, credit.Amount, drain.Amount = key(1), 10, plenty+9
	for name, attack := range map[string]func(*rig){
		"in the same batch": func(r *rig) {
			r.offer(8, 0, append([]chain.Payment{credit, drain}, run(1, 1, 2000)...)...)
			r.Check(unlimited)
		},
		"in the batch before": func(r *rig) {
			r.Proposed(&chain.Batch{Body: chain.AppendEntry(nil, &drain, true)})
			r.offer(8, 0, run(1, 1, 2000)...)
			r.Check(unlimited)
			r.commit([]chain.Payment{drain})
			r.balances[key(1)] = 0
			r.Prune(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, DefaultLimits(2000))
			attack(r)
			honest := run(3, 0, 1000)
			r.offer(9, 0, honest...)
			r.Check(unlimited)
			picked := r.Select(0, 2000)
			if r.wantIn(picked, honest...); len(picked) > 1002+ration(1002)+reservedRation {
				t.Errorf("the batch has %d payments", len(picked))
			}
		})
	}
}
