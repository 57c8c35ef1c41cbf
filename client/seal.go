package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
)

// A changed row is a new order, and no proof shows a row that is on its way. So a row is signed only once the
// ledger has anchored its sheet's seal in one round, and a stop of each earlier round: see journal/sealed-payrolls.md.

// ErrOtherSheet means that a run with other rows has taken the payroll over, or has paid a row that this one lacks.
var ErrOtherSheet = errors.New("another run has a different sheet under the payroll's name")

// A sealing is one call's work on its sheet's seal.
type sealing struct {
	*payrun
	plan *Preview
	// round is the one that it is trying to seal.
	round int
	// posted says that it has made some payment, so that its sight is later than the plan's balance.
	posted bool
}

// sealAndRun seals again if the seal runs out, or the rows' round is stopped, and not by a cancel.
func sealAndRun(ctx context.Context, run *payrun, plan *Preview) error {
	s := sealing{payrun: run, plan: plan, round: plan.round}
	for len(run.open(run.rows)) > 0 || plan.replaces {
		err := run.client.nodes.Persist(ctx, func(node string) error { return s.step(ctx, node) })
		if err == nil {
			err = run.run(ctx)
		}
		if !errors.Is(err, errUnsealed) || run.sealed == noRound {
			return err
		}
	}
	return nil
}

// step posts one seal or stop after another, for as long as the node shows each as final.
func (s *sealing) step(ctx context.Context, node string) error {
	for posted := new(chain.Payment); ; {
		p, obstacle := keeper.Consult(ctx, s.keeper, s.next)
		switch {
		case errors.As(obstacle, new(nodes.Halted)) || (p == nil && obstacle == nil):
			return obstacle
		case obstacle != nil:
		case p.OrderKey() == posted.OrderKey():
			return errors.New("it does not show that the payroll's sheet is sealed")
		default:
			if _, err := s.postFinal(ctx, node, s.signed(*p), &s.Pace); err != nil {
				return fmt.Errorf("seal the payroll's sheet, which must be final before a row is sent: %w", err)
			}
			posted, s.posted = p, true
		}
		if err := cmp.Or(s.lookFrom(ctx, node, s.rows, 0, s.plan.payroll.formers...), obstacle); err != nil {
			return err
		}
	}
}

// next returns the payment that must enter next, by the last sight. It returns none once the rows may be signed, or are cancelled.
func (s *sealing) next(b *book.Book) (*chain.Payment, error) {
	placed := book.Seconds(s.plan.payroll.Placed)
	rounds, since := b.Rounds(s.plan.payroll.Name, placed), b.Since(&book.Entry{Placed: placed}, *s.seen)
	open := rounds.Open()
	if err := checkStopsSeen(rounds, *s.seen); err != nil {
		return nil, err
	}
	if rounds.HaveWaivedGap(*s.seen) {
		return nil, nodes.Halt(ErrRoundsWaived)
	}
	for ; s.round < open; s.round++ {
		if rounds.Cancelled(s.round) {
			s.sealed = noRound
			return nil, nil
		}
	}
	seal, sealed := rounds.LastSeal(s.round)
	stray, strays := rounds.Stray(*s.seen)
	ending := s.endFormer(b, max(since, seal.Second+1))
	switch sheet, known := rounds.Sheet(s.round); {
	case !sealed:
		return new(rounds.NewSeal(s.round, s.plan.sheet, since)), s.checkSince(since)
	case !known || !s.seen.Includes(seal.Moment()):
		return nil, errors.New("it does not show which sheet has sealed the payroll")
	case sheet != s.plan.sheet:
		return nil, nodes.Halt(fmt.Errorf("%w, and has sealed that", ErrOtherSheet))
	case b.StoppedAgain(s.plan.payroll.Name, placed, s.plan.payroll.formers) && s.plan.payroll.IfCancelled != PayAnyway:
		return nil, nodes.Halt(errStoppedAgain)
	case strays && !rounds.SealedSince(s.round, stray): // or the stop would pass for a cancel
		return new(rounds.NewSeal(s.round, s.plan.sheet, max(since, seal.Second+1))), s.checkSince(since)
	case strays:
		return new(rounds.NewStop(stray, max(since, seal.Second+1))), s.checkSince(since)
	case open < s.round: // a stop of the seal's own second would pass for a cancel
		return new(rounds.NewStop(open, max(since, seal.Second+1))), s.checkSince(since)
	case ending != nil:
		return ending, s.checkSince(since)
	case slices.ContainsFunc(s.open(s.rows), func(r *row) bool { return r.entry.Try > 0 && rounds.HidesTry(r.entry, s.lasts(seal.Second, *s.seen)) }):
		s.round++
		return s.next(b)
	case !s.lasts(seal.Second, *s.seen) && len(s.open(s.rows)) > 0:
		return new(rounds.NewSeal(s.round, s.plan.sheet, max(since, seal.Second+1))), s.checkSince(since)
	}
	if err := s.takeFormerRows(b); err != nil {
		return nil, err
	}
	s.takeResumedRows(b)
	var undone uint64
	for _, row := range s.open(s.rows) {
		undone = max(undone, row.entry.Undone)
	}
	if undone != 0 && !rounds.IsUndone(s.round, undone) {
		return new(rounds.NewNote(undone, max(since, seal.Second+1))), s.checkSince(since)
	}
	s.sealed, s.since, s.formers = s.round, seal.Second, nil
	if p := s.plan.payroll; !b.StoppedAgain(p.Name, placed, p.formers) { // or else the payer has answered for that
		s.formers = b.Stopped(p.formers, placed)
	}
	return nil, nodes.Halt(cmp.Or(s.checkWhole(b), s.checkBalance()))
}

