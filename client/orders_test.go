package client

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/sharedlog"
	"harbor.example/kestrel/keys"
)

// bothKinds tells a story of an order with a date, and of one with none.
func bothKinds(t *testing.T, name string, f func(s story, order func(uint64) Order)) {
	tell(t, name+", undated", func(s story) { f(s, invoice) })
	tell(t, name+", dated", func(s story) {
		placed := s.clock()
		f(s, func(amount uint64) Order { o := invoice(amount); o.Placed = placed; return o })
	})
}

func TestALostBookPaysNothingAgain(t *testing.T) {
	bothKinds(t, "its payment waits at a node that the wallet doesn't list", func(s story, order func(uint64) Order) {
		s.losesOrder(order(1))
		s.losesOrder(order(2))
		s.losesBook()
		s.pays(s.wallet(), order(2))
		s.hasPaid(1, 2)
	})
	bothKinds(t, "a backup is put back that lacks nothing on the chain", func(s story, order func(uint64) Order) {
		s.pays(s.wallet(), order(5))
		putBack := s.backsUp()
		s.losesOrder(order(2))
		putBack()
		s.pays(s.wallet(), order(2))
		s.hasPaid(2, 5)
	})
	bothKinds(t, "once the ledger has forgotten, by history", func(s story, order func(uint64) Order) {
		for amount := range uint64(7) {
			s.pays(s.wallet(), order(amount+1))
		}
		s.passes(week)
		s.losesBook()
		if !s.pays(s.wallet(), order(3)).Earlier {
			s.Error("the payment passes for this call's")
		}
		s.pays(s.wallet(), order(8))
		s.hasPaid(upTo(8)...)
	})
	bothKinds(t, "once nodes have pruned too, by an archive", func(s story, order func(uint64) Order) {
		s.pays(s.wallet(), order(1))
		s.passes(week)
		s.prune()
		s.losesBook()
		for _, amount := range []uint64{1, 2} {
			if outcome := s.fails(s.wallet(), order(amount), ErrNeedsArchive); outcome.Payment != nil {
				s.Errorf("it signed %+v", outcome)
			}
		}
		s.pays(s.wallet(), s.dated(3))
		s.pays(s.archived(), order(1))
		s.pays(s.archived(), order(2))
		s.pays(s.wallet(), order(4))
		s.hasPaid(1, 2, 3, 4)
	})
	tell(t, "a list with a row left out proves nothing", func(s story) {
		s.pays(s.wallet(), invoice(1))
		s.passes(week)
		s.with(func() { s.liar = "a" })
		for range 10 {
			_, _ = s.open("", "a").Pay(s.within(5*time.Second), invoice(1), Final)
		}
		s.hasPaid(1)
	})
}

func TestARevokedOrderIsPaidOnce(t *testing.T) {
	bothKinds(t, "by a second device, and holds up nothing", func(s story, order func(uint64) Order) {
		time.Sleep(2 * time.Second)
		s.with(func() { s.unanchored = true })
		for amount := range uint64(3) {
			s.commits(s.wallet(), order(amount+1))
		}
		s.with(func() { s.reset(false); s.unanchored = false })
		s.pays(s.open(s.TempDir()), order(3))
		must.Get(s.wallet().Pay(s.within(3*time.Second), Order{To: payee, Amount: 7}, Final))
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.pendingIs(s.wallet())
		s.hasPaid(1, 2, 3, 7)
	})
}

