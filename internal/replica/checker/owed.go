package checker

import (
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// owed are the final batches that were executed ahead of their signatures' check. It can only expose a lying quorum, so it has the cores last.
type owed struct {
	// batches are in the order of their execution, and left is what remains of the first once it has been read.
	batches []chain.BatchRef
	left    ledger.Signatures
	running bool
}

// Owe takes a final batch that is executed with some signatures unchecked.
func (c *Checker) Owe(ref chain.BatchRef) {
	c.cfg.Log.Debug("signatures put off", "seq", ref.Seq, "behind", c.cfg.Chain.Head().Tip.Seq-ref.Seq)
	if o := &c.owed; !o.running && o.left.Len() == 0 {
		oldest := c.cfg.Chain.Oldest().Tip.Seq
		kept := slices.IndexFunc(o.batches, func(ref chain.BatchRef) bool { return ref.Seq > oldest })
		o.batches = o.batches[max(kept, 0):] // a node that never has the time must not list pruned batches for good
	}
	c.owed.batches = append(c.owed.batches, ref)
}

// Owes reports that CheckOwed would start a job.
func (c *Checker) Owes() bool { return len(c.owed.batches) > 0 && !c.owed.running }

// CheckOwed checks a lot of the signatures that were put off. A forgery stops the node, as it would have at once.
func (c *Checker) CheckOwed() {
	o := &c.owed
	ref, left := o.batches[0], o.left
	o.running = true
	c.cfg.Jobs.Beside(func() func() {
		var err error
		if left.Len() == 0 {
			if whole, unread := c.cfg.Read(ref.ID); unread == nil { // it may have been pruned, and the store itself reports damage
				err = left.AddBatch(c.cfg.ChainID, whole)
			}
		}
		lot, rest := left.Cut(c.cfg.Lot)
		err = errors.Join(err, lot.Check(c.cfg.Verifier))
		return func() {
			o.running, o.left = false, rest
			if err != nil {
				c.cfg.Jobs.Fail(fmt.Errorf("batch %s is anchored but invalid, so a quorum is faulty: %w", ref.ID, err))
			} else if rest.Len() == 0 {
				o.batches, o.left = o.batches[1:], ledger.Signatures{}
				c.cfg.Log.Debug("signatures made up", "seq", ref.Seq, "owed", len(o.batches))
			}
		}
	})
}
