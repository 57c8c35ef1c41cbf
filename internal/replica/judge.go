package replica

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/pace"
	"harbor.example/kestrel/internal/replica/reset/carry"
)

// judge answers the consensus machine's questions about blocks.
type judge struct {
	r *Replica
	h *height
}

func (j judge) Proposed(round chain.Round) (chain.Hash, bool) {
	if prop := j.r.proposalAt(round); prop != nil {
		return prop.Hash, true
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
	block, ok := j.h.evidence.Candidate(hash)
	if !ok {
		return consensus.Undecided
	}
	if block.Tip == r.chain.Head().Tip {
		return consensus.Accept // needs only headers, so cold nodes can vote
	}
	b := r.chain.Batch(block.Tip.ID)
	if !block.Carrying && slices.Contains(r.ledgerChanges.doubted, block.Tip.ID) && r.awaitsConfirmation() {
		return consensus.Undecided // its proposer may have read the anchor's log a moment sooner
	}
	if b.Known() && (b.Stage == chainstate.Invalid || b.Header.Seq != block.Tip.Seq || (!block.Carrying && b.Header.Parent != r.chain.Head().Tip.ID)) {
		return consensus.Refuse
	}
	needsReplay := block.Carrying || !r.chain.Holds(r.chain.Head().Tip) || r.awaitsHistory()
	if valid := j.h.evidence.Valid(); needsReplay && valid != nil && valid.Header == block {
		return consensus.Accept // a quorum has answered for it, and a lock on it must not wait for a replay
	}
	if !block.Carrying && r.awaitsHistory() {
		return consensus.Undecided
	}
	held := b.OnDisk()
	if block.Carrying {
		held = r.chain.Holds(block.Tip) // a loan may stand in for the orphans, but never for a fresh batch
	}
	if !held {
		j.h.wanted = block.Tip
		return r.progressOf(b, block.Carrying || r.height.evidence.Backs(block.Tip))
	}
	if _, found := r.chain.Between(r.chain.Head().Tip, block.Tip); found != chainstate.Linked {
		return consensus.Refuse
	}
	return consensus.Accept
}

func (j judge) Welcome(round chain.Round) consensus.Verdict {
	r, prop := j.r, j.r.proposalAt(round)
	if prop.Review != consensus.Accept {
		return prop.Review
	}
	block := prop.Signed.Header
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
	if !block.Carrying && r.ledgerChanges.tooEarly(&b.Header) {
		return consensus.Undecided
	}
	if verdict := r.judgeMovements(&b.Header); !block.Carrying && verdict != consensus.Accept {
		return verdict
	}
	ahead := b.Header.Time > r.now.Add(carry.MaxClockLead)
	if block.Carrying {
		ahead = r.orphans.Carry.Dates.Ahead(block.Tip)
	}
	// Times never decrease, so the tip speaks for every batch that the block adds.
	if tip := r.chain.Batch(r.chain.Head().Tip.ID); ahead && (!tip.Known() || b.Header.Time > tip.Header.Time) {
		return consensus.Refuse
	}
	return consensus.Accept
}

// progressOf says how far this node is from having checked a batch.
func (r *Replica) progressOf(b chainstate.Batch, vouched bool) consensus.Verdict {
	if !b.Known() || r.catchUp.Paused() || r.upkeep.Disk().Full {
		return consensus.Undecided
	}
	link := func(b chainstate.Batch) pace.Link {
		return pace.Link{
			Here:    b.InHand() || (b.Stage == chainstate.Missing && r.spread.Receiver.Assembled(b.Header.Ref())),
			Follows: b.Known() && r.chain.Holds(b.Header.ParentRef()),
		}
	}
	ref, round := b.Header.Ref(), r.height.round()
	next, _ := r.catchUp.Next()
	return pace.Fetch{
		Tip: link(b), Parent: link(r.chain.Batch(b.Header.Parent)), NextHere: link(r.chain.Batch(next.ID)).Here,
		Vouched: vouched, LaterRound: round > 0,
		NearlyChecked: func() bool { return r.nearlyChecked(b) },
		Arriving:      func() bool { return r.spread.Receiver.Arriving(ref) || r.catchUp.Pulling(ref, r.proposerOf(round)) },
	}.Verdict()
}
