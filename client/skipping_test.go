package client

import (
	"context"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// These are the shortest of the stories that TestAClerk has found. Some take it thousands of seeds.

func TestSkipLeavesNoChoice(t *testing.T) {
	tell(t, "a correction of a payroll that paid nobody", func(s story) {
		s.runs(payrollOf("january", 1), nil)
		s.loses(payrollOf("february", 1).ifRepeated(PayAnyway))
		must.Get(s.wallet().Cancel(s.soon(), must.Get(s.wallet().Pending(s.soon()))[0].Key))
		s.runs(payrollOf("mended", 1).ifRepeated(Skip), ErrNotAccepted)
	})
	tell(t, "last month's exact match, and a payment by hand with no reference", func(s story) {
		s.runs(referenced("january", 7), nil)
		s.pays(s.wallet(), "advance", 1)
		february := payrollOf("february", 1, 2).withReference(7).ifRepeated(Skip)
		if under := must.Get(s.wallet().Preview(s.soon(), february)).RepeatedUnder; !slices.Equal(under, []string{"january", "advance"}) {
			s.Errorf("the preview names %q", under)
		}
		s.runs(february, ErrNotAccepted)
		february.RepeatedSince = "advance"
		s.runs(february, nil)
		s.hasPaid(1, 1, 2)
	})
	tell(t, "two debts of one amount, of which each file names one", func(s story) {
		s.runs(referenced("first", 0, 42), nil)
		s.runs(referenced("second", 41, 0).ifRepeated(Skip), ErrNotAccepted)
		s.runs(referenced("second", 41, 42).ifRepeated(Skip), nil)
		s.hasPaid(1, 1)
	})
	tell(t, "a payment with no reference stays the debt that it was taken for", func(s story) {
		s.pays(s.wallet(), "by hand", 1)
		s.runs(referenced("first", 42).ifRepeated(Skip), nil)
		s.runs(referenced("second", 41), nil)
		s.hasPaid(1, 1)
	})
	tell(t, "a lost book, and a row that has gained its reference", func(s story) {
		s.runs(referenced("january", 0), nil)
		s.losesBook()
		january := referenced("january", 7)
		s.runs(january, ErrHeld)
		january.IfHeld = Skip
		s.runs(january, nil)
		s.hasPaid(1)
	})
	tell(t, "a lost book, with only last month's payments to skip", func(s story) {
		s.runs(payrollOf("january", 1), nil)
		s.losesBook()
		s.with(func() { s.ahead = 2 * heldSpan })
		february := payrollOf("february", 1)
		february.IfHeld = Skip
		s.runs(february, ErrNotAccepted)
		february.HeldSince = chain.TimeOf(s.now())
		s.runs(february, nil)
		s.hasPaid(1, 1)
	})
	tell(t, "a held order takes the payment that it was shown, and not last month's", func(s story) {
		s.runs(referenced("january", 7), nil)
		s.with(func() { s.ahead = 2 * heldSpan })
		shown := s.pays(s.wallet(), "by hand", 1)
		s.losesBook()
		s.fails(s.wallet(), Order{Key: "a", To: payee, Amount: 1, Reference: 7}, ErrHeld)
		if o := s.fails(s.wallet(), Order{Key: "a", To: payee, Amount: 1, Reference: 7, IfHeld: Skip}, nil); !same(o.Payment, shown.Payment) {
			s.Errorf("it took %+v", o.Payment)
		}
	})
	tell(t, "next month's file of the same name, while the anchor is away", func(s story) {
		file := payrollOf("payroll", 1)
		file.Source = "payroll.csv"
		s.with(func() { s.unanchored = true })
		s.runs(file, context.DeadlineExceeded)
		s.with(func() { s.ahead = 2 * heldSpan })
		s.runs(file, ErrPayrollReused)
	})
}

func TestARowWithNoReferenceMayBeADuplicate(t *testing.T) {
	for name, c := range map[string]struct {
		before func(story)
		want   int
	}{
		"both are new":  {func(story) {}, 0},
		"it has lapsed": {func(s story) { s.loses(referenced("a", 0)); s.expires() }, 0},
		"it was dropped, and the other has been paid": {func(s story) {
			s.loses(referenced("a", 0))
			s.with(func() { s.head().account.Balance = 0 })
			must.Get(s.wallet().Resume(s.soon(), Final))
			s.with(func() { s.head().account.Balance = 1000 })
			s.runs(referenced("a", 7), nil)
		}, 0},
		"it has been paid": {func(s story) { s.runs(referenced("a", 0), nil) }, 1},
	} {
		tell(t, name, func(s story) {
			c.before(s)
			p := must.Get(s.wallet().Preview(s.soon(), referenced("a", 0, 7)))
			if want := []int{c.want}; !slices.Equal(p.Duplicates, want) || !slices.Equal(p.UnpaidDuplicates, want) {
				s.Errorf("the duplicates are %v, and the unpaid ones %v", p.Duplicates, p.UnpaidDuplicates)
			}
		})
	}
}

func TestANameFromAFalseStartDoesNotReachBackToLastMonth(t *testing.T) {
	tell(t, "the wrong file was cancelled under it", func(s story) {
		s.loses(payrollOf("payroll", 9))
		must.Get(s.wallet().Cancel(s.soon(), must.Get(s.wallet().Pending(s.soon()))[0].Key))
		s.runs(payrollOf("january", 1, 2), nil)
		s.runs(payrollOf("payroll", 1).ifRepeated(PayAnyway), nil)
		mended := payrollOf("mended", 1, 2).ifRepeated(Skip)
		s.runs(mended, ErrNotAccepted)
		mended.RepeatedSince = "payroll"
		s.runs(mended, ErrNotAccepted)
		mended.RepeatedSince = must.Get(s.wallet().Rows(s.soon(), "payroll"))[1].Key
		s.runs(mended, nil)
		s.hasPaid(1, 1, 2, 2)
	})
	tell(t, "but what came between may be this month's", func(s story) {
		s.loses(payrollOf("payroll", 9))
		must.Get(s.wallet().Cancel(s.soon(), must.Get(s.wallet().Pending(s.soon()))[0].Key))
		s.runs(payrollOf("urgent", 2), nil)
		s.runs(payrollOf("payroll", 1), nil)
		mended := payrollOf("mended", 1, 2).ifRepeated(Skip)
		mended.RepeatedSince = "payroll"
		s.runs(mended, ErrNotAccepted)
		mended.RepeatedSince = "urgent"
		s.runs(mended, nil)
		s.hasPaid(1, 2)
	})
}

// The clerk's model gives these rows their references. If they have them, it can't know which is unpaid.
func TestACrossedRowIsPaidFromAFileOfItsOwn(t *testing.T) {
	tell(t, "an intact book", func(s story) {
		s.runs(referenced("first", 0, 43), nil) // 41, and another debt
		second := referenced("second", 41, 42).ifRepeated(Skip)
		s.runs(second, ErrNotAccepted)
		s.runs(referenced("second", 41).ifRepeated(Skip), nil)
		s.runs(referenced("unpaid", 42), nil)
		second.Name, second.RepeatedSince = "check", "first"
		s.runs(second, nil)
		s.hasPaid(1, 1, 1)
	})
	tell(t, "an intact book, and the unpaid row goes first", func(s story) {
		s.runs(referenced("first", 0, 42), nil) // 43 and 42
		s.runs(referenced("second", 41, 0).ifRepeated(Skip), ErrNotAccepted)
		s.runs(referenced("unpaid", 41), ErrPayrollRepeated)
		s.runs(referenced("unpaid", 41).ifRepeated(PayAnyway), nil)
		rest := referenced("second", 0).ifRepeated(Skip)
		s.runs(rest, ErrNotAccepted)
		rest.RepeatedSince = "first"
		s.runs(rest, nil)
		s.hasPaid(1, 1, 1)
	})
	tell(t, "a lost book", func(s story) {
		s.runs(referenced("first", 0, 43), nil)
		s.losesBook()
		second := referenced("second", 41, 42)
		second.IfHeld = Skip
		s.runs(second, ErrNotAccepted)
		second.Orders = second.Orders[:1]
		s.runs(second, nil)
		s.runs(referenced("unpaid", 42), nil)
		s.hasPaid(1, 1, 1)
	})
}

// The clerk's model takes back a past month's Skip once the preview shows this.
func TestAPastMonthsSkipShowsTheLaterPaymentThatItWouldTake(t *testing.T) {
	tell(t, "and the row is paid from a file of its own", func(s story) {
		s.pays(s.wallet(), "advance", 1)
		january := payrollOf("january", 1, 2).ifRepeated(Skip)
		s.loses(january)
		s.expires()
		must.Pass(s, s.wallet().Refresh(s.soon()))
		s.pays(s.wallet(), "february's", 2)
		if under := must.Get(s.wallet().Preview(s.soon(), january)).RepeatedUnder; !slices.Equal(under, []string{"february's"}) {
			s.Errorf("the preview names %q", under)
		}
		s.runs(january.ifRepeated(PayAnyway), ErrNotAccepted)
		late := payrollOf("late", 2).ifRepeated(PayAnyway)
		s.runs(late, ErrUnfinished)
		for _, row := range must.Get(s.wallet().Rows(s.soon(), "january")) {
			must.Get(s.wallet().Cancel(s.soon(), row.Key))
		}
		s.runs(late, nil)
		s.hasPaid(1, 2, 2)
	})
}

func TestASkipLeavesOutWhatIsNamedAsOtherDebts(t *testing.T) {
	tell(t, "an advance on february, before january's payroll", func(s story) {
		s.pays(s.wallet(), "advance", 1)
		s.runs(payrollOf("january", 1, 2).ifRepeated(PayAnyway), nil)
		february := payrollOf("february", 1, 2).ifRepeated(Skip)
		s.runs(february, ErrNotAccepted)
		february.RepeatedSince, february.OtherDebts = "advance", []string{"jan"}
		s.runs(february, ErrNoOrder)
		february.OtherDebts = []string{"january"}
		s.runs(february, nil)
		s.runs(february, nil)
		s.hasPaid(1, 1, 2, 2)
	})
	tell(t, "a row that january forgot, after february's payroll", func(s story) {
		s.runs(payrollOf("january", 1), nil)
		s.runs(payrollOf("february", 1, 2).ifRepeated(PayAnyway), nil)
		mended := payrollOf("mended", 1, 2).ifRepeated(Skip)
		mended.RepeatedSince, mended.OtherDebts = "january", []string{"february"}
		s.runs(mended, nil)
		s.hasPaid(1, 1, 2, 2)
	})
}