func TestAnOrderHasOneOutcome(t *testing.T) {
	tell(t, "for twenty workers with no book", func(s story) {
		order := s.dated(1)
		var workers sync.WaitGroup
		for range 20 {
			workers.Go(func() { s.pays(s.bookless(), order) })
		}
		workers.Wait()
		if s.hasPaid(1); len(s.posted) != 1 {
			s.Errorf("they signed %d payments", len(s.posted))
		}
	})
	bothKinds(t, "and other terms are refused by name", func(s story, order func(uint64) Order) {
		s.pays(s.wallet(), order(1))
		other, laptop := order(1), s.open(s.TempDir())
		other.Amount = 2
		for _, w := range []*Wallet{s.wallet(), laptop, s.bookless()} {
			s.fails(w, other, ErrKeyReused)
		}
		s.pays(laptop, order(1))
		s.hasPaid(1)
	})
	bothKinds(t, "whose terms no node shows", func(s story, order func(uint64) Order) {
		s.losesOrder(order(1))
		other := order(1)
		other.Amount = 2
		s.pays(s.bookless(), other)
		s.prune()
		if outcome := s.fails(s.wallet(), order(1), ErrNeedsArchive); outcome.State != Unverified || outcome.Receipt.Status != "" {
			s.Errorf("got %+v", outcome)
		}
		s.pays(s.wallet(), order(3))
		s.fails(s.archived(), order(1), ErrKeyReused)
		s.hasPaid(2, 3)
	})
	bothKinds(t, "if it overdraws", func(s story, order func(uint64) Order) {
		for _, w := range []*Wallet{s.wallet(), s.wallet(), s.bookless()} {
			if o := s.fails(w, order(1<<40), nil); o.State != Dropped || o.Receipt.Reason != chain.ReasonInsufficientFunds {
				s.Errorf("got %+v", o)
			}
		}
	})
	tell(t, "and one book keeps one date for its ID", func(s story) {
		s.pays(s.wallet(), s.dated(1))
		s.fails(s.wallet(), s.dated(1), ErrKeyReused)
		s.fails(s.wallet(), invoice(1), ErrKeyReused)
	})
	tell(t, "by the ID that was made up for it, with no book", func(s story) {
		w, order := s.bookless(), Order{To: payee, Amount: 1}
		w.Placing = func(key string) {
			if order.Key = key; len(s.posted) > 0 {
				s.Error("it was told too late")
			}
		}
		s.unheard(func() { s.fails(w, order, context.DeadlineExceeded) })
		s.pays(s.bookless(), order)
		s.hasPaid(1)
	})
	tell(t, "but equal calls with no ID are two", func(s story) {
		s.pays(s.bookless(), Order{To: payee, Amount: 1})
		s.pays(s.bookless(), Order{To: payee, Amount: 1})
		s.hasPaid(1, 1)
	})
	tell(t, "and a caller's ID may start as the wallet's do", func(s story) {
		order := Order{Key: "auto-loan-2027-01", To: payee, Amount: 1}
		s.pays(s.wallet(), order)
		s.pays(s.bookless(), order)
		s.fails(s.wallet(), Order{Key: "auto-aaaaaaaaaaaaaaaa", To: payee, Amount: 1}, ErrNoOrder)
		s.hasPaid(1)
	})
}

func TestAnOrderIsSignedAgainOnlyOnAProof(t *testing.T) {
	bothKinds(t, "after it has expired", func(s story, order func(uint64) Order) {
		s.losesOrder(order(1))
		s.passes(25 * time.Minute)
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.pendingIs(s.wallet(), Lapsed)
		s.hasPaid()
		s.pays(s.wallet(), order(1))
		s.hasPaid(1)
	})
	bothKinds(t, "and not while its block may be carried", func(s story, order func(uint64) Order) {
		time.Sleep(2 * time.Second)
		s.with(func() { s.unanchored = true })
		s.commits(s.wallet(), order(1))
		s.passes(25 * time.Minute)
		s.with(func() { s.reset(true); s.stalled = true })
		s.fails(s.bookless(), order(1), context.DeadlineExceeded)
		s.with(func() { s.stalled, s.unanchored = false, false })
		if s.pays(s.bookless(), order(1)); len(s.posted) != 1 {
			s.Errorf("it signed %d payments", len(s.posted))
		}
	})
	tiny := usualWorld()
	tiny.orderTable = 16
	tellIn(t, "when the floor has passed it", tiny, func(s story) {
		paid, lost := s.dated(1), s.dated(2)
		s.pays(s.bookless(), paid)
		s.losesOrder(lost)
		for range 3 {
			s.with(func() { s.crowd(20) })
			time.Sleep(2 * time.Second)
		}
		s.pays(s.bookless(), paid)
		s.pays(s.bookless(), lost)
		s.hasPaid(1, 2)
	})
}

