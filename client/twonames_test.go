package client

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

func besides(keys ...string) func(*Payroll) { return func(p *Payroll) { p.Besides = keys } }

func TestAPayrollIsComparedWithWhatOtherDevicesHavePaid(t *testing.T) {
	bothKinds(t, "by hand, until that order is named", func(s story, order func(uint64) Order) {
		s.pays(s.bookless(), order(1))
		second := s.pays(s.bookless(), order(2))
		p := payrollOf("a", 1, 2).but(repeating)
		s.runs(s.wallet(), p, ErrPaidByHand)
		s.runs(s.wallet(), p.but(besides(order(1).Key)), ErrPaidByHand)
		s.hasPaid(1, 2)
		s.runs(s.wallet(), p.but(besides(order(1).Key, second.Receipt.ID.String())), nil)
		s.runs(s.bookless(), payrollOf("next month", 1, 2), nil)
		s.hasPaid(1, 1, 1, 2, 2, 2)
	})
	tell(t, "though that is not final yet", func(s story) {
		s.with(func() { s.unanchored = true })
		s.commits(s.bookless(), s.dated(1))
		s.runs(s.wallet(), payrollOf("a", 1), ErrPaidByHand)
	})
	tell(t, "but not with another invoice", func(s story) {
		order, p := invoice(1), payrollOf("a", 1)
		order.Reference, p.Orders[0].Reference = 7, 8
		s.pays(s.bookless(), order)
		s.runs(s.wallet(), p, nil)
	})
	tell(t, "or waits for the node that may have it", func(s story) {
		s.pays(s.bookless(), invoice(1))
		s.prune()
		s.with(func() { s.away = "archive" })
		s.runs(s.archived(), payrollOf("a", 1), ErrUncompared)
		s.with(func() { s.away = "" })
		s.runs(s.archived(), payrollOf("a", 1), ErrPaidByHand)
	})
	tell(t, "but needs no history if its book has made every payment", func(s story) {
		s.pays(s.wallet(), invoice(9))
		s.loses(payrollOf("a", 1, 2))
		s.lets(1)
		s.prune()
		s.with(func() { s.away = "archive" })
		must.Get(s.archived().PayMany(s.within(time.Minute), payrollOf("a", 1, 2), Final))
	})
	tell(t, "from a renamed file, since this one was begun", func(s story) {
		file := func(name string) Payroll { return payrollOf(name, 1, 2).but(func(p *Payroll) { p.Source = name }) }
		s.loses(file("wages"))
		s.runs(s.bookless(), file("wages (1)"), nil)
		s.runs(s.wallet(), file("wages"), ErrPayrollRepeated)
		s.loses(file("wages").but(repeating))
		s.runs(s.wallet(), file("wages"), nil)
	})
	tell(t, "from a file that has been renamed", func(s story) {
		file := func(name string) Payroll { return payrollOf(name, 1, 2).but(func(p *Payroll) { p.Source = name }) }
		s.runs(s.bookless(), file("wages"), nil)
		s.runs(s.wallet(), file("wages (1)"), ErrPayrollRepeated)
		s.hasPaid(1, 2)
		s.runs(s.wallet(), file("february").but(repeating), nil)
	})
}

func TestOpenADebtWithTwoNamesPaysTwiceWithoutABook(t *testing.T) {
	tell(t, "by hand, and then as a row", func(s story) {
		s.pays(s.wallet(), invoice(1))
		s.runs(s.wallet(), payrollOf("a", 1), ErrPayrollRepeated)
		s.losesBook()
		s.prune()
		var wrong error
		if outcomes, err := s.wallet().PayMany(s.soon(), payrollOf("a", 1), Final); err == nil && !outcomes[0].Earlier {
			wrong = errors.New("the payroll has paid the debt again, with no doubt")
		}
		openbug.Expect(s, wrong)
	})
}
