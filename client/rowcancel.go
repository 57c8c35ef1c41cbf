package client

import (
	"cmp"
	"context"
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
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
		} else if !e.entry.GivenUp() || e.entry.Displaced() {
			return nil
		} else if e.entry.State == Cancelled && (wasOpen || e.voidedAfter(present)) {
			if err = e.checkOneRound(ctx); err == nil {
				return nil
			}
			break
		}
		err = e.client.nodes.Persist(ctx, func(node string) error { return e.findOpenAttempt(ctx, node, present) })
	}
	return cmp.Or(err, e.shelf.LastUse(ctx, func(b *book.Book) {
		if e.entry = b.Latest(e.entry); e.entry.GivenUp() && !e.entry.Displaced() {
			e.entry = b.Put(e.entry.Reopened(e.entry.Attempt).ToBeCancelled())
		}
	}))
}

// checkOneRound is an error if a waiver has let some device send the row in another round than its void's.
func (e *errand) checkOneRound(ctx context.Context) error {
	if doubted, err := e.keeper.Holds(ctx, func(b *book.Book) bool { return e.entry.Round > 0 || b.Waived > e.entry.Placed }); !doubted {
		return err
	}
	return e.client.nodes.Persist(ctx, func(node string) error {
		s, err := e.keeper.SeePayroll(ctx, node, e.entry.Payroll, e.entry.Placed, e.entry.Placed)
		if err != nil {
			return err
		} else if e.proof != nil && s.Seq < e.proof.place.Seq {
			return errors.New("it is behind the row's void")
		}
		return e.keeper.Try(ctx, func(b *book.Book) error {
			rounds := b.Rounds(e.entry.Payroll, e.entry.Placed)
			if rounds.HaveWaivedGap(s) {
				return nodes.Halt(ErrRoundsWaived)
			} else if _, strays := rounds.Stray(s); strays {
				return nodes.Halt(errors.New("a device with a waiver may have sent the row anew, so cancel the whole payroll"))
			}
			return nil
		})
	})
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
