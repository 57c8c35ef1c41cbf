package client

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

// withReference gives a payroll's first row a reference.
func (p Payroll) withReference(reference uint64) Payroll {
	p.Orders[0].Reference = reference
	return p
}

func TestARowThatWasSkippedForAnOrderWithAnotherReference(t *testing.T) {
	for name, c := range map[string]struct{ order, row uint64 }{"the row has one": {0, 7}, "the order has one": {7, 0}} {
		order := Order{Key: "a", To: payee, Amount: 1, Reference: c.order}
		january := func() Payroll { return payrollOf("january", 1, 2).withReference(c.row) }
		tell(t, name+", and the payroll is resumed", func(s story) {
			must.Get(s.wallet().Pay(s.soon(), order, Final))
			s.loses(january().ifRepeated(Skip))
			s.runs(january().ifRepeated(Skip), nil)
			s.runs(january(), nil)
			s.runs(january().withReference(8), ErrPayrollChanged)
			s.hasPaid(1, 2)
		})
		tell(t, name+", and the order's payment has expired", func(s story) {
			s.losesOrder(order)
			s.loses(january().ifRepeated(Skip))
			time.Sleep(3 * DefaultExpiry)
			s.runs(january().ifRepeated(Skip), nil)
			if outcome := must.Get(s.wallet().Pay(s.soon(), order, Final)); outcome.State != Paid || outcome.Payment.Reference != c.order {
				s.Errorf("the order is %s, by %+v", outcome.State, outcome.Payment)
			}
			s.hasPaid(1, 2)
		})
	}
}

func TestACancelReachesARowThatWasDropped(t *testing.T) {
	tell(t, "once the wallet has the money", func(s story) {
		january := payrollOf("january", 1, 900)
		s.loses(january)
		s.with(func() { s.head().account.Balance = 100 })
		outcomes := must.Get(s.wallet().Resume(s.soon(), Final))
		if outcomes[1].State != Dropped {
			s.Fatalf("the row is %s", outcomes[1].State)
		}
		must.Get(s.wallet().Cancel(s.soon(), outcomes[1].Key))
		s.with(func() { s.head().account.Balance = 1000 })
		s.runs(january, ErrCancelled)
		january.IfCancelled = Skip
		if rows := must.Get(s.wallet().PayMany(s.soon(), accepted(s.soon(), s.wallet(), january), Final)); rows[1].State != Cancelled {
			s.Errorf("the skipped row is %s", rows[1].State)
		}
		s.hasPaid(1)
		january.IfCancelled = PayAnyway
		s.runs(january, nil)
		s.runs(january, nil)
		s.hasPaid(1, 900)
	})
}

func TestARowThatWasDroppedAndThenPaidHasOneOrder(t *testing.T) {
	tell(t, "beside an equal row that paid at once", func(s story) {
		january := payrollOf("january", 400, 400)
		s.loses(january)
		s.with(func() { s.head().account.Balance = 500 })
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.with(func() { s.head().account.Balance = 1000 })
		s.runs(january, nil)
		orders := must.Get(s.wallet().Rows(s.soon(), january.Name))
		if len(orders) != 3 {
			s.Fatalf("the orders are %+v", orders)
		}
		for _, e := range orders {
			if e.StandsIn(january.Name) != (e.State == Paid) {
				s.Errorf("an order that is %s was replaced in %v", e.State, e.ReplacedIn)
			}
		}
		s.hasPaid(400, 400)
	})
}

// referenced returns a payroll that pays 1 with each reference.
func referenced(name string, references ...uint64) Payroll {
	p := Payroll{Name: name, PayDuplicates: true}
	for _, reference := range references {
		p.Orders = append(p.Orders, Order{To: payee, Amount: 1, Reference: reference})
	}
	return p
}

// expires leaves every order that was lost unsigned.
func (s story) expires() {
	time.Sleep(3 * DefaultExpiry)
	must.Pass(s, s.wallet().Refresh(s.soon()))
}

func TestAnOrderThatWasReplacedStandsForNoSecondRow(t *testing.T) {
	tell(t, "a row is pasted twice, after it was dropped and then paid", func(s story) {
		s.loses(payrollOf("january", 400))
		s.with(func() { s.head().account.Balance = 100 })
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.with(func() { s.head().account.Balance = 1000 })
		s.runs(payrollOf("january", 400), nil)
		if preview := must.Get(s.wallet().Preview(s.soon(), payrollOf("january", 400, 400))); len(preview.Duplicates) != 1 {
			s.Errorf("%d would be paid, of which %v are duplicates", preview.Due, preview.Duplicates)
		}
	})
}

