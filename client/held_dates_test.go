package client

import (
	"errors"
	"os"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// Whoever is shown only February's dates for January's rows takes them for unpaid.
func TestAHeldPayrollIsToldOfOlderPaymentsToo(t *testing.T) {
	for name, c := range map[string]struct {
		january, february uint64
		old               bool
	}{"a lost book": {}, "a book from before its rows expired": {old: true}, "only february has a reference": {february: 7}, "both have": {january: 7, february: 7}} {
		tell(t, name, func(s story) {
			january, began := referenced("january", c.january), chain.TimeOf(s.now())
			var backup []byte
			if c.old {
				s.loses(january)
				s.expires()
				backup = must.Get(os.ReadFile(s.wallet().path("book")))
			}
			paid := must.Get(s.wallet().PayMany(s.soon(), accepted(s.soon(), s.wallet(), january), Final))[0].Receipt.Time
			s.with(func() { s.ahead += 30 * heldSpan })
			s.runs(referenced("february", c.february).ifRepeated(PayAnyway), nil)
			s.losesBook()
			if c.old {
				must.Pass(s, os.WriteFile(s.wallet().path("book"), backup, 0o600))
			}
			january.IfHeld = PayAnyway
			if p := must.Get(s.wallet().Preview(s.soon(), referenced("january", c.january))); p.HeldFrom <= paid {
				january.IfHeld, january.HeldSince = Skip, began
			}
			s.runs(january, nil)
			s.hasPaid(1, 1)
		})
	}
}

func TestAPrunedMonthDoesNotTakeTheNextOnesPayments(t *testing.T) {
	tell(t, "a lost book, and two months that are run again in their order", func(s story) {
		january, february := payrollOf("january", 1), payrollOf("february", 1).ifRepeated(PayAnyway)
		january.IfHeld, january.HeldSince = Skip, chain.TimeOf(s.now())
		s.runs(january, nil)
		s.prune()
		s.with(func() { s.ahead += 30 * heldSpan })
		february.IfHeld, february.HeldSince = Skip, chain.TimeOf(s.now())
		s.runs(february, nil)
		s.losesBook()
		if _, err := s.wallet().PayMany(s.soon(), january, Final); !errors.Is(err, ErrHeldPruned) {
			s.Errorf("with no archive, january gave %v", err)
		}
		for _, month := range []Payroll{january, february} {
			must.Get(s.open(s.dir, "a", "archive").PayMany(s.soon(), accepted(s.soon(), s.open(s.dir, "a", "archive"), month), Final))
		}
		s.hasPaid(1, 1)
	})
}

func TestARowIsNotCalledUnpaidBesideThePaymentThatPaidIt(t *testing.T) {
	tell(t, "it was dropped, then paid, and the book is lost", func(s story) {
		january, began := payrollOf("january", 400), chain.TimeOf(s.now())
		s.loses(january)
		s.with(func() { s.head().account.Balance = 100 })
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.with(func() { s.head().account.Balance = 1000 })
		s.runs(january, nil)
		s.losesBook()
		s.runs(january, ErrHeld)
		january.IfHeld, january.HeldSince = Skip, began
		s.runs(january, ErrNotAccepted)
		// The payment that overdrew is no candidate, so the first accepted run takes the one that paid.
		rows := must.Get(s.wallet().PayMany(s.soon(), accepted(s.soon(), s.wallet(), january), Final))
		if rows[0].State != Paid || rows[0].Receipt.Status != chain.StatusFinal || rows[0].Payment.Nonce != 1 || !rows[0].Earlier {
			s.Errorf("the row is %+v", rows[0])
		}
		s.hasPaid(400)
	})
}

func TestLastMonthMayBeAmongThePaymentsThatPrunedNodesShow(t *testing.T) {
	tell(t, "so the time to give is the payroll's own", func(s story) {
		s.runs(payrollOf("january", 1), nil)
		s.prune()
		s.runs(payrollOf("january", 1, 2), nil)
		s.with(func() { s.ahead += 30 * heldSpan })
		first := must.Get(s.wallet().PayMany(s.soon(), accepted(s.soon(), s.wallet(), payrollOf("february", 1).ifRepeated(PayAnyway)), Final))[0].Receipt.Time
		s.losesBook()
		february := payrollOf("february", 1, 2)
		s.runs(february, ErrHeldPruned)
		february.IfHeld, february.HeldSince = Skip, first
		s.runs(february, nil)
		s.hasPaid(1, 1, 2, 2)
	})
}
