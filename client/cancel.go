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
)

// ErrStoppedEarlier means that a payroll's stop is final, but entered before the call began, so another device may have undone it.
var ErrStoppedEarlier = errors.New("an earlier try stopped the payroll")

// Cancel is CancelOrder for some of the book's orders at once, by their keys. It refuses them all if the book lacks one,
// since a slip in a key would leave the real order to pay. It returns their outcomes, even with an error.
func (w *Wallet) Cancel(ctx context.Context, keys ...string) ([]Outcome, error) {
	entries := make([]*Entry, len(keys))
	var unknown error
	err := w.shelf.use(ctx, func(b *book) {
		for i, key := range keys {
			if entries[i] = b.latest(&Entry{Key: key, Placed: madeDate(key)}); b.order(key) == nil && madeDate(key) == 0 {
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
	outcomes, err := w.void(ctx, []*Entry{{Key: order.Key, Placed: order.date()}})
	if outcomes == nil {
		return Outcome{}, err
	}
	return outcomes[0], err
}

func (w *Wallet) void(ctx context.Context, entries []*Entry) ([]Outcome, error) {
	var refusal error
	err := w.shelf.use(ctx, func(b *book) {
		for _, asked := range entries {
			refusal = cmp.Or(refusal, b.latest(asked).differsFrom(asked))
		}
		for i := 0; i < len(entries) && refusal == nil; i++ {
			e := b.latest(entries[i])
			if e.State == Dropped && e.Payroll != "" { // or the payroll's next run would pay the row
				e = e.reopened(e.after(chain.OrderFailed))
			}
			if !e.State.Closed() && e.State != Cancelling && e.State != Unverified {
				e = e.in(Cancelling)
			}
			if entries[i] = e; e.hasTerms() {
				entries[i] = b.put(e)
			}
		}
	})
	if err := cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	return w.runErrands(ctx, entries, toCancel, Final)
}

// runErrands returns every order's outcome, and the first error.
func (w *Wallet) runErrands(ctx context.Context, entries []*Entry, aim aim, want Firmness) ([]Outcome, error) {
	outcomes := make([]Outcome, len(entries))
	var errands errgroup.Group
	errands.SetLimit(callsAtOnce)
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
	s := &stopping{teller: &w.teller, pace: w.client.newPace(), name: name, placed: seconds(placed)}
	var refusal error
	err := w.shelf.use(ctx, func(b *book) {
		if _, s.booked = b.payrolls[name]; s.booked && placed.IsZero() {
			s.placed = b.payrolls[name].Placed
		}
		if refusal = b.checkPayrollDate(name, s.placed); refusal == nil {
			for _, row := range b.openEntries(func(e *Entry) bool { return e.In(name) && e.State != Cancelling }) {
				b.put(row.in(Cancelling))
			}
			s.note(b, cmp.Or(b.payrolls[name].Stop, &stopNote{Round: b.openRound(name, s.placed)}))
		}
	})
	if err := cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	if err = cmp.Or(w.glance(ctx), w.awaitDate(ctx, s.placed)); err == nil {
		s.began = seconds(w.client.now())
		err = w.client.persist(ctx, func(node string) error { return s.step(ctx, node) })
	}
	if err == nil && s.entered < s.began {
		err = fmt.Errorf("%w %q, at %s; a run that was told to pay cancelled rows since then may still pay, until it is cancelled once more",
			ErrStoppedEarlier, name, dated(chain.Time(1000*s.entered)))
	}
	outcomes := []Outcome{}
	unread := w.shelf.lastUse(ctx, func(b *book) {
		for _, row := range b.entries(func(e *Entry) bool { return e.In(name) }) {
			outcomes = append(outcomes, row.outcome(b.chainID, nil))
		}
	})
	return outcomes, cmp.Or(err, unread)
}

// A stopping is one call's work on a payroll's stop. The book has its stop, so a call that was cut short goes on with the same one.
type stopping struct {
	*teller
	pace
	name   string
	placed uint64
	// booked says that the book has the payroll. If not, it keeps nothing of a cancel, whose name or date may be wrong.
	booked bool
	// began is the call's first second, and entered that of the stop that it ends on.
	began, entered uint64
	stop           stopNote
}

func (s *stopping) note(b *book, stop *stopNote) {
	if note := b.payrolls[s.name]; s.booked {
		note.Stop = stop
		b.write(page{Payrolls: map[string]payrollNote{s.name: note}})
	}
	s.stop = *cmp.Or(stop, &s.stop)
}

// step posts the stop before it reads anything, since the rows are racing it.
func (s *stopping) step(ctx context.Context, node string) error {
	if s.stop.Since == 0 || s.stop.Since > seconds(s.client.now()) { // a wrong clock may have dated the saved one
		if err := s.save(ctx, func(b *book) { s.note(b, &stopNote{s.stop.Round, max(s.recently(), s.placed), s.stop.Followup}) }); err != nil {
			return err
		}
	}
	stop, began := s.signed(series(s.payer, s.name, s.placed, s.stop.Round).Stop(s.stop.Since)), time.Now()
	r, err := s.client.postOrder(ctx, node, stop, Final, s.hold)
	s.waited(began)
	switch {
	case hasCode(err, api.CodeNeedsConversion) || lacks(err):
	case err != nil:
		return err
	case r.entered != nil && r.entered.Receipt.Status.Settled():
		if err := s.learn(ctx, r.entered); err != nil {
			return err
		}
	case !r.ended():
		return holding{errors.New(r.String())}
	}
	seen, err := s.seeConverted(ctx, node, func() (sight, error) { return s.seePayroll(ctx, node, s.name, s.placed, s.placed) })
	if err == nil && seen.account.UsedNonces() {
		err = s.compare(ctx, node, seen)
	}
	if err != nil {
		return err
	}
	var unfinished error
	err = s.save(ctx, func(b *book) { unfinished = s.settle(b, stop.OrderKey(), seen) })
	return cmp.Or(err, unfinished)
}

// settle closes the rows, unless another stop is needed first.
func (s *stopping) settle(b *book, key chain.OrderKey, seen sight) (unfinished error) {
	first, found := b.first(key, s.placed)
	own := first.Since == s.stop.Since
	switch {
	case !found || !seen.includes(first.moment()):
		if !b.enters(s.stop.Since, seen) {
			s.note(b, &stopNote{Round: s.stop.Round, Followup: s.stop.Followup})
		}
		return errors.New("it does not show that the stop has entered")
	// Another device may have gone on since an earlier stop, with rows that no proof shows yet. A cancel follows up its
	// own stop unprompted only once, or calls that are too short to see a stop become final would never end.
	case first.Second < s.began && (!own || !s.stop.Followup || b.inSeries(series(s.payer, s.name, s.placed, s.stop.Round+1).Key().Series) != nil):
		s.note(b, &stopNote{Round: b.openRound(s.name, s.placed), Followup: own})
		return errors.New("the payroll was stopped before, and its next round is to be stopped too")
	}
	s.entered = first.Second
	for _, row := range b.entries(func(e *Entry) bool { return e.In(s.name) }) {
		if row = b.put(b.settled(row, seen)); !row.State.Closed() {
			unfinished = pruned{fmt.Errorf("the payroll is stopped, but its row %q was sent, and may have paid: %w", row.Key, ErrNeedsArchive)}
		}
	}
	if unfinished == nil {
		s.note(b, nil)
	}
	return unfinished
}
