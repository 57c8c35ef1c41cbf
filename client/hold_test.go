package client

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func rent(key string) Order { return Order{Key: key, To: payee, Amount: 1} }

func (o Order) skipped(accept string) Order {
	o.IfHeld, o.Accept = Skip, accept
	return o
}

func TestAPaymentSkippedForOneOrderStillHoldsItsOwn(t *testing.T) {
	for name, skip := range map[string]func(story, string){
		"for a single order": func(s story, id string) { s.fails(s.wallet(), rent("retyped").skipped(id), nil) },
		"for a row": func(s story, _ string) {
			p := payrollOf("salaries", 1)
			p.IfHeld = Skip
			s.runs(p, nil)
		},
	} {
		tell(t, name, func(s story) {
			id := s.pays(s.wallet(), "january", 1).Receipt.ID.String()
			s.losesBook()
			skip(s, id)
			s.fails(s.wallet(), rent("january"), ErrHeld)
			s.fails(s.wallet(), rent("january").skipped(""), ErrHeld)
			s.fails(s.wallet(), rent("january").skipped("0x"+strings.ToUpper(id)), nil)
			s.hasPaid(1)
			if p := must.Get(s.wallet().Preview(s.soon(), payrollOf("two", 1, 1).ifRepeated(Skip))); len(p.Pairs) != 1 {
				s.Errorf("one payment is taken for %d rows", len(p.Pairs))
			}
			s.pays(s.wallet(), "february", 1)
			s.hasPaid(1, 1)
		})
	}
}

func TestAScriptThatAlwaysSkipsTakesNoOtherDebtsPayment(t *testing.T) {
	tell(t, "a lost book", func(s story) {
		paid := s.pays(s.wallet(), "january", 1).Receipt.ID
		s.losesBook()
		for range 2 {
			_, err := s.wallet().Pay(s.soon(), rent("february").skipped(""), Final)
			if held, ok := errors.AsType[*HeldError](err); !ok || len(held.Like) != 1 || held.Like[0].Name != paid.String() {
				s.Fatalf("got %v", err)
			}
		}
		s.fails(s.wallet(), rent("january").skipped(""), nil)
		s.fails(s.wallet(), rent("february").skipped(""), nil)
		s.hasPaid(1, 1)
	})
}

// hidesInvoice leaves invoice 2 behind a gap at the node c alone, which is away.
func (s story) hidesInvoice() (back func()) {
	s.losesOrder(invoice(1))
	waiting := s.losesOrder(invoice(2))
	s.with(func() { s.away = "c" })
	return func() { s.with(func() { s.away, s.pool[waiting.Nonce] = "", *waiting }) }
}

func (s story) backsUp() (putBack func()) {
	path := s.wallet().path("book")
	backup := must.Get(os.ReadFile(path))
	return func() { must.Pass(s, os.WriteFile(path, backup, 0o600)) }
}

func TestABookThatHasMetAnotherHearsEveryNode(t *testing.T) {
	hide := func(s story) (back func()) {
		s.pays(s.wallet(), "", 9)
		defer s.losesBook()
		return s.hidesInvoice()
	}
	tell(t, "once", func(s story) {
		back := hide(s)
		if _, err := s.wallet().Pay(s.soon(), invoice(2), Final); !errors.Is(err, ErrHeld) || !strings.Contains(err.Error(), "http://c") {
			s.Errorf("got %v", err)
		}
		s.runs(payrollOf("salaries", 2), ErrPayrollRepeated)
		if err := must.Get(s.wallet().Preview(s.soon(), payrollOf("salaries", 4))).Err(); !errors.Is(err, ErrHeldUnheard) {
			s.Errorf("the preview gave %v", err)
		}
		s.runs(payrollOf("salaries", 4), ErrHeldUnheard)
		back()
		s.fails(s.wallet(), invoice(2), ErrHeld)
		s.with(func() { s.away = "c" })
		s.runs(payrollOf("salaries", 4), nil)
		s.hasPaid(2, 4, 9)
	})
	tell(t, "or waits until the ledger's time has passed any expiry", func(s story) {
		back := hide(s)
		s.fails(s.wallet(), invoice(2), ErrHeld)
		s.with(func() { s.unanchored = true })
		time.Sleep(chain.MaxExpiry + time.Minute)
		s.fails(s.wallet(), invoice(2), ErrHeld)
		s.with(func() { s.unanchored = false })
		s.pays(s.wallet(), invoice(2).Key, 2)
		back()
		s.hasPaid(2, 9)
	})
	for name, use := range map[string]func(story){
		"a void":       func(s story) { s.losesOrder(invoice(9)); must.Get(s.wallet().Cancel(s.soon(), invoice(9).Key)) },
		"an overdraft": func(s story) { s.fails(s.wallet(), invoice(9000), nil) },
		"a void that is not anchored": func(s story) {
			s.with(func() { s.unanchored = true })
			s.commits(s.wallet(), Order{To: s.payer.Public()})
		},
	} {
		tell(t, "even if it met only "+name, func(s story) {
			s.fails(s.wallet(), invoice(5), nil)
			putBack := s.backsUp()
			use(s)
			back := s.hidesInvoice()
			putBack()
			s.fails(s.wallet(), invoice(2), ErrHeldUnheard)
			back()
			s.hasPaid(5)
		})
	}
}

