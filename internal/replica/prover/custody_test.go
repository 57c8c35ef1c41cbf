package prover_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/replica/prover"
	"harbor.example/kestrel/keys"
)

func TestRunIsCutWhereCustodyEnds(t *testing.T) {
	c := anchortest.New(4, 4, time.Minute)
	log := anchor.NewLog(c.Genesis)
	var run []chain.Certificate
	for i, seq := range []uint64{0, 5, 5, 9, 9} {
		run = append(run, chain.Certificate{Header: chain.Header{Fork: 1, Height: chain.Height(i + 1), Tip: chain.BatchRef{Seq: seq}, Carrying: true}})
	}
	first, second := c.Custodians(log, run[1].Header), c.Custodians(log, run[3].Header)
	forged := second[2]
	forged.Signature = second[3].Signature
	for name, want := range map[string]struct {
		heard  []anchor.Custodian
		blocks int
	}{
		"nobody":               {nil, 1},
		"half at each":         {[]anchor.Custodian{second[0], second[1], first[2], first[3]}, 3},
		"a quorum":             {second[:3], 5},
		"a quorum with a liar": {[]anchor.Custodian{second[0], second[1], forged, first[3]}, 3},
	} {
		words := prover.Words{ChainID: c.ID, Verifier: keys.Verifier{}, SetAt: log.SetAt, Heard: want.heard}
		cut, custodians := words.Provable(chain.Header{}, run)
		if len(cut) != want.blocks || (len(custodians) >= 3) != (want.blocks > 1) {
			t.Errorf("%s: got %d blocks and %d custodians, want %d blocks", name, len(cut), len(custodians), want.blocks)
		}
	}
}
