package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
)

// ErrStoppedEarlier means that a payroll's stop is final, but entered before the call began, so another device may have undone it.
var ErrStoppedEarlier = errors.New("an earlier try stopped the payroll")

// Cancel is CancelOrder for some of the book's orders at once, by their keys. It refuses them all if the book lacks one,
// since a slip in a key would leave the real order to pay. It returns their outcomes, even with an error.
func (w *Wallet) Cancel(ctx context.Context, keys ...string) ([]Outcome, error) {
	entries := make([]*book.Entry, len(keys))
	var unknown error
	err := w.shelf.Use(ctx, func(b *book.Book) {
		for i, key := range keys {
			if entries[i] = b.Latest(&book.Entry{Key: key, Placed: book.MadeDate(key)}); b.Order(key) == nil && book.MadeDate(key) == 0 {
				unknown = fmt.Errorf("%w as %q, so nothing was cancelled", ErrNoOrder, key)
			}
		}
	})
	if err := cmp.Or(err, unknown); err != nil {
		return nil, err
	}
	return w.void(ctx, entries)
}

// CancelOrder ends an order by its Key and Placed, whoever has signed for it or will. A void races its payments, and costs the fee if it wins.
// The outcome's State is Cancelled, or Paid or Dropped if a payment won. It is Cancelling if the call ended first, and the order may still pay.
func (w *Wallet) CancelOrder(ctx context.Context, order Order) (Outcome, error) {
	if err := order.checkName(); err != nil {
		return Outcome{}, err
	} else if order.Key == "" || bookKeys.MatchString(order.Key) {
		return Outcome{}, fmt.Errorf("%w as %q", ErrNoOrder, order.Key)
	}
	outcomes, err := w.void(ctx, []*book.Entry{{Key: order.Key, Placed: order.date()}})
	if outcomes == nil {
		return Outcome{}, err
	}
	return outcomes[0], err
}

func (w *Wallet) void(ctx context.Context, entries []*book.Entry) ([]Outcome, error) {
	var refusal error
	err := w.shelf.Use(ctx, func(b *book.Book) {
		for _, asked := range entries {
			refusal = cmp.Or(refusal, b.Latest(asked).DiffersFrom(asked))
		}
		for i := 0; i < len(entries) && refusal == nil; i++ {
			e := b.Latest(entries[i])
			if e.State == Dropped && e.Payroll != "" { // or the payroll's next run would pay the row
				e = e.Reopened(e.After(chain.OrderFailed))
			}
			if !e.State.Closed() && e.State != Cancelling && e.State != Unverified {
				e = e.InState(Cancelling)
			}
			if entries[i] = e; e.HasTerms() {
				entries[i] = b.Put(e)
			}
		}
	})
	if err := cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	return w.runErrands(ctx, entries, toCancel, Final)
}

// runErrands returns every order's outcome, and the first error.
func (w *Wallet) runErrands(ctx context.Context, entries []*book.Entry, aim aim, want Firmness) ([]Outcome, error) {
	outcomes := make([]Outcome, len(entries))
	var errands errgroup.Group
	errands.SetLimit(nodes.CallsAtOnce)
	for i, entry := range entries {
		errands.Go(func() (err error) {
			e := &errand{teller: &w.teller, aim: aim, want: want, entry: entry}
			if !entry.State.Closed() {
				if err = cmp.Or(w.glance(ctx), w.awaitDate(ctx, entry.Placed)); err == nil {
					err = e.run(ctx)
				}
			}
			outcomes[i] = e.outcome(time.Time{})
			return err
		})
	}
	return outcomes, errands.Wait()
}

// CancelPayroll ends all of a payroll's rows that have not paid, with one stop, which costs the fee. The book need not know the
// payroll, so check the name. It returns the outcomes of the rows that the book has, even with an error: see CancelOrder.
//
// Another device may have been told to pay cancelled rows since an earlier try's stop entered, so a repeat stops the next round too.
// If that stop also enters between two tries, the book closes the rows as of its block, and the error is ErrStoppedEarlier.
func (w *Wallet) CancelPayroll(ctx context.Context, name string, placed time.Time) ([]Outcome, error) {
	if err := errors.Join(checkPayrollName(name, ""), checkDate(placed)); err != nil {
		return nil, err
	}
	s := &stopping{teller: &w.teller, Pace: w.client.nodes.NewPace(), name: name, placed: book.Seconds(placed)}
	var refusal error
	err := w.shelf.Use(ctx, func(b *book.Book) {
		if _, s.booked = b.Payrolls[name]; s.booked && placed.IsZero() {
			s.placed = b.Payrolls[name].Placed
		}
		if refusal = b.CheckPayrollDate(name, s.placed); refusal == nil {
			for _, row := range b.OpenEntries(func(e *book.Entry) bool { return e.In(name) && e.State != Cancelling }) {
				b.Put(row.InState(Cancelling))
			}
			s.note(b, cmp.Or(b.Payrolls[name].Stop, &book.StopNote{Round: b.OpenRound(name, s.placed)}))
		}
	})
	if err := cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	if err = cmp.Or(w.glance(ctx), w.awaitDate(ctx, s.placed)); err == nil {
		s.began = book.Seconds(w.client.nodes.Now())
		err = w.client.nodes.Persist(ctx, func(node string) error { return s.step(ctx, node) })
	}
	if err == nil && s.entered < s.began {
		err = fmt.Errorf("%w %q, at %s; a run that was told to pay cancelled rows since then may still pay, until it is cancelled once more",
			ErrStoppedEarlier, name, book.Dated(chain.Time(1000*s.entered)))
	}
	outcomes := []Outcome{}
	unread := w.shelf.LastUse(ctx, func(b *book.Book) {
		for _, row := range b.Entries(func(e *book.Entry) bool { return e.In(name) }) {
			outcomes = append(outcomes, outcomeOf(row, w.client.ChainID(), nil))
		}
	})
	return outcomes, cmp.Or(err, unread)
}

