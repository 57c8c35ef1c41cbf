package tx

import (
	"encoding/binary"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
)

// Handle returns what stands for the transaction among a node's plain payments: see chain.Attachment. It has all that
// a pool needs to give it a place, and says nothing else of what it does.
func (t *Signed) Handle() chain.Payment {
	e := &t.envelope
	p := t.asOrder(t.slot)
	p.Signature = pair(t.digest, t.Payer()) // as its lead's, so two that differ in any byte differ here, as plain payments do
	if len(t.step.Transfers) > 0 {
		p.To = t.step.Transfers[0].To
	}
	// Another step may decide which terms win, so no rival can stand in for one. The last byte holds any step's number.
	if e.Steps > 1 {
		terms := e.Terms()
		p.Attached.Part = binary.BigEndian.Uint32([]byte{terms[0] | 1, terms[1], terms[2], byte(t.number)})
	}
	// A grant or a payroll may pay from a hold, so only the rest is sure to come from the balance.
	if !e.Payer.HasGrant() && e.Steps == 1 {
		p.Amount = e.Total
	}
	switch p.Attached.Revokes = t.Revokes(); {
	case e.Sponsor != nil:
		p.Attached.Backer = &e.Sponsor.Account
	case e.Payer.HasGrant():
		p.Attached.Backer = &e.Payer.Account
	default:
		p.Attached.Fees = uint16(t.Weight())
	}
	return p
}

// AsOrder returns the unsigned plain payment that has the same place in the ledger's table as a dated transaction.
// Only its ID and its since are the transaction's own.
func (t *Signed) AsOrder() chain.Payment { return t.asOrder(t.key) }

func (t *Signed) asOrder(key chain.OrderKey) chain.Payment {
	kind := chain.KindOrder
	if t.step.Cancel {
		kind = chain.KindVoid // of step 0, so that it takes the place of what it cancels
	}
	p := chain.OrderPayment(kind, t.Payer(), key, 0)
	p.Expires = chain.Salted(t.Expiry(), uint64(key.Series))
	p.Attached = &chain.Attachment{Bytes: t.bytes, ID: t.id, Since: t.NotBefore(), Cost: t.Cost(), Parsed: t}
	return p
}

// Of returns the transaction of a handle.
func Of(handle *chain.Payment) *Signed { return handle.Attached.Parsed.(*Signed) }

// HasPasskeys reports that VerifyPasskeys has any signature to check.
func (t *Signed) HasPasskeys() bool {
	return slices.ContainsFunc(t.signatures, func(s Signature) bool { return s.By.Scheme != Ed25519 })
}

// FromBatch returns a transaction for each lead of a batch that has passed VerifyContent. An error means that it is invalid.
func FromBatch(chainID chain.Hash, batch *chain.Batch) (all []*Signed, err error) {
	leads, encoded := slices.Collect(batch.Leads()), slices.Collect(batch.Transactions())
	if len(encoded) < len(leads) {
		return nil, fmt.Errorf("%w: entry %d has no transaction", chain.ErrWrongBody, leads[len(encoded)])
	}
	all = slices.Grow(all, len(leads))
	DecodeAll(chainID, encoded[:len(leads)], func(i int, t *Signed, fault error) {
		switch all = append(all, t); {
		case err != nil:
		case fault != nil:
			err = fmt.Errorf("entry %d: %w", leads[i], fault)
		case t.Lead() != batch.Payment(leads[i]):
			err = fmt.Errorf("entry %d is not the lead of its transaction", leads[i])
		}
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}
