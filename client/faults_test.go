package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func invoice(amount uint64) Order {
	return Order{Key: fmt.Sprint("invoice ", amount), To: payee, Amount: amount}
}

func (s story) commits(w *Wallet, order Order) {
	s.Helper()
	must.Get(w.Pay(s.soon(), order, Committed))
}

// timesOut leaves an order at the nodes, if it can't commit.
func (s story) timesOut(order Order) {
	s.Helper()
	if _, err := s.wallet().Pay(s.within(time.Second), order, Final); !errors.Is(err, context.DeadlineExceeded) {
		s.Fatalf("paying %d gave %v", order.Amount, err)
	}
}

func (s story) after(d time.Duration, f func()) { time.AfterFunc(d, func() { s.with(f) }) }

// asOfVersion3 returns a book as the last release wrote it.
func asOfVersion3(path string, p page) []byte {
	heading, record := []byte("kestrel records v3 "+filepath.Base(path)+" A\n"), must.Get(json.Marshal(p))
	sum := crc32.Update(crc32.ChecksumIEEE(heading)+uint32(len(heading)), crc32.IEEETable, record)
	return fmt.Appendf(heading, "%08x %s\n", sum, record)
}

func TestAnySignedPaymentHoldsAnOrder(t *testing.T) {
	tell(t, "one that a reset is to carry", func(s story) {
		s.with(func() { s.unanchored = true })
		s.commits(s.wallet(), invoice(2))
		s.with(func() { s.stalled = true; s.reset(true) })
		s.after(8*time.Second, func() { s.stalled, s.unanchored = false, false })
		if _, err := s.open(s.TempDir()).PayMany(s.soon(), payrollOf("office", 1, 2), Final); !errors.Is(err, ErrHeld) {
			s.Errorf("got %v", err)
		}
		s.hasPaid(2)
	})
	for name, anchored := range map[string]bool{"committed": false, "final": true} {
		tell(t, "a "+name+" one that the first node lacks, on a fork that has ended", func(s story) {
			s.with(func() { s.unanchored = true })
			s.commits(s.wallet(), invoice(1))
			s.with(func() { s.strand("a"); s.reset(false); clear(s.pool); s.unanchored = !anchored })
			s.commits(s.open(s.TempDir(), "b", "c"), invoice(2))
			time.Sleep(2 * time.Second)
			w := s.wallet()
			must.Pass(s, w.Refresh(s.soon()))
			if e := must.Get(w.Pending(s.soon()))[0]; e.Receipt.Status.Paid() || anchored != (e.State == Lapsed) {
				s.Errorf("the revoked order is %s, with %+v", e.State, e.Receipt)
			}
			s.fails(s.wallet(), invoice(2), ErrHeld)
			s.hasPaid(2)
		})
	}
	tell(t, "one that waits behind a gap, after the book is lost", func(s story) {
		s.losesOrder(invoice(1))
		s.timesOut(invoice(2))
		s.losesBook()
		s.fails(s.wallet(), invoice(2), ErrHeld)
		time.Sleep(3 * DefaultExpiry)
		s.pays(s.wallet(), invoice(2).Key, 2)
		s.hasPaid(2)
	})
	tell(t, "one that waits only at a slow node", func(s story) {
		s.losesOrder(invoice(1))
		waiting := s.losesOrder(invoice(2))
		s.with(func() {
			s.strand("c")
			s.stranded["c"].pool[1], s.slow = *waiting, map[string]time.Duration{"c": 2 * time.Second}
		})
		s.fails(s.open(s.TempDir()), invoice(2), ErrHeld)
	})
	tell(t, "one that a book of the last release has passed unseen", func(s story) {
		s.pays(s.open(s.TempDir()), "a", 1)
		s.pays(s.wallet(), "b", 2)
		var p page
		must.Pass(s, s.wallet().shelf.use(s.soon(), func(b *book) { p = b.summary(true) }))
		p.Strangers = nil
		must.Pass(s, os.WriteFile(s.wallet().path("book"), asOfVersion3(s.wallet().path("book"), p), 0o600))
		s.fails(s.wallet(), Order{Key: "a", To: payee, Amount: 1}, ErrHeld)
		s.pays(s.wallet(), "c", 2)
		if bytes.Contains(must.Get(os.ReadFile(s.wallet().path("book"))), []byte("records v3")) {
			s.Error("the last release could still write in the book")
		}
	})
	tell(t, "one by hand, however many orders follow it", func(s story) {
		w := s.wallet()
		s.pays(w, "", 1)
		must.Pass(s, w.shelf.use(s.soon(), func(b *book) {
			for range 2 * keylessKept {
				b.move(b.move(b.record(newKey(), new(Order), ""), moveHold, nil, nil), moveCancel, nil, nil)
			}
		}))
		s.runs(payrollOf("a", 1), ErrPayrollRepeated)
	})
}

