package pool

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

func TestOffersAreRationedByTimeAtAnyBlockInterval(t *testing.T) {
	const seconds = 60
	for _, interval := range []time.Duration{time.Millisecond, 100 * time.Millisecond, time.Second, 10 * time.Second} {
		r, sum := newRig(t, roomy), ledger.Ration{}
		r.SetBlockInterval(interval)
		r.Prune(0, 0)
		r.opened += 2 * openingBurst
		r.Prune(0, 0)
		for at := chain.Time(0); at < 1000*seconds; at = at.Add(interval) {
			ration := r.OfferedRation(at, at.Add(interval), false)
			sum.Overdrafts, sum.Openings = sum.Overdrafts+ration.Overdrafts, sum.Openings+ration.Openings
		}
		if sum.Overdrafts != seconds*OverdraftsPerSecond || sum.Openings != seconds*openingsPerSecond/offeredPart {
			t.Errorf("blocks of %s take %+v in a minute", interval, sum)
		}
		if got := r.RationOf(Shares{1, 1}).Overdrafts; float64(got) < interval.Seconds()*OverdraftsPerSecond {
			t.Errorf("a block of %s takes only %d of the owners' overdrafts", interval, got)
		}
	}
}

// The owner has a hundredth of the stake, and nobody else opens accounts.
func TestALoneSenderGetsTheWholeRateOfNewAccounts(t *testing.T) {
	const accounts = 4000
	r := newRig(t, roomy)
	r.closed[key(-1)] = true
	r.Prune(0, 0)
	r.opened += openingBurst + 10*openingsPerSecond
	r.Prune(0, 0)
	r.hand(0, run(1, 0, accounts)...)
	seconds := 0
	for ; r.nonces[key(1)] < accounts && seconds < 100; seconds++ {
		now := chain.Time(1000 * seconds)
		cut := r.Cut(now, uint32(seconds+1), roomy, 0, Shares{0.01, 0.01}).Payments
		r.opened += len(cut)
		r.block(now+1000, cut...)
	}
	if least := 10 + accounts/openingsPerSecond; seconds < least || seconds > least+6 {
		t.Errorf("it took %d s, and the ration needs %d", seconds, least)
	}
}

func TestGrowthThatANodeCatchesUpOnMakesNothingScarce(t *testing.T) {
	const day = 86_400_000
	r := newRig(t, roomy)
	r.Prune(day, 0)
	r.opened += 1_000_000
	r.Prune(day+1000, day)
	if r.Scarce() {
		t.Error("a dozen accounts a second have spent the burst")
	}
}
