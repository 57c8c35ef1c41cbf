package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// opensReleased takes what a release wrote on a toy chain, whose payments are in chain.json, some time after that began.
func (s story) opensReleased(release string, age time.Duration) {
	var payments []chain.Payment
	must.Pass(s, json.Unmarshal(must.Get(os.ReadFile("testdata/"+release+"/chain.json")), &payments))
	s.with(func() { s.commit(chain.TimeOf(s.now()), payments) })
	must.Pass(s, os.CopyFS(s.dir, os.DirFS("testdata/"+release+"/wallet-record")))
	time.Sleep(age)
}

// The release wrote testdata/d42cbc8 on a toy chain, whose payments are in chain.json. It paid 1, and the payroll "january".
// Of "february", 21, 21 and 22 are final, 23 and 24 paid unseen, and both 25 were lost. 31 was signed and not sent.
func TestReleasedRecordsOpenWhole(t *testing.T) {
	february := payrollOf("february", 21, 21, 22, 23, 24, 25, 25, 26)
	tell(t, "whole", func(s story) {
		s.opensReleased("d42cbc8", 2*time.Second)
		var states []State
		for _, e := range must.Get(s.wallet().Pending(s.soon())) {
			states = append(states, e.State)
		}
		if !slices.Equal(states, []State{Sent, Sent, Sent, Sent, Signed}) {
			s.Errorf("the pending orders are %v", states)
		}
		s.runs(payrollOf("copy", 11), ErrPayrollRepeated)
		s.runs(payrollOf("january", 11, 12), nil)
		s.runs(february, nil)
		s.hasPaid(1, 11, 12, 21, 21, 22, 23, 24, 25, 25, 26)
	})
	tell(t, "a payment that the record never listed", func(s story) {
		s.opensReleased("d42cbc8", 2*time.Second)
		s.runs(payrollOf("copy", 1), ErrHeld)
	})
	tell(t, "with a payroll's file cut short", func(s story) {
		s.opensReleased("d42cbc8", 2*time.Second)
		must.Pass(s, os.Truncate(s.wallet().path(payrollFile("february")), 100))
		if _, err := s.wallet().PayMany(s.soon(), february, Final); !errors.Is(err, ErrHeld) && !errors.Is(err, ErrPayrollRepeated) {
			s.Fatalf("got %v", err)
		}
		settled := february
		settled.IfHeld, settled.IfRepeated = Skip, Skip
		settled.RepeatedSince = must.Get(s.wallet().Preview(s.soon(), settled)).RepeatedUnder[0]
		must.Get(s.wallet().PayMany(s.within(time.Minute), accepted(s.soon(), s.wallet(), settled), Final))
		s.hasPaid(1, 11, 12, 21, 21, 22, 23, 24, 25, 25, 26)
	})
}

// Its programs know nothing of a book, and take only files whose first line has their version.
func TestTheReleaseBeforeBooksIsShutOutOfOne(t *testing.T) {
	for name, open := range map[string]func(story){
		"its own record": func(s story) { s.opensReleased("d42cbc8", 2*time.Second) },
		"a later book":   func(s story) { s.opensReleased("bc27dc4", 2*time.Second) },
		"a new book":     func(s story) { s.pays(s.wallet(), "a", 1) },
	} {
		tell(t, name, func(s story) {
			open(s)
			pending := must.Get(s.wallet().Pending(s.soon()))
			if text, err := os.ReadFile(s.wallet().path("nonces")); err != nil || !bytes.HasPrefix(text, []byte("kestrel records v4 ")) {
				s.Errorf("its file of nonces starts %.30q: %v", text, err)
			}
			if name == "its own record" {
				s.losesBook()
				if again := must.Get(s.wallet().Pending(s.soon())); len(again) != len(pending) {
					s.Errorf("it had %d open orders, and now has %d", len(pending), len(again))
				}
			}
		})
	}
}

// That release's book has an order named for each state, and has met another device's payment of 9. It paid the payroll
// "january". Of "february", 21, 21 and 22 are final, 23 paid unseen, and both 25 were lost.
func TestABookOfTheLastReleaseOpensWhole(t *testing.T) {
	february := payrollOf("february", 21, 21, 22, 23, 25, 25, 26)
	order := func(key string, amount uint64) Order { return Order{Key: key, To: payee, Amount: amount} }
	goesOn := func(s story, w *Wallet) {
		s.fails(w, order("cancelled", 3), ErrCancelled)
		s.fails(w, order("paid", 2), ErrKeyReused)
		must.Get(w.PayMany(s.within(time.Minute), february, Final))
		must.Get(w.PayMany(s.soon(), payrollOf("january", 11, 12), Final))
		s.runs(payrollOf("copy", 11), ErrPayrollRepeated)
		for key, amount := range map[string]uint64{"paid": 1, "committed": 2, "signed": 31, "new": 1} {
			s.pays(w, key, amount)
		}
		if short := s.fails(w, order("short", 5000), nil); short.State != Dropped {
			s.Errorf("the overdraft is %s", short.State)
		}
		s.fails(w, order("held", 9), ErrHeld)
		s.fails(w, order("held", 9).skipped(""), nil)
		s.hasPaid(1, 1, 2, 9, 11, 12, 21, 21, 22, 23, 25, 25, 26, 31)
	}
	tell(t, "at once", func(s story) {
		s.opensReleased("bc27dc4", 2*time.Minute)
		var states []State
		for _, e := range must.Get(s.wallet().Pending(s.soon())) {
			states = append(states, e.State)
		}
		if !slices.Equal(states, []State{Held, Sent, Sent, Sent, Sent, Signed}) {
			s.Errorf("the pending orders are %v", states)
		}
		s.fails(s.wallet(), order("new", 1), ErrUnfinished)
		goesOn(s, s.wallet())
	})
	tell(t, "after its payments have expired, and only an archive has the blocks", func(s story) {
		s.opensReleased("bc27dc4", 3*DefaultExpiry)
		s.prune()
		goesOn(s, s.open(s.dir, "a", "b", "archive"))
	})
}
