package client

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

func (s story) paysByNonce(amounts ...uint64) {
	for _, amount := range amounts {
		s.with(func() { s.paidByNonce(invoice(amount).Key, payee, amount) })
	}
	time.Sleep(2 * time.Second)
}

func heldAnyway(o Order) Order {
	o.IfHeld = PayAnyway
	return o
}

func TestAKeyThatPaidByNonceIsConvertedAndCompared(t *testing.T) {
	bothKinds(t, "by the salt of the same ID", func(s story, order func(uint64) Order) {
		s.paysByNonce(1, 2)
		w, told := s.bookless(), 0
		w.Converting = func() {
			if told++; len(s.posted) != 2 {
				s.Error("it was told too late")
			}
		}
		s.pays(w, order(2))
		s.pays(w, order(3))
		s.pays(s.bookless(), order(1))
		if s.hasPaid(1, 2, 3); told != 1 {
			s.Errorf("it was told %d times", told)
		}
	})
	tell(t, "after a last nonce payment that races the conversion", func(s story) {
		s.paysByNonce(1)
		w := s.bookless()
		w.Converting = func() { s.with(func() { s.paidByNonce(invoice(2).Key, payee, 2) }) }
		s.pays(w, invoice(2))
		s.hasPaid(1, 2)
	})
	bothKinds(t, "after a first one that races the first order", func(s story, order func(uint64) Order) {
		w := s.bookless()
		w.Sending = func(*chain.Payment) { s.paysByNonce(1) }
		s.pays(w, order(1))
		s.hasPaid(1)
	})
	tell(t, "and the same ID on other terms is held, even after a waiver", func(s story) {
		s.paysByNonce(1)
		s.fails(s.wallet(), orderOf(invoice(1).Key, 2), ErrHeld)
		must.Get(s.wallet().WaiveUnseen(s.soon()))
		s.fails(s.wallet(), orderOf(invoice(1).Key, 2), ErrHeld)
	})
	tell(t, "though the book last looked between the conversion's signing and its block", func(s story) {
		order, w := s.dated(1), s.wallet()
		s.paysByNonce(1)
		s.unheard(func() { _, _ = s.bookless().Pay(s.within(time.Second), invoice(2), Final) })
		for _, look := range []time.Duration{time.Minute, time.Minute, 20 * time.Hour, 20 * time.Hour} {
			s.passes(look)
			must.Get(w.keeper.CatchUp(s.soon(), w.client.nodes.URLs[0]))
			s.lets(0)
		}
		s.prune()
		s.fails(w, order, ErrHeld)
		s.pays(s.archived(), order)
		s.passes(week)
		s.pays(w, invoice(2))
		s.hasPaid(1, 2)
	})
	tell(t, "and signs no order until the conversion is final", func(s story) {
		s.paysByNonce(1)
		s.with(func() { s.unanchored = true })
		if o := s.fails(s.bookless(), invoice(2), context.DeadlineExceeded); o.Payment != nil {
			s.Errorf("got %+v", o)
		}
	})
	tell(t, "and an equal payment for another ID holds an order, until that is waived", func(s story) {
		s.paysByNonce(1)
		s.fails(s.wallet(), Order{Key: "a", To: payee, Amount: 1, Reference: 7}, ErrHeld)
		s.pays(s.wallet(), heldAnyway(Order{Key: "a", To: payee, Amount: 1}))
		s.pays(s.bookless(), Order{Key: "a", To: payee, Amount: 1})
		s.pays(s.bookless(), Order{To: payee, Amount: 1})
		s.fails(s.wallet(), Order{Key: "b", To: payee, Amount: 1}, ErrHeld)
		must.Get(s.wallet().WaiveUnseen(s.soon()))
		s.pays(s.wallet(), Order{Key: "b", To: payee, Amount: 1})
		s.pays(s.wallet(), invoice(1))
		s.hasPaid(1, 1, 1, 1)
	})
	tell(t, "and pruned payments hold every order that they could have paid", func(s story) {
		s.paysByNonce(1)
		s.prune()
		s.fails(s.wallet(), invoice(1), ErrHeld)
		s.runs(s.wallet(), payrollOf("a", 2), ErrHeldPruned)
		s.pays(s.wallet(), s.dated(3))
		s.pays(s.archived(), invoice(1))
		s.runs(s.wallet(), payrollOf("a", 2), nil)
		s.hasPaid(1, 2, 3)
	})
	tell(t, "and a cancel does not call such an order unpaid", func(s story) {
		s.paysByNonce(1)
		if o, err := s.wallet().CancelOrder(s.soon(), Order{Key: invoice(1).Key}); o.State == Cancelled || !errors.Is(err, ErrHeld) {
			s.Errorf("got %+v, %v", o, err)
		}
		s.pendingIs(s.wallet())
		s.pays(s.wallet(), invoice(1))
		s.hasPaid(1)
	})
	tell(t, "nor one that pruned payments may have paid", func(s story) {
		order := s.dated(1)
		s.paysByNonce(1)
		s.pays(s.bookless(), invoice(2))
		s.prune()
		s.fails(s.wallet(), order, ErrHeld)
		if o, err := s.wallet().Cancel(s.soon(), order.Key); !errors.Is(err, ErrHeld) {
			s.Errorf("got %+v, %v", o, err)
		}
		s.pays(s.archived(), order)
	})
	tell(t, "though it stops that order's payments, and no device then calls it cancelled", func(s story) {
		s.paysByNonce(1)
		s.prune()
		s.losesOrder(heldAnyway(invoice(1)))
		if o, err := s.bookless().CancelOrder(s.soon(), Order{Key: invoice(1).Key}); !errors.Is(err, ErrHeld) {
			s.Errorf("got %+v, %v", o, err)
		}
		s.fails(s.bookless(), invoice(1), ErrHeld)
		s.pays(s.open("", "archive"), invoice(1))
		s.hasPaid(1)
	})
	tell(t, "and a stop does not make a payroll that paid by nonce pass for cancelled", func(s story) {
		s.paysByNonce(1)
		s.cancels(s.bookless(), "a")
		s.runs(s.bookless(), payrollOf("a", 1), ErrHeld)
		s.runs(s.bookless(), payrollOf("a", 1).but(func(p *Payroll) { p.IfCancelled = Skip }), ErrHeld)
		p := payrollOf("a", 1, 2).but(func(p *Payroll) { p.IfHeld, p.HeldSince = Skip, chain.TimeOf(s.clock().Add(-time.Hour)) })
		if cancelled := must.Get(s.bookless().Preview(s.soon(), p)).Cancelled; len(cancelled) != 1 || cancelled[0] != 1 {
			s.Errorf("the preview calls rows %v cancelled", cancelled)
		}
		s.runs(s.bookless(), s.accepted(p), ErrCancelled)
		p.Orders = p.Orders[:1]
		s.runs(s.bookless(), s.accepted(p), nil)
		s.hasPaid(1)
	})
	tell(t, "and a half-paid payroll whose book is lost skips only this month's payments", func(s story) {
		s.paysByNonce(1, 2, 3)
		s.passes(4 * week)
		since, p := chain.TimeOf(s.clock()), payrollOf("february", 1, 2, 3)
		s.paysByNonce(1, 2)
		s.runs(s.wallet(), p, ErrHeld)
		p.IfHeld = Skip
		if s.runs(s.wallet(), p, ErrHeld); len(s.posted) != 5 {
			s.Error("a refused payroll converted the key")
		}
		p.HeldSince = since
		s.runs(s.wallet(), p, ErrHeld)
		s.runs(s.wallet(), s.accepted(p), nil)
		s.runs(s.wallet(), payrollOf("february", 1, 2, 3), nil)
		s.runs(s.bookless(), payrollOf("february", 1, 2, 3), ErrHeld)
		s.hasPaid(1, 1, 2, 2, 3, 3)
	})
}

