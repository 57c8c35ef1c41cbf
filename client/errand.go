package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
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

// An errand is one call's work on one order.
type errand struct {
	*teller
	nodes.Pace
	aim    aim
	want   Firmness
	ifHeld Choice
	// sending, if set, is told of each payment before it leaves.
	sending func(*chain.Payment)

	// entry is the book's as last read, or else one that the book lacks until something is signed for it.
	entry *book.Entry
	// since is a second until which the order is clear, or 0 if that needs a proof.
	since uint64
	// told is the last payment that this call has sent, and proof the last that it has got of one entering.
	told  *chain.Payment
	proof *Outcome
	// made says that this call has signed a payment.
	made bool
}

// errEnded is a node's word that the posted payment can't decide its order. Only a sight can bear that out.
var errEnded = errors.New("it says that the payment can enter no more, and proves nothing")

// run sees the order through. The caller has glanced, unless it only reads.
func (e *errand) run(ctx context.Context) error {
	e.Pace = e.client.nodes.NewPace()
	if e.entry.Certified != nil {
		if err := e.keeper.PassCheckpoint(ctx); err != nil {
			return err
		}
	}
	switch entry := e.entry; {
	case e.aim == toRead || entry.Former != nil || e.expired(entry.ClearUntil()):
	case entry.Since != 0 && entry.State.Live():
		e.since = entry.Since
	case entry.Since == 0 && e.glanced.Load().TakesOrders() && (e.aim != toSign || !e.glanced.Load().UsedNonces()):
		e.since = entry.Placed
	}
	return e.client.nodes.Persist(ctx, func(node string) error { return e.step(ctx, node) })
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

// step does all that it can at one node. It posts a second time if the first payment turns out to be too old.
func (e *errand) step(ctx context.Context, node string) (err error) {
	if err := e.reread(ctx); err != nil || e.done() {
		return err
	}
	if e.since != 0 && e.entry.State != Unverified {
		if err := e.post(ctx, node); !errors.Is(err, errEnded) {
			return err
		}
	}
	if err := e.look(ctx, node); err != nil || e.done() || e.aim == toRead {
		return err
	}
	if err := e.post(ctx, node); !errors.Is(err, errEnded) {
		return err
	}
	if err := e.look(ctx, node); err != nil || e.done() {
		return err
	}
	return errEnded
}

// update changes the entry as the book has it now, since other calls may have moved it.
// An order that is new stays out of the book until a payment is signed, so that a cancel with a wrong date teaches it nothing.
func (e *errand) update(ctx context.Context, change func(*book.Book) *book.Entry) error {
	asked := e.entry
	var reused error
	err := e.keeper.Save(ctx, func(b *book.Book) {
		e.entry = b.Latest(asked)
		if reused = e.entry.DiffersFrom(asked); reused != nil {
			return
		}
		if state := e.entry.State; e.aim == toCancel && !state.Closed() && state != Cancelling && state != Unverified {
			e.entry = e.entry.InState(Cancelling)
		}
		if e.entry = change(b); b.Order(asked.Key) != nil || (e.entry.HasTerms() && (e.entry.State.Live() || e.entry.State == Paid)) {
			e.entry = b.Put(e.entry)
		}
		reused = e.entry.DiffersFrom(asked)
	})
	if reused != nil && e.aim >= toCancel {
		return nodes.Halt(reused)
	}
	return err
}

func (e *errand) reread(ctx context.Context) error {
	return e.update(ctx, func(*book.Book) *book.Entry { return e.entry })
}

// sign returns what is to be posted, once the book has it. That is nil if the order has closed meanwhile.
func (e *errand) sign(ctx context.Context) (p *chain.Payment, err error) {
	err = e.update(ctx, func(*book.Book) *book.Entry {
		entry, state := e.entry, Sent
		since := max(e.since, entry.Since)
		if e.aim == toSign && entry.State != Sent {
			state = Signed
		}
		switch {
		case e.done() || entry.State == Unverified:
			return entry
		case entry.State == Cancelling:
			p, state = e.signed(entry.Order(e.payer).Void(since)), Cancelling
		case entry.State.Live() && entry.Since != 0 && (since == entry.Since || e.aim == toResend):
			p, since = entry.Payment, entry.Since
		default:
			p = e.signed(*entry.Unsigned(e.payer, since))
			entry, e.made = entry.WithSigned(state, p), true
		}
		if entry.State != state || entry.Since != since {
			entry = entry.InState(state)
			entry.Since = since
		}
		return entry
	})
	return p, err
}

// post sends the order's payment or void, and waits a while.
func (e *errand) post(ctx context.Context, node string) error {
	if err := e.Resting.Check(node); err != nil {
		return err
	}
	p, err := e.sign(ctx)
	if err == nil && p == nil && !e.done() {
		return errEnded
	} else if err != nil || p == nil || e.aim == toSign {
		return err
	}
	if p.Kind() == chain.KindOrder && !book.Same(p, e.told) {
		if e.told = p; e.sending != nil {
			e.sending(p)
		}
	}
	want, began := e.want, time.Now()
	if e.entry.State == Cancelling || (e.proof != nil && !book.Same(e.proof.Payment, e.entry.Payment)) {
		want = Final // a reset could still let this call's payment in
	}
	r, err := e.client.postOrder(ctx, node, p, want, e.Hold)
	e.Waited(began)
	e.Resting.Note(node, nodes.Overload(err))
	switch {
	case nodes.HasCode(err, api.CodeNeedsConversion) || nodes.Lacks(err):
		return errEnded
	case err != nil:
		return err
	}
	if err := e.take(ctx, r); err != nil || e.done() {
		return err
	} else if r.ended() {
		return errEnded
	}
	return nodes.Holding{Cause: errors.New(r.String())}
}

// take learns from a report's proof.
func (e *errand) take(ctx context.Context, r *report) error {
	if r.entered == nil {
		return nil
	}
	e.proof = r.entered
	return e.update(ctx, func(b *book.Book) *book.Entry {
		b.Learn(r.entered.forBook())
		if b.Order(e.entry.Key) == nil && r.entered.Receipt.Status.Settled() {
			return b.ClosedBy(e.entry, r.entered.forBook())
		}
		return b.Latest(e.entry)
	})
}

// ask gets the payment that has decided the order, if a node has it.
func (e *errand) ask(ctx context.Context, node string) error {
	r, err := e.client.getOrder(ctx, node, e.payer, e.entry.Order(e.payer).Key(), e.entry.ClearUntil())
	if err != nil {
		return err
	}
	return e.take(ctx, r)
}

// look closes the order by anchored facts, or else finds a second until which it is clear.
func (e *errand) look(ctx context.Context, node string) error {
	// An old order has most likely paid, and a node that shows how spares the wallet from reading all the others.
	if e.entry.ClearUntil() != 0 && e.expired(e.entry.ClearUntil()) {
		if err := e.ask(ctx, node); err != nil || e.done() {
			return err
		}
	}
	s, unseen := e.sight(ctx, node)
	if unseen == nil {
		unseen = e.settle(ctx, node, s)
	}
	if !errors.As(unseen, new(nodes.Pruned)) {
		return unseen
	}
	if e.entry.Certified != nil {
		if err := e.keeper.PassFormerForks(ctx); err != nil {
			return err
		} else if err := e.reread(ctx); err != nil || e.done() {
			return err
		}
	}
	if err := e.ask(ctx, node); err != nil || e.done() {
		return err
	}
	return unseen
}

func (e *errand) sight(ctx context.Context, node string) (book.Sight, error) {
	see := func() (book.Sight, error) {
		if e.entry.Payroll != "" {
			return e.keeper.SeePayroll(ctx, node, e.entry.Payroll, e.entry.Placed, e.entry.ClearUntil())
		}
		key := e.entry.Order(e.payer).Key()
		return e.keeper.See(ctx, node, chain.OrderRange{First: key, Last: key}, e.entry.ClearUntil())
	}
	if e.aim == toRead {
		return see()
	}
	return e.seeConverted(ctx, node, see)
}

// settle goes by a sight of the order's key. The error is pruned if another node may know more.
func (e *errand) settle(ctx context.Context, node string, s book.Sight) error {
	compares := false
	if err := e.keeper.Save(ctx, func(b *book.Book) { compares = e.entry.Former != nil || b.Barred(e.entry, s) }); err != nil {
		return err
	} else if compares {
		if err := e.keeper.Compare(ctx, node, s); err != nil {
			return err
		}
	}
	var obstacle error
	err := e.update(ctx, func(b *book.Book) *book.Entry {
		entry := b.Settled(e.entry, s)
		if entry.State != Paid && entry.Former == nil && b.Barred(entry, s) {
			if salted, found := b.SaltedFor(entry); found && book.TermsOf(&salted.Payment) == entry.Terms() {
				return b.Adopt(entry, salted)
			}
		}
		held := e.held(b, entry, s)
		switch {
		case entry.State == Cancelled && !e.entry.State.Closed() && held != nil: // the void has ended the order, but came too late if a nonce payment paid it
			obstacle = held
			return e.entry
		case entry.State == Unverified:
			obstacle = nodes.Pruned{Cause: fmt.Errorf("the ledger has paid the order %q, but on what terms is not known: %w", entry.Key, ErrNeedsArchive)}
		case entry.Stuck(s):
			obstacle = nodes.Pruned{Cause: fmt.Errorf("the order %q was sent, and may have paid: %w", entry.Key, ErrNeedsArchive)}
		case entry.State.Closed() || e.aim == toRead:
		case held != nil && entry.State != Cancelling:
			obstacle = held
		default:
			since := b.Since(entry, s)
			if obstacle = e.checkSince(since); obstacle == nil {
				e.since = since
			}
		}
		return entry
	})
	if err != nil || e.done() {
		return err
	}
	return obstacle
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

// outcome says what is known of the order. began is when the call did, by the nodes' clocks.
func (e *errand) outcome(began time.Time) Outcome {
	o := outcomeOf(e.entry, e.client.ChainID(), e.proof)
	o.Earlier = o.Payment != nil && (!e.made || !book.Same(o.Payment, e.told) || (o.Receipt.Time != 0 && o.Receipt.Time < chain.TimeOf(began.Add(-nodes.ClockSlack))))
	return o
}