func TestANewBookHearsEveryNode(t *testing.T) {
	tell(t, "since a lost one may have sent the account's first payments", func(s story) {
		back := s.hidesInvoice()
		s.losesBook()
		for _, w := range []*Wallet{s.wallet(), s.client().Wallet(s.payer)} {
			s.fails(w, invoice(2), ErrHeldUnheard)
		}
		s.runs(payrollOf("salaries", 4), ErrHeldUnheard)
		back()
		s.fails(s.wallet(), invoice(2).skipped(""), nil)
		s.hasPaid(2)
	})
	tell(t, "and soon says which one hangs", func(s story) {
		s.with(func() { s.slow = map[string]time.Duration{"a": time.Hour} })
		if _, err := s.wallet().Pay(s.within(5*time.Second), invoice(1), Final); !errors.Is(err, ErrHeldUnheard) {
			s.Errorf("got %v", err)
		}
	})
	tell(t, "but only once", func(s story) {
		s.fails(s.wallet(), invoice(9), nil)
		s.with(func() { s.away = "c" })
		s.losesOrder(invoice(8))
		must.Get(s.wallet().Cancel(s.soon(), invoice(8).Key))
		s.commits(s.wallet(), Order{To: s.payer.Public()})
		for _, amount := range []uint64{9000, 1, 2, 3} {
			s.fails(s.wallet(), invoice(amount), nil)
		}
		s.hasPaid(1, 2, 3, 9)
	})
	tell(t, "and only in its first hour, for an order with a key", func(s story) {
		s.with(func() { s.away = "c" })
		s.pays(s.wallet(), "", 9)
		time.Sleep(chain.MaxExpiry + time.Minute)
		s.fails(s.wallet(), invoice(1), nil)
	})
}

func TestNothingIsWaivedThatASilentNodeMayHave(t *testing.T) {
	tell(t, "an archive that is away", func(s story) {
		s.pays(s.wallet(), "january", 1)
		s.prune()
		s.losesBook()
		s.with(func() { s.away = "archive" })
		w := s.open(s.dir, "a", "b", "archive")
		if waived, err := w.WaiveUnseen(s.soon()); err == nil || !strings.Contains(err.Error(), "http://archive") {
			s.Errorf("it waived %d, with %v", waived, err)
		}
		s.with(func() { s.away = "" })
		s.fails(w, rent("january"), ErrHeld)
	})
}

func TestAnOrderWithANonceIsNotSignedBesideAStoppedPayroll(t *testing.T) {
	for name, nonce := range map[string]uint64{"in a row's place": 0, "in its last row's": 1, "behind it": 2} {
		tell(t, name, func(s story) {
			s.loses(payrollOf("wrong", 100, 200))
			if o := s.fails(s.wallet(), Order{To: payee, Amount: 7, Nonce: &nonce}, ErrUnfinished); o.Payment != nil {
				s.Errorf("it signed %+v", o.Payment)
			}
			s.cancels("wrong")
			s.hasPaid()
		})
	}
}

