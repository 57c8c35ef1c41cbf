// Package publish tells clients what has become of the chain. It holds a block back until the block and its batches are on disk,
// and a reset until no restore of the anchor can lose it.
package publish

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/duty/orphans"
	"harbor.example/kestrel/internal/replica/duty/permit"
	"harbor.example/kestrel/internal/replica/duty/prove"
	"harbor.example/kestrel/internal/replica/headstate"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Genesis  *chain.Genesis
	Store    *store.Store
	Observer Observer
	CatchUp  *catchup.Machine
	Ledger   *headstate.Machine

	Permit  *permit.Permit
	Orphans *orphans.Orphans
	Prove   *prove.Prover
}

// A Publisher moves the published block.
type Publisher struct {
	Config
	// Blocks and Payments count what has been announced since the node started.
	Blocks, Payments uint64

	untold []Reset
}

// Step announces each committed block once it and its batches are on disk.
func (p *Publisher) Step() {
	p.tellResets()
	for !p.CatchUp.Installing() && p.Chain.Published().Height < p.Chain.Head().Height && p.publishNext() {
	}
}

func (p *Publisher) publishNext() bool {
	added, ok, err := p.Chain.PublishNext()
	// Until the block is anchored a reset may discard it, and this node may be in the set that replaces a hostile one.
	if err != nil && p.Chain.Published().Height < p.Anchor.Checkpoint().Height {
		p.Jobs.Fail(err)
	}
	if !ok {
		return false
	}
	p.Blocks++
	for _, batch := range added {
		p.Payments += uint64(batch.Count)
	}
	p.Prove.Published(p.Chain.Published(), len(added))
	p.Observer.Committed(p.Chain.Published(), added)
	return true
}

// Rebase starts history at an anchored block whose state the store holds.
func (p *Publisher) Rebase(base chain.Header) {
	if tip, ok := p.Store.BatchHeader(base.Tip.ID); ok {
		p.Chain.Store(tip)
	}
	p.Chain.Rebase(base)
	p.Ledger.Found(p.Store.Base().Tip.Seq)
	p.CatchUp.Retrace()
	p.Orphans.CarryChanged()
	p.tellResets()
	p.Observer.Rebased(base)
}

// AnnounceHistory tells the observer of the anchored blocks that are still
// kept, and of the batches that abandoned forks had committed.
func (p *Publisher) AnnounceHistory() {
	base := p.Store.Base()
	history := chainstate.History{State: p.Chain, Genesis: p.Genesis.Header(), HasBody: p.Store.HasBody}
	oldest := history.Start(base)
	for block, added := range history.Earlier(oldest) {
		p.Observer.Kept(block, added)
	}
	p.Rebase(oldest)
	for p.Chain.Published().Height < base.Height && p.publishNext() {
	}
	if oldest != base {
		p.Chain.Finalize(base)
		p.Observer.Finalized(base)
	}
	if p.Chain.Head().Fork < p.Fork() {
		p.Hold(Reset{Old: p.Fork() - 1, Fork: p.Fork(), Cut: p.Chain.Head(), atStart: true}) // no block of the new fork will say so yet
	}
	p.Blocks, p.Payments = 0, 0
	p.Observer.Orphaned(history.Orphaned(p.Orphans.Book.Tips(chain.Precommit)))
}