func TestAWalletThatPaysOnceAWeekNeedsNoArchive(t *testing.T) {
	tell(t, "though it waits only for committed, and also cancels and runs payrolls", func(s story) {
		s.with(func() { s.paidByNonce("before", payee, 100) })
		time.Sleep(2 * time.Second)
		for n := range uint64(3) {
			s.commits(s.wallet(), invoice(4*n+1))
			s.commits(s.wallet(), Order{To: payee, Amount: 4*n + 2})
			must.Get(s.wallet().CancelOrder(s.soon(), invoice(50+n)))
			must.Get(s.wallet().PayMany(s.soon(), payrollOf(invoice(n).Key, 4*n+3, 4*n+4), Committed))
			s.passes(week)
			s.prune()
		}
		s.pays(s.wallet(), invoice(1))
		s.pays(s.wallet(), invoice(13))
		s.hasPaid(append(upTo(13), 100)...)
	})
	tell(t, "though a reset came after its block was anchored", func(s story) {
		s.commits(s.wallet(), invoice(1))
		s.passes(week)
		s.with(func() { s.reset(true) })
		s.prune()
		s.pays(s.wallet(), invoice(2))
		s.pendingIs(s.wallet())
	})
	tell(t, "though the ledger still has the record of an order whose block is pruned, from before a reset", func(s story) {
		s.commits(s.wallet(), invoice(1))
		s.passes(time.Minute)
		s.with(func() { s.reset(true) })
		s.passes(time.Minute)
		s.prune()
		s.pays(s.wallet(), invoice(1))
		s.pendingIs(s.wallet())
		s.hasPaid(1)
	})
	tell(t, "unless it was killed while an order paid, and then it can waive", func(s story) {
		s.losesOrder(invoice(1))
		s.lets(1)
		s.passes(week)
		s.prune()
		s.fails(s.wallet(), invoice(2), ErrNeedsArchive)
		s.with(func() { s.away = "archive" })
		if _, err := s.archived().WaiveUnseen(s.soon()); !errors.Is(err, nodes.ErrSilent) {
			s.Errorf("with the archive away, waiving gave %v", err)
		}
		s.with(func() { s.away = "" })
		if waived := must.Get(s.wallet().WaiveUnseen(s.soon())); waived != 1 {
			s.Errorf("it waived %d", waived)
		}
		s.pays(s.wallet(), invoice(2))
		s.fails(s.wallet(), invoice(1), ErrNeedsArchive)
		s.passes(week)
		s.prune()
		s.pays(s.wallet(), invoice(3))
		s.pays(s.archived(), invoice(1))
		s.hasPaid(1, 2, 3)
	})
}

func TestACancelIsAFactOfTheLedger(t *testing.T) {
	bothKinds(t, "that binds every device", func(s story, order func(uint64) Order) {
		s.losesOrder(order(1))
		if o := must.Get(s.bookless().CancelOrder(s.soon(), order(1))); o.State != Cancelled {
			s.Errorf("got %+v", o)
		}
		s.fails(s.wallet(), order(1), ErrCancelled)
		s.passes(week)
		s.fails(s.bookless(), order(1), ErrCancelled)
		s.hasPaid()
	})
	bothKinds(t, "and says so if it comes too late", func(s story, order func(uint64) Order) {
		s.losesOrder(order(1))
		s.lets(1)
		if o := must.Get(s.wallet().Cancel(s.soon(), order(1).Key)); o[0].State != Paid {
			s.Errorf("got %+v", o)
		}
	})
	tell(t, "which a repeat of the order finishes", func(s story) {
		s.losesOrder(invoice(1))
		s.with(func() { s.down = true })
		if o, err := s.wallet().Cancel(s.soon(), invoice(1).Key); err == nil || o[0].State != Cancelling {
			s.Errorf("got %+v, %v", o, err)
		}
		s.with(func() { s.down = false })
		s.fails(s.wallet(), invoice(1), ErrCancelled)
		s.hasPaid()
	})
	tell(t, "after a cancel with the wrong date", func(s story) {
		order := s.dated(1)
		s.unheard(func() { s.fails(s.bookless(), order, context.DeadlineExceeded) })
		must.Get(s.wallet().CancelOrder(s.soon(), Order{Key: order.Key}))
		must.Get(s.wallet().CancelOrder(s.soon(), Order{Key: order.Key, Placed: order.Placed}))
		s.hasPaid()
	})
	tell(t, "but a slip in an ID cancels nothing", func(s story) {
		s.losesOrder(invoice(1))
		if _, err := s.wallet().Cancel(s.soon(), invoice(1).Key, "typo"); !errors.Is(err, ErrNoOrder) {
			s.Errorf("got %v", err)
		}
		s.pendingIs(s.wallet(), Sent)
	})
}

