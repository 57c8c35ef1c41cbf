// Package receiptproof owns the evidence behind a receipt, so that a wallet need not
// trust the node that gave it. A proof is a chain of three links: a fact about
// one batch, the batch headers from there to a block's tip, and the quorum's or
// the anchor's signature on that block.
package receiptproof

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/tx"
)

// A Proof answers GET /v1/payments/{id}/proof.
type Proof struct {
	// Payment has a zero signature if it never entered a block. Its ID does not cover that.
	Payment chain.Payment `json:"payment"`

	// Exactly one of these is set. It is about the first of Batches.
	Inclusion *Inclusion `json:"inclusion,omitempty"`
	// Account is the sender's, with the payment's nonce still unused, or converted before it used any.
	Account *chain.AccountProof `json:"account,omitempty"`
	// Orders shows that a payment which names an order has not entered, and never can.
	Orders *chain.OrderProof `json:"orders,omitempty"`

	// Rows are other payments of the first batch, if the caller named any.
	Rows *Rows `json:"rows,omitempty"`

	// Batches follow one another up to the tip of the block, or for as far as the caller asked.
	Batches []chain.BatchHeader `json:"batches"`

	// Exactly one of these is set, and holds the block.
	Certificate *chain.Certificate `json:"certificate,omitempty"`
	Anchored    *anchor.Entry      `json:"anchored,omitempty"`

	// Parent is the block before the certificate's. It shows that this block added the first batch, and not an earlier one.
	Parent *chain.Header `json:"parent,omitempty"`
}

// An Inclusion is a Merkle path from a payment's result to a batch's receipts root.
type Inclusion struct {
	// Rival is set if the path is for a different payment, of the same sender that keeps this one out:
	// one with its nonce, one for its order, or the conversion that came before its nonce.
	Rival *chain.Payment `json:"rival,omitempty"`
	Paid  bool           `json:"paid"`
	// Opened says that it also paid the fee for opening an account.
	Opened bool         `json:"opened,omitempty"`
	Index  uint32       `json:"index"`
	Path   []chain.Hash `json:"path"`
}

// NewInclusion returns that of a batch's entry.
func NewInclusion(result chain.Result, index uint32, path []chain.Hash) *Inclusion {
	return &Inclusion{Paid: result != chain.Failed, Opened: result == chain.PaidOpening, Index: index, Path: path}
}

// Result returns what the inclusion claims.
func (in *Inclusion) Result() chain.Result {
	if in.Paid && in.Opened {
		return chain.PaidOpening
	}
	return chain.ResultOf(in.Paid)
}

// A Verdict is what a proof shows.
type Verdict struct {
	// Receipt has a fork and height only if a certificate and its parent show them.
	Receipt chain.Receipt
	// Block is certified or anchored, and the outcome is settled in it or before it.
	Block chain.Header
	// Outdated says that the proof rests on a certificate though the anchor has passed its batch, so a firmer one exists.
	Outdated bool
}

var (
	// ErrNotAncestor means that the proof's batches are not the block's.
	ErrNotAncestor = errors.New("the batch does not lead to the block's tip")
	// ErrUnseen means that a certificate is ahead of the terms. Get newer ones and check again.
	ErrUnseen = errors.New("the certificate is of a fork or validator set that the anchor's log does not show yet")
	// ErrStale means that a certificate no longer counts. The node may be honest but behind, so ask again.
	ErrStale = errors.New("the certificate is of an abandoned fork or a replaced validator set")
)

// A Checker checks the proofs of one chain.
type Checker struct {
	ChainID chain.Hash
	// Anchor is the anchor's key, from genesis.
	Anchor   chain.Key
	Verifier chain.Verifier
	// Genesis is the chain's first block.
	Genesis chain.Header
}

// NewChecker returns one that trusts the genesis file alone.
func NewChecker(g *chain.Genesis, v chain.Verifier) Checker {
	return Checker{ChainID: g.ChainID(), Anchor: g.Anchor, Verifier: v, Genesis: g.Header()}
}