func (s story) accepted(p Payroll) Payroll {
	p.Accept = must.Get(s.bookless().Preview(s.soon(), p)).Token
	return p
}

func TestASkipTakesOnlyThePaymentsThatWereAccepted(t *testing.T) {
	tell(t, "and not those of a later month", func(s story) {
		january := payrollOf("january", 1, 2).but(func(p *Payroll) { p.IfHeld, p.HeldSince = Skip, chain.TimeOf(s.clock()) })
		s.paysByNonce(1)
		s.passes(week)
		ended := chain.TimeOf(s.clock())
		s.paysByNonce(1, 2)
		s.runs(s.wallet(), january, ErrSkipUnaccepted)
		if shown := must.Get(s.wallet().Preview(s.soon(), january)).Skipped; len(shown) != 2 || shown[1].Receipt.Time < ended {
			s.Errorf("the preview shows %+v", shown)
		}
		january = s.accepted(january)
		january.HeldUntil = ended
		s.runs(s.wallet(), january, ErrSkipUnaccepted)
		s.runs(s.wallet(), s.accepted(january), nil)
		s.hasPaid(1, 1, 2, 2)
	})
}

// opensReleased takes what a release wrote on a chain whose payments are in chain.json, some time after the last of them.
func (s story) opensReleased(release string, age time.Duration) {
	var payments []chain.Payment
	must.Pass(s, json.Unmarshal(must.Get(os.ReadFile("testdata/"+release+"/chain.json")), &payments))
	s.with(func() {
		s.ahead = max(s.ahead, time.Until(time.UnixMilli(int64(s.genesis.Time))))
		s.commit(chain.TimeOf(s.now()), payments)
		for range 60 { // the book names blocks of the real chain, which had one each second
			s.commit(chain.TimeOf(s.now()), nil)
		}
	})
	must.Pass(s, os.CopyFS(s.dir, os.DirFS("testdata/"+release+"/wallet-record")))
	s.passes(age)
	// Nodes may still hold every payment that the book has sent.
	for _, e := range must.Get(s.wallet().Pending(s.soon())) {
		if e.State == Sent && e.Former != nil {
			s.with(func() { s.see(*e.Former) })
		}
	}
}

