package signer

import (
	"errors"
	"testing"

	"harbor.example/kestrel/internal/lab/openbug"
)

// Peers keep the old node's links unless the new one says that it displaces another.
func TestOpenANewSignersNewNodeDisplacesNoOldOne(t *testing.T) {
	displaces := func(replacesSigner bool) bool {
		p := newPair(0, 2)
		if !p.start(p.nodes[0]) {
			t.Fatal("the first node got no lease")
		}
		if replacesSigner {
			p.signer = newMachine()
		}
		if p.now = p.now.Add(lapseAfter); !p.start(p.nodes[1]) {
			t.Fatal("the second node got no lease")
		}
		return p.nodes[1].lease.Displaces()
	}
	var wrong error
	if !displaces(false) {
		t.Fatal("it displaces nobody though the signer is kept")
	} else if !displaces(true) {
		wrong = errors.New("the old node keeps the links, and can't vote")
	}
	openbug.Expect(t, wrong)
}
