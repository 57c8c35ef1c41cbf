package client

import (
	"strings"
	"testing"
)

func (s story) refuses(p Payroll, cause string) {
	s.Helper()
	if _, err := s.wallet().PayMany(s.soon(), p, Final); err == nil || !strings.Contains(err.Error(), cause) {
		s.Errorf("the payroll gave %v, want %q", err, cause)
	}
}

func TestAPayrollIsCheckedBeforeAnythingIsSent(t *testing.T) {
	tell(t, "a name that is not UTF-8", func(s story) {
		s.refuses(payrollOf("L\xf6hne", 1), "not UTF-8")
		s.hasPaid()
	})
	tell(t, "equal rows", func(s story) {
		p := payrollOf("a", 1, 1)
		p.PayDuplicates = false
		s.runs(p, ErrDuplicates)
		s.hasPaid()
	})
	tell(t, "an open order that takes the balance first", func(s story) {
		s.losesOrder(Order{To: payee, Amount: 700})
		s.refuses(payrollOf("a", 200, 300), "open orders take first")
		s.hasPaid()
	})
}

func TestACallersKeyMayStartAsTheWalletsDo(t *testing.T) {
	tell(t, "and pays once", func(s story) {
		s.pays(s.wallet(), "auto-loan-2027-01", 1)
		s.pays(s.wallet(), "auto-loan-2027-01", 1)
		s.fails(s.wallet(), Order{Key: newKey(), To: payee, Amount: 1}, ErrNoOrder)
		s.hasPaid(1)
	})
}
