package pool

import (
	"errors"
	"testing"

	"harbor.example/kestrel/chain"
)

func TestABacklogIsCutAtTheSameAgeForEveryPeer(t *testing.T) {
	r := newRig(t, Limits{Offered: 1000, Batch: 30})
	for peer := range 3 {
		for nonce := uint64(peer); nonce < 90; nonce += 3 {
			r.offer(2-peer, 0, pay(1, nonce))
		}
	}
	for r.Unchecked() > 0 {
		r.Check(7)
	}
	expect(t, r.Select(0, 100), run(1, 0, 30)...)
	expect(t, r.Select(0, unlimited), run(1, 0, 30)...)
	if checked := r.verifier.checked.Load(); checked != 30 {
		t.Errorf("verified %d signatures for a batch of 30", checked)
	}
	r.EndTurn()
	expectEmpty(t, r.Pool)
}

func TestAnOfferBehindAGapIsCheckedOnceTheGapCloses(t *testing.T) {
	earlier := pay(1, 0)
	for name, closeGap := range map[string]func(*rig){
		"by an offer":       func(r *rig) { r.offer(8, 0, earlier) },
		"by a client":       func(r *rig) { r.submit(0, earlier); r.OfferOwn(0, 1, 0, unlimited) },
		"by the ledger":     func(r *rig) { r.commit(run(1, 0, 1)); r.Prune(0) },
		"by the last batch": func(r *rig) { r.Proposed(&chain.Batch{Body: chain.AppendEntry(nil, &earlier, true)}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, roomy)
			r.offer(9, 0, pay(1, 2), pay(1, 1))
			r.Check(unlimited)
			if checked := r.verifier.checked.Load(); checked != 0 {
				t.Fatalf("verified %d signatures behind a gap", checked)
			}
			closeGap(r)
			r.Check(unlimited)
			r.nonces[key(1)] = 1
			expect(t, r.Select(0, 10), pay(1, 1), pay(1, 2))
		})
	}
}

func TestRivalsForOneNonceLeaveRoomInTheBatch(t *testing.T) {
	r := newRig(t, Limits{Offered: 100, Batch: 4})
	for amount := range uint64(10) {
		rival := pay(1, 0)
		rival.Amount = amount
		r.offer(8, 0, rival)
		r.Check(unlimited)
	}
	r.offer(9, 0, run(2, 0, 3)...)
	r.Check(unlimited)
	expect(t, r.Select(0, 4), pay(1, 0), pay(2, 0), pay(2, 1), pay(2, 2))
}

func TestOnlyAStandingQueueIsRefused(t *testing.T) {
	r := newRig(t, roomy)
	r.LimitBacklog(leastBacklog)
	r.submit(0, pay(-2, 1))
	for sender := range 2 * leastBacklog {
		r.submit(0, pay(sender, 0))
	}
	late, extra := chain.Time(1).Add(queueStands), pay(-3, 0)
	for _, err := range []error{r.Backlogged(late, &extra, extra.ID(chain.Hash{})), r.Submit(late, &extra)} {
		if !errors.Is(err, ErrFull) {
			t.Fatalf("a payment on top of a standing queue: %v", err)
		}
	}
	// These are held already, unblock one that is, and are of the kind that has room.
	for _, p := range []chain.Payment{pay(0, 0), pay(-2, 0), pay(0, 1)} {
		if err := errors.Join(r.Backlogged(late, &p, p.ID(chain.Hash{})), r.Submit(late, &p)); err != nil {
			t.Errorf("nonce %d of %x: %v", p.Nonce, p.From[:8], err)
		}
	}
	r.commit(r.Select(late, 2*leastBacklog-10))
	r.Prune(late)
	r.submit(late, extra)
}