func TestAnIntactBookHoldsNoOrder(t *testing.T) {
	for name, before := range map[string]func(story){
		"after a reset": func(s story) {
			s.commits(s.wallet(), invoice(1))
			time.Sleep(3 * time.Second)
			s.with(func() { s.reset(true) })
		},
		"after a carry": func(s story) {
			s.with(func() { s.unanchored = true })
			s.commits(s.wallet(), invoice(1))
			s.with(func() { s.reset(true); s.unanchored = false })
		},
		"far from the anchor": func(s story) {
			s.with(func() { s.anchorDelay = 600 * time.Millisecond })
			s.commits(s.wallet(), invoice(1))
		},
		"after a payment that let a void behind it in": func(s story) {
			s.losesOrder(invoice(1))
			s.losesOrder(invoice(8))
			_, _ = s.wallet().Cancel(s.soon(), invoice(8).Key)
			s.pays(s.wallet(), invoice(1).Key, 1)
		},
		"after a payment that sent an order and a void ahead": func(s story) {
			must.Get(s.wallet().Sign(s.soon(), invoice(8)))
			s.losesOrder(invoice(1))
			must.Get(s.wallet().Pay(s.within(time.Minute), Order{To: s.payer.Public(), Amount: 1}, Committed))
		},
	} {
		tell(t, name, func(s story) {
			before(s)
			s.prune()
			s.pays(s.wallet(), "new", 2)
			s.pays(s.wallet(), invoice(1).Key, 1)
			s.hasPaid(1, 2)
		})
	}
}

func TestAnIntactBookLearnsOfTheOrdersThatItsPaymentLetsIn(t *testing.T) {
	tell(t, "before they are pruned", func(s story) {
		s.losesOrder(invoice(1))
		s.timesOut(invoice(2))
		s.commits(s.wallet(), invoice(1))
		s.prune()
		s.pays(s.wallet(), "new", 3)
		s.pays(s.wallet(), invoice(2).Key, 2)
		s.hasPaid(1, 2, 3)
	})
}

func TestANodeThatMayBeAnArchiveIsWaitedFor(t *testing.T) {
	for name, before := range map[string]func(story){
		"by a new order":      func(s story) { s.pays(s.open(s.TempDir()), "other", 2) },
		"by one that is open": func(s story) { s.timesOut(invoice(1)) },
	} {
		tell(t, name, func(s story) {
			before(s)
			s.prune()
			s.with(func() { s.away = "archive" })
			if _, err := s.open(s.dir, "a", "b", "archive").Pay(s.soon(), invoice(1), Final); err == nil || !strings.Contains(err.Error(), "archive gave no answer") {
				s.Errorf("got %v", err)
			}
			s.after(5*time.Second, func() { s.away = "" })
			s.pays(s.open(s.dir, "a", "b", "archive"), invoice(1).Key, 1)
		})
	}
}