// The two chains look alike to the book, so it can't tell its own payment from the other device's.
func TestAnOrderThatWasPrunedUnseenHoldsOthersUntilAnArchiveIsNamed(t *testing.T) {
	for name, own := range map[string]bool{"its own payment used the nonce": true, "another device's did": false} {
		tell(t, name, func(s story) {
			sent := s.losesOrder(Order{Key: "a", To: payee, Amount: 2, Reference: 1})
			second := Order{Key: "b", To: payee, Amount: 2, Reference: 2}
			if own {
				s.with(func() { s.pool[0] = *sent })
			} else {
				s.fails(s.open(s.TempDir()), second, nil)
			}
			s.prune()
			s.fails(s.wallet(), second, ErrHeld)
			s.fails(s.open(s.dir, "a", "archive"), second, map[bool]error{false: ErrHeld}[own])
			s.hasPaid(map[bool][]uint64{true: {2, 2}, false: {2}}[own]...)
		})
	}
}

func TestAPaymentThatIsNotAnchoredIsNotDatedAfterItsExpiry(t *testing.T) {
	tell(t, "a lost book, two days later", func(s story) {
		s.with(func() { s.unanchored = true })
		s.commits(s.wallet(), rent("january"))
		latest := chain.TimeOf(s.now().Add(chain.MaxExpiry))
		s.with(func() { s.ahead += 2 * heldSpan })
		s.losesBook()
		_, err := s.wallet().Pay(s.soon(), rent("february"), Final)
		if held, ok := errors.AsType[*HeldError](err); !ok || held.Like[0].Time > latest {
			s.Errorf("got %v", err)
		}
	})
}

func TestABookIsNotHeldByItsOwnExpiredPayment(t *testing.T) {
	for name, cancels := range map[string]bool{"an order's": false, "a void": true} {
		tell(t, name+", which a node that is cut off still lists", func(s story) {
			order := invoice(1)
			dead := s.losesOrder(order)
			if cancels {
				s.with(func() { s.deaf = true })
				_, _ = s.wallet().Cancel(s.soon(), order.Key)
				must.Pass(s, s.wallet().shelf.use(s.soon(), func(b *book) { dead = b.gaps[0].Void }))
				s.with(func() { s.deaf = false })
				order.Key = "again"
			}
			s.with(func() { s.strand("c"); s.stranded["c"].pool[0] = *dead })
			s.expires()
			must.Pass(s, s.wallet().Refresh(s.soon()))
			s.with(func() { s.unanchored, s.away = true, "d" })
			coffee := s.losesOrder(Order{To: payee, Amount: 7})
			s.with(func() { s.pool[0] = *coffee })
			time.Sleep(2 * time.Second)
			for _, order.Key = range []string{order.Key, "next month"} {
				if _, err := s.open(s.dir, "a", "b", "c", "d").Sign(s.soon(), order); err != nil {
					s.Errorf("%s: %v", order.Key, err)
				}
			}
		})
	}
}

func TestABookTakesNothingOfItsOwnForAnothers(t *testing.T) {
	for name, before := range map[string]func(story){
		"a void that beat the one which renewed it": func(s story) {
			s.losesOrder(invoice(1))
			s.with(func() { s.deaf = true })
			_, _ = s.wallet().Cancel(s.soon(), invoice(1).Key)
			earlier := chain.Payment{To: s.payer.Public(), Expires: uint64(s.now().Add(time.Minute).Unix())}
			earlier.Sign(s.ID, s.payer)
			s.after(5*time.Second, func() { s.pool[0] = earlier })
			must.Get(s.wallet().Cancel(s.soon(), invoice(1).Key))
			s.with(func() { s.deaf = false })
		},
		"a payment that is settled after it has lapsed": func(s story) {
			stored := must.Get(s.wallet().Sign(s.soon(), invoice(1)))
			s.expires()
			must.Pass(s, s.wallet().Refresh(s.soon()))
			must.Get(s.wallet().Settle(s.soon(), stored, Final))
		},
	} {
		tell(t, name, func(s story) {
			before(s)
			s.with(func() { s.away = "c" })
			s.fails(s.wallet(), invoice(2), nil)
			s.hasPaid(2)
		})
	}
}