func orderOf(key string, amount uint64) Order { return Order{Key: key, To: payee, Amount: amount} }

// testdata/make-released-book says what the release did. Of "february", 21, 21 and 22 paid unseen, and the rest were lost.
func TestABookOfTheLastReleaseConverts(t *testing.T) {
	key := func(name string) *keys.Private {
		private := filepath.Join(t.TempDir(), name) // a checkout's files are readable by all
		must.Pass(t, os.WriteFile(private, must.Get(os.ReadFile("testdata/10d83d2/"+name+".key")), 0o600))
		return must.Get(ReadKey(private))
	}
	world := toyWorld{must.Get(ReadGenesis("testdata/10d83d2/genesis.toml")), key("anchor"), key("validator"), keys.TestWallet(keys.DevnetFamily, 0), 1_000_000, 0}
	to := keys.TestWallet(keys.DevnetFamily, 1).Public()
	order := func(key string, amount uint64) Order { return Order{Key: key, To: to, Amount: amount} }
	payroll := func(name string, amounts ...uint64) Payroll {
		p := payrollOf(name, amounts...)
		for i := range p.Orders {
			p.Orders[i].To = to
		}
		return p
	}
	february := payroll("february", 21, 21, 22, 23, 25, 25, 26)
	goesOn := func(s story, w *Wallet) {
		s.fails(w, order("cancelled", 3), ErrCancelled)
		s.fails(w, order("paid", 2), ErrKeyReused)
		s.runs(w, february, nil)
		s.runs(w, payroll("january", 11, 12), nil)
		s.runs(w, payroll("copy", 11), ErrPayrollRepeated)
		for key, amount := range map[string]uint64{"paid": 1, "committed": 2, "unseen": 4, "other-device": 9, "new": 1} {
			s.pays(w, order(key, amount))
		}
		if short := s.fails(w, order("short", 1e15), nil); short.State != Dropped {
			s.Errorf("the overdraft is %s", short.State)
		}
		if open := must.Get(w.Pending(s.soon())); slices.ContainsFunc(open, func(e Entry) bool { return !e.In("march") }) {
			s.Errorf("these are open: %+v", open)
		}
		s.hasGot(to, 1, 1, 2, 4, 9, 11, 12, 21, 21, 22, 23, 25, 25, 26)
	}
	tellIn(t, "at once", world, func(s story) {
		s.opensReleased("10d83d2", time.Minute)
		goesOn(s, s.wallet())
	})
	tellIn(t, "while its lost rows race the conversion", world, func(s story) {
		s.opensReleased("10d83d2", time.Minute)
		w := s.wallet()
		w.Converting = func() { s.lets(23, 25) }
		goesOn(s, w)
	})
	tellIn(t, "after a resume, which converts nothing", world, func(s story) {
		s.opensReleased("10d83d2", time.Minute)
		w := s.wallet()
		w.Converting = func() { s.Error("it converted") }
		must.Get(w.Resume(s.soon(), Final))
		s.pendingIs(w)
		goesOn(s, s.wallet())
	})
	tellIn(t, "a week later, when only an archive has the blocks", world, func(s story) {
		s.opensReleased("10d83d2", week)
		s.prune()
		s.runs(s.wallet(), february.but(func(p *Payroll) { p.IfHeld = PayAnyway }), ErrNeedsArchive)
		goesOn(s, s.archived())
	})
	tellIn(t, "though the release took over orders that this wallet had sent first", world, func(s story) {
		s.with(func() { s.ahead = time.Until(time.UnixMilli(int64(s.genesis.Time))) })
		time.Sleep(3 * time.Second)
		s.losesOrder(order("paid", 1))
		s.losesOrder(order("unseen", 4))
		s.losesUnsealed(s.wallet(), february)
		s.losesUnsealed(s.wallet(), payroll("march", 31))
		s.opensReleased("10d83d2", time.Minute)
		goesOn(s, s.wallet())
		s.runs(s.wallet(), payroll("march", 31), nil)
	})
	tellIn(t, "and a waiver does not free its open orders, if another device has converted the key", world, func(s story) {
		s.opensReleased("10d83d2", time.Minute)
		s.pays(s.bookless(), order("new", 7))
		s.passes(week)
		s.prune()
		must.Get(s.wallet().WaiveUnseen(s.soon()))
		s.runs(s.wallet(), february, ErrNeedsArchive)
		s.pays(s.wallet(), order("newer", 8))
		s.hasGot(to, 1, 2, 4, 7, 8, 9, 11, 12, 21, 21, 22)
	})
	tellIn(t, "and its half-paid payroll can be cancelled", world, func(s story) {
		s.opensReleased("10d83d2", time.Minute)
		s.cancels(s.wallet(), "february")
		s.runs(s.wallet(), february, ErrCancelled)
		s.hasGot(to, 1, 2, 4, 9, 11, 12, 21, 21, 22)
		s.runs(s.wallet(), february.but(uncancelled), nil)
		goesOn(s, s.wallet())
	})
}

