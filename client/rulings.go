package client

import (
	"cmp"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/client/internal/verdict"
)

// An aim is how far an errand goes. Each but the first also finishes a cancel that the book has begun.
type aim int

const (
	toRead    aim = iota // send nothing
	toResend             // send what is signed, and sign no payment
	toCancel             // void it
	toSign               // sign, and leave the sending to the caller
	toPay                // sign as often as it takes
	toForward            // end a former spelling, so that the plain one can be paid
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
	case e.done() || entry.State == Unverified || (e.aim < toSign && !entry.State.Live()):
		return ruling{entry: entry}
	case entry.State == Cancelling:
		return ruling{entry: entry.From(Cancelling, since), post: e.signed(entry.Order(e.payer).Void(since))}
	case e.aim == toForward:
		return ruling{entry: entry, post: e.signed(entry.Forward(e.payer, since))}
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
	facts, salted := e.facts(b, entry, s)
	switch v := verdict.Of(facts); {
	case v == verdict.Salted && entry.Former == nil:
		return ruling{entry: b.Adopt(entry, salted)}
	case v == verdict.Held && entry.GivenUp() && !e.entry.State.Closed():
		return ruling{entry: e.entry, obstacle: whyHeld(b, entry, facts, salted)}
	case entry.State == Unverified:
		return ruling{entry: entry, obstacle: whyUnverified(entry)}
	case entry.Stuck(s):
		return ruling{entry: entry, obstacle: keeper.NeedsArchive("the order %q was sent, and may have paid", entry.Key)}
	case entry.State.Closed() || (e.aim == toRead && (v != verdict.Held || entry.State != Lapsed)):
		return ruling{entry: entry}
	case v != verdict.Open:
		return ruling{entry: entry, obstacle: whyHeld(b, entry, facts, salted)}
	}
	since := b.Since(entry, s)
	if err := e.checkSince(since); err != nil {
		return ruling{entry: entry, obstacle: err}
	}
	return ruling{entry: entry, since: since}
}

func whyUnverified(e *book.Entry) error {
	if e.Key != book.Plain(e.Key) {
		return keeper.NeedsArchive("the order may or may not have paid, since the ledger's record of its spelling %+q could be a payment or only a forward", e.Key)
	}
	return keeper.NeedsArchive("the ledger has paid the order %q, but on what terms is not known", e.Key)
}

var recordOf = map[State]verdict.Verdict{Paid: verdict.Paid, Unverified: verdict.Paid, Dropped: verdict.Dropped, Cancelled: verdict.Cancelled}

// facts takes an order as a sight has left it. It also returns the nonce payment with the order's salt, if there is one.
func (e *errand) facts(b *book.Book, entry *book.Entry, s book.Sight) (f verdict.Facts, salted book.Stranger) {
	f = verdict.Facts{Record: cmp.Or(recordOf[entry.State], verdict.Open), Cancelling: e.entry.State == Cancelling, IfHeld: string(e.ifHeld)}
	if !b.Barred(entry, s) {
		return f, salted
	}
	salted, found := b.SaltedFor(entry)
	if found && salted.Fits(entry) {
		f.Salt = verdict.Fits
	} else if found {
		f.Salt = verdict.Misfits
	}
	f.Equals, f.Unseen = b.Equals(entry.Terms()), b.LacksNonces(s.Account)
	f.Alike = !b.Dismissed && !f.Cancelling && b.Alike(entry.Terms()) != nil // a cancel names no terms, so it could not answer for a likeness
	return f, salted
}

func whyHeld(b *book.Book, entry *book.Entry, f verdict.Facts, salted book.Stranger) error {
	if p := &salted.Payment; f.Salt != "" {
		return nodes.Halt(fmt.Errorf("%w: payment %s of %s has the salt of the ID %q, and paid %d to %s, with reference %d",
			ErrHeld, salted.Receipt.ID, book.Dated(salted.Receipt.Time), entry.Key, p.Amount, p.To, p.Reference))
	} else if alike := b.Alike(entry.Terms()); f.Alike {
		last := alike[len(alike)-1]
		return nodes.Halt(fmt.Errorf("%w: %q is like payment %s of %s, which the book has no order for (%d in all, from %s on)",
			ErrHeld, entry.Key, last.Receipt.ID, book.Dated(last.Receipt.Time), len(alike), book.Dated(alike[0].Receipt.Time)))
	}
	return nodes.Pruned{Cause: errUnseen}
}

func (e *errand) done() bool {
	switch state := e.entry.State; {
	case state.Closed():
		return true
	case state == Lapsed || state == Recorded:
		return e.aim < toSign && e.seenUnpaid
	}
	return e.entry.State == Sent && e.proof != nil && book.Same(e.proof.Payment, e.entry.Payment) && e.want.metBy(e.proof.Receipt.Status)
}
