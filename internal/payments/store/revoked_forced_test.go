package store_test

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
)

// The forced withdrawal had opened their exit, and lapses on the new fork. The other payer has just what it had paid.
func TestARevokedForcedWithdrawalStrandsNoOtherToItsAddress(t *testing.T) {
	t.Parallel()
	story := func(forcedOn chain.Fork) error {
		f, old, outside := startFork(t), startFork(t), chain.Key{7}
		for _, fork := range []*newFork{f, old} {
			fork.amend(func(rules *chain.LedgerRules) { rules.OpeningFee = 3 })
		}
		if !old.forceOut(0, outside, 10) || f.forceOut(forcedOn, outside, 10) != (forcedOn == 0) {
			t.Fatal("the forced withdrawal should pay on its own fork, and only there")
		}
		all := f.payer(1).Pay("all", f.Now.Seconds(), tx.Transfer{To: chain.ExitOf(outside), Amount: balance - 4}).Handle()
		f.oweAsCommitted(old.Chain, all)
		return f.leavesOut(all)
	}
	must.Pass(t, story(0))
	must.Pass(t, story(1))
}
