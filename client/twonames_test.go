package client

import (
	"errors"
	"testing"

	"harbor.example/kestrel/internal/lab/openbug"
)

func TestOpenADebtWithTwoNamesPaysTwiceWithoutABook(t *testing.T) {
	tell(t, "by hand, and then as a row", func(s story) {
		s.pays(s.wallet(), invoice(1))
		s.runs(s.wallet(), payrollOf("a", 1), ErrPayrollRepeated)
		s.losesBook()
		var wrong error
		if outcomes, err := s.wallet().PayMany(s.soon(), payrollOf("a", 1), Final); err == nil && !outcomes[0].Earlier {
			wrong = errors.New("the payroll has paid the debt again, with no doubt")
		}
		openbug.Expect(s, wrong)
	})
}
