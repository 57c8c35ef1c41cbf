package vote_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestANodeBelievesOnlyAnAccusationThatProvesItsOwnDoubleSigning(t *testing.T) {
	c := replicatest.Running(t)
	n, accuser := c.Nodes[0], c.Nodes[1].ID
	vote := func(key int, height chain.Height, value byte) chain.Vote {
		ballot := chain.Ballot{Position: chain.Position{Height: height, Step: chain.Prevote}, Value: chain.Hash{value}}
		return chain.Vote{Ballot: ballot, Signature: c.Key(key).Sign(ballot.Digest(c.ID))}
	}
	for _, step := range []struct {
		name  string
		told  wire.Accusation
		cases uint64
	}{
		{"one vote twice", wire.Accusation{Validator: n.ID, First: vote(0, 1, 1), Second: vote(0, 1, 1)}, 0},
		{"two heights", wire.Accusation{Validator: n.ID, First: vote(0, 1, 1), Second: vote(0, 2, 2)}, 0},
		{"a forgery", wire.Accusation{Validator: n.ID, First: vote(0, 1, 1), Second: vote(1, 1, 2)}, 0},
		{"another's name", wire.Accusation{Validator: accuser, First: vote(0, 1, 1), Second: vote(0, 1, 2)}, 0},
		{"a proof", wire.Accusation{Validator: n.ID, First: vote(0, 1, 1), Second: vote(0, 1, 2)}, 1},
		{"the same again", wire.Accusation{Validator: n.ID, First: vote(0, 1, 1), Second: vote(0, 1, 2)}, 1},
		{"a later one", wire.Accusation{Validator: n.ID, First: vote(0, 2, 1), Second: vote(0, 2, 2)}, 2},
	} {
		n.Receive(accuser, wire.About(&step.told))
		if n.Vote.Equivocations != step.cases {
			t.Fatalf("after %s it has %d cases", step.name, n.Vote.Equivocations)
		}
		c.Wait(2 * time.Second) // a forger is barred for a while
	}
}