// Verify returns what p shows of the payment with the given ID. terms must be checked, newer
// than p, and for its certificate's SetCursor. They may be nil if p has no certificate.
func (c Checker) Verify(p *Proof, id chain.Hash, terms *anchor.Terms) (Verdict, error) {
	return c.VerifyShort(p, id, terms, func(_, _ chain.BatchRef) error { return ErrNotAncestor })
}

// VerifyShort is Verify for a proof whose batches may stop short of the tip. checkAncestor is then
// called once the block's signature holds, and must show that the last of them leads there.
func (c Checker) VerifyShort(p *Proof, id chain.Hash, terms *anchor.Terms, checkAncestor func(batch, tip chain.BatchRef) error) (Verdict, error) {
	if p.Payment.ID(c.ChainID) != id {
		return Verdict{}, errors.New("the proof is for another payment")
	}
	if err := tx.CheckBound(&p.Payment); err != nil {
		return Verdict{}, err
	}
	if len(p.Batches) == 0 {
		return Verdict{}, errors.New("the proof has no batch")
	}
	receipt, err := c.outcome(p, id)
	if err != nil {
		return Verdict{}, err
	}
	block, err := c.block(p, terms)
	if err != nil {
		return Verdict{}, err
	}
	if err := checkBatches(p.Batches, block.Tip, checkAncestor); err != nil {
		return Verdict{}, err
	}
	if p.Certificate == nil {
		return Verdict{Receipt: receipt, Block: block}, nil
	}
	if receipt.Batch.IsZero() {
		return Verdict{}, errors.New("only an anchored block can show that a payment can never enter")
	}
	receipt.Status = chain.StatusFailed
	if p.Inclusion.Paid {
		receipt.Status = chain.StatusCommitted
	}
	if p.Parent != nil {
		if p.Parent.Hash() != block.Parent || p.Parent.Tip.Seq >= p.Batches[0].Seq {
			return Verdict{}, errors.New("the certificate is not that of the block that added the payment")
		}
		receipt.Fork, receipt.Height = block.Fork, block.Height
	}
	return Verdict{Receipt: receipt, Block: block, Outdated: p.Batches[0].Seq <= terms.Checkpoint.Tip.Seq}, nil
}

func checkBatches(batches []chain.BatchHeader, tip chain.BatchRef, checkAncestor func(batch, tip chain.BatchRef) error) error {
	for i := 1; i < len(batches); i++ {
		if batches[i].ParentRef() != batches[i-1].Ref() {
			return ErrNotAncestor
		}
	}
	switch last := batches[len(batches)-1].Ref(); {
	case last == tip:
		return nil
	case last.Seq >= tip.Seq:
		return ErrNotAncestor
	default:
		return checkAncestor(last, tip)
	}
}

func (c Checker) block(p *Proof, terms *anchor.Terms) (chain.Header, error) {
	switch {
	case (p.Certificate == nil) == (p.Anchored == nil):
		return chain.Header{}, errors.New("the proof must have either a certificate or an anchor entry")
	case p.Certificate != nil:
		return p.Certificate.Header, c.checkCertificate(p.Certificate, terms)
	}
	return c.anchored(p.Anchored)
}

func (c Checker) anchored(entry *anchor.Entry) (chain.Header, error) {
	if entry.Proof == nil {
		return chain.Header{}, errors.New("the anchor entry is not that of an accepted proof")
	}
	return *entry.Proof, entry.Verify(c.ChainID, c.Anchor, c.Verifier)
}

func (c Checker) checkCertificate(certificate *chain.Certificate, terms *anchor.Terms) error {
	block := &certificate.Header
	switch {
	case certificate.Step != chain.Precommit:
		return fmt.Errorf("a certificate of step %s does not commit a block", certificate.Step)
	case terms == nil || block.Fork > terms.Fork || block.SetCursor > terms.Registrations:
		return ErrUnseen
	case block.Fork < terms.Fork:
		return ErrStale
	case terms.Cursor != max(terms.Required, block.SetCursor):
		return errors.New("the anchor's terms are for another validator set")
	// Validators that anchored state has replaced have nothing to lose by signing a false block.
	case block.SetCursor < terms.Required && block.SetHash != terms.SetHash:
		return ErrStale
	}
	return certificate.Verify(c.ChainID, terms.Set, c.Verifier)
}
