package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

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
}

// sealAndRun seals again if the rows' round is stopped, and not by a cancel.
func sealAndRun(ctx context.Context, run *payrun, plan *Preview) error {
	s := sealing{run, plan, plan.round}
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
			posted = p
		}
		if err := cmp.Or(s.lookFrom(ctx, node, s.rows, 0), obstacle); err != nil {
			return err
		}
	}
}

// next returns the payment that must enter next, by the last sight. It returns none once the rows may be signed, or are cancelled.
func (s *sealing) next(b *book.Book) (*chain.Payment, error) {
	placed := book.Seconds(s.plan.payroll.Placed)
	rounds, since := b.Rounds(s.plan.payroll.Name, placed), b.Since(&book.Entry{Placed: placed}, *s.seen)
	open := rounds.Open()
	for round := range open {
		if stop, _ := rounds.Stop(round); !s.seen.Includes(stop.Moment()) { // a row may have paid just before it
			return nil, errors.New("it is behind a stop of the payroll")
		}
	}
	for ; s.round < open; s.round++ {
		if rounds.Cancelled(s.round) {
			s.sealed = noRound
			return nil, nil
		}
	}
	seal, sealed := rounds.Seal(s.round)
	switch sheet, known := rounds.Sheet(s.round); {
	case !sealed:
		return new(rounds.NewSeal(s.round, s.plan.sheet, since)), s.checkSince(since)
	case !known:
		return nil, errors.New("it does not show which sheet has sealed the payroll")
	case sheet != s.plan.sheet:
		return nil, nodes.Halt(fmt.Errorf("%w, and has sealed that", ErrOtherSheet))
	case open < s.round: // a stop of the seal's own second would pass for a cancel
		return new(rounds.NewStop(open, max(since, seal.Second+1))), s.checkSince(since)
	}
	s.sealed = s.round
	return nil, nodes.Halt(s.checkWhole(b))
}

// checkWhole looks again for paid rows that the sheet lacks. Another sheet's could still pay when the plan was made.
func (s *sealing) checkWhole(b *book.Book) error {
	again := Preview{payroll: s.plan.payroll, seen: *s.seen}
	for _, row := range s.rows {
		again.entries = append(again.entries, b.Settled(row.entry, *s.seen))
	}
	if again.findMissing(b); len(again.Missing)+again.MissingElsewhere > len(s.plan.Missing)+s.plan.MissingElsewhere {
		return fmt.Errorf("%w, and has just paid a row that this one lacks", ErrOtherSheet)
	} else if again.withdrawn != nil {
		b.Write(book.Page{Withdrawn: again.withdrawn})
	}
	return nil
}
