package client

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func (p Payroll) ifRepeated(c Choice) Payroll {
	p.IfRepeated = c
	return p
}

func (s story) fails(w *Wallet, order Order, want error) Outcome {
	s.Helper()
	outcome, err := w.Pay(s.soon(), order, Final)
	if !errors.Is(err, want) {
		s.Fatalf("paying %d gave %v, want %v", order.Amount, err, want)
	}
	return outcome
}

// losesOrder leaves an order that may have been sent, and that no node has.
func (s story) losesOrder(order Order) *chain.Payment {
	s.Helper()
	s.with(func() { s.deaf = true })
	defer s.with(func() { s.deaf = false })
	return s.fails(s.wallet(), order, context.DeadlineExceeded).Payment
}

func (s story) losesBook() {
	must.Pass(s, os.Remove(s.wallet().path("book")))
}

func TestLastMonthsPaymentsDoNotPassForThisMonths(t *testing.T) {
	tell(t, "a row that was forgotten", func(s story) {
		s.runs(payrollOf("january", 1, 2), nil)
		s.runs(payrollOf("february", 1).ifRepeated(PayAnyway), nil)
		s.runs(payrollOf("february", 1, 2).ifRepeated(Skip), ErrNotAccepted)
		mended := payrollOf("mended", 1, 2).ifRepeated(Skip)
		s.runs(mended, ErrNotAccepted)
		mended.RepeatedSince = "feb"
		s.runs(mended, ErrNoOrder)
		mended.RepeatedSince = "february"
		s.runs(mended, nil)
		s.hasPaid(1, 1, 2, 2)
	})
	tell(t, "a file of the same name, while last month's still owes a row", func(s story) {
		file := func(amounts ...uint64) Payroll {
			p := payrollOf("payroll", amounts...)
			p.Source = "payroll.csv"
			return p
		}
		s.runs(file(1), nil)
		s.loses(file(1, 2).ifRepeated(Skip))
		time.Sleep(3 * DefaultExpiry)
		s.runs(file(1, 2, 3), ErrPayrollReused)
		s.runs(file(1, 2), nil)
		s.hasPaid(1, 2)
	})
	unnamed := payrollOf("payroll", 1, 2)
	unnamed.Source = "payroll.csv"
	tell(t, "the very same file, once it is finished", func(s story) {
		s.runs(unnamed, nil)
		s.runs(unnamed, ErrPayrollReused)
		s.runs(unnamed.ifRepeated(Skip), nil)
		s.hasPaid(1, 2)
	})
	tell(t, "the very same file, long after a run that was cut short", func(s story) {
		first := unnamed
		first.Orders = first.Orders[:1]
		s.runs(first, nil)
		s.loses(unnamed.ifRepeated(Skip))
		s.with(func() { s.ahead = heldSpan + time.Minute })
		s.runs(unnamed, ErrPayrollReused)
		s.hasPaid(1)
	})
	for name, c := range map[string]struct {
		february []uint64
		between  time.Duration
		want     []uint64
	}{
		"a book that is lost in mid-payroll": {[]uint64{1, 2}, time.Minute, []uint64{1, 1, 2, 2}},
		"and only a new row was paid":        {[]uint64{3, 2}, heldSpan + time.Minute, []uint64{1, 2, 2, 3}},
	} {
		tell(t, name, func(s story) {
			s.runs(payrollOf("january", 1, 2), nil)
			s.with(func() { s.ahead = c.between })
			began := chain.TimeOf(s.now())
			s.runs(payrollOf("february", c.february[0]).ifRepeated(PayAnyway), nil)
			s.losesBook()
			february := payrollOf("february", c.february...)
			february.IfHeld = Skip
			s.runs(february, ErrNotAccepted)
			february.HeldSince = began
			s.runs(february, nil)
			s.hasPaid(c.want...)
		})
	}
	tell(t, "a lost book, with last month pruned", func(s story) {
		s.runs(payrollOf("january", 1, 2), nil)
		s.prune()
		s.runs(payrollOf("february", 1).ifRepeated(PayAnyway), nil)
		s.losesBook()
		february := payrollOf("february", 1, 2)
		february.IfHeld, february.HeldSince = Skip, 1
		s.runs(february, ErrHeldPruned)
		february.HeldSince = must.Get(s.wallet().Preview(s.soon(), february)).HeldFrom
		s.runs(february, nil)
		s.hasPaid(1, 1, 2, 2)
	})
}

