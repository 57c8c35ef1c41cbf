package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/reset"
)

// judge answers the consensus machine's questions about blocks.
type judge struct {
	r *Replica
	h *height
}

func (j judge) Proposed(round chain.Round) (chain.Hash, bool) {
	if prop := j.r.proposalAt(round); prop != nil {
		return prop.hash, true
	}
	return chain.Hash{}, false
}

func (j judge) ProposerPresence(round chain.Round) consensus.Presence {
	proposer := j.r.proposerOf(round)
	presence := j.r.proposerPresence(proposer)
	if presence == consensus.Up && j.r.spread.Receiver.Streaming(proposer) {
		return consensus.Streaming
	}
	return presence
}

func (j judge) Valid(hash chain.Hash) consensus.Verdict {
	r := j.r
	block, ok := j.h.candidates[hash]
	if !ok {
		return consensus.Undecided
	}
	if block.Tip == r.chain.Head().Tip {
		return consensus.Accept // needs only headers, so cold nodes can vote
	}
	b := r.chain.Batch(block.Tip.ID)
	if b.Known() && (b.Stage == chainstate.Invalid || b.Header.Seq != block.Tip.Seq || (!block.Carrying && b.Header.Parent != r.chain.Head().Tip.ID)) {
		return consensus.Refuse
	}
	held := b.OnDisk()
	if block.Carrying {
		held = r.chain.Holds(block.Tip) // a loan may stand in for the orphans, but never for a fresh batch
	}
	if !held {
		j.h.wanted = block.Tip
		return r.progressOf(b, block.Carrying || r.hasQuorum(block.Tip))
	}
	if _, found := r.chain.Between(r.chain.Head().Tip, block.Tip); found != chainstate.Linked {
		return consensus.Refuse
	}
	return consensus.Accept
}

func (j judge) Welcome(round chain.Round) consensus.Verdict {
	r, prop := j.r, j.r.proposalAt(round)
	if prop.review != consensus.Accept {
		return prop.review
	}
	block := prop.signed.Header
	if !r.gate.Allows(r.gateView(), block, round) {
		return consensus.Refuse
	}
	if block.Tip == r.chain.Head().Tip {
		return consensus.Accept
	}
	if verdict := r.judgeOrphans(block, round); verdict != consensus.Accept {
		return verdict
	}
	b := r.chain.Batch(block.Tip.ID)
	if !b.Known() {
		return consensus.Refuse
	}
	// Times never decrease, so the tip speaks for every batch that the block adds.
	if tip := r.chain.Batch(r.chain.Head().Tip.ID); b.Header.Time > r.now.Add(reset.MaxClockLead) && (!tip.Known() || b.Header.Time > tip.Header.Time) {
		return consensus.Refuse
	}
	return consensus.Accept
}

// progressOf says how far this node is from having checked a batch. Checking earns a long wait, so
// it needs the cores to be at work: on the batch or its parent, with nothing else left to fetch.
// Unless a quorum has vouched for the batch, only its last lot earns that wait. An honest proposer has
// done the same work before it proposes, while a hostile one could pile up any amount for nothing.
func (r *Replica) progressOf(b chainstate.Batch, vouched bool) consensus.Verdict {
	here := func(b chainstate.Batch) bool {
		return b.InHand() || (b.Stage == chainstate.Missing && r.spread.Receiver.Assembled(b.Header.Ref()))
	}
	follows := func(b chainstate.Batch) bool { return b.Known() && r.chain.Holds(b.Header.ParentRef()) }
	if !b.Known() || r.catchUp.Paused() || r.room.status.Full {
		return consensus.Undecided
	}
	ref, parent := b.Header.Ref(), r.chain.Batch(b.Header.Parent)
	next, _ := r.catchUp.Next()
	switch {
	case here(b) && follows(b) && !vouched && !r.nearlyChecked(b):
		return consensus.Arriving
	case here(b) && (follows(b) || (here(parent) && follows(parent))):
		return consensus.Checking
	case r.spread.Receiver.Arriving(ref) || r.catchUp.Pulling(ref, r.proposerOf(r.height.round())):
		return consensus.Arriving // a proposer's word alone buys no time
	case r.height.round() > 0 && follows(b):
		return consensus.Arriving // the proposal came after a wait for locks, and the batch may have several hops to go
	case (here(b) && follows(parent)) || here(r.chain.Batch(next.ID)): // it is working its way up to the batch
		return consensus.Arriving
	}
	return consensus.Undecided
}
