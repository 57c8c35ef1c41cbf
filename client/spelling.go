package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"

	"harbor.example/kestrel/client/internal/book"
)

// An order is known by the plain spelling of its ID. But the ledger hashes bytes, and earlier releases signed what they were given.
// So a former spelling must end in the ledger before the plain one is used: see journal/one-identity-for-an-order.md.

// ErrMistyped refuses an ID that is nearly one that a wallet made up, and that neither the book nor the ledger has.
var ErrMistyped = errors.New("the ID looks made up by a wallet, but fails the checksum in its last letters")

// spellings returns those that a name is likely to have been signed under, with the plain one last.
func spellings(given string, booked ...string) (all []string) {
	plain := book.Plain(given)
	for _, name := range slices.Concat(booked, []string{given, strings.TrimSpace(given), norm.NFD.String(plain)}) {
		if name != plain && !slices.Contains(all, name) {
			all = append(all, name)
		}
	}
	return append(all, plain)
}

// An identity has a single order's entries, one for each spelling. The plain one is last.
type identity []*book.Entry

// identityOf returns an order under its plain spelling, under the one that is asked for, and under all that the book has.
func identityOf(b *book.Book, asked *book.Entry) (id identity) {
	id = b.Spellings(asked.Key)
	known, plain := cmp.Or(id.leading(), asked), book.Plain(asked.Key)
	if asked.Key != plain && !id.has(asked.Key) {
		id = slices.Insert(id, 0, known.Spelled(asked.Key))
	}
	if !id.has(plain) {
		id = append(id, known.Spelled(plain))
	}
	return id
}

func (id identity) has(key string) bool {
	return slices.ContainsFunc(id, func(e *book.Entry) bool { return e.Key == key })
}

// precedence puts what has paid before what may yet, and that before what never will.
var precedence = []State{Paid, Unverified, Cancelling, Sent, Signed, Dropped, Cancelled, Lapsed, Recorded}

// leading returns the entry that speaks for the order, or nil.
func (id identity) leading() (first *book.Entry) {
	for _, e := range id {
		if !e.Forwarded() && (first == nil || slices.Index(precedence, e.State) <= slices.Index(precedence, first.State)) {
			first = e
		}
	}
	return first
}

// bookedOrder returns the book's order under any spelling of a key, or nil.
func bookedOrder(b *book.Book, key string) *book.Entry { return identity(b.Spellings(key)).leading() }

// hasEnded reports whether the ledger has decided the order under an entry's spelling.
func hasEnded(e *book.Entry) bool {
	return (e.State.Closed() || e.State == Unverified) && !e.Forwarded()
}

// identify ends an order's former spellings, by a void if the errand is a cancel and else by a forward.
// It leaves the errand with the entry that speaks for the order, which with no error has ended or is the plain one.
func (e *errand) identify(ctx context.Context, id identity) error {
	defer func() { e.entry = id.leading() }()
	if !id[len(id)-1].State.Closed() && !slices.ContainsFunc(id, hasEnded) {
		guesses := slices.DeleteFunc(spellings(id[0].Key), id.has)
		found, err := e.findEnded(ctx, id.leading(), guesses)
		if id = slices.Concat(found, id); err != nil {
			return err
		}
	}
	end := func(i int, aim aim) error {
		step := errand{teller: e.teller, aim: aim, want: Final, ifHeld: e.ifHeld, entry: id[i]}
		err := step.start(ctx)
		if id[i] = step.entry; step.entry.State == Unverified { // another spelling may yet speak for the order
			return nil
		}
		return err
	}
	if e.aim == toCancel && len(id) > 1 && id.leading().State != Paid { // each void is racing a payment
		var voids errgroup.Group
		for i := range id {
			voids.Go(func() error { return end(i, toCancel) })
		}
		return voids.Wait()
	}
	for i, entry := range id {
		aim := toForward
		switch isPlain := i == len(id)-1; {
		case entry.Number == 0 && id.leading().State == Paid, isPlain && !slices.ContainsFunc(id[:i], hasEnded):
			continue
		case isPlain && slices.ContainsFunc(id[:i], mayBeForwarded):
			aim = toRead
		case isPlain:
			aim = toCancel
		}
		if err := end(i, aim); err != nil {
			return err
		}
	}
	return nil
}

// mayBeForwarded reports whether only a pruned block can say if a former spelling has paid.
func mayBeForwarded(e *book.Entry) bool { return e.State == Unverified && e.Key != book.Plain(e.Key) }

// findEnded returns an order under those of some spellings that the ledger has decided it by. It signs nothing.
func (t *teller) findEnded(ctx context.Context, order *book.Entry, keys []string) (found identity, err error) {
	for _, key := range keys {
		e := &errand{teller: t, aim: toRead, want: Final, ifHeld: PayAnyway, entry: order.Spelled(key)}
		if err = e.start(ctx); err == nil && !e.entry.State.Closed() {
			err = t.client.nodes.Persist(ctx, func(node string) error {
				if err := e.ask(ctx, node); err != nil || e.proof == nil || !e.proof.Receipt.Status.Paid() || e.proof.Receipt.Status.Settled() {
					return err
				}
				return fmt.Errorf("a payment for %+q is not final yet", key)
			})
		}
		if hasEnded(e.entry) {
			found = append(found, e.entry)
		} else if err != nil {
			return found, err
		}
	}
	return found, nil
}

// endedElsewhere reports whether the ledger has decided one of the book's single orders under another spelling.
func (t *teller) endedElsewhere(ctx context.Context, e *book.Entry) (bool, error) {
	found, err := t.findEnded(ctx, e, slices.DeleteFunc(spellings(e.Key), identity{e}.has))
	if i := slices.IndexFunc(found, mayBeForwarded); i >= 0 {
		return false, whyUnverified(found[i])
	}
	return found != nil, err
}

// isDoubted reports whether an order that the book lacks may have a slip in a made-up ID.
func isDoubted(b *book.Book, order Order) bool {
	return order.Placed.IsZero() && bookedOrder(b, order.Key) == nil && b.IsMistyped(book.Plain(order.Key))
}

// checkTyping refuses a doubted order, unless the ledger has it.
func (w *Wallet) checkTyping(ctx context.Context, order Order, doubted bool) error {
	if !doubted {
		return nil
	} else if found, err := w.findEnded(ctx, order.entry(), spellings(order.Key)); err != nil || found != nil {
		return err
	}
	return mistyped(book.Plain(order.Key))
}
