package pool

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// scarceWithALine has one client use up the burst of new accounts, and then pay a new one from each of many.
func scarceWithALine(t *testing.T, accounts int, each uint64) *rig {
	r := newRig(t, roomy)
	r.closed[key(-1)] = true
	r.Prune(0, 0)
	r.opened += openingBurst + 100_000
	r.Prune(1000, 1000)
	for sender := range accounts {
		r.balances[key(sender)] = each
		r.hand(1000, pay(sender, 0))
	}
	return r
}

// openAt cuts a run and commits it.
func (r *rig) openAt(now chain.Time) []chain.Payment {
	cut := r.cut(now, roomy)
	if len(cut) == 0 {
		r.t.Fatal("the line does not move")
	}
	r.opened += len(cut)
	r.block(now, cut...)
	return cut
}

func (r *rig) opensWithin(limit time.Duration, last chain.Payment) bool {
	r.hand(1001, last)
	for now := chain.Time(2000); now.Sub(2000) < limit; now += 1000 {
		if slices.Contains(r.openAt(now), last) {
			return true
		}
	}
	return false
}

// The client has a hundred times the honest payer's money.
func TestSplittingMoneyAmongManyAccountsHoldsUpNoOthersNewAccount(t *testing.T) {
	const accounts = 20_000
	if !scarceWithALine(t, accounts, 100*plenty/accounts).opensWithin(3*time.Second, pay(-2, 0)) {
		t.Error("a payment to a new account waits behind one client's")
	}
}

func TestTheRichestPayerLeavesHalfOfTheOpenings(t *testing.T) {
	r := scarceWithALine(t, 1000, 10)
	r.hand(1001, run(-2, 0, 5000)...)
	for now := chain.Time(2000); now < 10_000; now += 1000 {
		cut := r.openAt(now)
		all := len(cut)
		if poor := len(slices.DeleteFunc(cut, func(p chain.Payment) bool { return p.From == key(-2) })); poor < all/2 {
			t.Fatalf("%d of %d openings went by age", poor, all)
		}
	}
}

// Otherwise one sum could be moved into each waiting account in turn, and count for all the time that it had waited.
func TestMoneyThatComesDuringTheWaitBuysNoOpening(t *testing.T) {
	r, last := scarceWithALine(t, 1000, 10), pay(-2, 0)
	r.balances[last.From] = 10
	r.hand(1001, last)
	r.openAt(2000)
	r.balances[last.From] = plenty
	for now := chain.Time(3000); now < 6000; now += 1000 {
		if slices.Contains(r.openAt(now), last) {
			t.Fatal("it passed the line")
		}
	}
}
