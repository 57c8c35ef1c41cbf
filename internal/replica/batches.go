package replica

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
)

// held returns the highest batch that this node holds on the way to what it expects to commit.
func (r *Replica) held() uint64 {
	tip := r.chain.Head().Tip
	if !r.chain.Holds(tip) {
		next, _ := r.catchUp.Next()
		return max(next.Seq, r.chain.Published().Tip.Seq+1) - 1
	}
	if carried := max(r.carryHeld(), r.orphans.Carry.HeldBelow()); carried > 0 {
		return max(tip.Seq, carried)
	}
	if r.awaitsHistory() {
		return r.chain.Published().Tip.Seq // so that proposers leave the tip alone if they need this vote
	}
	if prop := r.proposalAt(r.height.round()); prop != nil && prop.Fresh && r.chain.Holds(prop.Signed.Header.Tip) {
		return tip.Seq + 1
	}
	if valid := r.height.evidence.Valid(); valid != nil && r.chain.Holds(valid.Header.Tip) {
		return valid.Header.Tip.Seq // it will be proposed again, and others must then find its batch
	}
	return tip.Seq
}

func (r *Replica) markStored(whole *chain.Batch) {
	if r.chain.Add(whole.Header) {
		r.cfg.Log.Debug("batch stored", "seq", whole.Header.Seq)
		r.upkeep.Wrote(len(whole.Body))
		r.cfg.Observer.Stored(whole)
		r.server.Stored(whole)
		r.tree.Push(whole)
		r.expectComparison(whole)
	}
}

func (r *Replica) markInvalid(ref chain.BatchRef, cause error) {
	r.cfg.Log.Warn("a batch is invalid", "batch", ref.ID, "seq", ref.Seq, "cause", cause)
	r.chain.Refuse(ref.ID)
	if errors.Is(cause, store.ErrNotEnacted) {
		r.ledgerChanges.doubted = append(r.ledgerChanges.doubted, ref.ID)
	}
	r.batchesChanged()
}

// batchesChanged says that a batch has been found invalid, or is no longer held to be.
func (r *Replica) batchesChanged() {
	r.catchUp.Retrace()
	r.carryChanged()
	r.clock.WakeAt(r.now)
}
