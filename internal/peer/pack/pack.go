// Package pack owns the content of a part: one step of a proposer's batch, which names payments in runs that
// every validator already has, and spells out only the rest.
package pack

import (
	"crypto/sha256"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

// A Step adds its payments to a batch, by rising nonce. Those with the same nonce keep the order that they have here.
type Step struct {
	Parent chain.BatchRef `json:"parent"`
	// Time is the batch's in the last step, and a guess at it in the first.
	Time  chain.Time `json:"time"`
	Last  bool       `json:"last,omitempty"`
	Picks []Pick     `json:"picks,omitempty"`
	// Spelled are payments in the compact form.
	Spelled []byte `json:"spelled,omitempty"`
}

// A Pick is some payments of a run.
type Pick struct {
	_   struct{} `cbor:",toarray"`
	Run wire.RunName
	// Chosen has a bit for each payment, the first in the lowest bit. With none, all are chosen.
	Chosen []byte
}

// Name returns a run's name. Two runs with one name would only make voters pull a batch whole.
func Name(run []byte) wire.RunName {
	hash := sha256.Sum256(run)
	return wire.RunName(hash[:])
}

// Encode returns the bytes of a part.
func (s *Step) Encode() []byte { return codec.Encode(s) }

// Decode reads the bytes of a part.
func Decode(part []byte) (*Step, error) {
	step := new(Step)
	return step, codec.Decode(part, step)
}
