package client

import (
	"slices"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

// skipsFrom answers a refusal with the name at a place in its list, and calls those at some later places other debts.
func (s story) skipsFrom(p Payroll, first int, others ...int) {
	p.IfRepeated = Skip
	s.runs(p, ErrNotAccepted)
	names := must.Get(s.wallet().Preview(s.soon(), p)).RepeatedUnder
	p.RepeatedSince = names[first]
	for _, i := range others {
		p.OtherDebts = append(p.OtherDebts, names[i])
	}
	if slices.Contains(names[:first], p.RepeatedSince) {
		s.Errorf("the list %q has one name for two places", names)
	}
	s.runs(p, nil)
	s.runs(p, nil)
}

func TestAnIDIsNotTakenForAPayrollOfThatName(t *testing.T) {
	tell(t, "last month's payroll has the name of this month's order", func(s story) {
		s.runs(payrollOf("advance", 2), nil)
		s.pays(s.wallet(), "advance", 1)
		s.skipsFrom(payrollOf("february", 1, 2), 1)
		s.hasPaid(1, 2, 2)
	})
	tell(t, "last month's order has the name of this month's payroll", func(s story) {
		s.pays(s.wallet(), "advance", 2)
		s.runs(payrollOf("advance", 1), nil)
		s.skipsFrom(payrollOf("february", 1, 2), 1)
		s.hasPaid(1, 2, 2)
	})
	tell(t, "an advance has the name of its own payroll", func(s story) {
		s.runs(payrollOf("january", 1, 2), nil)
		s.pays(s.wallet(), "february", 1)
		s.skipsFrom(payrollOf("february", 1, 2), 1)
		s.hasPaid(1, 1, 2, 2)
	})
	tell(t, "a later order for another debt has the name of a payroll for these", func(s story) {
		s.runs(payrollOf("advance", 1), nil)
		s.pays(s.wallet(), "advance", 2)
		s.skipsFrom(payrollOf("february", 1, 2), 0, 1)
		s.hasPaid(1, 2, 2)
	})
}
