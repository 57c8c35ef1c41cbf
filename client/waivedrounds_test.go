package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

// waivesAChange leaves a payroll unpaid in its second round, and returns a device that has waived the seals and the stop.
func (s story) waivesAChange() (laptop *Wallet, p Payroll) {
	p = payrollOf("a", 1, 2)
	s.loses(payrollOf("a", 1))
	s.loses(p)
	s.passes(week)
	s.prune()
	laptop = s.bookless()
	must.Get(laptop.WaiveUnseen(s.soon()))
	return laptop, p
}

func TestABookThatHasWaivedAPayrollsEarlyRounds(t *testing.T) {
	tell(t, "does not pay again what has paid since", func(s story) {
		laptop, p := s.waivesAChange()
		s.runs(s.wallet(), p, nil)
		s.runs(laptop, p, ErrRoundsWaived)
		if _, err := laptop.CancelPayroll(s.soon(), "a", time.Time{}); !errors.Is(err, ErrRoundsWaived) {
			s.Errorf("its cancel gave %v", err)
		}
		s.hasPaid(1, 2)
	})
	tell(t, "is not followed by the other device, if it pays first", func(s story) {
		laptop, p := s.waivesAChange()
		s.runs(laptop, p, nil)
		_, _ = s.wallet().PayMany(s.soon(), p, Final)
		s.hasPaid(1, 2)
	})
	tell(t, "binds the other device's next run with its cancel", func(s story) {
		laptop, p := s.waivesAChange()
		s.cancels(laptop, "a")
		s.runs(s.wallet(), p, ErrCancelled)
		s.runs(s.wallet(), p.but(skipping), ErrStopping)
		s.hasPaid()
		s.runs(s.wallet(), p.but(uncancelled), nil)
	})
}

// overpaid is hasPaid for a bug that is open.
func (s story) overpaid(want ...uint64) (wrong error) {
	s.with(s.replay)
	time.Sleep(3 * time.Second)
	s.with(func() {
		if got := s.paidTo(payee, len(s.blocks)-1); !slices.Equal(got, want) {
			wrong = fmt.Errorf("the payee got %v, want %v", got, want)
		}
	})
	return wrong
}

func TestOpenAWaivedBookMissesRowsOnTheirWayInALaterRound(t *testing.T) {
	tell(t, "and pays them too", func(s story) {
		laptop, p := s.waivesAChange()
		s.loses(p)
		_, _ = laptop.PayMany(s.soon(), p, Final)
		openbug.Expect(s, s.overpaid(1, 2))
	})
	tell(t, "and does not stop them", func(s story) {
		laptop, p := s.waivesAChange()
		s.loses(p)
		s.cancels(laptop, "a")
		openbug.Expect(s, s.overpaid())
	})
}

func TestOpenAnUnsealedRowPaysBesideItsCorrection(t *testing.T) {
	tell(t, "from another device", func(s story) {
		s.losesUnsealed(s.bookless(), payrollOf("a", 5))
		s.runs(s.wallet(), payrollOf("a", 4), nil)
		openbug.Expect(s, s.overpaid(4))
	})
}

func TestOpenAPrunedNamesakePassesForThePayroll(t *testing.T) {
	tell(t, "with no book", func(s story) {
		one, other := s.namesakes()
		s.runs(s.bookless(), payrollOf(one, 1), nil)
		s.prune()
		_, wrong := s.bookless().PayMany(s.soon(), payrollOf(other, 2), Final)
		openbug.Expect(s, wrong)
	})
}
