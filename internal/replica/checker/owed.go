package checker

import (
	"cmp"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// owed are the final batches that were executed ahead of their signatures' check. It can only expose a lying quorum, so it has the cores last.
type owed struct {
	// batches are in the chain's order. left is what remains of current, once that has been read.
	batches []chain.BatchRef
	current chain.BatchRef
	left    ledger.Signatures
	running bool
	// awaited is the newest batch that pruning has waited for.
	awaited uint64
}

func (o *owed) add(ref chain.BatchRef) {
	i, _ := slices.BinarySearchFunc(o.batches, ref.Seq+1, func(b chain.BatchRef, seq uint64) int { return cmp.Compare(b.Seq, seq) })
	o.batches = slices.Insert(o.batches, i, ref)
}

// remove moves only the few batches that have come in ahead of ref.
func (o *owed) remove(ref chain.BatchRef) {
	copy(o.batches[1:], o.batches[:slices.Index(o.batches, ref)])
	o.batches = o.batches[1:]
}

func (o *owed) anyThrough(seq uint64) bool { return len(o.batches) > 0 && o.batches[0].Seq <= seq }

// Owe takes a final batch that is executed with some signatures unchecked, as MayOwe has allowed.
func (c *Checker) Owe(ref chain.BatchRef) {
	c.cfg.Log.Debug("signatures put off", "seq", ref.Seq, "behind", c.cfg.Chain.Head().Tip.Seq-ref.Seq)
	c.owed.add(ref)
}

// Owes reports that CheckOwed would start a job.
func (c *Checker) Owes() bool { return len(c.owed.batches) > 0 && !c.owed.running }

// HoldsBack reports that history can't be pruned through a batch yet. The checks that it waits for are then overdue.
func (c *Checker) HoldsBack(seq uint64) bool {
	c.owed.awaited = max(c.owed.awaited, seq)
	return c.owed.anyThrough(seq)
}

// Overdue reports that the next check can't wait for spare time, since a node that never has any must still prune.
func (c *Checker) Overdue() bool {
	return c.owed.anyThrough(max(c.owed.awaited, c.cfg.Chain.Oldest().Tip.Seq))
}

// CheckOwed checks a lot of the signatures that were put off. A forgery stops the node, as it would have at once.
func (c *Checker) CheckOwed() {
	o := &c.owed
	if o.left.Len() == 0 {
		o.current = o.batches[0]
	}
	ref, left := o.current, o.left
	o.running = true
	c.cfg.Jobs.Beside(func() func() {
		var err, unread error
		if left.Len() == 0 {
			var whole *chain.Batch
			if whole, unread = c.cfg.Read(ref.ID); unread == nil { // a full disk may have cost it, and the store itself reports damage
				err = left.AddBatch(c.cfg.ChainID, whole)
			}
		}
		lot, rest := left.Cut(c.cfg.Lot)
		err = errors.Join(err, lot.Check(c.cfg.Verifier))
		return func() {
			o.running, o.left = false, rest
			if err != nil {
				c.stopForGood(ref, err)
			} else if rest.Len() == 0 {
				o.remove(ref)
				c.cfg.Log.Debug("signatures made up", "seq", ref.Seq, "owed", len(o.batches), "unread", unread)
			}
		}
	})
}
