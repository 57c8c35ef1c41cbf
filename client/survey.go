package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
)

// A purpose says how far a survey goes.
type purpose int

const (
	previewing purpose = iota // change nothing
	recording                 // record a plan that can begin
	converting                // convert the key first, and then record
)

// survey plans a payroll from a sight of its series. It records the plan while it still has the book, so that no other payroll can come between.
func (w *Wallet) survey(ctx context.Context, payroll *Payroll, purpose purpose) (plan *Preview, err error) {
	placed := book.Seconds(payroll.Placed)
	if err := w.shelf.Try(ctx, func(b *book.Book) error { return b.CheckPayrollDate(payroll.Name, placed) }); err != nil {
		return nil, err
	}
	if err := cmp.Or(w.glance(ctx), w.awaitDate(ctx, placed), w.keeper.PassCheckpoint(ctx)); err != nil {
		return nil, err
	}
	account, err := w.client.Account(ctx, w.payer)
	if err != nil {
		return nil, err
	}
	fees, err := w.client.tariffFor(ctx, payroll.Orders)
	if err != nil {
		return nil, err
	}
	present := keeper.Present(func() (uint64, error) { return 0, nil })
	if payroll.IfCancelled == Skip { // it will call rows cancelled, which another device may have paid since
		asking, release := context.WithCancel(ctx)
		defer release()
		present = w.keeper.Present(asking)
	}
	var seen *book.Sight
	err = w.client.nodes.Persist(ctx, func(node string) error {
		s, err := w.seeRows(ctx, node, payroll, purpose)
		if err != nil && !errors.Is(err, nodes.Pruned{Cause: errUnseen}) {
			return err
		} else if s.Account.Sent() < account.Final.Sent() {
			return errors.New("it is behind: more of the key's payments are final than it shows")
		} else if err := present.Check(s); err != nil {
			return err
		}
		seen = &s
		return err
	})
	if err != nil && (seen == nil || ctx.Err() != nil) {
		return nil, err
	}
	alike, uncompared := w.paidAlike(ctx, payroll, account.Committed)
	if uncompared != nil && !errors.Is(uncompared, ErrUncompared) {
		return nil, uncompared
	}
	o := outlook{seen: *seen, alike: alike, balance: account.Committed.Balance, fees: fees, now: chain.TimeOf(w.client.nodes.Now())}
	o.asOf = w.choiceAsOf(ctx, payroll, *seen)
	o.lasts = func(seal book.Record) bool { return w.lasts(seal.Second, *seen) }
	if account.Committed.Sent() > seen.Account.Sent() {
		if o.prepaid, err = w.countPrepaid(ctx, payroll, *seen); err != nil {
			return nil, err
		}
	}
	err = w.shelf.Use(ctx, func(b *book.Book) {
		plan = newPlan(b, payroll, o)
		plan.uncompared = uncompared
		if purpose != previewing && plan.Err() == nil && !plan.Converts {
			plan.record(b)
		}
	})
	return plan, err
}

// countPrepaid counts the payroll's seals and stops that have committed since a sight.
func (w *Wallet) countPrepaid(ctx context.Context, payroll *Payroll, s book.Sight) (prepaid int, err error) {
	var keys []chain.OrderKey
	if err := w.shelf.Use(ctx, func(b *book.Book) {
		rounds := b.Rounds(payroll.Name, book.Seconds(payroll.Placed))
		open := rounds.SealKey(rounds.Open())
		keys = slices.Compact([]chain.OrderKey{open.Stop(), open, rounds.SealKey(rounds.Free())})
	}); err != nil {
		return 0, err
	}
	err = w.client.nodes.Persist(ctx, func(node string) error {
		prepaid = 0
		for _, key := range keys {
			r, err := w.client.getOrder(ctx, node, w.payer, key, s.Second)
			if err != nil {
				return err
			} else if r.entered != nil && r.entered.place.Seq > s.Seq {
				prepaid++
			}
		}
		return nil
	})
	return prepaid, err
}

// seeRows also compares, if nonce payments may have paid the rows. It has a sight even with errUnseen.
func (w *Wallet) seeRows(ctx context.Context, node string, payroll *Payroll, purpose purpose) (s book.Sight, err error) {
	placed := book.Seconds(payroll.Placed)
	see := func() (book.Sight, error) {
		return w.keeper.SeePayroll(ctx, node, payroll.Name, placed, placed, payroll.formers...)
	}
	if purpose == converting {
		s, err = w.seeConverted(ctx, node, see)
	} else {
		s, err = see()
	}
	if err != nil {
		return s, err
	}
	compares, err := w.keeper.Holds(ctx, func(b *book.Book) bool { return b.Barred(&book.Entry{Placed: placed}, s) || b.HasFormer() })
	if err != nil {
		return s, err
	} else if compares {
		if err := w.keeper.Compare(ctx, node, s); err != nil {
			return s, err
		}
	}
	return s, w.keeper.Try(ctx, func(b *book.Book) error {
		stuck := b.Entries(func(e *book.Entry) bool { return payroll.has(e) && e.Doubtful(s) && b.Settled(e, s).Stuck(s) })
		if stuck != nil || (compares && b.LacksNonces(s.Account)) {
			return nodes.Pruned{Cause: errUnseen}
		}
		return nil
	})
}
