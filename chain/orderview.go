package chain

import (
	"errors"
	"fmt"
)

// ErrNotCovered means that a sound proof is silent about some of the keys or seconds that were asked for.
var ErrNotCovered = errors.New("the order proof does not cover that")

// An OrderView is what a verified OrderProof shows of one payer after one batch.
type OrderView struct {
	Payer   Key
	Account Account
	// Second is the batch's, so no later batch has an earlier one.
	Second uint64
	// Floor is the table's. No payment can enter whose since is not above it.
	Floor uint64

	records func(keys OrderRange, since uint64) ([]OrderRecord, error)
}

// Over returns the view with its records read from a table that the caller holds itself, and so needs no proof of.
func (v OrderView) Over(records func(keys OrderRange, since uint64) ([]OrderRecord, error)) *OrderView {
	v.records = records
	return &v
}

// Records returns all of the payer's records in a range from a second on, span by span, or ErrNotCovered.
func (v *OrderView) Records(keys OrderRange, since uint64) ([]OrderRecord, error) {
	if !v.Account.Converted() {
		return nil, nil
	}
	return v.records(keys, since)
}

func (t *TableProof) records(account uint32, keys OrderRange, since uint64) ([]OrderRecord, error) {
	if before := t.Before; before.Records > 0 && before.Last >= since {
		return nil, fmt.Errorf("%w: it starts after second %d", ErrNotCovered, before.Last)
	}
	var records []OrderRecord
	for i := range t.Spans {
		span := &t.Spans[i]
		if span.Last < since {
			continue
		}
		packed, whole := span.between(PackKey(account, keys.First), PackKey(account, keys.Last))
		if !whole {
			return nil, fmt.Errorf("%w: it lacks a leaf", ErrNotCovered)
		}
		for _, r := range packed {
			if record := r.Unpack(span.Start); record.Meets(since) {
				records = append(records, record)
			}
		}
	}
	return records, nil
}

// Find returns the record that decides an order, given its date: its own first one, or else its series' stop,
// or else the conversion that bars it. With none of those the order is open.
func (v *OrderView) Find(key OrderKey, since uint64) (OrderRecord, error) {
	deciding := key.Ranges()
	for i := len(deciding) - 1; i >= 0; i-- {
		records, err := v.Records(deciding[i], since)
		if err != nil {
			return OrderRecord{Outcome: OrderOpen}, err
		}
		if len(records) == 0 {
			continue
		}
		if records[0].Key == ConversionKey && key != ConversionKey {
			records[0].Outcome = OrderBarred
		}
		return records[0], nil
	}
	return OrderRecord{Key: key, Outcome: OrderOpen}, nil
}

// Renew returns the since from which an open order may be signed again. A barred one may be
// signed from the same second too, once its payer's nonce payments are known not to have paid it.
func (v *OrderView) Renew(o Order) (since uint64, err error) {
	if o.Payer != v.Payer {
		return 0, errors.New("the order proof is for another payer")
	}
	if !v.Account.TakesOrders() {
		return 0, errors.New("the key has not converted, and a nonce payment may still pay the order")
	}
	record, err := v.Find(o.Key(), o.Placed)
	switch {
	case err != nil:
		return 0, err
	case record.Outcome != OrderOpen:
		return 0, fmt.Errorf("the order is %s", record.Outcome)
	}
	return max(v.Second, o.Placed), nil
}

// Convert returns the unsigned Conversion for an account that does not yet take orders.
func (v *OrderView) Convert() Payment { return Conversion(v.Payer, v.Account.Nonce, v.Second) }

// Drops returns why a payment has not entered and never can, or an error unless the view shows that.
// It says nothing of the order, which a payment with another since may have paid.
func (v *OrderView) Drops(p *Payment) (Reason, error) {
	if p.From != v.Payer || !p.Kind().NamesOrder() {
		return "", errors.New("the payment is not one of this payer's orders")
	}
	record, err := v.Find(p.OrderKey(), p.Since())
	own := record.Key == p.OrderKey() && record.Outcome != OrderOpen
	next, converts := p.Converts()
	switch {
	case err != nil:
		return "", err
	case own && record.Since == p.Since() && (record.Outcome == OrderVoided) == (p.Kind() == KindVoid):
		return "", errors.New("the payment's order has entered, perhaps by the payment itself")
	case own:
		return record.Outcome.rivalsReason(), nil
	case record.Outcome == OrderStopped:
		return ReasonStopped, nil
	case record.Outcome == OrderBarred:
		return ReasonConverted, nil
	case converts && v.Account.Nonce > next:
		return ReasonReplaced, nil
	case v.Second > p.Expiry():
		return ReasonExpired, nil
	case p.Since() <= v.Floor:
		return ReasonTooOld, nil
	case v.Account.NoPlain():
		return "", errors.New("its sender pays only by transactions, which no proof rests on, so ask again when the payment has expired")
	}
	return "", errors.New("the payment may still enter")
}