// A stopping is one call's work on a payroll's stop. The book has its stop, so a call that was cut short goes on with the same one.
type stopping struct {
	*teller
	nodes.Pace
	name   string
	placed uint64
	// booked says that the book has the payroll. If not, it keeps nothing of a cancel, whose name or date may be wrong.
	booked bool
	// began is the call's first second, and entered that of the stop that it ends on.
	began, entered uint64
	stop           book.StopNote
}

func (s *stopping) note(b *book.Book, stop *book.StopNote) {
	if note := b.Payrolls[s.name]; s.booked {
		note.Stop = stop
		b.Write(book.Page{Payrolls: map[string]book.PayrollNote{s.name: note}})
	}
	s.stop = *cmp.Or(stop, &s.stop)
}

// step posts the stop before it reads anything, since the rows are racing it.
func (s *stopping) step(ctx context.Context, node string) error {
	if s.stop.Since == 0 || s.stop.Since > book.Seconds(s.client.nodes.Now()) { // a wrong clock may have dated the saved one
		if err := s.keeper.Save(ctx, func(b *book.Book) {
			s.note(b, &book.StopNote{Round: s.stop.Round, Since: max(s.recently(), s.placed), Followup: s.stop.Followup})
		}); err != nil {
			return err
		}
	}
	stop, began := s.signed(book.Series(s.payer, s.name, s.placed, s.stop.Round).Stop(s.stop.Since)), time.Now()
	r, err := s.client.postOrder(ctx, node, stop, Final, s.Hold)
	s.Waited(began)
	switch {
	case nodes.HasCode(err, api.CodeNeedsConversion) || nodes.Lacks(err):
	case err != nil:
		return err
	case r.entered != nil && r.entered.Receipt.Status.Settled():
		if err := s.keeper.Learn(ctx, r.entered.forBook()); err != nil {
			return err
		}
	case !r.ended():
		return nodes.Holding{Cause: errors.New(r.String())}
	}
	seen, err := s.seeConverted(ctx, node, func() (book.Sight, error) { return s.keeper.SeePayroll(ctx, node, s.name, s.placed, s.placed) })
	if err == nil && seen.Account.UsedNonces() {
		err = s.keeper.Compare(ctx, node, seen)
	}
	if err != nil {
		return err
	}
	var unfinished error
	err = s.keeper.Save(ctx, func(b *book.Book) { unfinished = s.settle(b, stop.OrderKey(), seen) })
	return cmp.Or(err, unfinished)
}

// settle closes the rows, unless another stop is needed first.
func (s *stopping) settle(b *book.Book, key chain.OrderKey, seen book.Sight) (unfinished error) {
	first, found := b.First(key, s.placed)
	own := first.Since == s.stop.Since
	switch {
	case !found || !seen.Includes(first.Moment()):
		if !b.Enters(s.stop.Since, seen) {
			s.note(b, &book.StopNote{Round: s.stop.Round, Followup: s.stop.Followup})
		}
		return errors.New("it does not show that the stop has entered")
	// Another device may have gone on since an earlier stop, with rows that no proof shows yet. A cancel follows up its
	// own stop unprompted only once, or calls that are too short to see a stop become final would never end.
	case first.Second < s.began && (!own || !s.stop.Followup || b.InSeries(book.Series(s.payer, s.name, s.placed, s.stop.Round+1).Key().Series) != nil):
		s.note(b, &book.StopNote{Round: b.OpenRound(s.name, s.placed), Followup: own})
		return errors.New("the payroll was stopped before, and its next round is to be stopped too")
	}
	s.entered = first.Second
	for _, row := range b.Entries(func(e *book.Entry) bool { return e.In(s.name) }) {
		if row = b.Put(b.Settled(row, seen)); !row.State.Closed() {
			unfinished = nodes.Pruned{Cause: fmt.Errorf("the payroll is stopped, but its row %q was sent, and may have paid: %w", row.Key, ErrNeedsArchive)}
		}
	}
	if unfinished == nil {
		s.note(b, nil)
	}
	return unfinished
}
