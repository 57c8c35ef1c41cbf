package client

import (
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
		if rows := must.Get(s.wallet().PayMany(s.soon(), january, Final)); rows[1].State != Cancelled {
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
