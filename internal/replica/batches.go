package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/proposals"
)

// expectBatch follows the keeping of a proposal.
func (r *Replica) expectBatch(p *proposals.Proposal, parent chain.BatchRef) bool {
	if p.Proposer != r.basis.Self {
		r.net.Peer(p.Proposer).NoteSigned(p.Vote)
	}
	fresh := r.spread.Receiver.Expect(p.Signed, p.Proposer, parent)
	if fresh {
		r.basis.Chain.Note(*p.Signed.Batch)
	}
	return fresh
}

func (r *Replica) markStored(whole *chain.Batch) {
	if r.basis.Chain.Add(whole.Header) {
		r.basis.Chain.Measure(whole.Header.ID(), len(whole.Attached))
		r.basis.Log.Debug("batch stored", "seq", whole.Header.Seq)
		r.Upkeep.Wrote(whole.Size())
		r.cfg.Observer.Stored(whole)
		r.cfg.Pool.NoteStored(whole)
		r.server.Stored(whole)
		r.Tree.Pushes.Push(whole)
	}
}

func (r *Replica) markInvalid(ref chain.BatchRef, cause error) {
	r.basis.Log.Warn("a batch is invalid", "batch", ref.ID, "seq", ref.Seq, "cause", cause)
	r.basis.Chain.Refuse(ref.ID)
	r.Mandates.NoteInvalid(ref, cause)
	r.batchesChanged()
}

// batchesChanged says that a batch has been found invalid, or is no longer held to be.
func (r *Replica) batchesChanged() {
	r.catchUp.Retrace()
	r.Orphans.CarryChanged()
	r.basis.Clock.WakeAt(r.basis.Now())
}
