package client

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

// waivesAChange leaves a payroll unpaid in its second round, and returns a device that has waived the seals and the stop.
func (s story) waivesAChange() (laptop *Wallet, p Payroll) {
	p = payrollOf("a", 1, 2)
	s.loses(payrollOf("a", 1))
	s.loses(p)
	return s.waivesAll(), p
}

func (s story) waivesAll() *Wallet {
	s.passes(week)
	s.prune()
	laptop := s.bookless()
	must.Get(laptop.WaiveUnseen(s.soon()))
	return laptop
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

func TestAWaivedBookFindsRowsOnTheirWayInAnotherRound(t *testing.T) {
	tell(t, "and does not pay them too", func(s story) {
		laptop, p := s.waivesAChange()
		s.loses(p)
		s.runs(laptop, p, ErrRoundsWaived)
		s.hasPaid(1, 2)
	})
	tell(t, "and stops them", func(s story) {
		laptop, p := s.waivesAChange()
		s.loses(p)
		if _, err := laptop.CancelPayroll(s.soon(), "a", time.Time{}); !errors.Is(err, ErrRoundsWaived) {
			s.Errorf("its cancel gave %v", err)
		}
		s.hasPaid()
	})
	tell(t, "however many rounds it has waived", func(s story) {
		for amount := range uint64(20) {
			s.losesElsewhere(payrollOf("a", 10+amount))
		}
		laptop, p := s.waivesAChange()
		s.loses(p)
		s.runs(laptop, p, ErrRoundsWaived)
		s.hasPaid(1, 2)
	})
	tell(t, "or in the first, beside its own sheet", func(s story) {
		s.loses(payrollOf("a", 5))
		laptop := s.waivesAll()
		s.loses(payrollOf("a", 5))
		s.runs(laptop, payrollOf("a", 4), nil)
		s.hasPaid(4)
	})
	for after := range time.Duration(9) {
		tell(t, "whichever begins first", func(s story) {
			laptop, p := s.waivesAChange()
			slow := p.but(meanwhile(func() { time.Sleep(5 * time.Second) }))
			var runs sync.WaitGroup
			runs.Go(func() { time.Sleep(2 * time.Second); _, _ = laptop.PayMany(s.soon(), slow, Final) })
			runs.Go(func() { time.Sleep(after * time.Second / 2); _, _ = s.wallet().PayMany(s.soon(), slow, Final) })
			runs.Wait()
			s.runs(s.wallet(), p, nil)
			s.hasPaid(1, 2)
		})
		tell(t, "or else its cancel binds", func(s story) {
			laptop, p := s.waivesAChange()
			cancelled := make(chan bool)
			time.AfterFunc(2*time.Second, func() { _, _ = laptop.CancelPayroll(s.soon(), "a", time.Time{}); close(cancelled) })
			time.Sleep(after * time.Second / 2)
			_, _ = s.wallet().PayMany(s.soon(), p.but(meanwhile(func() { <-cancelled })), Final)
			<-cancelled
			s.hasPaid()
		})
	}
}

func TestAWaivedBooksRowsInAnEndedRound(t *testing.T) {
	tell(t, "are stopped before another book pays", func(s story) {
		laptop, p := s.waivesAChange()
		s.losesRows(laptop, p)
		s.runs(s.wallet(), p, nil)
		s.hasPaid(1, 2)
	})
	tell(t, "are stopped by another book's cancel", func(s story) {
		laptop, p := s.waivesAChange()
		s.losesRows(laptop, p)
		s.cancels(s.wallet(), "a")
		s.hasPaid()
	})
	tell(t, "count as paid in another book", func(s story) {
		laptop, p := s.waivesAChange()
		s.runs(laptop, p, nil)
		s.runs(s.wallet(), p.but(corrected), nil)
		s.hasPaid(1, 2)
	})
}

func TestOpenAnUnsealedRowPaysBesideItsCorrection(t *testing.T) {
	tell(t, "from another device", func(s story) {
		s.losesUnsealed(s.bookless(), payrollOf("a", 5))
		s.runs(s.wallet(), payrollOf("a", 4), nil)
		openbug.Expect(s, s.overpaid(4))
	})
}

func TestAPrunedStopOfANamesakeThatNeverBeganIsNoCancel(t *testing.T) {
	tell(t, "with no book", func(s story) {
		one, other := s.namesakes()
		s.cancels(s.bookless(), one)
		s.prune()
		s.runs(s.bookless(), payrollOf(other, 2), nil)
		s.runs(s.bookless(), payrollOf(one, 1), ErrCancelled)
		s.hasPaid(2)
	})
}

func TestOpenAPrunedStopOfANamesakeByTheLastReleasePassesForACancel(t *testing.T) {
	tell(t, "with no book", func(s story) {
		one, other := s.namesakes()
		stop := s.wallet().signed(book.Series(s.payer.Public(), one, 0, 0).Stop(book.Seconds(s.clock())))
		s.with(func() { s.pool = append(s.pool, *stop) })
		s.prune()
		_, wrong := s.bookless().PayMany(s.soon(), payrollOf(other, 2), Final)
		openbug.Expect(s, wrong)
	})
}

func TestAWaivedBookPaysNoRetriedRowAgain(t *testing.T) {
	p := payrollOf("a", 600_000)
	overdraws := func(s story) *Wallet {
		s.loses(p)
		s.pays(s.wallet(), s.dated(500_000))
		s.lets(600_000)
		must.Pass(s, s.wallet().Refresh(s.soon()))
		defer s.isRefunded()
		return s.waivesAll()
	}
	for name, first := range map[string]func(story, *Wallet){
		"that has paid": func(s story, w *Wallet) { s.runs(w, p, nil) }, "that is on its way": func(s story, w *Wallet) { s.losesRows(w, p) },
	} {
		tell(t, name, func(s story) {
			laptop := overdraws(s)
			first(s, s.wallet())
			_, _ = laptop.PayMany(s.soon(), p, Final)
			s.hasPaid(500_000, 600_000)
		})
		tell(t, "nor does another book, behind one "+name, func(s story) {
			first(s, overdraws(s))
			s.runs(s.wallet(), p, nil)
			s.hasPaid(500_000, 600_000)
		})
	}
}

func TestAWaivedBooksCancelOfARow(t *testing.T) {
	row := book.NewRow("a", 0, book.Terms{To: payee, Amount: 2}, 0).Key
	tell(t, "binds a book that is in a later round", func(s story) {
		laptop, p := s.waivesAChange()
		s.losesRows(laptop, p)
		must.Get(laptop.Cancel(s.soon(), row))
		s.runs(s.wallet(), p.but(skipping), nil)
		s.hasPaid(1)
		s.runs(s.wallet(), p.but(uncancelled), nil)
		s.hasPaid(1, 2)
	})
	tell(t, "follows that book once it has sent the row", func(s story) {
		laptop, p := s.waivesAChange()
		s.losesRows(laptop, p)
		s.loses(p)
		must.Get(laptop.Cancel(s.soon(), row))
		s.hasPaid(1)
	})
	tell(t, "or fails, if it can't", func(s story) {
		s.losesElsewhere(payrollOf("a", 9))
		laptop, p := s.waivesAChange()
		s.losesRows(laptop, p)
		s.loses(p)
		if _, err := laptop.Cancel(s.soon(), row); !errors.Is(err, ErrRoundsWaived) {
			s.Errorf("it gave %v", err)
		}
	})
}

func TestARunsStopOfAnEndedRoundIsNoCancel(t *testing.T) {
	tell(t, "to its repeat", func(s story) {
		laptop, p := s.waivesAChange()
		s.losesRows(laptop, p)
		s.loses(p)
		s.runs(s.wallet(), p, nil)
		s.hasPaid(1, 2)
	})
}

func TestASealThatRunsOutCostsNothingBeyondThePreview(t *testing.T) {
	charging := usualWorld()
	charging.genesis.Fee = 1
	tellIn(t, "during a run", charging, func(s story) {
		s.runs(s.wallet(), payrollOf("a", s.balance-2).but(meanwhile(func() { s.passes(time.Hour) })), nil)
	})
	tellIn(t, "between runs, and another book reads the renewal", charging, func(s story) {
		p := payrollOf("a", s.balance-2)
		for range 2 {
			s.loses(p)
			s.passes(time.Hour)
		}
		s.runs(s.bookless(), p, nil)
	})
	tellIn(t, "while a dropped row is retried", charging, func(s story) {
		p := payrollOf("a", 600_000)
		s.loses(p)
		s.pays(s.wallet(), s.dated(500_000))
		s.lets(600_000)
		s.isRefunded()
		before := must.Get(s.wallet().Preview(s.soon(), p))
		s.runs(s.wallet(), p.but(meanwhile(func() { s.passes(time.Hour) })), nil)
		if fees := before.Balance - 600_000 - must.Get(s.wallet().Preview(s.soon(), p)).Balance; fees > before.Fees.Uint64() {
			s.Errorf("the fees were %d, and the preview had %d", fees, before.Fees)
		}
	})
}
