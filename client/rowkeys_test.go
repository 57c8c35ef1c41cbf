package client

import (
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

func TestRowsThatTheLedgerCannotTellApart(t *testing.T) {
	// A search of 2^26 rows found these two, whose keys are equal in this payer's payroll "a".
	one, other := Order{To: payee, Amount: 728, Reference: 61282727}, Order{To: payee, Amount: 521, Reference: 62915520}
	sheet := func(rows ...Order) Payroll { return Payroll{Name: "a", Orders: rows, Corrected: true} }
	mended := other
	mended.Reference++
	tell(t, "a sheet with both is refused", func(s story) {
		s.runs(s.wallet(), sheet(one, other), ErrRowsClash)
		s.hasPaid()
		s.runs(s.wallet(), sheet(one, mended), nil)
		s.hasPaid(min(one.Amount, other.Amount), max(one.Amount, other.Amount))
	})
	tell(t, "one does not pass for paid because the other has", func(s story) {
		s.runs(s.wallet(), sheet(one), nil)
		s.runs(s.bookless(), sheet(one, other), ErrRowsClash)
		s.runs(s.wallet(), sheet(other), ErrRowsClash)
		if p := must.Get(s.wallet().Preview(s.soon(), sheet(other, one))); len(p.Clashing) != 2 {
			s.Errorf("the rows %v clash", p.Clashing)
		}
		s.hasPaid(one.Amount)
	})
}
