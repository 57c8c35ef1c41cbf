package client

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/client/internal/book"
)

// formerNames returns the spellings of a payroll's name, but for the plain one, that an earlier release may have signed.
func formerNames(b *book.Book, given string, placed uint64) []string {
	return slices.DeleteFunc(spellings(given, b.Names(given)...), func(name string) bool {
		return name == book.Plain(given) || b.CheckPayrollDate(name, placed) != nil
	})
}

// respell gives a payroll its plain name.
func (w *Wallet) respell(ctx context.Context, p *Payroll) error {
	var besides []string
	for _, key := range p.Besides {
		besides = append(besides, spellings(key)...)
	}
	p.given, p.Name, p.Besides = p.Name, book.Plain(p.Name), besides
	return w.shelf.Use(ctx, func(b *book.Book) {
		b.NotePlainName(p.given)
		p.formers = formerNames(b, p.given, book.Seconds(p.Placed))
	})
}

// seeEveryName gives the book a payroll's records, and moves its rows by those. It asks no node if the name has only one spelling.
func (t *teller) seeEveryName(ctx context.Context, given string, placed uint64) (formers []string, seen book.Sight, err error) {
	if err := t.shelf.Use(ctx, func(b *book.Book) { formers = formerNames(b, given, placed) }); err != nil || len(formers) == 0 {
		return nil, seen, err
	} else if err := cmp.Or(t.glance(ctx), t.awaitDate(ctx, placed)); err != nil {
		return nil, seen, err
	}
	err = t.client.nodes.Persist(ctx, func(node string) (err error) {
		if seen, err = t.keeper.SeePayroll(ctx, node, book.Plain(given), placed, placed, formers...); err != nil {
			return err
		}
		return t.keeper.Save(ctx, func(b *book.Book) {
			b.NotePlainName(given)
			b.MoveRows(book.Plain(given), placed, formers, seen)
		})
	})
	return formers, seen, err
}

// voidEveryNaming is voidRow for the book's row and the plain one together, and then under any former name that may still pay it.
func (e *errand) voidEveryNaming(ctx context.Context) error {
	own := e.entry
	rows := identity{own}
	defer func() { e.entry = rows.leading() }()
	if plain := own.Under(book.Plain(own.Payroll)); plain.Payroll != own.Payroll {
		if err := e.shelf.Use(ctx, func(b *book.Book) {
			b.NotePlainName(own.Payroll)
			rows = identity{b.Put(b.Latest(plain).ToBeCancelled()), own}
		}); err != nil {
			return err
		}
	}
	if err := e.voidTogether(ctx, rows); err != nil || rows.leading().State == Paid {
		return err
	}
	formers, seen, err := e.seeEveryName(ctx, own.Payroll, own.Placed)
	if err != nil || len(formers) == 0 {
		return err
	}
	var open identity
	if err := e.shelf.Use(ctx, func(b *book.Book) {
		unstopped := b.Unstopped(formers, "", own.Placed)
		for _, name := range formers {
			if row := b.Settled(b.Latest(own.Under(name)), seen); name != own.Payroll && (row.State == Paid || slices.Contains(unstopped, name)) {
				open = append(open, row)
			}
		}
	}); err != nil {
		return err
	}
	err = e.voidTogether(ctx, open)
	rows = append(open, rows...)
	return err
}

// voidTogether leaves each row's outcome in its place.
func (e *errand) voidTogether(ctx context.Context, rows identity) error {
	var voids errgroup.Group
	for i := range rows {
		other := e
		if rows[i] != e.entry {
			other = &errand{teller: e.teller, aim: toCancel, want: Final, present: e.present, entry: rows[i]}
		}
		voids.Go(func() error {
			defer func() { rows[i] = other.entry }()
			return other.voidRow(ctx, other.present())
		})
	}
	return voids.Wait()
}
