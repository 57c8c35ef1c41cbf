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

func (t *teller) newStopping(name string, placed uint64) *stopping {
	return &stopping{teller: t, Pace: t.client.nodes.NewPace(), name: name, placed: placed}
}

// run returns the payroll's rows. Without begin, the book takes it for no cancel.
func (s *stopping) run(ctx context.Context) ([]*book.Entry, error) {
	ctx, release := context.WithCancel(ctx)
	defer release()
	s.present = s.keeper.Present(ctx)
	err := cmp.Or(s.glance(ctx), s.awaitDate(ctx, s.placed))
	if err == nil {
		err = s.client.nodes.Persist(ctx, func(node string) error { return s.step(ctx, node) })
	}
	if s.binds {
		s.label(ctx)
	}
	var rows []*book.Entry
	unread := s.shelf.LastUse(ctx, func(b *book.Book) {
		for _, row := range append(b.Entries(func(e *book.Entry) bool { return e.In(s.name) }), s.paidElsewhere...) {
			if row.GivenUp() && !s.binds { // another device may have gone on with it
				row = row.Reopened(row.Attempt).ToBeCancelled()
			}
			rows = append(rows, row)
		}
	})
	return rows, cmp.Or(err, unread)
}

// A stopping is one call's work on a payroll's stop. The book has its stop, so a call that was cut short goes on with the same one.
type stopping struct {
	*teller
	nodes.Pace
	name    string
	placed  uint64
	present keeper.Present
	// booked says that the book has the payroll. If not, it keeps nothing of a cancel, whose name or date may be wrong.
	booked bool
	stop   book.StopNote
	// afterSeal is the first second in which a former name's stop does not pass for a cancel, or 0 if it is one.
	afterSeal uint64
	// wasOpen says that the stop's round was open at the present checkpoint, and binds that such a round is proven cancelled.
	wasOpen, binds bool
	paidElsewhere  []*book.Entry
}

func (s *stopping) begin(b *book.Book) error {
	note, booked := b.Payrolls[s.name]
	s.booked = booked
	if err := b.CheckPayrollDate(s.name, s.placed); err != nil {
		return err
	}
	for _, row := range b.OpenEntries(func(e *book.Entry) bool { return e.In(s.name) }) {
		b.Put(row.ToBeCancelled())
	}
	s.note(b, cmp.Or(note.Stop, &book.StopNote{Round: b.Rounds(s.name, s.placed).Open()}))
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
	if s.stop.Since == 0 || s.stop.Since > max(book.Seconds(s.client.nodes.Now()), s.afterSeal) { // a wrong clock may have dated the saved one
		if err := s.keeper.Save(ctx, func(b *book.Book) {
			s.note(b, &book.StopNote{Round: s.stop.Round, Since: max(s.recently(), s.placed, s.afterSeal)})
		}); err != nil {
			return err
		}
	}
	stop := s.signed(book.Series(s.payer, s.name, s.placed, s.stop.Round).Stop(s.stop.Since))
	proof, err := s.postFinal(ctx, node, stop, &s.Pace)
	if !s.wasOpen && proof == nil && (err == nil || errors.As(err, new(nodes.Holding))) { // the review may wait long for the anchor
		err = cmp.Or(err, s.findOpenRound(ctx, node))
	}
	if err != nil {
		return err
	}
	return s.review(ctx, node, stop.OrderKey(), proof)
}

var errNextRound = errors.New("the payroll was stopped before, and its next round is to be stopped too")

// findOpenRound returns errNextRound if the rows are in a later one.
func (s *stopping) findOpenRound(ctx context.Context, node string) error {
	_, _ = s.keeper.SeePayroll(ctx, node, s.name, s.placed, s.placed) // the review meets any trouble again
	return s.keeper.Try(ctx, func(b *book.Book) error {
		rounds := b.Rounds(s.name, s.placed)
		if first, stopped := rounds.Stop(s.stop.Round); stopped && first.Since != s.stop.Since {
			s.note(b, &book.StopNote{Round: rounds.Open()})
			return errNextRound
		}
		return nil
	})
}

