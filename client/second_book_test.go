package client

import (
	"os"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func TestARowThatAnotherBookHasPaidIsNotPaidAgain(t *testing.T) {
	tell(t, "a lost book, and two months that are run again in their order", func(s story) {
		months := []Payroll{payrollOf("january", 1), payrollOf("february", 1).ifRepeated(PayAnyway)}
		for i := range months {
			began := chain.TimeOf(s.now())
			s.runs(months[i], nil)
			months[i].IfHeld, months[i].HeldSince = Skip, began
			s.with(func() { s.ahead += 30 * heldSpan })
		}
		s.losesBook()
		for _, month := range months {
			s.runs(month, nil)
		}
		s.hasPaid(1, 1)
	})
	tell(t, "a lost book, and nodes that have pruned the payroll's first rows", func(s story) {
		january := payrollOf("january", 1, 2, 3)
		january.IfHeld, january.HeldSince = Skip, chain.TimeOf(s.now())
		s.runs(payrollOf("january", 1), nil)
		s.prune()
		s.runs(payrollOf("january", 1, 2), nil)
		s.losesBook()
		s.runs(january, ErrHeldPruned) // whose advice is not to take the first date that the nodes show
		must.Get(s.open(s.dir, "a", "archive").PayMany(s.soon(), accepted(s.soon(), s.open(s.dir, "a", "archive"), january), Final))
		s.hasPaid(1, 2, 3)
	})
	tell(t, "a row that was sent and lost, and then paid from another device", func(s story) {
		january := payrollOf("january", 1, 2)
		s.loses(january)
		s.pays(s.open(s.TempDir()), "by hand", 2)
		s.runs(january, ErrHeld)
		january.IfHeld = Skip
		s.runs(january, ErrSkipSent)
		s.cancels("january")
		january.IfCancelled = PayAnyway
		s.runs(january, nil)
		s.hasPaid(1, 2)
	})
}

func TestARowTakesItsOwnMonthsPaymentThoughALaterOneIsExact(t *testing.T) {
	for name, c := range map[string]struct{ hand, row uint64 }{"the row has a reference": {0, 7}, "the payment has one": {7, 0}} {
		tell(t, name, func(s story) {
			january, february := referenced("january", c.row), referenced("february", c.row).ifRepeated(PayAnyway)
			january.IfHeld, january.HeldSince = Skip, chain.TimeOf(s.now())
			must.Get(s.wallet().Pay(s.soon(), Order{To: payee, Amount: 1, Reference: c.hand}, Final))
			s.with(func() { s.ahead += 30 * heldSpan })
			february.IfHeld, february.HeldSince = Skip, chain.TimeOf(s.now())
			january.HeldUntil = february.HeldSince
			s.runs(february, nil)
			s.losesBook()
			s.runs(january, nil)
			s.runs(february, nil)
			s.hasPaid(1, 1)
		})
	}
	tell(t, "beside an equal debt whose own payment came days later", func(s story) {
		january, february := referenced("january", 41, 42), referenced("february", 41, 42).ifRepeated(PayAnyway)
		january.IfHeld, january.HeldSince = Skip, chain.TimeOf(s.now())
		s.pays(s.wallet(), "42 by hand", 1)
		s.with(func() { s.ahead += 3 * heldSpan })
		s.runs(referenced("the rest", 41).ifRepeated(PayAnyway), nil)
		s.with(func() { s.ahead += 30 * heldSpan })
		february.IfHeld, february.HeldSince = Skip, chain.TimeOf(s.now())
		january.HeldUntil = february.HeldSince
		s.runs(february, nil)
		s.losesBook()
		s.runs(january, nil)
		s.runs(february, nil)
		s.hasPaid(1, 1, 1, 1)
	})
}

// Whoever is shown only February's date for January's order takes it for unpaid.
func TestAHeldOrderIsToldOfOlderPaymentsToo(t *testing.T) {
	for _, pruned := range []bool{false, true} {
		tell(t, map[bool]string{false: "that a node shows", true: "that are pruned"}[pruned], func(s story) {
			first := s.pays(s.wallet(), "january", 1).Receipt
			older := first.ID.String() + " of " + dated(first.Time)
			if pruned {
				older = "older payments that no node shows"
				s.prune()
			}
			s.with(func() { s.ahead += 30 * heldSpan })
			s.pays(s.wallet(), "february", 1)
			s.losesBook()
			if _, err := s.wallet().Pay(s.soon(), Order{Key: "retyped", To: payee, Amount: 1}, Final); err == nil || !strings.Contains(err.Error(), older) {
				s.Errorf("got %v, want %q in it", err, older)
			}
			for _, key := range []string{"january", "february"} {
				o := must.Get(s.open(s.dir, "a", "archive").Pay(s.soon(), Order{Key: key, To: payee, Amount: 1, IfHeld: Skip}, Final))
				if (o.Receipt.ID == first.ID) != (key == "january") {
					s.Errorf("%s took %+v", key, o.Payment)
				}
			}
			s.hasPaid(1, 1)
		})
	}
}

func TestACorrectionFromAnOldBookDoesNotTakeLastMonthsPayments(t *testing.T) {
	for name, c := range map[string]struct {
		month time.Duration
		paid  []uint64
	}{"february paid a row": {30 * heldSpan, []uint64{1}}, "on the same day": {0, []uint64{1}}, "february paid nobody": {30 * heldSpan, nil}} {
		tell(t, name, func(s story) {
			s.runs(payrollOf("january", 1, 2), nil)
			backup := must.Get(os.ReadFile(s.wallet().path("book")))
			s.with(func() { s.ahead += c.month })
			mended := payrollOf("mended", 1, 2).ifRepeated(Skip)
			mended.IfHeld, mended.HeldSince = Skip, chain.TimeOf(s.now())
			s.runs(payrollOf("february", c.paid...).ifRepeated(PayAnyway), nil)
			must.Pass(s, os.WriteFile(s.wallet().path("book"), backup, 0o600))
			mended.RepeatedSince = "february"
			s.runs(mended, ErrNoOrder)
			mended.RepeatedSince = ""
			s.runs(mended, ErrNotAccepted)
			mended.RepeatedSince = mended.Name
			s.runs(mended, nil)
			s.hasPaid(1, 1, 2, 2)
		})
	}
}
