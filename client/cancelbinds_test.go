package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/base/must"
)

// losesElsewhere leaves another device's rows on their way.
func (s story) losesElsewhere(p Payroll) {
	s.Helper()
	s.losesRows(s.bookless(), p)
}

func (s story) cancelsRow(name string, amount uint64, want State) {
	s.Helper()
	outcomes, err := s.wallet().Cancel(s.soon(), book.NewRow(name, 0, book.Terms{To: payee, Amount: amount}, 0).Key)
	if err != nil || outcomes[0].State != want {
		s.Fatalf("the row's cancel gave %+v, %v; want %s", outcomes, err, want)
	}
}

func (s story) isRefunded() {
	s.with(func() {
		refund := (&book.Entry{Key: "refund", To: s.payer.Public(), Amount: 2_000_000}).Unsigned(neighbour.Public(), book.Seconds(s.now()))
		s.pool = append(s.pool, *refund)
	})
	time.Sleep(3 * time.Second)
}

// hasEntered counts the payments of a kind that have cost the payer a fee.
func (s story) hasEntered(kind chain.PaymentKind, want int) {
	s.Helper()
	got := 0
	s.with(func() {
		for _, p := range s.posted {
			if _, entered := s.entered[p.ID(s.id)]; entered && p.Kind() == kind {
				got++
			}
		}
	})
	if got != want {
		s.Errorf("%d payments of kind %v have entered, want %d", got, kind, want)
	}
}

func skipping(p *Payroll) { p.IfCancelled = Skip }

func TestARowsCancelBindsEveryDevice(t *testing.T) {
	p := payrollOf("a", 1)
	tell(t, "after a stop that another device has undone", func(s story) {
		s.loses(p)
		s.cancels(s.bookless(), "a")
		s.losesElsewhere(p.but(uncancelled))
		s.cancelsRow("a", 1, Cancelled)
		s.hasPaid()
	})
	tell(t, "after a void that another device has undone", func(s story) {
		s.loses(p)
		s.cancelsRow("a", 1, Cancelled)
		s.losesElsewhere(p.but(uncancelled))
		s.cancelsRow("a", 1, Cancelled)
		s.hasPaid()
	})
	tell(t, "also if a resume finishes it", func(s story) {
		s.loses(p)
		s.cancels(s.bookless(), "a")
		s.losesElsewhere(p.but(uncancelled))
		s.with(func() { s.down = true })
		if outcomes, err := s.wallet().Cancel(s.soon(), must.Get(s.wallet().Rows(s.soon(), "a"))[0].Key); err == nil || outcomes[0].State != Cancelling {
			s.Errorf("with no node, the cancel gave %+v, %v", outcomes, err)
		}
		s.with(func() { s.down = false })
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.hasPaid()
	})
	tell(t, "or says that it came too late", func(s story) {
		s.loses(p)
		s.cancelsRow("a", 1, Cancelled)
		s.runs(s.bookless(), p.but(uncancelled), nil)
		s.cancelsRow("a", 1, Paid)
	})
	tell(t, "if the row has failed unseen", func(s story) {
		p := payrollOf("a", 600_000)
		s.loses(p)
		s.pays(s.bookless(), Order{To: neighbour.Public(), Amount: 500_000})
		s.lets(600_000)
		s.cancelsRow("a", 600_000, Cancelled)
		s.isRefunded()
		s.runs(s.wallet(), p.but(skipping), nil)
		s.runs(s.bookless(), p, ErrCancelled)
		s.hasPaid()
	})
}

func TestAPayrollsCancelSaysWhatTheLedgerProves(t *testing.T) {
	tell(t, "of rows that another device has paid", func(s story) {
		s.runs(s.bookless(), payrollOf("a", 1, 2, 2), nil)
		if states := s.cancels(s.wallet(), "a"); !slices.Equal(states, []State{Paid, Paid, Paid}) {
			s.Errorf("the rows are %v", states)
		}
		s.prune()
		if states := s.cancels(s.bookless(), "a"); !slices.Equal(states, []State{Unverified, Unverified, Unverified}) {
			s.Errorf("once they are pruned, the rows are %v", states)
		}
	})
	tell(t, "and does not stop a dated payroll for an undated one", func(s story) {
		s.loses(payrollOf("a", 1).but(func(p *Payroll) { p.Placed = s.clock() }))
		if _, err := s.wallet().CancelPayroll(s.soon(), "a", time.Time{}); !errors.Is(err, ErrKeyReused) {
			s.Errorf("it gave %v", err)
		}
		s.hasPaid(1)
	})
	tell(t, "though the nodes' dates are slow", func(s story) {
		s.cancels(s.bookless(), "a")
		s.losesElsewhere(payrollOf("a", 1).but(uncancelled))
		s.with(func() { s.misdated = -5 * time.Minute })
		s.cancels(s.bookless(), "a")
		s.hasPaid()
	})
	tell(t, "for one fee, though the nodes' dates are fast", func(s story) {
		s.loses(payrollOf("a", 1))
		s.with(func() { s.misdated = 8 * time.Second })
		s.cancels(s.wallet(), "a")
		s.hasPaid()
		s.hasEntered(chain.KindStop, 1)
	})
}

func TestARevivedPayrollIsDoubtedAnew(t *testing.T) {
	tell(t, "if another has paid its rows since", func(s story) {
		for _, name := range []string{"a", "b"} {
			s.loses(payrollOf(name, 1))
			s.cancels(s.wallet(), name)
		}
		s.runs(s.wallet(), payrollOf("a", 1).but(uncancelled), nil)
		s.runs(s.wallet(), payrollOf("b", 1).but(uncancelled), ErrPayrollRepeated)
		s.hasPaid(1)
	})
}

func TestAResumedPayrollSaysWhichRowsItPaid(t *testing.T) {
	tell(t, "though it signs none", func(s story) {
		s.loses(payrollOf("a", 1, 2))
		s.lets(1)
		if outcomes := s.runs(s.wallet(), payrollOf("a", 1, 2), nil); !outcomes[0].Earlier || outcomes[1].Earlier {
			s.Errorf("got %+v", outcomes)
		}
	})
}
