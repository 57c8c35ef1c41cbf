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
	b.write(page{Strangers: []stranger{s}})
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
	if moved.State == "" || moved.State == e.State {
		return e
	}
	if payment != nil {
		moved.Payment, moved.Receipt = payment, nil
		moved.Foreign = e.Foreign && m == moveAdopt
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
	for b.live[nonce] != nil || b.gaps[nonce] != nil {
		nonce++
	}
	return nonce
}

// learn takes in the proven outcome of a payment, which may be an order's or a void.
func (b *book) learn(p *chain.Payment, o *Outcome, chainID chain.Hash) {
	receipt := o.Receipt
	if !receipt.Status.Settled() {
		b.noteCertificate(p, &receipt, Certified{o.Block.Fork, o.Block.Height})
		return
	}
	user := o.Rival
	if !receipt.Batch.IsZero() {
		user = p
	}
	known := same(user, b.gaps[p.Nonce])
	for _, e := range b.holders(p.Nonce) {
		switch {
		case same(e.Payment, p):
			b.move(e, moveFor(&receipt), nil, &receipt)
			known = known || user == p
			if user == nil && b.gaps[p.Nonce] == nil {
				b.write(page{Gaps: []gapNote{{Nonce: p.Nonce}}})
			}
		case user != nil && !same(e.Payment, user):
			b.move(e, moveLapse, nil, &chain.Receipt{ID: e.Payment.ID(chainID), Status: chain.StatusDropped, Reason: chain.ReasonReplaced})
		}
	}
	if same(p, b.gaps[p.Nonce]) {
		b.write(page{Gaps: []gapNote{{Nonce: p.Nonce}}})
	}
	if known {
		b.write(page{Accounted: []uint64{p.Nonce}})
	}
	if user != nil && p.Nonce >= b.Floor {
		b.write(page{marks: marks{Floor: p.Nonce + 1}})
	}
}

func (b *book) noteCertificate(p *chain.Payment, receipt *chain.Receipt, block Certified) {
	for _, e := range b.holders(p.Nonce) {
		if same(e.Payment, p) && (e.Receipt == nil || *e.Receipt != *receipt || e.Certified.Fork != block.Fork) {
			noted := *e
			noted.Receipt, noted.Certified = receipt, &block
			b.write(page{Orders: []*Entry{&noted}})
		}
	}
}

// learnCheckpoint settles the orders whose blocks the anchor has passed on the same fork. Most
// callers wait only for committed, and nodes may have pruned the payment before the wallet next runs.
func (b *book) learnCheckpoint(checkpoint Certified, chainID chain.Hash) {
	for _, e := range b.liveEntries() {
		if e.Certified == nil || e.Certified.Fork != checkpoint.Fork || e.Certified.Height > checkpoint.Height {
			continue
		}
		receipt := *e.Receipt
		receipt.Status, receipt.Fork, receipt.Height = chain.StatusDropped, 0, 0
		if e.paid() {
			receipt.Status = chain.StatusFinal
		}
		b.learn(e.Payment, &Outcome{Receipt: receipt}, chainID)
	}
}

// knows reports whether the book has the anchored payment of a nonce.
func (b *book) knows(nonce uint64) bool { return nonce < b.Compared || b.accounted[nonce] }

// meet takes in a node's word that a payment of this key is in a block.
func (b *book) meet(s stranger, anchored bool) {
	p := &s.Payment
	if b.knows(p.Nonce) {
		return
	}
	owned := slices.ContainsFunc(b.holders(p.Nonce), func(e *Entry) bool { return same(e.Payment, p) })
	if !owned && !isVoid(p) {
		b.write(page{Strangers: []stranger{s}})
	}
	if anchored {
		b.write(page{Accounted: []uint64{p.Nonce}})
	}
}