// That release's book has an order named for each state, and has met another device's payment of 9. It paid the payroll
// "january". Of "february", 21, 21 and 22 are final, 23 paid unseen, and both 25 were lost.
func TestTheFirstBookConverts(t *testing.T) {
	world := usualWorld()
	world.balance = 1000
	for name, age := range map[string]time.Duration{"at once": 2 * time.Minute, "after its payments have expired": time.Hour} {
		tellIn(t, name, world, func(s story) {
			s.opensReleased("bc27dc4", age)
			w := s.wallet()
			s.pendingIs(w, Recorded, Sent, Sent, Sent, Sent, Signed)
			s.fails(w, orderOf("cancelled", 3), ErrCancelled)
			s.runs(w, payrollOf("february", 21, 21, 22, 23, 25, 25, 26), nil)
			s.runs(w, payrollOf("january", 11, 12), nil)
			s.runs(w, payrollOf("copy", 11), ErrPayrollRepeated)
			for key, amount := range map[string]uint64{"paid": 1, "committed": 2, "signed": 31, "new": 1} {
				s.pays(w, orderOf(key, amount))
			}
			s.fails(w, orderOf("held", 9), ErrHeld)
			s.hasPaid(1, 1, 2, 9, 11, 12, 21, 21, 22, 23, 25, 25, 26, 31)
		})
	}
}

// The release before books paid 1, and the payroll "january". Of "february", 21, 21 and 22 are final, 23 and 24 paid unseen, and both 25 were lost.
func TestARecordFromBeforeBooksConverts(t *testing.T) {
	tell(t, "with its payrolls", func(s story) {
		s.opensReleased("d42cbc8", 2*time.Second)
		s.pendingIs(s.wallet(), Sent, Sent, Sent, Sent)
		s.runs(s.wallet(), payrollOf("copy", 11), ErrPayrollRepeated)
		s.runs(s.wallet(), payrollOf("copy", 1), ErrHeld)
		s.runs(s.wallet(), payrollOf("january", 11, 12), nil)
		s.runs(s.wallet(), payrollOf("february", 21, 21, 22, 23, 24, 25, 25, 26), nil)
		s.hasPaid(1, 11, 12, 21, 21, 22, 23, 24, 25, 25, 26)
	})
}

// That release wrote its book on the toy chain, after a nonce payment of 9 that it then waived. It paid 1, 2 and "january", and
// cancelled 3. It lost 4, which has a made-up key, and the row 22 of "february".
func TestTheFirstBookOfOrdersOpensWhole(t *testing.T) {
	tell(t, "with its waiver and its open orders", func(s story) {
		var blocks []struct {
			Time     chain.Time
			Payments []chain.Payment
		}
		must.Pass(s, json.Unmarshal(must.Get(os.ReadFile("testdata/babb51e/blocks.json")), &blocks))
		must.Pass(s, os.CopyFS(s.dir, os.DirFS("testdata/babb51e/wallet-record")))
		s.with(func() {
			for _, b := range blocks {
				s.commit(b.Time, b.Payments)
			}
			s.ahead = 5 * time.Minute
		})
		time.Sleep(3 * time.Second)
		w := s.wallet()
		s.pendingIs(w, Sent, Sent, Sent)
		open := must.Get(w.Pending(s.soon()))
		for _, e := range open {
			s.with(func() { s.see(*e.Payment) })
		}
		for key, amount := range map[string]uint64{invoice(1).Key: 1, decomposed + " ": 2, open[0].Key: 4, "like the waived one": 9} {
			s.pays(w, orderOf(key, amount))
		}
		s.fails(w, invoice(3), ErrCancelled)
		s.runs(w, payrollOf("january", 11, 12), nil)
		s.runs(w, payrollOf("february", 21, 22), nil)
		s.hasPaid(1, 2, 4, 9, 9, 11, 12, 21, 22)
	})
}
