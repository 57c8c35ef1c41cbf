package client

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
)

// An aim is how far an errand goes. Each but the first also finishes a cancel that the book has begun.
type aim int

const (
	toRead   aim = iota // send nothing
	toResend            // send what is signed, and sign no payment
	toCancel            // void it
	toSign              // sign, and leave the sending to the caller
	toPay               // sign as often as it takes
)

// A ruling is what an errand makes of its order while it has the book. No rule here calls a node or changes the errand.
type ruling struct {
	entry *book.Entry
	// post is the payment or void to send, if any. isNew says that it is a payment which no call had signed.
	post  *chain.Payment
	isNew bool
	// since is a second until which the order is clear, or 0. obstacle says why it can't go on.
	since    uint64
	obstacle error
}

func (e *errand) asItIs(*book.Book) ruling { return ruling{entry: e.entry} }

// toPost has nothing to post if the order has closed meanwhile.
func (e *errand) toPost(*book.Book) ruling {
	entry, state := e.entry, Sent
	since := max(e.since, entry.Since)
	if e.aim == toSign && entry.State != Sent {
		state = Signed
	}
	switch {
	case e.done() || entry.State == Unverified:
		return ruling{entry: entry}
	case entry.State == Cancelling:
		return ruling{entry: entry.From(Cancelling, since), post: e.signed(entry.Order(e.payer).Void(since))}
	case entry.State.Live() && entry.Since != 0 && (since == entry.Since || e.aim == toResend):
		return ruling{entry: entry.From(state, entry.Since), post: entry.Payment}
	}
	p := e.signed(*entry.Unsigned(e.payer, since))
	return ruling{entry: entry.WithSigned(state, p), post: p, isNew: true}
}

func (e *errand) byProof(b *book.Book) ruling {
	proof := e.proof.forBook()
	b.Learn(proof)
	if b.Order(e.entry.Key) == nil && proof.Receipt.Status.Settled() {
		return ruling{entry: b.ClosedBy(e.entry, proof)}
	}
	return ruling{entry: b.Latest(e.entry)}
}

func (e *errand) bySight(b *book.Book, s book.Sight) ruling {
	entry := b.Settled(e.entry, s)
	if entry.State != Paid && entry.Former == nil && b.Barred(entry, s) {
		if salted, found := b.SaltedFor(entry); found && book.TermsOf(&salted.Payment) == entry.Terms() {
			return ruling{entry: b.Adopt(entry, salted)}
		}
	}
	switch held := e.held(b, entry, s); {
	case entry.State == Cancelled && !e.entry.State.Closed() && held != nil: // the void has ended the order, but came too late if a nonce payment paid it
		return ruling{entry: e.entry, obstacle: held}
	case entry.State == Unverified:
		return ruling{entry: entry, obstacle: keeper.NeedsArchive("the ledger has paid the order %q, but on what terms is not known", entry.Key)}
	case entry.Stuck(s):
		return ruling{entry: entry, obstacle: keeper.NeedsArchive("the order %q was sent, and may have paid", entry.Key)}
	case entry.State.Closed() || e.aim == toRead:
		return ruling{entry: entry}
	case held != nil && entry.State != Cancelling:
		return ruling{entry: entry, obstacle: held}
	}
	since := b.Since(entry, s)
	if err := e.checkSince(since); err != nil {
		return ruling{entry: entry, obstacle: err}
	}
	return ruling{entry: entry, since: since}
}

// held is the comparison of an order with its key's nonce payments. It returns ErrHeld if one may have paid it.
func (e *errand) held(b *book.Book, entry *book.Entry, s book.Sight) error {
	if e.ifHeld == PayAnyway || !b.Barred(entry, s) {
		return nil
	}
	if salted, found := b.SaltedFor(entry); found {
		p := &salted.Payment
		return nodes.Halt(fmt.Errorf("%w: payment %s of %s has the salt of its ID, and paid %d to %s, with reference %d",
			ErrHeld, salted.Receipt.ID, book.Dated(salted.Receipt.Time), p.Amount, p.To, p.Reference))
	} else if b.Dismissed {
		return nil
	}
	if alike := b.Alike(entry.Terms()); len(alike) > 0 && e.entry.State != Cancelling {
		last := alike[len(alike)-1]
		return nodes.Halt(fmt.Errorf("%w: it is like payment %s of %s, which the book has no order for (%d in all, from %s on)",
			ErrHeld, last.Receipt.ID, book.Dated(last.Receipt.Time), len(alike), book.Dated(alike[0].Receipt.Time)))
	} else if b.LacksSome(s.Account) {
		return nodes.Pruned{Cause: errUnseen}
	}
	return nil
}

func (e *errand) done() bool {
	switch state := e.entry.State; {
	case state.Closed():
		return true
	case state == Lapsed || state == Recorded:
		return e.aim < toSign
	}
	return e.entry.State == Sent && e.proof != nil && book.Same(e.proof.Payment, e.entry.Payment) && e.want.metBy(e.proof.Receipt.Status)
}
