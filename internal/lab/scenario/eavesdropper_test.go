package scenario

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/mesh"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/keys"
)

func TestEverySignatureIsPutDownToItsSigner(t *testing.T) {
	genesis, private := &chain.Genesis{MaxValidators: 3}, map[chain.Key]*keys.Private{}
	for range 3 {
		key := keys.Generate()
		private[key.Public()] = key
		genesis.Validators = append(genesis.Validators, chain.Validator{Key: key.Public(), Stake: 1})
	}
	chainID, rota := genesis.ChainID(), anchor.NewLog(genesis).Rota(0, 0, 1)
	propose := func(parent byte) *wire.Message {
		p := &wire.Proposal{Header: chain.Header{Height: 1, Parent: chain.Hash{parent}}}
		p.Signature = private[rota[0]].Sign(p.Vote().Digest(chainID))
		return &wire.Message{Proposal: p}
	}
	vote := chain.Vote{Ballot: chain.Ballot{Position: chain.Position{Height: 1, Step: chain.Prevote}}}
	vote.Signature = private[rota[1]].Sign(vote.Digest(chainID))

	w := &eavesdropper{repeated: map[chain.Key]chain.Signature{}}
	for _, event := range []mesh.Event{
		{Peer: rota[0], Message: propose(1)},
		{Peer: rota[1], Message: propose(1)},
		// The proposer showed this one only to a peer, which passed it on.
		{Peer: rota[2], Message: propose(2)},
		{Peer: rota[1], Message: &wire.Message{Votes: []chain.Vote{vote}, Status: &wire.Status{Height: 7}}},
	} {
		event.Kind = mesh.Received
		w.record(event)
	}
	votes := signedVotes(w.seen(), anchor.NewLog(genesis))
	if len(votes) != 3 || votes[0].Link == votes[1].Link || w.top().Height != 7 {
		t.Fatalf("got %+v at %v", votes, w.top())
	}
	for _, v := range votes {
		if !(keys.Verifier{}).Verify(v.Vote.Claim(chainID, v.Signer)) {
			t.Errorf("%s did not sign %v", v.Signer, v.Vote.Position)
		}
	}
}
