package replica

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/spread"
)

// ledgerChanges are the changes of the ledger's rules in the anchor's log. A batch of its own makes each.
type ledgerChanges struct {
	// read is the log's length when they were taken from it.
	read uint64
	// The first begun of the enacted may be made now. No restore of the anchor can lose those.
	enacted []chain.LedgerChange
	begun   int
	// doubted are the batches that are invalid only because the log lacks their change or their movements, or an ancestor's.
	doubted []chain.Hash
	// retries counts the calls of retryDoubted that are on their way.
	retries int
}

func (r *Replica) followLedgerChanges() {
	c := &r.ledgerChanges
	r.orphans.Fallback.SetMaxBatch(r.cfg.Pool.Rules().MaxBatch)
	if c.read == r.anchor.Len() {
		return
	}
	before := c.enacted
	c.read = r.anchor.Len()
	c.enacted, c.begun = r.anchor.LedgerChanges()
	c.doubted = slices.DeleteFunc(c.doubted, func(id chain.Hash) bool { return !r.chain.Batch(id).Known() })
	changed := !slices.Equal(before, c.enacted)
	if changed {
		r.cfg.Store.Enact(c.enacted)
	}
	if r.followEscrow() || changed {
		c.retries++
		r.jobs.Run(Ledger, "let the checks against an older log end", func() error { return nil }, r.retryDoubted)
	}
}

// retryDoubted lets a node go on that had only been behind in the log.
func (r *Replica) retryDoubted() {
	r.ledgerChanges.retries--
	if len(r.ledgerChanges.doubted) == 0 {
		return
	}
	for _, id := range r.ledgerChanges.doubted {
		r.chain.Pardon(id)
	}
	r.ledgerChanges.doubted = nil
	r.batchesChanged()
}

// dueChange returns the change that the next batch should make. It goes ahead of all payments, owed ones too, so
// that none pays a fee that has been lowered. The ledger must be at the head.
func (r *Replica) dueChange() (chain.LedgerChange, bool) {
	made, now := r.cfg.Store.HeadBook().Last().Change.Number, r.cfg.Pool.BatchTime(r.now)
	for _, change := range slices.Backward(r.ledgerChanges.enacted[:r.ledgerChanges.begun]) {
		if change.Date <= now {
			return change, change.Number > made
		}
	}
	return chain.LedgerChange{}, false
}

// tooEarly reports that a batch makes a change which has not begun.
func (c *ledgerChanges) tooEarly(batch *chain.BatchHeader) bool {
	return slices.ContainsFunc(c.enacted[c.begun:], batch.Makes)
}

func (c *ledgerChanges) madeBy(batch *chain.BatchHeader) bool {
	return slices.ContainsFunc(c.enacted, batch.Makes)
}

func (r *Replica) proposeChange(change chain.LedgerChange) {
	r.proposeForAnchor("build a change of the rules", func(parent chain.BatchRef) (*chain.Batch, error) { return r.cfg.Store.Amend(parent, change) })
}

// proposeForAnchor proposes a batch that the anchor's log calls for.
func (r *Replica) proposeForAnchor(job string, build func(parent chain.BatchRef) (*chain.Batch, error)) {
	at, parent, planner := turns{r}.Present(), r.chain.Head().Tip, r.planner()
	r.height.proposed = uint64(at.Round) + 1
	var built *chain.Batch
	var plan spread.Plan
	r.jobs.Run(Ledger, job, func() error {
		batch, err := build(parent)
		if err == nil && batch != nil {
			built, plan = batch, planner.Batch(batch)
		}
		return headstate.UnlessSettled(err)
	}, func() { r.endBuild(at, built, plan) })
}
