package keeper

import (
	"context"
	"errors"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
)

// See gives the book every record for some keys from a second on. From 0, or from before the ledger's memory, that takes the whole register.
func (k *Keeper) See(ctx context.Context, node string, keys chain.OrderRange, since uint64) (book.Sight, error) {
	if since != 0 {
		if s, err := k.readTable(ctx, node, keys, since); !errors.Is(err, errForgotten) {
			return s, err
		}
	}
	return k.CatchUp(ctx, node)
}

// SeePayroll is see for all the rounds of a payroll, and of some former spellings of its name.
// The plain one comes last, since its seal says what another's stop means.
func (k *Keeper) SeePayroll(ctx context.Context, node, name string, placed, since uint64, formers ...string) (oldest book.Sight, err error) {
	names := slices.Compact(append(slices.Clone(formers), name, book.Plain(name)))
	for i, name := range names {
		if i > 0 && name == book.Plain(name) {
			since = placed
		}
		for round, free := 0, 0; round <= free; round++ {
			stop := book.Series(k.payer, name, placed, round).Key().Stop()
			s, err := k.See(ctx, node, stop.SeriesRanges()[1], since)
			if err != nil {
				return s, err
			}
			byRegister, waived := s.ByRegister || oldest.ByRegister, max(s.Waived, oldest.Waived)
			if i+round == 0 || s.Seq < oldest.Seq {
				oldest = s
			}
			oldest.ByRegister, oldest.Waived = byRegister, waived
			if err := k.Save(ctx, func(b *book.Book) { free = b.Rounds(name, placed).Free() }); err != nil {
				return s, err
			}
		}
	}
	for _, name := range names {
		if err := k.learnReferences(ctx, node, name, placed); err != nil {
			return oldest, err
		} else if err := k.learnTerms(ctx, name, placed); err != nil {
			return oldest, err
		}
	}
	return oldest, nil
}

// learnReferences gives the book the payments behind a payroll's seals and stops, if the node has them.
// It is safe to do without: a seal then passes for another sheet's, and a stop for the payroll's own.
func (k *Keeper) learnReferences(ctx context.Context, node, name string, placed uint64) error {
	records, err := Consult(ctx, k, func(b *book.Book) ([]chain.OrderRecord, error) { return b.Rounds(name, placed).Unread(), nil })
	for _, r := range records {
		proofs, err := k.find(ctx, node, r)
		if err := errors.Join(err, k.Learn(ctx, proofs...)); err != nil {
			return err
		}
	}
	return err
}

// CatchUp gives the register all of the key's records: from the ledger's table if that reaches back to its horizon, or else by their count.
func (k *Keeper) CatchUp(ctx context.Context, node string) (book.Sight, error) {
	from, err := k.passPayrolls(ctx, node)
	if err != nil {
		return book.Sight{}, err
	}
	s, err := k.readTable(ctx, node, chain.AllOrders, from.Through)
	if errors.Is(err, errForgotten) {
		s, err = k.recount(ctx, node, from.Through)
	}
	if err != nil {
		return s, err
	}
	if from.Waived != 0 {
		if err := k.endWaiver(ctx, node, s); err != nil {
			return s, err
		}
	}
	return Consult(ctx, k, func(b *book.Book) (book.Sight, error) { return b.Reach(from, s) })
}

// passPayrolls returns the book's horizon. If a large payroll lies beyond that, it first tries to move it on by
// the count alone, as recount does, which spares reading all of the payroll's records again.
func (k *Keeper) passPayrolls(ctx context.Context, node string) (h book.Horizon, err error) {
	var beyond uint64
	err = k.Save(ctx, func(b *book.Book) { h, beyond = b.Horizon, b.Reaching(math.MaxUint64).Counted-b.Counted })
	if err != nil || beyond < book.SpareEntries {
		return h, err
	}
	s, err := k.SeeAccount(ctx, node)
	if err != nil {
		return h, err
	}
	err = k.Save(ctx, func(b *book.Book) {
		b.PassByCount(s)
		h = b.Horizon
	})
	return h, err
}

// endWaiver reads the key's whole history, if an order that the book has sent hangs on what was waived, and the node has it all.
func (k *Keeper) endWaiver(ctx context.Context, node string, s book.Sight) error {
	if hangs, err := k.Holds(ctx, (*book.Book).HangsOnWaiver); err != nil || !hangs {
		return err
	}
	if page, err := k.sentPage(ctx, node, sentQuery{}, ""); err != nil || page.FromHeight > 1 {
		return err
	} else if err := k.readHistory(ctx, node, 0, false); err != nil {
		return err
	}
	return k.Save(ctx, func(b *book.Book) { b.EndWaiver(s) })
}

// recount shows that the book has seen every payment of the key, since it knows as many as the account has made.
func (k *Keeper) recount(ctx context.Context, node string, since uint64) (book.Sight, error) {
	s, err := k.SeeAccount(ctx, node)
	if err != nil {
		return s, err
	}
	var missing int64
	for _, fill := range []func() error{
		func() error { return k.PassCheckpoint(ctx) },
		func() error { return k.readHistory(ctx, node, since, false) },
		func() error { return k.PassFormerForks(ctx) },
		func() error { return k.Compare(ctx, node, s) },
	} {
		if err := fill(); err != nil {
			return s, err
		}
		err := k.Save(ctx, func(b *book.Book) { missing = b.Lacking(s) })
		if err != nil || missing == 0 {
			return s, err
		} else if missing < 0 {
			return s, errBehindBook
		}
	}
	return s, NeedsArchive("the book lacks %d of the key's payments", missing)
}
