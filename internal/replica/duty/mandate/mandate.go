// Package mandate owns the batches that the anchor's log calls for: changes of the ledger's rules, and the escrow's movements.
// It tells the store which ones are valid, a proposer when one is due, and a voter when a batch comes too early or passes one over.
package mandate

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/jobs"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Store  *store.Store
	Pool   *pool.Pool
	Ledger *headstate.Machine

	// Request is as in replica.Env.
	Request func(anchor.Request)
	// Hurries reports that a replay wants one batch after another.
	Hurries func() bool
	// Pardoned says that some batches are no longer held to be invalid.
	Pardoned func()
}

// Mandates follows the anchor's log.
type Mandates struct {
	Config
	// read is the log's length when it was last followed.
	read    uint64
	changes changes
	escrow  escrow
	supply  supply
	doubts  doubts
}

// Step follows any new entries of the anchor's log.
func (m *Mandates) Step() {
	c := &m.changes
	if m.read == m.Anchor.Len() {
		return
	}
	before := c.enacted
	m.read = m.Anchor.Len()
	c.enacted, c.begun = m.Anchor.Rulebook().LedgerChanges()
	c.overruled = m.Anchor.Rulebook().PassedOver()
	m.doubts.doubted = slices.DeleteFunc(m.doubts.doubted, func(id chain.Hash) bool { return !m.Chain.Batch(id).Known() })
	changed := !slices.Equal(before, c.enacted)
	if changed {
		m.Store.Enact(c.enacted)
	}
	m.Store.RequireStrictBatches(m.Anchor.Allows(release.StrictBatches))
	m.Store.RequireFinalConversions(m.Anchor.Allows(release.FinalConversions))
	switched := m.Store.AllowYielding(m.Anchor.Allows(release.Yielding))
	switched = m.Store.AllowTransactions(m.Anchor.Allows(release.Transactions)) || switched
	switched = m.Store.AllowReturningHolders(m.Anchor.Allows(release.ReturningHolders)) || switched
	if m.Anchor.Allows(release.Replays) {
		switched = m.Store.AllowReplays(m.Anchor.Fork()) || switched
	}
	if m.followEscrow() || changed || switched {
		m.doubts.retries++
		m.Jobs.Run(jobs.Ledger, "let the checks against an older log end", func() error { return nil }, m.retryDoubted)
	}
}
