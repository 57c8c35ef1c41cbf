package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
)

// The reasons why a wallet won't pay an order. Nothing is signed for it.
var (
	ErrKeyReused = errors.New("the key belongs to an order with other terms")
	ErrCancelled = errors.New("the order was cancelled")
	ErrNoOrder   = errors.New("the book has no such order")
	// ErrHeld means that the chain has a payment which the book doesn't know, and that may be the same debt or is
	// too old for the nodes to show. The book is an old copy, or another device has the key. Order.IfHeld settles it.
	ErrHeld = errors.New("the order is held, since it may have been paid already")
)

// record adds an order to the book.
func (b *book) record(key string, o *Order, payroll string) *Entry {
	e := &Entry{
		Key: key, State: Recorded, To: o.To, Amount: o.Amount, Reference: o.Reference,
		Payroll: payroll, Number: b.Count + 1, Chosen: o.Nonce != nil,
	}
	if payroll != "" {
		e.Ruled = b.Count
	}
	b.write(page{Orders: []*Entry{e}, marks: marks{Count: e.Number}})
	return e
}

// recordPayment adds an order for a payment that was signed without one.
func (b *book) recordPayment(p *chain.Payment, payroll string, chosen bool) *Entry {
	o := &Order{To: p.To, Amount: p.Amount, Reference: p.Reference}
	if chosen {
		o.Nonce = &p.Nonce
	}
	return b.record(newKey(), o, payroll)
}

// recordForeign holds the nonce of a payment that was signed elsewhere, and keeps it among the strangers.
func (b *book) recordForeign(s stranger) *Entry {
	e := *b.recordPayment(&s.Payment, "", false)
	e.Foreign = true
	b.meet(s)
	return b.move(&e, moveAdopt, &s.Payment, nil)
}

// enter returns the book's entry for an order, which it records if it is new.
func (b *book) enter(o *Order) (*Entry, error) {
	switch e := b.orders[o.Key]; {
	case o.Key == "":
		return b.record(newKey(), o, ""), nil
	case e == nil && madeKeys.MatchString(o.Key):
		return nil, fmt.Errorf("%w as %q, and only a wallet makes keys of that shape; choose another", ErrNoOrder, o.Key)
	case e == nil:
		return b.record(o.Key, o, ""), nil
	case e.terms() != o.terms():
		return nil, fmt.Errorf("%w: %q is %d to %s, with reference %d", ErrKeyReused, e.Key, e.Amount, e.To, e.Reference)
	default:
		return e, nil
	}
}

// share makes another's order stand for a payroll's row, so that later runs find it whatever they are told.
func (b *book) share(e *Entry, payroll string, row *Order) *Entry {
	shared := *e
	shared.AlsoIn = append(slices.Clone(e.AlsoIn), payroll)
	if row.Reference != e.Reference {
		shared.RowReferences = map[string]uint64{payroll: row.Reference}
		maps.Copy(shared.RowReferences, e.RowReferences)
	}
	b.write(page{Orders: []*Entry{&shared}})
	return &shared
}

// replace marks an order that was given up for each of these rows, which now have other orders.
func (b *book) replace(payroll string, rows map[terms]int) {
	for _, e := range b.entries(func(e *Entry) bool { return e.givenUp() && e.StandsIn(payroll) }) {
		if row := e.rowTerms(payroll); rows[row] > 0 {
			rows[row]--
			marked := *e
			marked.ReplacedIn = append(slices.Clone(e.ReplacedIn), payroll)
			b.write(page{Orders: []*Entry{&marked}})
		}
	}
}

// cancel also marks an order that is Dropped, whose row a payroll would otherwise pay with a new order.
func (b *book) cancel(e *Entry) *Entry {
	if e.State != Dropped {
		return b.move(e, moveCancel, nil, nil)
	}
	marked := *e
	marked.CalledOff = true
	b.write(page{Orders: []*Entry{&marked}})
	return &marked
}

// move is the only way in which an order's state changes. It does nothing unless the table allows the move.
func (b *book) move(e *Entry, m move, payment *chain.Payment, receipt *chain.Receipt) *Entry {
	moved := *e
	moved.State = moves[e.State][m]
	if e.Recalled && moved.State != "" {
		moved.State, moved.Recalled = moves[Sent][m], false
	} else if moved.State == "" || moved.State == e.State {
		return e
	}
	if payment != nil {
		moved.Payment, moved.Receipt = payment, nil
		moved.Foreign = e.Foreign && m == moveAdopt
	}
	if m == moveLapse {
		moved.Adopted, moved.Shared = false, false
	}
	if receipt != nil {
		moved.Receipt, moved.Certified = receipt, nil
	}
	b.write(page{Orders: []*Entry{&moved}})
	return &moved
}

// freeNonce returns the lowest nonce, from one on, that nothing in the book has used or holds.
// After a reset the chain's nonce falls back, but the reverted payments still hold theirs.
func (b *book) freeNonce(from uint64) uint64 {
	nonce := max(from, b.Floor)
	for b.live[nonce] != nil || b.gaps[nonce].Void != nil {
		nonce++
	}
	return nonce
}
