package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// changeNumbers is the part of the anchor's nonces that stands for changes of the ledger's rules.
const changeNumbers = 1 << anchorNumberBits

// Body returns that of the batch which makes the change. Its one entry has the form of a failed payment of 0 between
// zero keys, so a reader that knows no better credits nobody. The rules take the place of the signature.
func (c LedgerChange) Body() []byte {
	r, be := c.Rules, binary.BigEndian
	packed := be.AppendUint64(be.AppendUint64(r.FeeAccount[:], r.Fee), r.OpeningFee)
	for _, n := range [...]int{r.NewAccounts, r.MaxBatch, r.OrderTable, 0} {
		packed = be.AppendUint32(packed, uint32(n))
	}
	return AppendEntry(nil, &Payment{Nonce: anchorNonces + c.Number, Reference: uint64(c.Date), Signature: Signature(packed)}, Failed)
}

// LedgerChange returns the change of rules that a batch makes. Such a batch holds nothing else.
func (b *Batch) LedgerChange() (LedgerChange, bool) {
	if b.Len() != 1 {
		return LedgerChange{}, false
	}
	p, be := b.Payment(0), binary.BigEndian
	numbers := p.Signature[len(Key{}):]
	c := LedgerChange{Number: p.Nonce - anchorNonces, Date: Time(p.Reference), Rules: LedgerRules{
		FeeAccount: Key(p.Signature[:]), Fee: be.Uint64(numbers), OpeningFee: be.Uint64(numbers[8:]),
		NewAccounts: int(be.Uint32(numbers[16:])), MaxBatch: int(be.Uint32(numbers[20:])), OrderTable: int(be.Uint32(numbers[24:])),
	}}
	return c, c.Number < changeNumbers && slices.Equal(c.Body(), b.Body)
}

// Makes reports whether the batch's body is that of a change.
func (h *BatchHeader) Makes(c LedgerChange) bool {
	return h.Count == 1 && h.BodyHash == sha256.Sum256(c.Body())
}

// An Amendment is a change that a batch has made. Its rules hold from the batch after that one.
type Amendment struct {
	Seq    uint64       `json:"seq"`
	Time   Time         `json:"time"`
	Change LedgerChange `json:"change"`
}

// Amendments are all that a ledger has had, oldest first.
type Amendments []Amendment

// Hash is the annex's Rules. It is zero until the first change.
func (all Amendments) Hash() (sum Hash) {
	for _, a := range all {
		sum = Digest("kestrel/amendments/v1", []Hash{sum, sha256.Sum256(a.Change.Body())}, a.Seq, uint64(a.Time))
	}
	return sum
}

// Check refuses a list that no ledger has. Only one that passes is the only list with its Hash.
func (all Amendments) Check() error {
	for _, a := range all {
		if err := a.Change.Rules.Check(); err != nil {
			return fmt.Errorf("change %d of the rules: %w", a.Change.Number, err)
		}
	}
	return nil
}

// A RuleBook has the rules of every batch of one chain so far, and the supply after the last. It never changes.
type RuleBook struct {
	First      LedgerRules
	Amendments Amendments
	Supply     Supply
}

// Last returns the newest amendment. Before any, it has the rules of genesis and zeros.
func (b *RuleBook) Last() Amendment { return b.Before(1<<64 - 1) }

// Before is Last among the batches before the one with a number.
func (b *RuleBook) Before(seq uint64) Amendment {
	for _, a := range slices.Backward(b.Amendments) {
		if a.Seq < seq {
			return a
		}
	}
	return Amendment{Change: LedgerChange{Rules: b.First}}
}

// Rules returns those of the next batch.
func (b *RuleBook) Rules() LedgerRules { return b.Last().Change.Rules }

// At returns the rules that a batch was made under.
func (b *RuleBook) At(seq uint64) LedgerRules { return b.Before(seq).Change.Rules }

// PaysFeesTo reports whether any batch dated from some time on can have paid fees to an address.
func (b *RuleBook) PaysFeesTo(address Key, since Time) bool {
	for _, a := range b.Amendments {
		if a.Time >= since && b.At(a.Seq).PaysFeesTo(address) {
			return true
		}
	}
	return b.Rules().PaysFeesTo(address)
}

// Amend returns the book after a batch that makes a change, or says why the batch may not.
func (b *RuleBook) Amend(seq uint64, at Time, c LedgerChange) (*RuleBook, error) {
	switch last := b.Last().Change.Number; {
	case c.Number <= last:
		return nil, fmt.Errorf("change %d of the rules can't follow change %d", c.Number, last)
	case at < c.Date:
		return nil, fmt.Errorf("change %d of the rules is not due for %s", c.Number, c.Date.Sub(at))
	}
	next := &RuleBook{b.First, append(slices.Clip(b.Amendments), Amendment{seq, at, c}), b.Supply}
	return next, c.Rules.Check()
}

// A RulesProof shows all the amendments of a ledger, and its supply.
type RulesProof struct {
	// Account may be any. The length of its path shows whether the ledger has an annex.
	Account    AccountProof `json:"account"`
	Amendments Amendments   `json:"amendments,omitempty"`
	Orders     Hash         `json:"orders,omitzero"`
	// Deposits is the Root of Supply, for a reader that needs only the rules.
	Deposits Hash   `json:"deposits,omitzero"`
	Supply   Supply `json:"supply,omitzero"`
	// Fold is what the supply's hash was made of, if the ledger has lasting records.
	Fold *Fold `json:"fold,omitempty"`
}

// Verify returns the rule book of a chain's ledger with the given root.
func (p *RulesProof) Verify(root Hash, first LedgerRules) (*RuleBook, error) {
	if len(p.Account.Addresses) == 0 {
		return nil, errors.New("the proof of the rules holds no account")
	}
	_, err := p.Account.Verify(root, p.Account.Addresses[0])
	if err = errors.Join(err, p.Amendments.Check()); err != nil {
		return nil, err
	}
	if p.Deposits != p.Supply.Root() || !p.Account.EndsIn(Annex{p.Orders, p.Amendments.Hash(), p.Deposits}) {
		return nil, errors.New("the proof of the rules does not lead to the ledger root")
	}
	supply, err := p.Supply.unfold(p.Fold)
	if err != nil {
		return nil, err
	}
	return &RuleBook{first, p.Amendments, supply}, nil
}
