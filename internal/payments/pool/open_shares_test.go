package pool

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
)

// Each of the client's accounts has as much as the honest payer, so they look just like 20,000 others who came first.
func TestOpenManyAccountsHoldUpOthersNewAccounts(t *testing.T) {
	r := scarceWithALine(t, 20_000, plenty)
	var wrong error
	if !r.opensWithin(time.Minute, pay(-2, 0)) {
		wrong = errors.New("a payment to a new account has waited a minute behind one client's")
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
