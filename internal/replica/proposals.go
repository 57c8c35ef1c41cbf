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

// A proposal is a signed one for this height or the next, with what this node has made of it.
type proposal struct {
	signed   *wire.Proposal
	vote     chain.Vote
	proposer chain.Key
	hash     chain.Hash
	// review is whether the block can follow the head, with sound evidence.
	review    consensus.Verdict
	reviewing bool
	// fresh says that it brings a new batch.
	fresh bool
}

func (r *Replica) proposalAt(round chain.Round) *proposal {
	return r.proposals[chain.Position{Fork: r.fork, Height: r.height.number, Round: round, Step: chain.Propose}]
}

func (r *Replica) onProposal(p *peer, m *wire.Message) {
	vote := m.Proposal.Vote()
	prop := r.proposals[vote.Position]
	if prop == nil {
		proposer, expected := r.expectedProposer(m.Proposal)
		// An honest relay may pass on one that follows a block which has since lost, and whose proposer was another.
		if header, head := &m.Proposal.Header, r.chain.Head(); !expected || (header.Height == r.height.number && header.Parent != head.Hash() && p.Key != proposer) {
			return
		}
		if !r.cfg.Verifier.Verify(vote.Claim(r.chainID, proposer)) {
			r.net.Shun(p, &r.forgedBulk, fmt.Errorf("proposal at %s is not signed by its proposer", vote.Position))
			return
		}
		prop = r.keepProposal(m.Proposal, proposer)
	}
	if prop.vote.Value != vote.Value {
		r.height.evidence.Accuse(p.Key, prop.proposer, prop.vote, vote)
	} else if m.Shard != nil {
		toAll, err := r.spread.Receiver.OnShard(p.Key, vote.Position, m)
		r.net.Shun(p, &r.forgedBulk, err)
		r.sendToAll(toAll)
	}
}

// expectedProposer returns who may make a proposal, if it is near enough to keep.
func (r *Replica) expectedProposer(p *wire.Proposal) (chain.Key, bool) {
	h, header := r.height, &p.Header
	switch {
	case header.Fork != r.fork || r.anchor.Len() == 0: // the turns are drawn from the anchor's log
	case header.Height == h.number && h.machine != nil && p.Round <= h.round()+roundsAhead:
		return r.proposerOf(p.Round), true
	case header.Height == h.number+1 && p.Round <= roundsAhead:
		if parent, ok := h.evidence.Candidate(header.Parent); ok {
			return r.anchor.Rota(r.fork, parent.Cursor, header.Height).Proposer(p.Round), true
		}
	}
	return chain.Key{}, false
}

func (r *Replica) keepProposal(p *wire.Proposal, proposer chain.Key) *proposal {
	prop := &proposal{signed: p, vote: p.Vote(), proposer: proposer, hash: p.Header.Hash()}
	r.proposals[prop.vote.Position] = prop
	r.cfg.Log.Debug("proposal", "at", prop.vote.Position, "mine", proposer == r.self, "bytes", p.Shards.Size)
	if proposer != r.self {
		r.net.Peer(proposer).NoteSigned(prop.vote)
	}
	parent := r.chain.Head()
	if p.Header.Height > r.height.number {
		parent, _ = r.height.evidence.Candidate(p.Header.Parent)
	}
	prop.fresh = r.spread.Receiver.Expect(p, proposer, parent.Tip)
	if prop.fresh {
		r.chain.Note(*p.Batch)
	}
	if p.Header.Height == r.height.number && r.checkNext(p.Header) == nil {
		r.height.evidence.AddCandidate(p.Header)
	}
	return prop
}

// dropOldProposals keeps the head's own proposal, since its shards may still be arriving.
func (r *Replica) dropOldProposals() {
	h, head := r.height, r.chain.Head()
	for at, prop := range r.proposals {
		header := &prop.signed.Header
		current := at.Height == h.number && header.Parent == head.Hash() && at.Round+roundsAhead >= h.round()
		if at.Fork == r.fork && (current || at.Height > h.number || *header == head) {
			continue
		}
		delete(r.proposals, at)
	}
	r.spread.Receiver.Retain(func(at chain.Position) bool { return r.proposals[at] != nil })
}

// reviewProposal decides whether this round's proposal is well formed, and takes in its evidence.
func (r *Replica) reviewProposal() {
	h := r.height
	prop := r.proposalAt(h.round())
	if prop == nil || prop.review != consensus.Undecided || prop.reviewing {
		return
	}
	p := prop.signed
	err := r.checkNext(p.Header)
	if errors.Is(err, anchor.ErrUnseen) {
		return // the registrations are on their way, and are no reason to refuse
	}
	if err != nil {
		r.net.Complain(r.net.Peer(prop.proposer), err)
		prop.review = consensus.Refuse
		return
	}
	h.evidence.AddCandidate(p.Header)
	evidence := p.Evidence
	isValid := evidence != nil && evidence.Step == chain.Prevote && evidence.Header == p.Header
	if !isValid && (evidence == nil || !r.isNewOrphan(evidence)) {
		prop.review = consensus.Accept
		return
	}
	prop.reviewing = true
	r.verifyCertificates(r.net.Peer(prop.proposer), []chain.Certificate{*evidence}, func(good []chain.Certificate) {
		prop.review = consensus.Accept
		switch {
		case len(good) == 0 || r.height != h:
		case isValid:
			h.evidence.Learn(evidence)
		default:
			r.learnOrphan(evidence)
		}
	})
}
