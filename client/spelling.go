package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
)

// The ledger hashes the bytes of an ID or a name. A wallet signs the plain spelling, but earlier releases signed what they were given.

// ErrMistyped refuses an ID that is nearly one that a wallet made up, and that neither the book nor the ledger has.
var ErrMistyped = errors.New("the ID looks made up by a wallet, but fails the checksum in its last letters")

// spellings returns those that a name may have been signed under, with the given one first.
func spellings(given string) []string {
	return distinct(given, strings.TrimSpace(given), plain(given), norm.NFD.String(plain(given)))
}

func distinct(names ...string) (kept []string) {
	for _, name := range names {
		if !slices.Contains(kept, name) {
			kept = append(kept, name)
		}
	}
	return kept
}

// bookedOrder returns the book's order under any spelling of a key, or nil. One that has paid goes first.
func bookedOrder(b *book.Book, key string) (e *book.Entry) {
	for _, spelling := range spellings(key) {
		if other := b.Order(spelling); e == nil || (other != nil && other.State == Paid && e.State != Paid) {
			e = other
		}
	}
	return e
}

// bookedPayroll returns the book's spelling of a payroll's name, or else the plain one.
func bookedPayroll(b *book.Book, name string) (spelling string, booked bool) {
	for _, spelling := range spellings(name) {
		if _, booked := b.Payrolls[spelling]; booked {
			return spelling, true
		}
	}
	return plain(name), false
}

func mistyped(key string) error {
	advice := "check every letter"
	if date := book.MadeDate(key); date != 0 {
		advice += "; if an earlier release made it up, also give its date, " + book.Dated(chain.Time(1000*date))
	}
	return fmt.Errorf("%w: %q; %s", ErrMistyped, key, advice)
}

// spell returns the key under which an order has ended or is under way, or else the plain one. It has a key even with an error.
func (w *Wallet) spell(ctx context.Context, order Order) (key string, err error) {
	all, key := spellings(order.Key), plain(order.Key)
	doubted := order.Placed.IsZero() && book.IsMistyped(key)
	if len(all) == 1 && !doubted {
		return key, nil
	}
	var booked *book.Entry
	if err := w.shelf.Use(ctx, func(b *book.Book) { booked = bookedOrder(b, order.Key) }); err != nil {
		return key, err
	} else if booked != nil {
		if key = booked.Key; len(all) == 1 || booked.State.Closed() || booked.DiffersFrom(order.entry()) != nil {
			return key, nil //nolint:nilerr // the caller refuses other terms, as for any key
		}
	}
	ended := ""
	for _, order.Key = range all {
		switch state, err := w.lookUp(ctx, order); {
		case state == Paid || state == Unverified:
			return order.Key, nil
		case err != nil:
			return key, err
		case state.Closed():
			ended = cmp.Or(ended, order.Key)
		}
	}
	switch {
	case booked != nil && booked.State.Live():
		return key, nil
	case booked == nil && ended == "" && doubted:
		return key, mistyped(key)
	}
	return cmp.Or(ended, key), nil
}

// lookUp returns an order's state by the ledger, and signs nothing. It says Paid for a payment that has only committed too.
func (w *Wallet) lookUp(ctx context.Context, order Order) (State, error) {
	e := &errand{teller: &w.teller, aim: toRead, want: Final, ifHeld: order.IfHeld, entry: order.entry()}
	err := cmp.Or(w.glance(ctx), w.awaitDate(ctx, order.date()))
	if err == nil {
		err = e.run(ctx)
	}
	if err == nil && !e.entry.State.Closed() {
		err = w.client.nodes.Persist(ctx, func(node string) error { return e.ask(ctx, node) })
	}
	if e.proof != nil && e.proof.Receipt.Status.Paid() && e.proof.Payment.Kind() == chain.KindOrder {
		return Paid, err
	}
	return e.entry.State, err
}

func (w *Wallet) lookUpPlain(ctx context.Context, e *book.Entry) (State, error) {
	return w.lookUp(ctx, Order{Key: plain(e.Key), Placed: time.Unix(int64(e.Placed), 0), IfHeld: PayAnyway})
}

// spellPayroll returns the name under which the ledger has paid or else begun a payroll, or else the book's, or else the plain one.
func (w *Wallet) spellPayroll(ctx context.Context, given string, placed uint64) (name string, err error) {
	all := spellings(given)
	if len(all) == 1 {
		return given, nil
	}
	if err := cmp.Or(w.shelf.Use(ctx, func(b *book.Book) { name, _ = bookedPayroll(b, given) }), w.glance(ctx), w.awaitDate(ctx, placed)); err != nil {
		return "", err
	}
	begunAs := ""
	for _, spelling := range distinct(append([]string{plain(given)}, all...)...) {
		var begun, paid bool
		err := w.client.nodes.Persist(ctx, func(node string) error {
			if _, err := w.keeper.SeePayroll(ctx, node, spelling, placed, placed); err != nil {
				return err
			}
			return w.keeper.Save(ctx, func(b *book.Book) { begun, paid = b.HasBegun(spelling, placed) })
		})
		if err != nil || paid {
			return spelling, err
		} else if begun {
			begunAs = cmp.Or(begunAs, spelling)
		}
	}
	return cmp.Or(begunAs, name), nil
}

// partRespelled sets apart those of some single orders, or of one payroll's rows, that an earlier
// release signed, and that the ledger now has under another spelling. It leaves out those that it can't look up.
func (w *Wallet) partRespelled(ctx context.Context, entries []*book.Entry) (own, respelled []*book.Entry, err error) {
	if first := entries[0]; first.Payroll != plain(first.Payroll) {
		if name, err := w.spellPayroll(ctx, first.Payroll, first.Placed); err != nil {
			return nil, nil, err
		} else if name != first.Payroll {
			return nil, entries, nil
		}
	}
	for _, e := range entries {
		if e.Key == plain(e.Key) {
			own = append(own, e)
			continue
		}
		state, failed := w.lookUpPlain(ctx, e)
		if state.Closed() || state == Unverified {
			respelled = append(respelled, e)
		} else if err = cmp.Or(err, failed); failed == nil {
			own = append(own, e)
		}
	}
	return own, respelled, err
}

// respell gives a payroll the names that the ledger and the book know.
func (w *Wallet) respell(ctx context.Context, p *Payroll) (err error) {
	var besides []string
	for _, key := range p.Besides {
		besides = append(besides, spellings(key)...)
	}
	p.Besides = besides
	p.Name, err = w.spellPayroll(ctx, p.Name, book.Seconds(p.Placed))
	return err
}
