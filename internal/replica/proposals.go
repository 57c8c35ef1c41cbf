package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/proposals"
)

func (r *Replica) openProposals() {
	r.proposals = proposals.New(proposals.Config{
		ChainID: r.chainID, Self: r.self, Verifier: r.cfg.Verifier, Log: r.cfg.Log,
		CheckNext: r.checkNext, WantsOrphan: r.wantsProposedOrphan, Orphan: r.learnProposedOrphan, Verify: clerk{r}.Verify, Complain: clerk{r}.Complain,
		View: func() proposals.View {
			return proposals.View{Fork: r.fork, Head: r.chain.Head(), Round: r.height.round(), Evidence: r.height.evidence}
		},
		Proposer: r.proposerAfter,
		Expect: func(p *proposals.Proposal, parent chain.BatchRef) bool {
			if p.Proposer != r.self {
				r.net.Peer(p.Proposer).NoteSigned(p.Vote)
			}
			fresh := r.spread.Receiver.Expect(p.Signed, p.Proposer, parent)
			if fresh {
				r.chain.Note(*p.Signed.Batch)
			}
			return fresh
		},
	})
}

func (r *Replica) proposerAfter(parent chain.Header, round chain.Round) (proposer proposals.Proposer, known bool) {
	if r.anchor.Len() == 0 {
		return proposer, false // the turns are drawn from the anchor's log
	}
	rota, sure := r.turnsAt(r.height.number)
	if parent.Height >= r.height.number {
		rota, sure = r.anchor.Turns(parent, parent.Height+1, r.headerAt)
	}
	return proposals.Proposer{Key: rota.Proposer(round), Guessed: !sure}, true
}

func (r *Replica) proposalAt(round chain.Round) *proposals.Proposal {
	return r.proposals.At(chain.Position{Fork: r.fork, Height: r.height.number, Round: round, Step: chain.Propose})
}

func (r *Replica) onProposal(p *peer, m wire.Round) {
	kept, err := r.proposals.Hear(p.Key, m.Proposal)
	var toAll *wire.Message
	if kept != nil && m.Shard != nil {
		toAll, err = r.spread.Receiver.OnShard(p.Key, kept.Vote.Position, m.Share)
	}
	r.net.Shun(p, &r.forgedBulk, err)
	r.sendToAll(toAll)
}

func (r *Replica) dropOldProposals() {
	r.proposals.DropOld()
	r.spread.Receiver.Retain(func(at chain.Position) bool { return r.proposals.At(at) != nil })
}
