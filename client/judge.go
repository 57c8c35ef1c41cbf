package client

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// This file decides what a proof makes of an order. It reads no clock and no network.

// The reasons why a wallet won't pay an order. Repeating the call mends none of the first three.
var (
	// ErrKeyReused means that the ID has been used for other terms, or with another date. The debt may be paid, so don't try again.
	ErrKeyReused = errors.New("the ID belongs to an order with other terms")
	ErrCancelled = errors.New("the order was cancelled")
	// ErrOld means that only an earlier release's book can say what became of the order.
	ErrOld = errors.New("the order is from before its key migrated, and may have been paid then; see `kestrel wallet migrate --show`")
	// ErrMigrate means that the key's plain payments may have paid the order. One that no longer pays by nonce can pay dated orders meanwhile.
	ErrMigrate = errors.New("the key has made plain payments, so run `kestrel wallet migrate` once")
	// ErrNeedsTerms refuses to call a payee's order paid by its ID alone, since the payer can use that ID to pay anyone anything.
	ErrNeedsTerms = errors.New("the ID has been used, and only the order's terms can show that this paid the payee")
	// ErrNeedsArchive means that the answer lies in blocks which the nodes have pruned.
	ErrNeedsArchive = errors.New("the nodes have pruned the blocks that have the answer; name an archive among them")
)

// A forNow is a verdict that a later state can overturn, so that it counts only on a recent proof.
type forNow struct{ error }

func (f forNow) Unwrap() error { return f.error }

// judge returns the State Unpaid or Open if the order may be signed from the sight's second.
func (s *subject) judge(seen *sight) (o Outcome, err error) {
	if s.envelope.Lasting() {
		o, err = s.judgeLasting(seen)
	} else {
		o, err = s.judgeDated(seen)
	}
	if err == nil && o.State == Paid && s.isPayees() && s.steps == nil {
		return Outcome{}, fmt.Errorf("%w: %q", ErrNeedsTerms, s.id)
	} else if taken := seen.stamped || seen.record.State != tx.Unknown; err == nil && o.State == Unpaid && taken {
		return Outcome{}, forNow{fmt.Errorf("%w: %q has been paid or cancelled with another date, or with none", ErrKeyReused, s.id)}
	}
	return o, err
}

func (s *subject) judgeLasting(seen *sight) (Outcome, error) {
	record := seen.record
	o := Outcome{Block: &seen.block, record: record}
	switch {
	case seen.cutover == tx.Never && (len(s.steps) == 0 || !s.steps[0].Migrates()):
		return Outcome{}, forNow{ErrMigrate}
	case record.State == tx.Old && s.envelope.Space != chain.Key{}: // no earlier release had spaces, so an import is only the payer's word
		return Outcome{}, fmt.Errorf("%w: the account's controller has closed %q, and paid nothing for it", ErrKeyReused, s.id)
	case (seen.oldSeries || record.State == tx.Old) && record.Terms == tx.Terms{},
		seen.oldSeries && record.State == tx.Open && s.steps != nil: // a cancel can still free its hold
		return Outcome{}, fmt.Errorf("%w: %q", ErrOld, s.id)
	case s.terms != tx.Terms{} && record.Terms != tx.Terms{} && !s.has(record.Terms):
		return Outcome{}, fmt.Errorf("%w: %q", ErrKeyReused, s.id)
	case record.State == tx.Unknown:
		o.State = Unpaid
	case record.State == tx.Open:
		o.State = Open
	case record.State == tx.Cancelled:
		o.State = Cancelled
	default:
		o.State, o.Receipt.Status = Paid, chain.StatusFinal
	}
	return o, nil
}

func (s *subject) judgeDated(seen *sight) (Outcome, error) {
	if d := seen.decided; d != nil {
		// A reset can undo what is only committed, so that ends nothing but the wait for these very terms.
		if o, err := s.judgeEntry(*d); d.Receipt.Status.Settled() || err == nil && o.State == Sent {
			return o, err
		}
	}
	o := Outcome{Block: &seen.block}
	switch {
	case !seen.Account.TakesOrders():
		return Outcome{}, forNow{ErrMigrate}
	case seen.dated == nil, seen.dated.Outcome == chain.OrderPaid && s.steps != nil: // the table keeps no terms
		return Outcome{}, fmt.Errorf("can't tell whether %q has paid, or on what terms: %w", s.id, ErrNeedsArchive)
	case seen.dated.Outcome == chain.OrderPaid:
		o.State, o.Receipt.Status = Paid, chain.StatusFinal
	case seen.dated.Outcome == chain.OrderVoided:
		o.State = Cancelled
	case seen.dated.Outcome == chain.OrderFailed:
		o.State, o.Receipt.Status, o.Receipt.Reason = Dropped, chain.StatusDropped, chain.ReasonInsufficientFunds
	case seen.oldSeries:
		return Outcome{}, fmt.Errorf("%w: %q", ErrOld, s.id)
	case seen.dated.Outcome == chain.OrderOpen, s.isNew:
		o.State = Unpaid
	default:
		return Outcome{}, fmt.Errorf("%w: %q is dated no later than the key's conversion", ErrOld, s.id)
	}
	return o, nil
}

// judgeEntry takes the proof of a transaction or a plain payment that has entered for the order.
func (s *subject) judgeEntry(o Outcome) (Outcome, error) {
	var cancels, sameTerms bool
	if t, p := o.Transaction, o.Payment; t != nil {
		cancels, sameTerms = t.IsCancel(), s.has(t.Envelope().Terms())
	} else {
		plain := tx.Transfer{To: p.To, Amount: p.Amount, Reference: tx.ShortReference(p.Reference)}
		cancels, sameTerms = p.Kind() == chain.KindVoid, s.has(tx.TermsOf(plain))
	}
	switch {
	case cancels:
		o.State, o.Receipt.Status, o.Receipt.Reason = Cancelled, "", "" // or a caller could take it for paid
	case s.steps != nil && !sameTerms:
		return Outcome{}, fmt.Errorf("%w: %q", ErrKeyReused, s.id)
	case o.Receipt.Status == chain.StatusCommitted:
		o.State = Sent
	case o.Receipt.Status == chain.StatusFinal:
		o.State = Paid
	default:
		o.State = Dropped
	}
	return o, nil
}