func TestAnOrderClosesWhenAResetHasUndoneItsAccount(t *testing.T) {
	tell(t, "once it has expired", func(s story) {
		s.with(func() { s.blocks[0].account.Balance = 0 })
		time.Sleep(3500 * time.Millisecond)
		s.with(func() { s.unanchored, s.head().account.Balance = true, 100 })
		s.commits(s.wallet(), Order{Key: "a", To: payee, Amount: 1, Expiry: 6 * time.Second})
		s.with(func() { s.reset(false); clear(s.pool); s.unanchored = false })
		time.Sleep(10 * time.Second)
		if outcomes := must.Get(s.wallet().Cancel(s.soon(), "a")); outcomes[0].State != Cancelled {
			s.Errorf("got %+v", outcomes)
		}
	})
}

func TestWhatWasStoppedDoesNotPay(t *testing.T) {
	// stop leaves an order lost on its way, and a payroll behind it at the nodes. It returns the rows' keys.
	stop := func(s story, expiry time.Duration) (keys []string) {
		s.with(func() { s.deaf = true })
		s.timesOut(Order{Key: "first", To: payee, Amount: 1, Expiry: expiry})
		s.with(func() { s.deaf = false })
		_, _ = s.wallet().PayMany(s.within(time.Second), payrollOf("wrong", 100, 200), Final)
		for _, row := range must.Get(s.wallet().Rows(s.soon(), "wrong")) {
			keys = append(keys, row.Key)
		}
		return keys
	}
	cancelsUnheard := func(s story, keys []string) {
		s.with(func() { s.down = true })
		_, _ = s.wallet().Cancel(s.within(time.Second), keys...)
		s.with(func() { s.down = false })
	}
	tell(t, "a later payment, while nodes refuse the voids", func(s story) {
		cancelsUnheard(s, stop(s, 0))
		s.with(func() { s.full = true })
		s.fails(s.wallet(), invoice(2), context.DeadlineExceeded)
		s.with(func() { s.full = false })
		s.pays(s.wallet(), invoice(2).Key, 2)
		s.hasPaid(1, 2)
	})
	tell(t, "a later payment that takes the nonce below", func(s story) {
		cancelsUnheard(s, stop(s, 10*time.Second))
		time.Sleep(20 * time.Second)
		s.pays(s.wallet(), "", 2)
		s.hasPaid(2)
	})
	tell(t, "the order below is repeated, or cancelled", func(s story) {
		rows := stop(s, 0)
		s.fails(s.wallet(), Order{Key: "first", To: payee, Amount: 1}, ErrUnfinished)
		if _, err := s.wallet().Cancel(s.soon(), "first"); !errors.Is(err, ErrUnfinished) {
			s.Errorf("the cancel gave %v", err)
		}
		must.Get(s.wallet().Cancel(s.soon(), rows...))
		s.hasPaid()
	})
	tell(t, "the payroll is cancelled first", func(s story) {
		if _, err := s.wallet().Cancel(s.soon(), stop(s, 0)...); err == nil || !strings.Contains(err.Error(), `behind the order "first"`) {
			s.Errorf("the cancel gave %v", err)
		}
		must.Get(s.wallet().Cancel(s.soon(), "first"))
		s.hasPaid()
	})
	tell(t, "a look and a cancel, behind a proxy with a fast clock", func(s story) {
		s.losesOrder(Order{Key: "a", To: payee, Amount: 1, Expiry: time.Minute})
		s.with(func() { s.dateAhead = 2 * time.Minute; clear(s.posts) })
		must.Pass(s, s.wallet().Refresh(s.soon()))
		must.Get(s.wallet().Preview(s.soon(), payrollOf("b", 2)))
		s.with(func() {
			if len(s.posts) > 0 {
				s.Error("a look has posted")
			}
		})
		must.Get(s.wallet().Cancel(s.soon(), "a"))
		s.hasPaid()
	})
	tell(t, "a void lasts as long as its payment", func(s story) {
		s.with(func() { s.stalled = true })
		s.timesOut(Order{Key: "a", To: payee, Amount: 1, Expiry: chain.MaxExpiry})
		var paid, void chain.Payment
		s.with(func() { paid = s.pool[0] })
		_, _ = s.wallet().Cancel(s.within(time.Second), "a")
		if s.with(func() { void = s.pool[0] }); !void.IsVoid() || void.Expiry() < paid.Expiry() {
			s.Errorf("%+v is to stop %+v", void, paid)
		}
	})
}

