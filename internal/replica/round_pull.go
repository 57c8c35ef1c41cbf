package replica

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
)

// pullRound fetches the proposal or prevote quorum that a peer has acted on.
func (r *Replica) pullRound() {
	h := r.height
	round, rank := h.round(), h.validRank()
	prevote := chain.Position{Fork: r.fork, Height: h.number, Round: round, Step: chain.Prevote}
	lacksProposal := r.offerAt(round) == nil
	want := wire.Want{Kind: wire.WantRound, From: uint64(h.number), Count: uint64(round)}
	r.pull(&h.pullRound, want, inFlightGrace, func(p *peer) bool {
		if p.status.Fork != r.fork || p.status.Height != r.head.Height {
			return false
		}
		if p.status.Valid > rank {
			return true
		}
		return lacksProposal && p.newest != nil && p.newest.Compare(prevote) >= 0 && !p.newest.Value.IsZero() && p.newest.Round == round
	})
}

func (r *Replica) onValid(p *peer, cert *chain.Certificate) {
	h := r.height
	if !p.answered(question{kind: wire.WantRound}) || h.machine == nil || cert.Step != chain.Prevote ||
		cert.Header.Height != h.number || cert.Header.Fork != r.fork || uint64(cert.Round) < h.validRank() {
		return
	}
	if err := r.checkNext(cert.Header); err != nil {
		if !errors.Is(err, anchor.ErrUnseen) {
			r.complain(p, err)
		}
		return
	}
	r.verifyCertificates(p, []chain.Certificate{*cert}, []*chain.Set{h.set}, func(good []chain.Certificate) {
		if len(good) > 0 && r.height == h {
			r.learnValid(&good[0])
		}
	})
}