func TestClocks(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"slow": 3 * time.Hour, "fast": -3 * time.Minute} {
		tell(t, "a wallet pays though its clock is "+name, func(s story) {
			s.with(func() { s.ahead = ahead })
			time.Sleep(max(-ahead, 2*time.Second)) // the chain's time never goes back
			s.pays(s.bookless(), Order{To: payee, Amount: 1})
			s.pays(s.bookless(), invoice(2))
			s.pays(s.bookless(), s.dated(3))
		})
	}
	tell(t, "no future date is signed", func(s story) {
		order := s.dated(1)
		order.Placed = order.Placed.Add(time.Minute)
		s.fails(s.bookless(), order, ErrFuture)
		order.Placed, order.Key = s.clock().Add(4*time.Second), "nearly now"
		w := s.bookless()
		w.Sending = func(p *chain.Payment) {
			if p.Since() > book.Seconds(s.clock()) || len(s.posted) > 0 {
				s.Error("it signed ahead")
			}
		}
		s.pays(w, order)
	})
}

// Each try has a new wallet, as each command does.
func TestShortCommandsGetThrough(t *testing.T) {
	pays := func(s story, order Order) {
		if o, err := s.wallet().Pay(s.within(2*time.Second), order, Committed); err != nil || !o.Receipt.Status.Paid() {
			s.Errorf("got %+v, %v", o, err)
		}
	}
	tell(t, "after an order that was lost", func(s story) {
		s.losesOrder(invoice(1))
		pays(s, invoice(2))
	})
	tell(t, "with the first node frozen", func(s story) {
		s.losesOrder(invoice(1))
		s.with(func() { s.slow = map[string]time.Duration{"a": time.Hour} })
		pays(s, invoice(1))
	})
	tell(t, "with a payroll to cancel over a slow link", func(s story) {
		s.loses(payrollOf("large", upTo(500)...))
		var err error
		for range 5 {
			w := s.wallet()
			w.client.nodes.HTTP.Transport = uplink{s.toyChain, 160}
			if _, err = w.CancelPayroll(s.within(4*time.Second), "large", time.Time{}); err == nil {
				break
			}
		}
		must.Pass(s, err)
		s.hasPaid()
	})
	tell(t, "with a payroll to pay over a slow link", func(s story) {
		for range 8 {
			w := s.wallet()
			w.client.nodes.HTTP.Transport = uplink{s.toyChain, 16_000}
			_, _ = w.PayMany(s.within(4*time.Second), payrollOf("large", upTo(700)...), Final)
			time.Sleep(2 * time.Second)
		}
		s.with(func() { s.posted = nil })
		s.hasPaid(upTo(700)...)
	})
}

