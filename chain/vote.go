package chain

import (
	"cmp"
	"fmt"
)

// A Step is one of the three things that a validator signs in a round.
type Step uint8

// The steps, in the order that they are signed.
const (
	Propose Step = iota + 1
	Prevote
	Precommit
)

func (s Step) String() string {
	if s < Propose || s > Precommit {
		return fmt.Sprintf("step(%d)", uint8(s))
	}
	return [...]string{"propose", "prevote", "precommit"}[s-Propose]
}

// A Position is a place in consensus. An honest validator signs at most one
// thing at each, in rising order. The zero value is before everything.
type Position struct {
	Fork   Fork   `json:"fork"`
	Height Height `json:"height"`
	Round  Round  `json:"round"`
	Step   Step   `json:"step"`
}

// Compare orders positions by fork, height, round and step.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Fork, q.Fork), cmp.Compare(p.Height, q.Height),
		cmp.Compare(p.Round, q.Round), cmp.Compare(p.Step, q.Step))
}

func (p Position) String() string {
	return fmt.Sprintf("fork %d height %d round %d %s", p.Fork, p.Height, p.Round, p.Step)
}

// A Ballot is what a validator signs. Value is a block's hash, zero for nil, or
// at the Propose step the proposal's digest.
type Ballot struct {
	Position
	Value Hash `json:"value"`
}

// Digest binds the ballot to its chain.
func (b Ballot) Digest(chainID Hash) Hash {
	return Digest("kestrel/vote/v1", []Hash{chainID, b.Value},
		uint64(b.Fork), uint64(b.Height), uint64(b.Round), uint64(b.Step))
}

// A Vote is a signed ballot. Its signer is the peer that sent it.
type Vote struct {
	Ballot
	Signature Signature `json:"signature"`
}

// Claim returns the check that signer cast the vote.
func (v *Vote) Claim(chainID Hash, signer Key) Claim {
	return Claim{Key: signer, Digest: v.Digest(chainID), Signature: v.Signature}
}

// Equivocation is evidence that a validator signed two values at one position.
type Equivocation struct {
	Validator Key  `json:"validator"`
	First     Vote `json:"first"`
	Second    Vote `json:"second"`
}

// Holds reports that the evidence proves what it says.
func (e *Equivocation) Holds(chainID Hash, v Verifier) bool {
	return e.First.Position == e.Second.Position && e.First.Value != e.Second.Value &&
		len(v.Forged([]Claim{e.First.Claim(chainID, e.Validator), e.Second.Claim(chainID, e.Validator)})) == 0
}
