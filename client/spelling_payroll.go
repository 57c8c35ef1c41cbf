package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/client/internal/book"
)

// errRespelled ends a run whose seal has lost to that of another spelling. It has signed no row.
var errRespelled = errors.New("another device has begun the payroll under another spelling of its name")

// A naming is what the book and the ledger have of a payroll under one spelling of its name.
type naming struct {
	name                string
	given, booked, paid bool
	// began is the second of its first record, or 0.
	began uint64
	seen  book.Sight
}

// namings has the plain one last.
type namings []naming

// chosen returns the one that the payroll goes on under. The given one will do only if every device looks it up.
func (all namings) chosen() naming {
	for _, test := range []func(naming) bool{
		func(n naming) bool { return n.paid },
		func(n naming) bool {
			return n.began != 0 && !slices.ContainsFunc(all, func(other naming) bool { return other.began != 0 && other.began < n.began })
		},
		func(n naming) bool { return n.booked },
		func(n naming) bool { return n.given && slices.Contains(spellings(book.Plain(n.name)), n.name) },
	} {
		for _, n := range slices.Backward(all) {
			if test(n) {
				return n
			}
		}
	}
	return all[len(all)-1]
}

// rivals returns the other names that may have rows on their way. A run that sealed later than the chosen one gives way by itself.
func (all namings) rivals() (names []string) {
	chosen := all.chosen()
	for i, n := range all {
		isFormer := i < len(all)-1 && (n.booked || n.given)
		if n.name != chosen.name && (isFormer || n.paid || (n.began != 0 && n.began <= chosen.began)) {
			names = append(names, n.name)
		}
	}
	return names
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

// namings asks no node if the name has only one spelling. It sees each up to the batch with a seq, at least.
func (t *teller) namings(ctx context.Context, given string, placed, seq uint64) (all namings, err error) {
	err = t.shelf.Use(ctx, func(b *book.Book) {
		booked := bookedNames(b, given)
		for _, name := range spellings(given, booked...) {
			all = append(all, naming{name: name, given: name == given, booked: slices.Contains(booked, name)})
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
			} else if all[i].seen.Seq < seq {
				return errors.New("it is behind the payroll's seal")
			}
		}
		return t.keeper.Save(ctx, func(b *book.Book) {
			for i := range all {
				all[i].began, all[i].paid = b.Began(all[i].name, placed)
			}
			all.moveRows(b, placed)
		})
	})
}

// moveRows keeps the book's rows open under the chosen name, once they can pay no more under another.
func (all namings) moveRows(b *book.Book, placed uint64) {
	chosen := all.chosen()
	for _, n := range all {
		for _, row := range b.OpenEntries(func(e *book.Entry) bool {
			return e.In(n.name) && e.Owed() && n.name != chosen.name && chosen.began != 0
		}) {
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
	all, err := w.namings(ctx, p.Name, book.Seconds(p.Placed), 0)
	if err == nil {
		p.given, p.Name, p.Besides, p.rivals = p.Name, all.chosen().name, besides, all.rivals()
	}
	return err
}

// stopOtherNames follows a payroll's seal. It ends the rows that other spellings may have on their way, as those of an earlier round are.
func (t *teller) stopOtherNames(ctx context.Context, p *Payroll, sealed book.Sight) error {
	placed := book.Seconds(p.Placed)
	all, err := t.namings(ctx, p.given, placed, sealed.Seq)
	if err != nil {
		return err
	} else if all.chosen().name != p.Name {
		return errRespelled
	}
	for _, name := range all.rivals() {
		if rows, err := t.newStopping(name, placed).run(ctx); err != nil {
			return err
		} else if slices.ContainsFunc(rows, func(o Outcome) bool { return o.State == Paid || o.State == Unverified }) {
			return fmt.Errorf("%w, which it spells %+q, and has paid rows", ErrOtherSheet, name)
		}
	}
	return nil
}

// voidEveryNaming is voidRow, and also ends the row under the name that its payroll goes on under.
// It looks again after the book's own void, since another name may have been sealed just before that.
func (e *errand) voidEveryNaming(ctx context.Context) error {
	own := e.entry
	var namesakes identity
	voidNamesake := func() error {
		all, err := e.namings(ctx, own.Payroll, own.Placed, cmp.Or(e.proof, new(Outcome)).place.Seq)
		if err != nil {
			return err
		}
		other := errand{teller: e.teller, aim: toCancel, want: Final, present: e.present, entry: book.NewRow(all.chosen().name, own.Placed, own.Terms(), own.Twin)}
		if other.entry.Payroll != own.Payroll && !namesakes.has(other.entry.Key) {
			err = other.voidRow(ctx, e.present())
			namesakes = append(namesakes, other.entry)
		}
		return err
	}
	defer func() { e.entry = append(namesakes, e.entry).leading() }()
	if err := voidNamesake(); err != nil { // the book's row is still open, so the cancel stays pending
		return err
	} else if err := e.voidRow(ctx, e.present()); err != nil || e.entry.State == Paid {
		return err
	}
	return voidNamesake()
}
