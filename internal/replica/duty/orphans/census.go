package orphans

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/replica/reset/replay"
)

// WantsCensus reports that one must come before this fork's first deposit or change of the rules. Either can let an account
// open without the fee that a revoked payment had paid for it, and the ledger must then tell that account from an old one.
func (o *Orphans) WantsCensus() bool {
	if o.Fork() == 0 || !o.Anchor.Allows(release.Replays) || o.Book.Expired(o.Fork()-1) || o.Store.FinalCounted() >= o.Fork() {
		return false
	}
	return o.Store.FinalBook().First.OpeningFee > 0 || slices.ContainsFunc(o.Store.Enacted(), func(c chain.LedgerChange) bool { return c.Rules.OpeningFee > 0 })
}

// LacksCensus reports that one is wanted, and has not been taken. The ledger must be at the head.
func (o *Orphans) LacksCensus() bool { return o.WantsCensus() && o.Store.HeadCounted() < o.Fork() }

// Census returns the try that takes it.
func (o *Orphans) Census() []replay.Try {
	return []replay.Try{{Instalment: chain.Instalment{Fork: o.Fork() - 1}, Anyway: true}}
}