func TestADebtIsKnownWithOrWithoutItsReference(t *testing.T) {
	for name, c := range map[string]struct{ first, second uint64 }{"the first has one": {7, 0}, "the second has one": {0, 7}} {
		tell(t, name+", and is an order that has lapsed", func(s story) {
			s.losesOrder(Order{Key: "a", To: payee, Amount: 1, Reference: c.first})
			s.expires()
			s.runs(referenced("january", c.second), ErrPayrollRepeated)
			s.runs(referenced("january", c.second).ifRepeated(Skip), ErrSkipUnpaid)
			must.Get(s.wallet().Cancel(s.soon(), "a"))
			s.runs(referenced("january", c.second), nil)
			s.hasPaid(1)
		})
		tell(t, name+", and is a stopped row, whose copy is run after a payment by hand", func(s story) {
			s.loses(referenced("january", c.first))
			s.expires()
			must.Get(s.wallet().Pay(s.soon(), Order{To: payee, Amount: 1, Reference: c.second}, Final))
			copied := referenced("copy", c.first).ifRepeated(Skip)
			copied.RepeatedSince = "january"
			s.runs(copied, ErrSkipUnpaid)
			s.runs(referenced("january", c.first), ErrPayrollRepeated)
			s.runs(referenced("january", c.first).ifRepeated(Skip), nil)
			s.runs(copied, nil)
			s.hasPaid(1)
		})
		tell(t, name+", and is last month's, and this month forgot a row", func(s story) {
			s.runs(payrollOf("january", 1, 2).withReference(c.first), nil)
			s.runs(payrollOf("february", 1).withReference(c.second).ifRepeated(PayAnyway), nil)
			mended := payrollOf("mended", 1, 2).withReference(c.second).ifRepeated(Skip)
			s.runs(mended, ErrNotAccepted)
			mended.RepeatedSince = "february"
			s.runs(mended, nil)
			s.hasPaid(1, 1, 2, 2)
		})
		tell(t, name+", and a row above it takes nothing that is exactly another's", func(s story) {
			s.runs(referenced("january", c.first), nil)
			if c.first == 0 { // That payment may as well have been the upper row's.
				s.runs(referenced("mended", c.second, c.first).ifRepeated(Skip), ErrNotAccepted)
				s.runs(referenced("the rest", c.second).ifRepeated(PayAnyway), nil)
				s.hasPaid(1, 1)
				return
			}
			rows := must.Get(s.wallet().PayMany(s.soon(), accepted(s.soon(), s.wallet(), referenced("mended", c.second, c.first).ifRepeated(Skip)), Final))
			if rows[0].Payment.Reference != c.second || rows[1].Payment.Reference != c.first {
				s.Errorf("the references paid are %d and %d", rows[0].Payment.Reference, rows[1].Payment.Reference)
			}
		})
		tell(t, name+", and a paid row of the same payroll is another debt", func(s story) {
			s.loses(referenced("january", c.first, c.second))
			s.expires()
			second := must.Get(s.wallet().Pending(s.soon()))[1]
			must.Get(s.wallet().Pay(s.soon(), Order{Key: second.Key, To: payee, Amount: 1, Reference: c.second}, Final))
			s.runs(referenced("copy", c.first).ifRepeated(Skip), ErrSkipUnpaid)
			s.runs(referenced("january", c.first, c.second), nil)
			s.runs(referenced("copy", c.first).ifRepeated(Skip), nil)
			s.hasPaid(1, 1)
		})
	}
}

func TestARowThatIsStillOpenIsComparedToo(t *testing.T) {
	tell(t, "it expired in an outage, and was paid by hand", func(s story) {
		s.loses(payrollOf("january", 1))
		s.with(func() { s.unanchored = true })
		time.Sleep(3 * DefaultExpiry)
		must.Get(s.wallet().Sign(s.soon(), Order{Key: "by hand", To: payee, Amount: 1}))
		time.AfterFunc(15*time.Second, func() { s.with(func() { s.unanchored = false }) })
		if _, err := s.wallet().PayMany(s.within(time.Minute), payrollOf("january", 1), Final); !errors.Is(err, ErrPayrollRepeated) {
			s.Errorf("the payroll gave %v", err)
		}
		time.Sleep(20 * time.Second)
		s.pays(s.wallet(), "by hand", 1)
		s.hasPaid(1)
	})
}

func TestACancelOutlastsTheOrdersThatWereReplaced(t *testing.T) {
	drops := func(s story, p Payroll) []Outcome {
		s.with(func() { s.head().account.Balance = 1000 })
		s.loses(p)
		s.with(func() { s.head().account.Balance = 100 })
		defer s.with(func() { s.head().account.Balance = 1000 })
		return must.Get(s.wallet().Resume(s.soon(), Final))
	}
	tell(t, "a row that was dropped twice", func(s story) {
		january := payrollOf("january", 400)
		drops(s, january)
		key := drops(s, january)[0].Key
		must.Get(s.wallet().Cancel(s.soon(), key))
		s.runs(january, ErrCancelled)
		s.hasPaid()
	})
	tell(t, "one of two equal rows", func(s story) {
		january := payrollOf("january", 400, 400)
		key := drops(s, january)[0].Key
		must.Get(s.wallet().Cancel(s.soon(), key))
		january.IfCancelled = Skip
		s.runs(january, nil)
		s.runs(january, nil)
		s.hasPaid(400)
	})
}
