package replica

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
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
	// batch is the fresh batch, if any.
	batch *batch
}

func (r *Replica) offerAt(round chain.Round) *offer {
	return r.offers[chain.Position{Fork: r.fork, Height: r.height.number, Round: round, Step: chain.Propose}]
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
	} else if m.Shard != nil {
		toAll, err := r.receiver.OnShard(p.Key, vote.Position, m)
		r.complain(p, err)
		r.sendToAll(toAll)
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
	o := &offer{proposal: p, vote: p.Vote(), proposer: proposer, hash: p.Header.Hash()}
	r.offers[o.vote.Position] = o
	r.cfg.Log.Debug("proposal", "at", o.vote.Position, "mine", proposer == r.self, "bytes", p.Shards.Size)
	if proposer != r.self {
		r.peer(proposer).noteSigned(o.vote)
	}
	parent := r.head
	if p.Header.Height > r.height.number {
		parent = r.height.candidates[p.Header.Parent]
	}
	if r.receiver.Expect(p, proposer, parent.Tip) {
		o.batch = r.noteBatch(*p.Batch)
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
		if at.Fork == r.fork && (current || at.Height > h.number || *header == r.head) {
			continue
		}
		delete(r.offers, at)
	}
	r.receiver.Retain(func(at chain.Position) bool { return r.offers[at] != nil })
}

// dropOldParts has nothing left to do after dropOldOffers.
func (r *Replica) dropOldParts() {}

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