func TestNoRowIsPaidTwice(t *testing.T) {
	tell(t, "a cancelled copy does not hide the paid payroll", func(s story) {
		s.runs(payrollOf("january", 1), nil)
		s.loses(payrollOf("copy", 1).ifRepeated(PayAnyway))
		must.Get(s.wallet().Cancel(s.soon(), must.Get(s.wallet().Pending(s.soon()))[0].Key))
		s.runs(payrollOf("January", 1), ErrPayrollRepeated)
		s.hasPaid(1)
	})
	tell(t, "a row that was skipped stays the payroll's", func(s story) {
		s.runs(payrollOf("a", 1), nil)
		s.runs(payrollOf("b", 1, 2).ifRepeated(Skip), nil)
		s.runs(payrollOf("b", 1, 2).ifRepeated(PayAnyway), nil)
		s.runs(payrollOf("b", 10, 2), ErrPayrollChanged)
		s.hasPaid(1, 2)
	})
	tell(t, "a row that was paid by hand while its payroll was stopped", func(s story) {
		s.loses(payrollOf("a", 1, 2))
		time.Sleep(3 * DefaultExpiry)
		s.pays(s.wallet(), "", 1)
		s.runs(payrollOf("a", 1, 2), ErrPayrollRepeated)
		s.runs(payrollOf("a", 1, 2).ifRepeated(Skip), nil)
		s.hasPaid(1, 2)
		if pending := must.Get(s.wallet().Pending(s.soon())); pending != nil {
			s.Errorf("%+v are pending", pending)
		}
	})
	tell(t, "a row that overdrew, and was paid under another name", func(s story) {
		p := payrollOf("a", 600)
		p.Sending = func([]PayrollOutcome) error {
			s.with(func() { s.head().account.Balance = 400 })
			return nil
		}
		s.runs(p, nil)
		s.with(func() { s.head().account.Balance = 2000 })
		s.runs(payrollOf("b", 600), nil)
		s.runs(payrollOf("a", 600), ErrPayrollRepeated)
	})
	tell(t, "paying one held order anyway does not free an old book's others", func(s story) {
		s.with(func() { s.down = true })
		s.fails(s.wallet(), Order{Key: "a", To: payee, Amount: 1}, context.DeadlineExceeded)
		s.with(func() { s.down = false })
		path := s.wallet().path("book")
		old := must.Get(os.ReadFile(path))
		s.pays(s.wallet(), "a", 1)
		s.prune()
		must.Pass(s, os.WriteFile(path, old, 0o600))
		s.fails(s.wallet(), Order{Key: "b", To: payee, Amount: 2, IfHeld: PayAnyway}, nil)
		s.fails(s.wallet(), Order{Key: "a", To: payee, Amount: 1}, ErrHeld)
		s.hasPaid(1, 2)
	})
}

func TestSkipHoldsForTheRowsOfAStoppedRun(t *testing.T) {
	since := func(name string) Payroll {
		p := payrollOf("b", 1, 2).ifRepeated(Skip)
		p.RepeatedSince = name
		return p
	}
	stops := func(s story) {
		s.runs(payrollOf("a", 1), nil)
		s.loses(payrollOf("b", 1, 2).ifRepeated(PayAnyway))
		s.runs(since(""), ErrSkipSent)
	}
	tell(t, "repeated rows that have expired", func(s story) {
		stops(s)
		time.Sleep(3 * DefaultExpiry)
		s.runs(since(""), ErrNotAccepted)
		s.runs(since("a"), nil)
		s.hasPaid(1, 2)
	})
	tell(t, "repeated rows that were sent", func(s story) {
		stops(s)
		p := since("a")
		s.runs(p, ErrSkipSent)
		s.cancels("b")
		p.IfCancelled = PayAnyway
		s.runs(p, nil)
		s.hasPaid(1, 2)
	})
	tell(t, "repeated rows that are owed after all", func(s story) {
		stops(s)
		s.runs(since("b"), nil)
		s.hasPaid(1, 1, 2)
	})
	tell(t, "held rows that were sent", func(s story) {
		s.runs(payrollOf("a", 1), nil)
		s.losesBook()
		p := payrollOf("a", 1, 2)
		p.IfHeld = PayAnyway
		s.loses(p)
		p.IfHeld = Skip
		s.runs(p, ErrSkipSent)
		time.Sleep(3 * DefaultExpiry)
		s.runs(p, nil)
		s.hasPaid(1, 2)
	})
}

func TestNothingIsSentUnasked(t *testing.T) {
	order := Order{Key: "a", To: payee, Amount: 7}
	tell(t, "an order behind a stopped payroll", func(s story) {
		var run sync.WaitGroup
		run.Go(func() { s.loses(payrollOf("wrong", 100, 200)) })
		time.Sleep(time.Second)
		_, _ = s.wallet().Pay(s.within(time.Second), order, Final)
		run.Wait()
		s.fails(s.wallet(), order, ErrUnfinished)
		if _, err := s.wallet().Cancel(s.soon(), "a"); !errors.Is(err, ErrUnfinished) {
			s.Errorf("the cancel gave %v", err)
		}
		s.hasPaid()
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.hasPaid(100, 200)
	})
	tell(t, "a cancel does not clear the way for a payment whose void was refused", func(s story) {
		s.losesOrder(order)
		_, _ = s.wallet().Pay(s.within(time.Second), Order{Key: "b", To: payee, Amount: 2}, Final)
		s.with(func() { s.full = true })
		_, _ = s.wallet().Cancel(s.soon(), "b")
		s.with(func() { s.full = false })
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.hasPaid(7)
	})
	tell(t, "a cancelled payment that has expired only by a fast clock", func(s story) {
		s.with(func() { s.ahead = -25 * time.Minute })
		s.losesOrder(order)
		s.with(func() { s.down = true })
		_, _ = s.wallet().Cancel(s.soon(), "a")
		s.with(func() { s.down = false })
		s.fails(s.wallet(), order, ErrCancelled)
		s.hasPaid()
	})
	tell(t, "a list of orders, by a clock that is too little wrong to be set right", func(s story) {
		s.with(func() { s.ahead = -4 * time.Second })
		time.Sleep(time.Until(time.Unix(int64(s.losesOrder(order).Expiry())+1, 0)))
		must.Pass(s, s.wallet().Refresh(s.soon()))
		s.hasPaid()
	})
}
