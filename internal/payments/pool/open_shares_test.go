package pool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
)

// One client has used up the burst of new accounts, and pays a new one from each of those that it opened.
func TestOpenManyAccountsHoldUpOthersNewAccounts(t *testing.T) {
	const accounts, tolerable = 20_000, time.Minute
	r, honest := newRig(t, roomy), pay(-2, 0)
	r.closed[key(-1)] = true
	r.Prune(0, 0)
	r.opened += openingBurst + 1000
	r.Prune(1000, 1000)
	for sender := range accounts {
		r.hand(1000, pay(sender, 0))
	}
	r.hand(1001, honest)
	wrong := fmt.Errorf("a payment to a new account has waited %s behind one client's", tolerable)
	for now := chain.Time(2000); now.Sub(2000) < tolerable; now += 1000 {
		cut := r.cut(now, roomy)
		if len(cut) == 0 {
			t.Fatal("the line does not move")
		}
		if slices.Contains(cut, honest) {
			wrong = nil
		}
		r.opened += len(cut)
		r.block(now, cut...)
	}
	openbug.Expect(t, wrong)
}

// Payments wait 30 s at honest owners. This one's first owner keeps it back, and the second would spread it.
func TestOpenAHostileOwnerTriplesTheWaitInOverload(t *testing.T) {
	const usual, longest = 30 * time.Second, 2*longestWait + Patience
	r, began := overloaded(t)
	r.submit(began, pay(1, 0))
	now := began
	for ; len(r.handOver(now, true)[1]) == 0; now += 1000 {
		if r.block(now + 1000); now.Sub(began) > longest {
			t.Fatalf("it is still with its first owner after %s", longest)
		}
	}
	var wrong error
	if lost := now.Sub(began); lost > usual {
		wrong = fmt.Errorf("it joins the second owner's line after %s, when the usual wait is %s", lost, usual)
	}
	openbug.Expect(t, wrong)
}
