package orphan

import (
	"bytes"
	"cmp"

	"harbor.example/kestrel/chain"
)

// A Cert is the certificate of an abandoned block, which vouches for its tip and every batch before it.
type Cert struct {
	*chain.Certificate
	Stage Stage
	// Parted says that some of its batches are off the chain.
	Parted bool
}

// A Stage is how far the replay has got with a certificate.
type Stage uint8

const (
	// Unplanned is where each begins, and begins again after a reset.
	Unplanned Stage = iota
	// Planned says that the replay knows which of its batches are off the chain.
	Planned
	// Done says that nothing in it is owed any longer. It is kept so that a repeat is not news.
	Done
)

// Rank orders certificates alike at every node. A hostile old set can certify rivals at one
// position, and validators that each preferred the one they saw first would refuse each other's carries for ever.
func Rank(a, b *chain.Certificate) int {
	tipA, tipB := a.Header.Tip, b.Header.Tip
	return cmp.Or(a.Position().Compare(b.Position()), cmp.Compare(tipA.Seq, tipB.Seq), bytes.Compare(tipA.ID[:], tipB.ID[:]))
}

// Meets reports that a certificate does at least as much for a tip as the one demanded.
func Meets(cert, demand *chain.Certificate) bool {
	return demand != nil && cert.Header.Tip == demand.Header.Tip && Rank(cert, demand) >= 0
}

// afterChange returns the stage from which to go on, on a new fork or with a better certificate.
func (s Stage) afterChange() Stage {
	if s == Planned {
		return Unplanned
	}
	return s
}