func (s story) stopsTwoPayrolls() { s.stopsTogether(payrollOf("staff", 1), payrollOf("vendors", 2)) }

func (s story) stopsTogether(payrolls ...Payroll) {
	s.with(func() { s.deaf = true })
	var runs sync.WaitGroup
	for _, p := range payrolls {
		runs.Go(func() { _, _ = s.wallet().PayMany(s.within(2*time.Second), p, Final) })
		time.Sleep(time.Second / 2)
	}
	runs.Wait()
	s.with(func() { s.deaf = false })
}

func TestAPayrollWhoseRepeatWasRefusedIsStillStopped(t *testing.T) {
	cancel := func(s story, name string) {
		_, _ = s.wallet().Cancel(s.soon(), must.Get(s.wallet().Rows(s.soon(), name))[0].Key)
	}
	tell(t, "both are cancelled", func(s story) {
		s.stopsTwoPayrolls()
		s.runs(payrollOf("vendors", 2), ErrUnfinished)
		waiting := must.Get(s.wallet().Rows(s.soon(), "vendors"))[0].Payment
		s.with(func() { s.pool[1] = *waiting })
		cancel(s, "staff")
		cancel(s, "vendors")
		s.hasPaid()
	})
	tell(t, "the other is cancelled, and something else is paid", func(s story) {
		s.stopsTwoPayrolls()
		s.runs(payrollOf("staff", 1), ErrUnfinished)
		cancel(s, "vendors")
		s.fails(s.wallet(), invoice(7), ErrUnfinished)
		s.runs(payrollOf("bonus", 8), ErrUnfinished)
		s.hasPaid()
		s.runs(payrollOf("staff", 1), nil)
		s.hasPaid(1)
	})
}

func TestARepeatFinishesWhatWasBegun(t *testing.T) {
	tell(t, "a skip for a payment that waits behind a lost book's gap", func(s story) {
		s.losesOrder(invoice(1))
		s.timesOut(invoice(2))
		s.losesBook()
		order := invoice(2)
		order.IfHeld = Skip
		s.fails(s.wallet(), order, nil)
		s.hasPaid(2)
	})
	for name, forgotten := range map[string]bool{"which waits too": false, "which the nodes have lost": true} {
		tell(t, "a skip for a payment behind another of the lost book's, "+name, func(s story) {
			s.losesOrder(invoice(1))
			s.timesOut(invoice(2))
			s.timesOut(invoice(3))
			s.losesBook()
			s.fails(s.wallet(), invoice(3), ErrHeld)
			if forgotten {
				s.with(func() { clear(s.pool) })
			}
			s.fails(s.wallet(), invoice(3).skipped(""), nil)
			s.hasPaid(map[bool][]uint64{false: {2, 3}, true: {3}}[forgotten]...)
		})
	}
	tell(t, "a skip voids none of another device's payments that only wait for a block", func(s story) {
		s.with(func() { s.stalled = true })
		_, _ = s.wallet().PayMany(s.within(time.Second), payrollOf("staff", 1, 2, 3), Final)
		other := s.open(s.TempDir())
		s.fails(other, invoice(3), ErrHeld)
		s.after(12*time.Second, func() { s.stalled = false })
		s.fails(other, invoice(3).skipped(""), nil)
		s.hasPaid(1, 2, 3)
	})
	tell(t, "two payrolls that one outage has stopped", func(s story) {
		s.stopsTwoPayrolls()
		s.runs(payrollOf("staff", 1), ErrUnfinished)
		s.runs(payrollOf("vendors", 2), nil)
		s.runs(payrollOf("staff", 1), nil)
		s.hasPaid(1, 2)
	})
}
