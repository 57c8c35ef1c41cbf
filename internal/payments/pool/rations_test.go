package pool

import (
	"fmt"
	"slices"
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

func TestALoneSenderGetsTwentyThousandNewAccountsASecond(t *testing.T) {
	const perSecond, seconds = 20_000, 20
	r := newRig(t, roomy)
	r.headRules.NewAccounts = perSecond
	r.Prune(0, 0)
	r.opened += 8 * perSecond
	r.Prune(0, 0)
	rate := 0.0
	for second := range chain.Time(seconds) {
		rate = r.openingRate(Shares{Openings: 0.01})
		r.opened += int(rate)
		r.block(1000 * (second + 1))
	}
	if rate < 0.99*perSecond || rate > perSecond {
		t.Errorf("an owner with a hundredth of the stake comes to open %.0f a second", rate)
	}
}

// A proposer would take them at once, ahead of older ones that wait at their owners.
func TestScarceNewAccountsGoToTheirOwnersOnAQuietChain(t *testing.T) {
	r := scarceWithALine(t, 0, plenty)
	opening, other := pay(1, 0), pay(2, 0)
	other.To = key(3)
	r.submit(1000, opening, other)
	offered, _ := r.Offers(0, ToProposers, roomy)
	expect(t, offered, other)
	passedUp, _ := r.Offers(0, ToFeed, roomy)
	expect(t, passedUp, opening, other)
	expect(t, r.handOver(1000, false)[0], opening)
}

func TestOrdersToNewAccountsKeepNoLaterOneFromItsOwner(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.block()
	r.pool.openings.spent = 2 * openingBurst
	r.block()
	for i := range 2 * smallBatch {
		r.submit(r.Order(0, "payroll", fmt.Sprint(i)).Pay(key(i+1), 1, 0, r.Now.Seconds()))
	}
	later := r.PayOrder(r.Order(0, "", "invoice"), 1)
	r.submit(later)
	var owners smallBatchOwners
	if r.pool.HandOver(r.Now, ToOwners, roomy, &owners); !slices.Contains(owners.handed[0], later) || len(owners.handed[0]) < smallBatch/8 {
		t.Errorf("a beat hands over %d, and must have the later order among them", len(owners.handed[0]))
	}
}

// One payment in 50 is an overdraft, so the others earn three times the room that those need.
func TestASmallOwnersLineOfOverdraftsMovesByWhatPaymentsEarn(t *testing.T) {
	const waiting, perBeat, owners = 100, 150, 150
	r, senders := newRig(t, roomy), 0
	hand := func(now chain.Time, count, overdraftEvery int) {
		for range count {
			if senders++; senders%overdraftEvery == 0 {
				r.balances[key(senders)] = 0
			}
			r.hand(now, pay(senders, 0))
		}
	}
	hand(0, waiting, 1)
	for now := chain.Time(250); now <= 5000; now += 250 {
		hand(now, perBeat, 50)
		ration := r.RationOf(Shares{Overdrafts: 1.0 / owners})
		for _, p := range r.Cut(now, uint32(now), roomy, 0, Shares{Overdrafts: 1.0 / owners}).Payments {
			if _, overdraws := r.balances[p.From]; !ration.Admits(!overdraws, false) {
				t.Fatal("a batch would skip one of the run's overdrafts")
			}
		}
	}
	if left := r.Stats().Rationed; left > 0 {
		t.Errorf("%d overdrafts still wait after 5 s", left)
	}
}

func TestNoAccountOpensWhileTheLedgerFillsTheMemory(t *testing.T) {
	const room = 100
	r := newRig(t, roomy)
	r.closed[key(-1)] = true
	r.OpenAccountsUntil(func() bool { return r.opened >= room })
	r.Prune(0, 0)
	r.opened += room
	r.Prune(0, 0)
	other := pay(2, 0)
	other.To = key(3)
	r.hand(0, append(run(1, 0, 1000), other)...)
	var cut []chain.Payment
	for now := chain.Time(1000); now < 60_000; now += 1000 {
		next := r.cut(now, roomy)
		cut = append(cut, next...)
		r.block(now, next...)
	}
	expect(t, cut, other)
	if owners, offered := r.RationOf(Shares{1, 1}), r.OfferedRation(0, 60_000, false); !owners.IsFull() || !offered.IsFull() {
		t.Errorf("a batch may take %+v from an owner, and %+v besides", owners, offered)
	}
}
