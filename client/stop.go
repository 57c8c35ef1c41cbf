package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
)

// ErrStoppedEarlier means that a payroll's stop is final, but entered before the call began, so another device may have undone it.
var ErrStoppedEarlier = errors.New("an earlier try stopped the payroll")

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
	if err := w.shelf.Try(ctx, s.begin); err != nil {
		return nil, err
	}
	err := cmp.Or(w.glance(ctx), w.awaitDate(ctx, s.placed))
	if err == nil {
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

func (s *stopping) begin(b *book.Book) error {
	note, booked := b.Payrolls[s.name]
	s.booked, s.placed = booked, cmp.Or(s.placed, note.Placed)
	if err := b.CheckPayrollDate(s.name, s.placed); err != nil {
		return err
	}
	for _, row := range b.OpenEntries(func(e *book.Entry) bool { return e.In(s.name) }) {
		b.Put(row.ToBeCancelled())
	}
	s.note(b, cmp.Or(note.Stop, &book.StopNote{Round: b.OpenRound(s.name, s.placed)}))
	return nil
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
	return s.keeper.Try(ctx, func(b *book.Book) error { return s.settle(b, stop.OrderKey(), seen) })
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
			unfinished = keeper.NeedsArchive("the payroll is stopped, but its row %q was sent, and may have paid", row.Key)
		}
	}
	if unfinished == nil {
		s.note(b, nil)
	}
	return unfinished
}
