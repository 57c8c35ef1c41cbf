package pool

import (
	"errors"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
)

func (r *rig) hold(payments ...chain.Payment) *Run {
	held := r.NewRun([16]byte{}, payments, make([]ledger.Places, len(payments)))
	r.Hold([]*Run{held})
	return held
}

func (r *rig) gather(picks Picks) []chain.Payment { return must.Get(r.Gather(picks, true)).Payments }

func firsts(from, count int) (payments []chain.Payment) {
	for sender := range count {
		payments = append(payments, pay(from+sender, 0))
	}
	return payments
}

func TestASenderThatUsesBusyAndQuietNodesInTurnFillsOneBatch(t *testing.T) {
	r, all := newRig(t, DefaultLimits(20_000)), run(1, 0, 3000)
	var spread, forwarded []chain.Payment
	for i, p := range all {
		if i%3 == 1 {
			forwarded = append(forwarded, p)
		} else {
			spread = append(spread, p)
		}
	}
	r.offer(1, 0, forwarded...)
	r.Check(unlimited)
	slices.Reverse(spread)
	r.hold(spread...)
	r.Check(unlimited)
	picks, _, _ := r.BeginTurn(1, 0, len(all), 0, len(all)).Next(unlimited, true)
	expect(t, r.gather(picks), all...)
}

func TestOffersAreSpelledOutOnlyUpToABoundThatCopiesDoNotUseUp(t *testing.T) {
	const mostSpelled = 1000
	r, inRun := newRig(t, DefaultLimits(20_000)), firsts(1, 5000)
	r.offer(1, 0, slices.Concat(inRun, firsts(10_000, 5000))...)
	r.hold(inRun...)
	r.Check(unlimited)
	picks, _, _ := r.BeginTurn(1, 0, unlimited, 0, mostSpelled).Next(unlimited, true)
	if spelled, others := len(picks.Spelled), picks.Len()-len(inRun); spelled > mostSpelled+siftAtOnce || others < mostSpelled/2 {
		t.Errorf("%d are spelled out, and %d of those in no run are picked", spelled, others)
	}
}

func TestPruningByPicksAndByTheLedgerAgree(t *testing.T) {
	for _, drafted := range []bool{true, false} {
		r := newRig(t, roomy)
		first := r.hold(append(firsts(1, 20), pay(100, 5))...)
		second := r.hold(firsts(11, 20)...)
		picks, _, _ := r.BeginTurn(1, 0, 25, 0, 0).Next(unlimited, true)
		if r.commit(r.gather(picks)); drafted {
			r.Drafted(chain.BatchRef{}, picks.Runs)
		}
		r.Prune(0)
		if got := []int{first.Waiting(), first.Earned(), second.Waiting(), second.Earned()}; !slices.Equal(got, []int{1, 20, 5, 5}) {
			t.Errorf("drafted %t: waiting and earned are %v", drafted, got)
		}
	}
}

func TestWhileGapsStayOpenOnlyWhatCanSoonCommitIsSpread(t *testing.T) {
	r := newRig(t, roomy)
	r.LimitBacklog(leastBacklog)
	gapped, near, far, elsewhere := pay(-1, 1), pay(-2, 3), pay(-2, 500), pay(-3, 0)
	r.submit(0, firsts(1, leastBacklog)...)
	r.Spread(0, 1, unlimited, unlimited)
	late := chain.Time(1).Add(queueStands)
	r.submit(0, gapped, near, far, elsewhere, pay(1, 1))
	r.hold(pay(-2, 0), elsewhere)
	expect(t, r.Spread(late, 2, unlimited, unlimited), near, pay(1, 1))

	// The run that held it may have reached nobody else.
	r.Recall(1)
	if again := r.Spread(late, 3, unlimited, unlimited); !slices.Contains(again, elsewhere) {
		t.Error("a payment that another's run holds is never spread")
	}
}

func TestACongestedNodeTakesWhatFillsAGapAndNothingFurtherAhead(t *testing.T) {
	r := newRig(t, roomy)
	r.LimitBacklog(leastBacklog)
	r.submit(0, append(run(-1, 100, leastBacklog), pay(1, 0))...)
	late := chain.Time(1).Add(queueStands)
	r.QueueStands(late)
	r.commit([]chain.Payment{pay(1, 0)})
	r.Prune(late)
	further := pay(-2, 1)
	if err := r.Submit(late, &further); !errors.Is(err, ErrFull) {
		t.Errorf("a payment behind a new gap: %v", err)
	}
	r.submit(late, pay(-1, 50), pay(-2, 0))
	r.commit([]chain.Payment{pay(-2, 0)})
	r.Prune(late)
	r.submit(late.Add(congestedFor), pay(-3, 1))
}
