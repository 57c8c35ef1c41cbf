package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
)

// An errand is one call's work on one order.
type errand struct {
	*teller
	nodes.Pace
	aim    aim
	want   Firmness
	ifHeld Choice
	// present, if set, is needed before the order is left as lapsed.
	present func() keeper.Present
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
	// seenUnpaid says that this call's last sight left no doubt. The book can't say that an order is unpaid, since another device may pay it.
	seenUnpaid bool
	// unchecked says that no node has answered the check for the order's aliases.
	unchecked bool
	// paidAs is the outcome's.
	paidAs string
}

// errEnded is a node's word that the posted payment can't decide its order. Only a sight can bear that out.
var errEnded = errors.New("it says that the payment can enter no more, and proves nothing")

// start is run for a caller that has not glanced. It asks nobody if the order is closed.
func (e *errand) start(ctx context.Context) error {
	if e.entry.State.Closed() {
		return nil
	} else if err := cmp.Or(e.glance(ctx), e.awaitDate(ctx, e.entry.Placed)); err != nil {
		return err
	}
	return e.run(ctx)
}

// run sees the order through. The caller has glanced, unless it only reads.
func (e *errand) run(ctx context.Context) error {
	e.Pace = e.client.nodes.NewPace()
	if e.entry.Certified != nil {
		if err := e.keeper.PassCheckpoint(ctx); err != nil {
			return err
		}
	}
	if err := e.refuseRecentAlias(ctx); err != nil {
		return err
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

// step does all that it can at one node. It posts a second time if the first payment turns out to be too old.
func (e *errand) step(ctx context.Context, node string) (err error) {
	if err := e.reread(ctx); err != nil || e.done() {
		return err
	}
	if e.unchecked && e.needsCheck() {
		// Only a node that is up can be done without, or an outage that ended just after the check would let the payment past it.
		if err := e.client.nodes.Call(ctx, node+"/v1/status", 0, nil, new(struct{})); err != nil {
			return nodes.Plain(err)
		} else if refusal, _ := e.refuseAliasAt(ctx, node); refusal != nil {
			return nodes.Halt(refusal)
		}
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

// update saves a ruling on the entry as the book has it now, since other calls may have moved it.
func (e *errand) update(ctx context.Context, rule func(*book.Book) ruling) (ruling, error) {
	return keeper.Consult(ctx, e.keeper, func(b *book.Book) (ruling, error) { return e.apply(b, rule) })
}

// apply keeps an order that is new out of the book until a payment is signed, so that a cancel with a wrong date teaches it nothing.
func (e *errand) apply(b *book.Book, rule func(*book.Book) ruling) (r ruling, err error) {
	asked := e.entry
	e.entry = b.Latest(asked)
	if e.entry.DiffersFrom(asked) == nil {
		if e.aim == toCancel {
			e.entry = e.entry.ToBeCancelled()
		}
		r = rule(b)
		e.entry = r.entry
		if b.Order(asked.Key) != nil || (e.entry.HasTerms() && (e.entry.State.Live() || e.entry.State == Paid)) {
			e.entry = b.Put(e.entry)
		}
	}
	if e.aim >= toCancel {
		return r, nodes.Halt(e.entry.DiffersFrom(asked))
	}
	return r, nil
}

func (e *errand) reread(ctx context.Context) error {
	_, err := e.update(ctx, e.asItIs)
	return err
}

// post sends the order's payment or void, and waits a while.
func (e *errand) post(ctx context.Context, node string) error {
	if err := e.Resting.Check(node); err != nil {
		return err
	}
	signed, err := e.update(ctx, e.toPost)
	p := signed.post
	e.made = e.made || signed.isNew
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
	case r.waitsFor(chain.ReasonNeedsConversion):
		return errEnded
	case r.waitsFor(chain.ReasonRevokedGap):
		return cmp.Or(e.client.closeGap(ctx, node, p, e.key), errRevokedFirst)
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
	_, err := e.update(ctx, e.byProof)
	return err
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
	if compares, err := e.keeper.Holds(ctx, func(b *book.Book) bool { return e.entry.Former != nil || b.Barred(e.entry, s) }); err != nil {
		return err
	} else if compares {
		if err := e.keeper.Compare(ctx, node, s); err != nil {
			return err
		}
	}
	r, err := e.update(ctx, func(b *book.Book) ruling { return e.bySight(b, s) })
	if err == nil && r.obstacle == nil && e.entry.State == Lapsed && e.present != nil {
		r.obstacle = e.present().Check(s)
	}
	if err == nil && r.obstacle == nil {
		refusal, unread := e.refuseUndatedAlias(ctx, node, s)
		r.obstacle = cmp.Or(unread, nodes.Halt(refusal))
	}
	if e.seenUnpaid = r.obstacle == nil; e.seenUnpaid {
		e.since = cmp.Or(r.since, e.since)
	}
	if err != nil || e.done() {
		return err
	}
	return r.obstacle
}

// outcome says what is known of the order. began is when the call did, by the nodes' clocks.
func (e *errand) outcome(began time.Time) Outcome {
	o := outcomeOf(e.entry, e.client.ChainID(), e.proof)
	o.PaidAs = e.paidAs
	o.Earlier = o.Payment != nil && (!e.made || !book.Same(o.Payment, e.told) || (o.Receipt.Time != 0 && o.Receipt.Time < chain.TimeOf(began.Add(-nodes.ClockSlack))))
	return o
}