// endFormer returns the next stop, label or forward that a former name needs.
func (s *sealing) endFormer(b *book.Book, since uint64) *chain.Payment {
	p, placed := s.plan.payroll, book.Seconds(s.plan.payroll.Placed)
	if names := b.Unstopped(p.formers, p.given, placed); len(names) > 0 {
		rounds := b.Rounds(names[0], placed)
		return new(rounds.NewStop(rounds.Open(), since))
	}
	for _, name := range b.Stopped(p.formers, placed) {
		rounds := b.Rounds(name, placed)
		if label := rounds.NewLabel(rounds.Open() - 1); label != nil && s.lasts(label.Since(), *s.seen) {
			return label
		} else if forward := rounds.NewForward(since); forward != nil {
			return forward
		}
	}
	return nil
}

// takeFormerRows ends the rows that have paid under a former name before its stop, or were cancelled there before the seal.
func (s *sealing) takeFormerRows(b *book.Book) error {
	p := s.plan.payroll
	for _, name := range p.formers {
		if err := checkStopsSeen(b.Rounds(name, book.Seconds(p.Placed)), *s.seen); err != nil {
			return err
		}
	}
	for _, row := range s.open(s.rows) {
		switch e := b.Across(row.entry, p.formers, *s.seen); {
		case e.In(p.Name) && e.State != Cancelled:
		case e.State == Paid || e.State == Cancelled:
			row.entry = b.Put(e)
		case e.State == Cancelling:
			return nodes.Halt(ErrStopping)
		default:
			return keeper.NeedsArchive("the row %q was sent, and may have paid", e.Key)
		}
	}
	return nil
}

// takeResumedRows corrects the cancelled rows that another sheet's run has paid before its stop.
func (s *sealing) takeResumedRows(b *book.Book) {
	for _, row := range s.rows {
		if row.entry.State != Cancelled {
			continue
		} else if e := b.Settled(row.entry, *s.seen); e.State == Paid {
			row.entry, row.over = b.Put(e), false
		}
	}
}

// checkBalance looks again before the first row, since other devices' orders that were waiting have entered by now.
func (s *sealing) checkBalance() error {
	needed, due, feeFor := new(big.Int), 0, s.plan.tariff.meter()
	for _, row := range s.rows {
		if row.made {
			return nil
		} else if e := row.entry; !row.over && e.Owed() && !e.State.Live() {
			due++
			needed.Add(needed, new(big.Int).SetUint64(e.Amount)).Add(needed, new(big.Int).SetUint64(feeFor(e.To)))
		}
	}
	if s.posted && needed.Cmp(new(big.Int).SetUint64(s.seen.Account.Balance)) > 0 {
		return fmt.Errorf("the %d payments to be made need %d with their fees, but the wallet now has %d, so none of them was sent", due, needed, s.seen.Account.Balance)
	}
	return nil
}

// checkWhole looks again for paid rows that the sheet lacks. Another sheet's could still pay when the plan was made.
func (s *sealing) checkWhole(b *book.Book) error {
	again := Preview{payroll: s.plan.payroll, seen: *s.seen}
	for _, row := range s.rows {
		again.entries = append(again.entries, b.Settled(row.entry, *s.seen))
	}
	if again.findMissing(b); !s.plan.allows(&again) {
		return fmt.Errorf("%w, and has just paid a row that this one lacks", ErrOtherSheet)
	} else if again.withdrawn != nil {
		b.Write(book.Page{Withdrawn: again.withdrawn})
	}
	return nil
}

// allows reports whether a later plan's missing rows are among this one's. Those of other books are final, so they can only grow.
func (p *Preview) allows(later *Preview) bool {
	known, others := make(map[string]bool, len(p.missing)), later.MissingElsewhere
	for _, e := range p.missing {
		known[e.Key] = true
	}
	for _, e := range later.missing {
		if !known[e.Key] {
			others++
		}
	}
	return others <= p.MissingElsewhere
}