func (s *stopping) review(ctx context.Context, node string, key chain.OrderKey, proof *Outcome) error {
	seen, err := s.seeConverted(ctx, node, func() (book.Sight, error) { return s.keeper.SeePayroll(ctx, node, s.name, s.placed, s.placed) })
	if err == nil && seen.Account.UsedNonces() {
		err = s.keeper.Compare(ctx, node, seen)
	}
	if err == nil {
		err = s.stopStray(ctx, node, seen)
	}
	if err != nil {
		return err
	}
	if err := s.present.Check(seen); err != nil {
		return err
	}
	return s.keeper.Try(ctx, func(b *book.Book) error { return s.settle(b, key, proof, seen) })
}

// label keeps the stop from passing for the cancel of a payroll that shares its series. The stop binds even if this fails.
func (s *stopping) label(ctx context.Context) {
	label, _ := keeper.Consult(ctx, s.keeper, func(b *book.Book) (*chain.Payment, error) {
		return b.Rounds(s.name, s.placed).NewLabel(s.stop.Round), nil
	})
	if label != nil {
		_ = s.client.nodes.Sweep(ctx, func(node string) error {
			_, err := s.postFinal(ctx, node, s.signed(*label), &s.Pace)
			return err
		})
	}
}

// stopStray is an error if a waiver has put rows in another round than the book's, which it then stops.
func (s *stopping) stopStray(ctx context.Context, node string, seen book.Sight) error {
	stop, err := keeper.Consult(ctx, s.keeper, func(b *book.Book) (*chain.Payment, error) {
		rounds := b.Rounds(s.name, s.placed)
		if round, found := rounds.Stray(seen); found {
			return new(rounds.NewStop(round, max(seen.Second, s.recently()))), nil
		}
		return nil, checkStopsSeen(rounds, seen)
	})
	if stop == nil || err != nil {
		return err
	}
	_, err = s.postFinal(ctx, node, s.signed(*stop), &s.Pace)
	return cmp.Or(err, errNextRound)
}

// settle closes the rows, unless another stop is needed first.
func (s *stopping) settle(b *book.Book, key chain.OrderKey, proof *Outcome, seen book.Sight) (unfinished error) {
	first, found := b.First(key, s.placed)
	// A round can be stopped again, so the proof must be that of its first stop.
	s.wasOpen = s.wasOpen || !found || (enteredAfter(proof, s.present) && proof.Receipt.Time.Seconds() == first.Second)
	switch rounds := b.Rounds(s.name, s.placed); {
	case rounds.HaveWaivedGap(seen):
		return nodes.Halt(ErrRoundsWaived)
	case !found || !seen.Includes(first.Moment()):
		if !b.Enters(s.stop.Since, seen) {
			s.note(b, &book.StopNote{Round: s.stop.Round})
		}
		return errors.New("it does not show that the stop has entered")
	case !s.wasOpen || !rounds.Ended(s.stop.Round) || rounds.IsNamesakes(s.stop.Round, first.Second): // another device may go on, with rows that no proof shows yet
		s.wasOpen = true
		s.note(b, &book.StopNote{Round: rounds.Open()})
		return errNextRound
	}
	rows := b.Entries(func(e *book.Entry) bool { return e.In(s.name) })
	for i, row := range rows {
		row = b.Settled(row, seen)
		moved := !row.State.Closed() && row.Round > s.stop.Round && s.name != book.Plain(s.name) && !row.Doubtful(seen)
		if moved && row.State == Cancelling {
			row = row.InState(Cancelled)
		}
		if rows[i] = b.Put(row); !rows[i].State.Closed() && !moved {
			unfinished = keeper.NeedsArchive("the payroll is stopped, but its row %q was sent, and may have paid", row.Key)
		}
	}
	s.binds, s.paidElsewhere = true, b.PaidBesides(s.name, s.placed, rows, seen)
	if unfinished == nil {
		s.note(b, nil)
	}
	return unfinished
}

// checkStopsSeen is an error if a row may have paid between a sight and a stop that the book knows.
func checkStopsSeen(rounds book.Rounds, s book.Sight) error {
	for round := range rounds.Open() {
		if stop, _ := rounds.LastStop(round); !s.Includes(stop.Moment()) {
			return errors.New("it is behind a stop of the payroll")
		}
	}
	return nil
}