func TestSingleOrders(t *testing.T) {
	tell(t, "a key with no account is refused, and nothing is signed", func(s story) {
		w := s.client().Wallet(keys.Generate())
		if _, err := w.Pay(s.soon(), invoice(1), Final); !nodes.HasCode(err, api.CodeUnknownSender) || s.posted != nil {
			s.Errorf("got %v", err)
		}
		s.pendingIs(w)
	})
	tell(t, "one with a date pays while nothing is anchored", func(s story) {
		s.with(func() { s.unanchored = true })
		s.passes(time.Hour)
		s.commits(s.bookless(), s.dated(1))
		s.fails(s.bookless(), invoice(2), context.DeadlineExceeded)
	})
	tell(t, "a signed one is sent by nobody but its caller", func(s story) {
		p := must.Get(s.wallet().Sign(s.soon(), invoice(1)))
		if again := must.Get(s.wallet().Sign(s.soon(), invoice(1))); *again != *p {
			s.Error("it was signed twice")
		}
		s.pays(s.wallet(), invoice(2))
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.hasPaid(2)
		if o := must.Get(s.wallet().Settle(s.soon(), p, Final)); o.State != Paid || o.Key != invoice(1).Key {
			s.Errorf("got %+v", o)
		}
	})
	tell(t, "one that was dropped elsewhere is signed as it entered", func(s story) {
		dropped := s.fails(s.bookless(), invoice(1<<40), nil)
		if p := must.Get(s.wallet().Sign(s.soon(), invoice(1<<40))); *p != *dropped.Payment {
			s.Errorf("got %+v", p)
		}
	})
	tell(t, "a look sends nothing", func(s story) {
		s.losesOrder(invoice(1))
		s.loses(payrollOf("a", 2))
		s.with(func() { s.posted = nil; clear(s.seen) })
		must.Pass(s, s.wallet().Refresh(s.soon()))
		must.Get(s.wallet().Preview(s.soon(), payrollOf("a", 2)))
		s.pays(s.wallet(), invoice(3))
		s.hasPaid(3)
	})
	tell(t, "a node that splits the table without end is left", func(s story) {
		s.with(func() { s.splitter, s.slow = "a", map[string]time.Duration{"a": 450 * time.Millisecond} })
		s.pays(s.bookless(), invoice(1))
	})
	tell(t, "a 429 is obeyed", func(s story) {
		s.with(func() { s.busyUntil = time.Now().Add(20 * time.Second) })
		if s.pays(s.bookless(), s.dated(1)); s.calls-1 > 10 { // one call looks for aliases
			s.Errorf("it made %d calls", s.calls)
		}
	})
	tell(t, "a book that is put back under an open wallet", func(s story) {
		w := s.wallet()
		s.pays(w, invoice(1))
		putBack := s.backsUp()
		s.pays(w, invoice(2))
		s.pays(w, invoice(3))
		putBack()
		s.pays(w, invoice(2))
		s.hasPaid(1, 2, 3)
	})
	tell(t, "a book that is put back between a proof and its use", func(s story) {
		w := s.wallet()
		s.pays(w, invoice(1))
		putBack := s.backsUp()
		s.pays(s.bookless(), invoice(2))
		seen := must.Get(w.keeper.CatchUp(s.soon(), w.client.nodes.URLs[0]))
		putBack()
		must.Pass(s, w.shelf.Use(s.soon(), func(b *book.Book) {
			if e := b.Settled(&book.Entry{Key: invoice(2).Key, State: Recorded}, seen); e.State != Unverified {
				s.Errorf("the order is %s", e.State)
			}
		}))
	})
	tell(t, "a book that is written afresh keeps all that it knew", func(s story) {
		w := s.wallet()
		s.with(func() { s.paidByNonce("before", payee, 9) })
		time.Sleep(2 * time.Second)
		s.pays(w, invoice(1))
		s.packs(w)
		if pages, _, err := sharedlog.New[book.Page](s.bookFile()).Read(); len(pages) != 1 {
			s.Errorf("the book has %d pages, %v", len(pages), err)
		}
		s.passes(week)
		s.prune()
		s.pays(s.wallet(), invoice(1))
		s.pays(s.wallet(), invoice(2))
		s.fails(s.wallet(), invoice(9), ErrHeld)
	})
}
