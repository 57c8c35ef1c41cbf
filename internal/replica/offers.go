package replica

import (
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
)

// roundsAhead bounds the proposals kept for rounds that have not begun here.
const roundsAhead = 3

// An offer is a signed proposal for this height or the next.
type offer struct {
	proposal *wire.Proposal
	vote     chain.Vote
	proposer chain.Key
	hash     chain.Hash
	// review is whether the block can follow the head, with sound evidence.
	review    consensus.Verdict
	reviewing bool
	// batch is the fresh batch, if any, and join rebuilds what its shards held.
	batch  *batch
	shards assembly
	join   func() ([]byte, error)
	// came is when the proposal did, and partHeard when a shard of one of its unfinished parts last did.
	came, partHeard chain.Time
}

func (r *Replica) offered(b *batch) bool {
	for _, o := range r.offers {
		if o.batch == b {
			return true
		}
	}
	return false
}

// silentAt is when an offer's shards count as having stopped. Those of an indirect proposer may never begin.
func (r *Replica) silentAt(o *offer) chain.Time {
	heard := max(o.shards.heard, o.partHeard)
	if !r.peer(o.proposer).indirect {
		heard = max(heard, o.came)
	}
	return heard.Add(r.paced(shardSilence, silencePerPeer))
}

// arriving reports that shards of this round's fresh batch are still coming.
func (r *Replica) arriving(b *batch) bool {
	o := r.offerAt(r.height.round())
	return b != nil && o != nil && o.batch == b && !r.reached(r.silentAt(o))
}

// awaitsShards reports that it is too soon to pull a batch. Shards put that off only up to a fixed
// bound, and only for the batch being voted on: one that a quorum has certified can be had from others.
func (r *Replica) awaitsShards(b *batch) bool {
	if b.partsHere {
		return true
	}
	if b.header.Ref() == r.head.Tip {
		// The slowest third are often a moment behind the commit, and a pull would double their load.
		for _, o := range r.offers {
			if o.batch == b && o.proposal.Header == r.head && r.now < r.silentAt(o) {
				return r.height.round() == 0 && !r.reached(r.height.roundBegan.Add(inFlightGrace))
			}
		}
		return false
	}
	orphan := r.carrying() && b.header.Seq <= r.carryGoal().Seq
	return !orphan && r.arriving(b) && !r.reached(r.offerAt(r.height.round()).came.Add(shardPatience))
}

func (r *Replica) offerAt(round chain.Round) *offer {
	return r.offers[chain.Position{Fork: r.fork, Height: r.height.number, Round: round, Step: chain.Propose}]
}

func (r *Replica) offerOf(p *wire.Proposal) *offer {
	if p == nil {
		return nil
	}
	return r.offers[p.Vote().Position]
}

func (r *Replica) onProposal(p *peer, m *wire.Message) {
	vote := m.Proposal.Vote()
	o := r.offers[vote.Position]
	if o == nil {
		proposer, expected := r.expectedProposer(m.Proposal)
		if !expected {
			return
		}
		if !r.cfg.Verifier.Verify(vote.Claim(r.chainID, proposer)) {
			r.complain(p, fmt.Errorf("proposal at %s is not signed by its proposer", vote.Position))
			return
		}
		o = r.keepOffer(m.Proposal, proposer)
	}
	if o.vote.Value != vote.Value {
		r.accuse(p, o.proposer, o.vote, vote)
	} else if m.Shard != nil && o.batch != nil {
		r.onShard(p, o, m)
	}
}

func (r *Replica) onShard(p *peer, o *offer, m *wire.Message) {
	o.shards.done = o.shards.done || o.batch.state >= checked
	if join := r.collect(p, &o.shards, m); join != nil {
		o.join, r.packed = join, append(r.packed, o)
	}
}

