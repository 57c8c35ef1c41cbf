package replica

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/consensus"
)

// maxClockLead is how far ahead of a voter's clock a batch may be dated.
const maxClockLead = 10 * time.Second

// judge answers the consensus machine's questions about blocks.
type judge struct {
	r *Replica
	h *height
}

func (j judge) Proposed(round chain.Round) (chain.Hash, bool) {
	if o := j.r.offerAt(round); o != nil {
		return o.hash, true
	}
	return chain.Hash{}, false
}

func (j judge) ProposerPresence(round chain.Round) consensus.Presence {
	proposer := j.r.proposerOf(round)
	presence := j.r.presence(proposer)
	if presence == consensus.Up && j.r.receiver.Streaming(proposer) {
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
	if block.Tip == r.head.Tip {
		return consensus.Accept // needs only headers, so cold nodes can vote
	}
	b := r.batches[block.Tip.ID]
	if b != nil && (b.state == invalid || b.header.Seq != block.Tip.Seq || (!block.Carrying && b.header.Parent != r.head.Tip.ID)) {
		return consensus.Refuse
	}
	if b == nil || b.state != stored {
		j.h.wanted = block.Tip
		return r.progressOf(b)
	}
	if _, found := r.between(r.head.Tip, block.Tip); found != linked {
		return consensus.Refuse
	}
	return consensus.Accept
}

func (j judge) Welcome(round chain.Round) consensus.Verdict {
	r, o := j.r, j.r.offerAt(round)
	if o.review != consensus.Accept {
		return o.review
	}
	block := o.proposal.Header
	if !r.gate.Allows(r.gateView(), block, round) {
		return consensus.Refuse
	}
	if block.Tip == r.head.Tip {
		return consensus.Accept
	}
	if verdict := r.judgeOrphans(block, round); verdict != consensus.Accept {
		return verdict
	}
	b := r.batches[block.Tip.ID]
	if b == nil {
		return consensus.Refuse
	}
	// Times never decrease, so the tip speaks for every batch that the block adds.
	if tip := r.batches[r.head.Tip.ID]; b.header.Time > r.now.Add(maxClockLead) && (tip == nil || b.header.Time > tip.header.Time) {
		return consensus.Refuse
	}
	return consensus.Accept
}

// progressOf says how far this node is from having checked a batch. Checking earns a long wait, so
// it needs the cores to be at work: on the batch or its parent, with nothing else left to fetch.
func (r *Replica) progressOf(b *batch) consensus.Verdict {
	here := func(b *batch) bool {
		return b != nil && b.state != invalid && (b.state != missing || r.receiver.Assembled(b.header.Ref()))
	}
	follows := func(b *batch) bool { return b != nil && r.holds(b.header.ParentRef()) }
	if b == nil || r.catchUp.Paused() || r.room.status.Full {
		return consensus.Undecided
	}
	ref, parent := b.header.Ref(), r.batches[b.header.Parent]
	next, _ := r.catchUp.Next()
	switch {
	case here(b) && (follows(b) || (here(parent) && follows(parent))):
		return consensus.Checking
	case r.receiver.Arriving(ref) || r.catchUp.Pulling(ref, r.proposerOf(r.height.round())):
		return consensus.Arriving // a proposer's word alone buys no time
	case (here(b) && follows(parent)) || here(r.batches[next.ID]): // it is working its way up to the batch
		return consensus.Arriving
	}
	return consensus.Undecided
}
