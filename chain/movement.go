package chain

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"strings"
)

// A MovementKind says why the anchor's escrow moves.
type MovementKind string

// The kinds.
const (
	MovementOpening MovementKind = "opening" // the first, which is the supply of genesis
	MovementDeposit MovementKind = "deposit" // money comes in, and an account is credited
	MovementClaim   MovementKind = "claim"   // money goes out, and an exit is debited
	MovementForced  MovementKind = "forced"  // an account pays an exit if it can, and the escrow stays as it is
)

// MaxDepositID is the longest ID of a deposit.
const MaxDepositID = 100

// A Movement is one change of the anchor's escrow. The anchor numbers them from 0, and the ledger makes each in that order.
type Movement struct {
	Kind MovementKind `json:"kind"`
	// To is the account that a deposit credits, or the address outside the chain that a claim pays or a forced withdrawal is to.
	To     Key    `json:"to,omitzero"`
	Amount uint64 `json:"amount,string"`
	// These are a deposit's, though a forced withdrawal has a reference too. Placed is its own date, in Unix seconds.
	ID        string `json:"id,omitempty"`
	Placed    uint64 `json:"placed,omitempty"`
	Reference uint64 `json:"reference,string,omitempty"`

	Forcing Forcing `json:"forcing,omitzero"`
}

// Check refuses a movement that no escrow takes.
func (m Movement) Check() error {
	switch {
	case m.Kind == MovementOpening:
		return nil
	case m.Kind != MovementDeposit && m.Kind != MovementClaim && m.Kind != MovementForced:
		return fmt.Errorf("%.20q is no kind of movement", m.Kind)
	case m.Amount == 0:
		return errors.New("the amount must be at least 1")
	case m.Kind == MovementClaim:
		return nil
	case m.Kind == MovementForced:
		return m.Forcing.check()
	case m.ID == "" || len(m.ID) > MaxDepositID || strings.ContainsFunc(m.ID, func(r rune) bool { return r <= ' ' || r > '~' }):
		return fmt.Errorf("a deposit's ID must be 1 to %d ASCII letters, digits or signs, with no space", MaxDepositID)
	}
	return nil
}

// Entry returns the movement with a number as a batch holds it. Nobody signs it, and it never expires. A deposit's
// does not depend on the number, so its terms alone give the ID of its receipt.
func (m Movement) Entry(number uint64) Payment {
	p := Payment{Amount: m.Amount, Expires: math.MaxUint32}
	switch m.Kind {
	case MovementOpening:
		p.From, p.Nonce = SourceOf(""), KindOpening.firstNonce()
	case MovementDeposit:
		p.From, p.To, p.Nonce, p.Reference = SourceOf(m.ID), m.To, KindDeposit.firstNonce(), m.Reference
		return p
	case MovementForced:
		p.From, p.To, p.Nonce, p.Reference, p.Signature = m.Forcing.From, ExitOf(m.To), KindOpening.firstNonce()+number, m.Reference, m.Forcing.signature()
		return p
	case MovementClaim:
		p.From, p.Nonce = ExitOf(m.To), KindClaim.firstNonce()+number
	}
	p.To = p.From // so that a reader that knows no better credits nobody
	return p
}

// Moves reports whether the batch makes movements. It is then valid only if it holds nothing else.
func (b *Batch) Moves() bool { return b.Len() > 0 && new(b.Payment(0)).Kind().Moves() }

// ByAnchor reports whether the batch holds what the anchor's log calls for, in place of signed payments.
func (b *Batch) ByAnchor() bool {
	_, amends := b.LedgerChange()
	return amends || b.Moves()
}

// A Supply is where some movements have left both the escrow and the ledger. It is zero before the first.
type Supply struct {
	// Movements counts them, and Hash is their rolling hash.
	Movements uint64 `json:"movements"`
	Hash      Hash   `json:"hash"`
	// Total is the escrow's balance, and the sum of all the ledger's.
	Total uint64 `json:"total,string"`
}

// After returns the supply after the entry of the next movement.
func (s Supply) After(entry *Payment) (Supply, error) {
	switch kind := entry.Kind(); {
	case !kind.Moves():
		return s, errors.New("it is no movement")
	case (kind == KindOpening) != (s.Movements == 0):
		return s, errors.New("the opening must be the first movement, and come only once")
	case kind == KindForced:
		entry = new(entry.AsLogged())
	case kind == KindClaim && entry.Amount > s.Total:
		return s, fmt.Errorf("it claims %d of a supply of %d", entry.Amount, s.Total)
	case kind == KindClaim:
		s.Total -= entry.Amount
	case entry.Amount > math.MaxUint64-s.Total:
		return s, fmt.Errorf("the supply is %d, and has room for only %d more", s.Total, math.MaxUint64-s.Total)
	default:
		s.Total += entry.Amount
	}
	s.Movements, s.Hash = s.Movements+1, Digest("kestrel/movements/v1", []Hash{s.Hash, sha256.Sum256(entry.Append(nil))})
	return s, nil
}

// Root is the annex's Deposits.
func (s Supply) Root() Hash {
	if s == (Supply{}) {
		return Hash{}
	}
	return Digest("kestrel/supply/v1", []Hash{s.Hash}, s.Movements, s.Total)
}