// expectedProposer returns who may make a proposal, if it is near enough to keep.
func (r *Replica) expectedProposer(p *wire.Proposal) (chain.Key, bool) {
	h, header := r.height, &p.Header
	switch {
	case header.Fork != r.fork:
	case header.Height == h.number && h.machine != nil && p.Round <= h.round()+roundsAhead:
		return r.proposerOf(p.Round), true
	case header.Height == h.number+1 && p.Round <= roundsAhead:
		if parent, ok := h.candidates[header.Parent]; ok {
			return r.anchor.Rota(r.fork, parent.Cursor, header.Height).Proposer(p.Round), true
		}
	}
	return chain.Key{}, false
}

func (r *Replica) keepOffer(p *wire.Proposal, proposer chain.Key) *offer {
	o := &offer{proposal: p, vote: p.Vote(), proposer: proposer, hash: p.Header.Hash(), came: r.now}
	r.offers[o.vote.Position] = o
	r.cfg.Log.Debug("proposal", "at", o.vote.Position, "mine", proposer == r.self, "bytes", p.Shards.Size)
	if proposer != r.self {
		r.peer(proposer).noteSigned(o.vote)
	}
	parent := r.head
	if p.Header.Height > r.height.number {
		parent = r.height.candidates[p.Header.Parent]
	}
	// A header that is out of place would never be pruned.
	if p.Batch != nil && p.Batch.Ref() == p.Header.Tip && p.Batch.ParentRef() == parent.Tip && int(p.Batch.Count) <= r.cfg.Genesis.MaxBatch &&
		int(p.Shards.Size) <= pack.MaxSize(int(p.Batch.Count)) && len(p.Parts) <= maxParts {
		o.batch, o.shards = r.noteBatch(*p.Batch), assembly{layout: p.Shards, source: proposer, cover: wire.Message{Proposal: p}}
		o.batch.proposed = true
	}
	if p.Header.Height == r.height.number && r.checkNext(p.Header) == nil {
		r.height.candidates[o.hash] = p.Header
	}
	return o
}

// dropOldOffers keeps the head's own proposal, since its shards may still be arriving.
func (r *Replica) dropOldOffers() {
	h := r.height
	for at, o := range r.offers {
		header := &o.proposal.Header
		current := at.Height == h.number && header.Parent == r.head.Hash() && at.Round+roundsAhead >= h.round()
		if at.Fork == r.fork && (current || at.Height > h.number || *header == r.head || r.stillUnpacking(o)) {
			continue
		}
		delete(r.offers, at)
	}
}

// stillUnpacking reports that a block has lately committed while its parts wait to be
// checked here. Pulling the batch instead would make a slow node check it all again.
func (r *Replica) stillUnpacking(o *offer) bool {
	committed := r.blocks[o.vote.Height]
	return committed != nil && committed.header == o.proposal.Header &&
		o.vote.Height+heightsStreamed >= r.head.Height && slices.Contains(r.packed, o)
}

// reviewOffer decides whether this round's proposal is well formed, and takes in its evidence.
func (r *Replica) reviewOffer() {
	h := r.height
	o := r.offerAt(h.round())
	if o == nil || o.review != consensus.Undecided || o.reviewing {
		return
	}
	p := o.proposal
	err := r.checkNext(p.Header)
	if errors.Is(err, anchor.ErrUnseen) {
		return // the registrations are on their way, and are no reason to refuse
	}
	if err != nil {
		r.complain(r.peer(o.proposer), err)
		o.review = consensus.Refuse
		return
	}
	h.candidates[o.hash] = p.Header
	evidence := p.Evidence
	isValid := evidence != nil && evidence.Step == chain.Prevote && evidence.Header == p.Header
	if !isValid && (evidence == nil || !r.isNewOrphan(evidence)) {
		o.review = consensus.Accept
		return
	}
	o.reviewing = true
	sets := []*chain.Set{r.anchor.SetAt(evidence.Header.SetCursor)}
	r.verifyCertificates(r.peer(o.proposer), []chain.Certificate{*evidence}, sets, func(good []chain.Certificate) {
		o.review = consensus.Accept
		switch {
		case len(good) == 0 || r.height != h:
		case isValid:
			r.learnValid(evidence)
		default:
			r.learnOrphan(evidence)
		}
	})
}
