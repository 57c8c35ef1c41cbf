package api

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// MaxFeedPage is the most postings in a page of GET /v1/postings.
const MaxFeedPage = 10_000

// A Feed answers GET /v1/postings.
type Feed struct {
	Postings []Posting `json:"postings"`
	// Next is the cursor after the page, and More says that others are final already.
	Next string `json:"next"`
	More bool   `json:"more"`
}

// A PostingKind says why money moved.
type PostingKind string

// The kinds.
const (
	PostedGenesis    PostingKind = "genesis"    // an opening balance, with no From
	PostedPayment    PostingKind = "payment"    // a plain payment
	PostedTransfer   PostingKind = "transfer"   // one of a transaction's transfers
	PostedWithdrawal PostingKind = "withdrawal" // either of those, to an exit
	PostedCharge     PostingKind = "charge"     // a transaction's fee and holds, or a cancel's fee, with no To
	PostedDeposit    PostingKind = "deposit"    // money from the escrow, with no From
	PostedClaim      PostingKind = "claim"      // money from an exit to the escrow, with no To
)

// A Posting is what one final entry did to balances. Whatever its kind, From loses Amount, Fee and Held
// and gains Freed, To gains Amount, and FeeAccount gains Fee.
type Posting struct {
	Cursor Cursor      `json:"cursor"`
	Time   chain.Time  `json:"time"`
	Kind   PostingKind `json:"kind"`
	// ID has a receipt and a proof. An opening balance has none.
	ID          chain.Hash `json:"id,omitzero"`
	Transaction chain.Hash `json:"transaction,omitzero"`
	From        *chain.Key `json:"from,omitempty"`
	To          *chain.Key `json:"to,omitempty"`
	Amount      uint64     `json:"amount,string"`
	Fee         uint64     `json:"fee,string"`
	// FeeAccount is nil if Fee is 0.
	FeeAccount *chain.Key `json:"fee_account,omitempty"`
	Held       uint64     `json:"held,string"`
	Freed      uint64     `json:"freed,string"`
	Reference  uint64     `json:"reference,string"`
	// WholeReference is set in place of a Reference that does not fit 64 bits.
	WholeReference *tx.Reference `json:"whole_reference,omitempty"`
}

// Balances are what some postings add up to. They wrap below zero, so they are whole only from the chain's start.
type Balances map[chain.Key]uint64

// Add applies a posting.
func (b Balances) Add(p *Posting) {
	if p.From != nil {
		b[*p.From] += p.Freed - p.Amount - p.Fee - p.Held
	}
	if p.To != nil {
		b[*p.To] += p.Amount
	}
	if p.FeeAccount != nil {
		b[*p.FeeAccount] += p.Fee
	}
}

// AppendPostings adds those of some entries of a batch, which begin at an index. rules are those that it was made under.
// It fails at a paid entry of a kind that it does not know, since that may have moved money.
func AppendPostings(list []Posting, chainID chain.Hash, header *chain.BatchHeader, rules chain.LedgerRules, first int, entries []byte) ([]Posting, error) {
	batch, ref := chain.Batch{Body: entries}, header.Ref()
	for i, id := range chain.AppendEntryIDs(nil, chainID, entries) {
		if !batch.Paid(i) {
			continue
		}
		entry := batch.Payment(i)
		p := Posting{Cursor: CursorAt(ref, uint32(first+i)), Time: header.Time, ID: id, Fee: rules.ChargeOf(&entry, batch.Result(i))}
		if !p.read(&entry) {
			return nil, fmt.Errorf("entry %d of batch %d is of a kind that this release does not know; upgrade it", first+i, header.Seq)
		}
		if p.Fee > 0 {
			p.FeeAccount = &rules.FeeAccount
		}
		if p.Kind != PostedCharge || p.Fee > 0 || p.Held > 0 || p.Freed > 0 {
			list = append(list, p)
		}
	}
	return list, nil
}

// read fills in what a paid entry says. One that moves no money is a charge of nothing.
func (p *Posting) read(entry *chain.Payment) (known bool) {
	if paid, isTransfer := tx.ReadTransfer(entry); isTransfer {
		if _, fits := paid.Reference.Short(); !fits {
			p.WholeReference = new(paid.Reference)
		}
		p.Transaction = paid.Transaction
		p.pay(PostedTransfer, entry)
		return true
	}
	if own, isPosting := tx.ReadPosting(entry); isPosting {
		p.Kind, p.Transaction, p.From, p.Fee, p.Held, p.Freed = PostedCharge, own.Transaction, new(own.Account), own.Fee, own.Held, own.Freed
		return true
	}
	switch kind := entry.Kind(); {
	case kind == chain.KindNonce, kind == chain.KindOrder, kind == chain.KindForced:
		p.pay(PostedPayment, entry)
	case kind == chain.KindDeposit && !entry.IsTransfer():
		p.Kind, p.To, p.Amount, p.Reference = PostedDeposit, new(entry.To), entry.Amount, entry.Reference
	case kind == chain.KindClaim:
		p.Kind, p.From, p.Amount = PostedClaim, new(entry.From), entry.Amount
	case kind == chain.KindVoid, kind == chain.KindStop:
		p.Kind, p.From = PostedCharge, new(entry.From)
	case kind == chain.KindOpening, entry.IsLead():
		p.Kind = PostedCharge
	default:
		return false
	}
	return true
}

func (p *Posting) pay(kind PostingKind, entry *chain.Payment) {
	if entry.To.IsExit() {
		kind = PostedWithdrawal
	}
	parties := &[2]chain.Key{entry.From, entry.To}
	p.Kind, p.From, p.To, p.Amount, p.Reference = kind, &parties[0], &parties[1], entry.Amount, entry.Reference
}
