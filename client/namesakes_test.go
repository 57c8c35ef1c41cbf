package client

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/lab/slow"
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
	slow.NeedsFaultsTag(t)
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

func TestAStopDoesNotCancelAPayrollThatSharesItsSeries(t *testing.T) {
	tell(t, "and begins later", func(s story) {
		one, other := s.namesakes()
		s.cancels(s.bookless(), one)
		s.runs(s.bookless(), payrollOf(other, 2), nil)
		s.runs(s.bookless(), payrollOf(one, 1), ErrCancelled)
		s.hasPaid(2)
	})
	tell(t, "and is running", func(s story) {
		one, other := s.namesakes()
		s.runs(s.wallet(), payrollOf(other, 2).but(meanwhile(func() { s.cancels(s.bookless(), one) })), nil)
		s.hasPaid(2)
	})
	tell(t, "which can still be cancelled itself", func(s story) {
		one, other := s.namesakes()
		s.cancels(s.wallet(), one)
		s.prune()
		s.loses(payrollOf(other, 2))
		s.cancels(s.bookless(), other)
		s.runs(s.wallet(), payrollOf(other, 2), ErrCancelled)
		s.hasPaid()
	})
}

func TestAPrunedNamesakeDoesNotPassForThePayroll(t *testing.T) {
	tell(t, "by its rows", func(s story) {
		one, other := s.namesakes()
		s.runs(s.bookless(), payrollOf(one, 1), nil)
		s.prune()
		s.runs(s.bookless(), payrollOf(other, 2), nil)
		s.prune()
		s.runs(s.bookless(), payrollOf(other, 3), ErrPayrollChanged)
		s.runs(s.bookless(), payrollOf(one, 3), ErrPayrollChanged)
		s.hasPaid(1, 2)
	})
	tell(t, "by its cancel", func(s story) {
		one, other := s.namesakes()
		s.losesElsewhere(payrollOf(one, 1))
		s.cancels(s.bookless(), one)
		s.prune()
		s.runs(s.bookless(), payrollOf(other, 2), nil)
		s.runs(s.bookless(), payrollOf(one, 1), ErrCancelled)
		s.hasPaid(2)
	})
	tell(t, "nor does the payroll's early cancel pass for the namesake's", func(s story) {
		one, other := s.namesakes()
		s.runs(s.bookless(), payrollOf(one, 1), nil)
		s.cancels(s.bookless(), other)
		s.prune()
		s.runs(s.bookless(), payrollOf(other, 2), ErrCancelled)
		s.hasPaid(1)
	})
}
