package client

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/client/internal/book"
)

// namesakes returns two names of undated payrolls whose series share their 20 bits.
func (s story) namesakes() (one, other string) {
	for named := map[uint32]string{}; ; {
		name := fmt.Sprint("payouts-", len(named))
		series := book.Series(s.payer.Public(), name, 0, 0).Key().Series
		if named[series] != "" {
			return named[series], name
		}
		named[series] = name
	}
}

func TestPayrollsThatShareTheirSeriesKeepTheirOwnRows(t *testing.T) {
	tell(t, "with no book", func(s story) {
		one, other := s.namesakes()
		s.runs(s.bookless(), payrollOf(one, 1, 1), nil)
		s.runs(s.bookless(), payrollOf(other, 2), nil)
		s.runs(s.bookless(), payrollOf(other, 3), ErrPayrollChanged)
		s.runs(s.bookless(), payrollOf(one, 1), ErrPayrollChanged)
		s.hasPaid(1, 1, 2)
	})
	tell(t, "with no history", func(s story) {
		one, other := s.namesakes()
		s.runs(s.wallet(), payrollOf(one, 1), nil)
		s.prune()
		s.runs(s.wallet(), payrollOf(other, 2), nil)
		if states := s.cancels(s.wallet(), other); len(states) != 1 {
			s.Errorf("the rows are %v", states)
		}
	})
}
