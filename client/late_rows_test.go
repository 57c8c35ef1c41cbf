package client

import (
	"slices"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

// skipsAsAdvised answers a refusal by its list alone, given the names that were for the payroll's debts.
func (s story) skipsAsAdvised(p Payroll, same ...string) {
	p.IfRepeated = Skip
	s.runs(p, ErrNotAccepted)
	for _, name := range must.Get(s.wallet().Preview(s.soon(), p)).RepeatedUnder {
		if !slices.Contains(same, name) {
			p.OtherDebts = append(p.OtherDebts, name)
		}
	}
	s.runs(p, nil)
	s.runs(p, nil)
}

func TestASkipDoesNotTakeLastMonthsLateRows(t *testing.T) {
	tell(t, "a row was added to january after an advance on february", func(s story) {
		s.runs(payrollOf("january", 1), nil)
		s.pays(s.wallet(), "advance", 1)
		s.runs(payrollOf("january", 1, 2), nil)
		s.skipsAsAdvised(payrollOf("february", 1, 2), "advance")
		s.hasPaid(1, 1, 2, 2)
	})
	tell(t, "a row of january was dropped, and paid after the advance", func(s story) {
		january := payrollOf("january", 1, 400)
		s.loses(january)
		s.with(func() { s.head().account.Balance = 100 })
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.with(func() { s.head().account.Balance = 1000 })
		s.pays(s.wallet(), "advance", 1)
		s.runs(january, nil)
		s.skipsAsAdvised(payrollOf("february", 1, 400), "advance")
		s.hasPaid(1, 1, 400, 400)
	})
	tell(t, "the advances began before january, but their matches came after it", func(s story) {
		s.runs(payrollOf("advances", 9), nil)
		s.runs(payrollOf("january", 1, 2), nil)
		s.runs(payrollOf("advances", 9, 1).ifRepeated(PayAnyway), nil)
		s.skipsAsAdvised(payrollOf("february", 1, 2), "advances")
		s.hasPaid(1, 1, 2, 2, 9)
	})
}

func TestASkipDoesNotDropLateRowsOfTheSameDebts(t *testing.T) {
	tell(t, "the name that is given is not their first", func(s story) {
		s.runs(payrollOf("february", 9), nil)
		s.pays(s.wallet(), "urgent", 1)
		s.runs(payrollOf("february", 9, 2), nil)
		mended := payrollOf("mended", 1, 2, 3).ifRepeated(Skip)
		mended.RepeatedSince = "urgent"
		s.runs(mended, ErrNotAccepted)
		mended.RepeatedSince = "february"
		s.runs(mended, nil)
		s.hasPaid(1, 2, 3, 9)
	})
}

func TestAPayrollsOwnNameTakesNoOtherPayment(t *testing.T) {
	for name, c := range map[string]struct {
		since  string
		others []string
		want   []uint64
	}{"it was for february": {"january", []string{"by hand"}, []uint64{1, 400, 400}}, "it was for january": {"by hand", nil, []uint64{1, 400}}} {
		tell(t, name, func(s story) {
			january := payrollOf("january", 1, 400)
			s.loses(january)
			s.with(func() { s.head().account.Balance = 100 })
			must.Get(s.wallet().Resume(s.soon(), Final))
			s.with(func() { s.head().account.Balance = 1000 })
			s.pays(s.wallet(), "by hand", 400)
			january.IfRepeated, january.RepeatedSince = Skip, "january" // the answer for "none was for these debts"
			s.runs(january, ErrNotAccepted)
			january.RepeatedSince, january.OtherDebts = c.since, c.others
			s.runs(january, nil)
			s.hasPaid(c.want...)
		})
	}
}
