package client

import (
	"cmp"
	"context"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
)

// voidRow is run for the cancel of a payroll's row. Any device may follow an attempt that has ended with
// the next, so only the cancel of an attempt that was open at the anchor's present checkpoint binds.
func (e *errand) voidRow(ctx context.Context, present keeper.Present) error {
	err := cmp.Or(e.glance(ctx), e.awaitDate(ctx, e.entry.Placed))
	for wasOpen := false; err == nil; wasOpen = true {
		if !e.entry.State.Closed() {
			err = e.run(ctx)
		}
		if err != nil {
			break
		} else if !e.entry.GivenUp() || e.entry.Displaced() || (e.entry.State == Cancelled && (wasOpen || e.voidedAfter(present))) {
			return nil
		}
		err = e.client.nodes.Persist(ctx, func(node string) error { return e.findOpenAttempt(ctx, node, present) })
	}
	return cmp.Or(err, e.shelf.LastUse(ctx, func(b *book.Book) {
		if e.entry = b.Latest(e.entry); e.entry.GivenUp() && !e.entry.Displaced() {
			e.entry = b.Put(e.entry.Reopened(e.entry.Attempt).ToBeCancelled())
		}
	}))
}

// voidedAfter reports whether the errand has the proof of a void that entered beyond the checkpoint.
func (e *errand) voidedAfter(present keeper.Present) bool {
	return enteredAfter(e.proof, present) && e.proof.Payment.Kind() == chain.KindVoid
}

// enteredAfter reports whether there is an anchored proof, and its batch lies beyond the checkpoint.
func enteredAfter(proof *Outcome, present keeper.Present) bool {
	seq, err := present()
	return err == nil && proof != nil && proof.Receipt.Status.Settled() && proof.place.Seq > seq
}

// findOpenAttempt leaves the row as paid, or else as cancelling in the attempt that is open now.
func (e *errand) findOpenAttempt(ctx context.Context, node string, present keeper.Present) error {
	s, err := e.sight(ctx, node)
	if err != nil {
		return err
	} else if err := present.Check(s); err != nil {
		return err
	}
	e.since, e.proof = 0, nil
	return e.keeper.Save(ctx, func(b *book.Book) {
		row := b.Settled(b.Latest(e.entry), s)
		if row.GivenUp() && !row.Displaced() {
			row = row.Reopened(b.OpenAttempt(row, s))
		}
		e.entry = b.Put(row.ToBeCancelled())
	})
}
