package client

import (
	"context"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

func TestARowThatWasPaidByHandSinceIsNotPaidAgain(t *testing.T) {
	tell(t, "resumed with the same flag after a payment by hand", func(s story) {
		s.runs(payrollOf("january", 1), nil)
		february := payrollOf("february", 1).ifRepeated(PayAnyway)
		s.loses(february)
		s.expires()
		s.pays(s.wallet(), "by hand", 1)
		s.runs(february, ErrNotAccepted)
		s.hasPaid(1, 1)
		must.Get(s.wallet().Cancel(s.soon(), must.Get(s.wallet().Pending(s.soon()))[0].Key))
		february.IfCancelled = PayAnyway
		s.runs(february, ErrNotAccepted)
		s.runs(payrollOf("still owed", 1).ifRepeated(PayAnyway), nil)
		s.hasPaid(1, 1, 1)
	})
	for name, choice := range map[string]func(Payroll) Payroll{"skip": func(p Payroll) Payroll { return p.ifRepeated(Skip) }, "no flag": func(p Payroll) Payroll { return p }} {
		tell(t, "skipped for an open order, paid by hand, resumed with "+name, func(s story) {
			s.losesOrder(Order{Key: "a", To: payee, Amount: 1})
			s.loses(payrollOf("january", 1).ifRepeated(Skip))
			s.with(func() { s.unanchored = true })
			time.Sleep(3 * DefaultExpiry)
			s.fails(s.wallet(), Order{Key: "by hand", To: payee, Amount: 1}, context.DeadlineExceeded)
			time.AfterFunc(15*time.Second, func() { s.with(func() { s.unanchored = false }) })
			_, err := s.wallet().PayMany(s.within(time.Minute), choice(payrollOf("january", 1)), Final)
			if err == nil {
				s.Error("the payroll raised no doubt")
			}
			time.Sleep(20 * time.Second)
			must.Get(s.wallet().Pay(s.soon(), Order{Key: "by hand", To: payee, Amount: 1}, Final))
			s.hasPaid(1)
		})
	}
}
