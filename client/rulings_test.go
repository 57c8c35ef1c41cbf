package client

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// script runs a payroll with nobody there to accept anything.
func (s story) script(p Payroll, want error) {
	s.Helper()
	if _, err := s.wallet().PayMany(s.soon(), p, Final); !errors.Is(err, want) {
		s.Fatalf("%q gave %v, want %v", p.Name, err, want)
	}
}

func wages(month string) Payroll { return payrollOf(month, 1, 2).ifRepeated(PayAnyway) }

func TestAnAnswerCoversOnlyWhatWasShown(t *testing.T) {
	tell(t, "a monthly script stops for a wage that was paid by hand, and for nothing else", func(s story) {
		s.script(wages("january"), nil)
		s.script(wages("february"), nil)
		s.pays(s.wallet(), "early", 2)
		s.script(payrollOf("unrelated", 9), nil)
		s.script(wages("march"), ErrNotAccepted)
		march := wages("march").ifRepeated(Skip)
		march.RepeatedSince = "early"
		if p := must.Get(s.wallet().Preview(s.soon(), march)); len(p.Pairs) != 1 || p.Pairs[0].Row != 1 || p.Pairs[0].Name != "early" {
			s.Fatalf("the pairs are %+v", p.Pairs)
		}
		s.runs(march, nil)
		s.script(wages("march"), nil)
		s.script(wages("april"), nil)
		s.hasPaid(1, 1, 1, 1, 2, 2, 2, 2, 9)
	})
	for name, by := range map[string]func(story) *Wallet{"an order": story.wallet, "another device's payment": func(s story) *Wallet { return s.open(s.TempDir()) }} {
		month := func(name string) Payroll {
			p := wages(name)
			p.IfHeld = PayAnyway
			return p
		}
		tell(t, name+" is doubted each month, until it is called unrelated", func(s story) {
			s.pays(by(s), "", 2)
			s.runs(month("january"), nil)
			february := month("february")
			s.script(february, ErrNotAccepted)
			february.Unrelated = true
			s.runs(february, nil)
			s.script(wages("march"), nil)
			s.hasPaid(1, 1, 1, 2, 2, 2, 2)
		})
		tell(t, name+" after the preview spoils its token", func(s story) {
			s.pays(by(s), "", 2)
			january := accepted(s.soon(), s.wallet(), month("january"))
			s.pays(by(s), "", 1)
			s.script(january, ErrNotAccepted)
			s.hasPaid(1, 2)
		})
	}
	tell(t, "a ruling outlasts a run that is cut short", func(s story) {
		s.pays(s.wallet(), "bonus", 2)
		s.loses(wages("january"))
		time.Sleep(3 * DefaultExpiry)
		s.script(payrollOf("january", 1, 2), nil)
		s.hasPaid(1, 2, 2)
	})
	tell(t, "a row is checked again when it is signed anew", func(s story) {
		january := payrollOf("january", 1)
		january.Sending = func([]PayrollOutcome) error {
			s.pays(s.open(s.TempDir()), "", 1)
			return nil
		}
		s.script(january, ErrHeld)
		s.hasPaid(1)
	})
	tell(t, "a skip shows the later month's payment that it would take", func(s story) {
		january := payrollOf("january", 1, 2)
		january.IfHeld, january.HeldSince = Skip, chain.TimeOf(s.now())
		s.pays(s.wallet(), "by hand", 1)
		time.Sleep(time.Minute)
		february := chain.TimeOf(s.now())
		s.runs(wages("february"), nil)
		s.losesBook()
		s.script(january, ErrNotAccepted)
		if p := must.Get(s.wallet().Preview(s.soon(), january)); len(p.Pairs) != 2 || p.Pairs[1].Time < february {
			s.Fatalf("the pairs are %+v", p.Pairs)
		}
		january.HeldUntil = february
		s.runs(january, nil)
		s.hasPaid(1, 1, 2, 2)
	})
	tell(t, "a waiver of pruned payments is for one payroll", func(s story) {
		s.runs(payrollOf("january", 1), nil)
		s.prune()
		s.losesBook()
		other := payrollOf("other", 2)
		other.IfHeld = PayAnyway
		s.script(other, ErrNotAccepted)
		s.runs(other, nil)
		s.script(payrollOf("january", 1), ErrHeld)
		s.hasPaid(1, 2)
	})
}
