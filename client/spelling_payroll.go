package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"harbor.example/kestrel/client/internal/book"
)

// A naming is what the book and the ledger have of a payroll under one spelling of its name.
type naming struct {
	name                string
	booked, begun, paid bool
	seen                book.Sight
}

// namings has the plain one last.
type namings []naming

// chosen returns the name that the payroll goes on under.
func (all namings) chosen() string {
	for _, test := range []func(naming) bool{
		func(n naming) bool { return n.paid }, func(n naming) bool { return n.begun }, func(n naming) bool { return n.booked },
	} {
		for _, n := range slices.Backward(all) {
			if test(n) {
				return n.name
			}
		}
	}
	return all[len(all)-1].name
}

// bookedNames returns the book's spellings of a payroll's name.
func bookedNames(b *book.Book, given string) (names []string) {
	plain := book.Plain(given)
	for name := range b.Payrolls {
		if book.Plain(name) == plain {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// namings asks no node if the name has only one spelling. It reads the plain one last, since that is sealed before the others are stopped.
func (t *teller) namings(ctx context.Context, given string, placed uint64) (all namings, err error) {
	err = t.shelf.Use(ctx, func(b *book.Book) {
		booked := bookedNames(b, given)
		for _, name := range spellings(given, booked...) {
			all = append(all, naming{name: name, booked: slices.Contains(booked, name)})
		}
	})
	if err != nil || len(all) == 1 {
		return all, err
	} else if err := cmp.Or(t.glance(ctx), t.awaitDate(ctx, placed)); err != nil {
		return nil, err
	}
	return all, t.client.nodes.Persist(ctx, func(node string) error {
		for i := range all {
			if all[i].seen, err = t.keeper.SeePayroll(ctx, node, all[i].name, placed, placed); err != nil {
				return err
			}
		}
		return t.keeper.Save(ctx, func(b *book.Book) {
			for i := range all {
				all[i].begun, all[i].paid = b.HasBegun(all[i].name, placed)
			}
			all.moveRows(b, placed)
		})
	})
}

// moveRows keeps the book's rows open under the chosen name, once they can pay no more under another.
func (all namings) moveRows(b *book.Book, placed uint64) {
	chosen := all[slices.IndexFunc(all, func(n naming) bool { return n.name == all.chosen() })]
	for _, n := range all {
		for _, row := range b.OpenEntries(func(e *book.Entry) bool { return e.In(n.name) && e.Owed() && n.name != chosen.name && chosen.begun }) {
			if state := b.Settled(row, n.seen).State; state.Live() || state == Paid {
				continue
			} else if _, booked := b.Payrolls[chosen.name]; !booked {
				b.Write(book.Page{Payrolls: map[string]book.PayrollNote{chosen.name: {Placed: placed, Source: b.Payrolls[n.name].Source}}})
			}
			b.Write(book.Page{Withdrawn: []string{row.Key}})
			b.Put(b.Settled(b.Latest(book.NewRow(chosen.name, placed, row.Terms(), row.Twin).InState(Lapsed)), chosen.seen))
		}
	}
}

// respell gives a payroll the names that the ledger and the book know.
func (w *Wallet) respell(ctx context.Context, p *Payroll) error {
	var besides []string
	for _, key := range p.Besides {
		besides = append(besides, spellings(key)...)
	}
	all, err := w.namings(ctx, p.Name, book.Seconds(p.Placed))
	if err == nil {
		p.given, p.Name, p.Besides = p.Name, all.chosen(), besides
	}
	return err
}

// stopOtherNames follows a payroll's seal. It ends the rows that other spellings may have on their way, as those of an earlier round are.
func (t *teller) stopOtherNames(ctx context.Context, p *Payroll) error {
	placed := book.Seconds(p.Placed)
	all, err := t.namings(ctx, p.given, placed)
	if err != nil {
		return err
	}
	for i, n := range all {
		if isFormer := i < len(all)-1 && (n.booked || n.name == p.given); n.name == p.Name || (!isFormer && !n.begun) {
			continue
		} else if rows, err := t.newStopping(n.name, placed).run(ctx); err != nil {
			return err
		} else if slices.ContainsFunc(rows, func(o Outcome) bool { return o.State == Paid || o.State == Unverified }) {
			return fmt.Errorf("%w, which it spells %+q, and has paid rows", ErrOtherSheet, n.name)
		}
	}
	return nil
}

// voidNamesake cancels a row under the name that its payroll goes on under, if that is not the row's own. It returns the row under that name.
func (e *errand) voidNamesake(ctx context.Context) (identity, error) {
	all, err := e.namings(ctx, e.entry.Payroll, e.entry.Placed)
	if err != nil || all.chosen() == e.entry.Payroll {
		return nil, err
	}
	other := *e
	other.entry = book.NewRow(all.chosen(), e.entry.Placed, e.entry.Terms(), e.entry.Twin)
	err = other.voidRow(ctx, e.present())
	return identity{other.entry}, err
}
