// Package pack owns the content of a part: one step of a proposer's batch, which names payments in runs that
// every validator already has, and spells out only the rest.
package pack

import (
	"crypto/sha256"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

// A Step adds to a batch its spelled payments, and then its runs, in order. Payments that may not enter are skipped.
type Step struct {
	Parent chain.BatchRef `json:"parent"`
	// Time is the batch's in the last step, and a guess at it in the first.
	Time chain.Time `json:"time"`
	Last bool       `json:"last,omitempty"`
	// Proposes says of a last step that the block will have this batch, and no new registration. So voters need not wait for the proposal.
	Proposes bool `json:"proposes,omitempty"`
	// Grants open a ration for each source that is new in this step. The batch's first is for the spelled payments.
	Grants []Grant `json:"grants,omitempty"`
	// Spelled are payments in the compact form. They come first, but a void goes where a picked run has the payment that it cancels.
	Spelled []byte `json:"spelled,omitempty"`
	// StandIns counts the last of the spelled payments, which go where their rivals are too.
	StandIns int    `json:"stand_ins,omitempty"`
	Picks    []Pick `json:"picks,omitempty"`
	// Withheld are skipped in the picked runs, since their newer rivals wait for a ration.
	Withheld []Slot `json:"withheld,omitempty"`
	// Orphans are named only by builds of protocol 7.
	Orphans []chain.Hash `json:"orphans,omitempty"`
}

// A Slot is what rivals compete for.
type Slot struct {
	_     struct{} `cbor:",toarray"`
	From  chain.Key
	Nonce uint64
}

// A Grant is how many of a source's payments may fail, and how many may open an account.
type Grant struct {
	_                    struct{} `cbor:",toarray"`
	Overdrafts, Openings int32
}

// A Pick is a whole run.
type Pick struct {
	_   struct{} `cbor:",toarray"`
	Run wire.RunName
	// Source counts the batch's grants. One that is beyond them has no ration to keep to.
	Source uint16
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
