package store_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// untilLastCall goes on to the last seconds of the payments that were signed at some time with an hour to live.
func (f *newFork) untilLastCall(signed chain.Time) {
	f.Now = signed.Add(chain.MaxExpiry - 25*time.Second)
	f.replay(3)
}

// The stranger's gap is never closed.
func TestAPayerThatCanAffordAnOpeningFeePaysItBeforeItExpires(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	f.amend(func(rules *chain.LedgerRules) { rules.OpeningFee = 50 })
	signed, wage := f.Now, f.payStranger(1, 10, 0)
	f.owe(opened(f.payStranger(0, 5, 2)), paid(wage))
	f.replay(20)
	f.want(waits, wage)
	f.untilLastCall(signed)
	f.want(pays, wage)
}

func TestAPaymentBehindAFunderThatIsStuckEndsBeforeTheNextExpires(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	signed, rent, next := f.Now, f.pay(1, 2, balance+900, 0), f.pay(1, 2, 5, 1)
	f.owe(paid(f.pay(0, 1, 901, 1)), paid(rent), paid(next))
	f.replay(20)
	f.want(waits, rent, next)
	f.untilLastCall(signed)
	f.want(fails, rent)
	f.want(pays, next)
}
