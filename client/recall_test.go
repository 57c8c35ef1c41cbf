package client

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func TestAnOrderThatAnotherBookHasPaidMeanwhileIsNotSentAgain(t *testing.T) {
	for name, sendsAgain := range map[string]func(story){
		"by its repeat":    func(s story) { s.fails(s.wallet(), invoice(2), ErrHeld) },
		"by a later order": func(s story) { s.pays(s.wallet(), "", 0) },
		"by a resume":      func(s story) { must.Get(s.wallet().Resume(s.soon(), Final)) },
	} {
		tell(t, name, func(s story) {
			s.losesOrder(invoice(1))
			s.losesOrder(invoice(2))
			s.commits(s.open(s.TempDir()), invoice(2))
			sendsAgain(s)
			s.fails(s.wallet(), invoice(2).skipped(""), nil)
			must.Pass(s, s.paidTwice(2))
		})
	}
	tell(t, "nor is a row, by a resume", func(s story) {
		s.loses(payrollOf("january", 1, 2))
		s.commits(s.open(s.TempDir()), invoice(2))
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.hasPaid(2)
	})
	tell(t, "and a cancel during its void still closes it", func(s story) {
		s.losesOrder(invoice(1))
		s.losesOrder(invoice(2))
		s.commits(s.open(s.TempDir()), invoice(2))
		s.losesOrder(invoice(2))
		must.Get(s.wallet().Cancel(s.soon(), invoice(2).Key))
		s.fails(s.wallet(), invoice(2), ErrCancelled)
	})
	tell(t, "unless it was signed in spite of that payment", func(s story) {
		s.commits(s.open(s.TempDir()), invoice(2))
		again := invoice(2)
		again.IfHeld = PayAnyway
		sent := s.losesOrder(again)
		if paid := s.fails(s.wallet(), invoice(2), nil).Payment; !same(paid, sent) {
			s.Errorf("it paid with %+v", paid)
		}
	})
}

func TestARepeatThatBeginsOfflineComparesOnceItIsBack(t *testing.T) {
	for away := 8 * time.Second; away <= 12*time.Second; away += time.Second / 2 {
		tell(t, away.String(), func(s story) {
			s.losesOrder(invoice(1))
			s.losesOrder(invoice(2))
			s.commits(s.open(s.TempDir()), invoice(2))
			s.with(func() { s.down = true })
			s.after(away, func() { s.down = false })
			if _, err := s.wallet().Pay(s.within(time.Minute), invoice(2), Final); !errors.Is(err, ErrHeld) {
				s.Errorf("got %v", err)
			}
			must.Pass(s, s.paidTwice(2))
		})
	}
}

func TestARepeatAtALoneNodeComparesWithIt(t *testing.T) {
	for name, meanwhile := range map[string]func(story){
		"the other book's payment is committed": func(s story) {
			s.with(func() { s.unanchored = true })
			s.commits(s.open(s.TempDir()), invoice(2))
		},
		"it is final": func(s story) { s.fails(s.open(s.TempDir()), invoice(2), nil) },
		"a reset is about to carry it": func(s story) {
			s.with(func() { s.unanchored = true })
			s.commits(s.open(s.TempDir()), invoice(2))
			s.with(func() { s.reset(true); s.stalled = true })
			s.after(15*time.Second, func() { s.stalled = false })
		},
	} {
		tell(t, name, func(s story) {
			s.losesOrder(invoice(1))
			s.losesOrder(invoice(2))
			meanwhile(s)
			s.with(func() { s.slow = map[string]time.Duration{"b": time.Hour, "c": time.Hour} })
			s.fails(s.wallet(), invoice(2), context.DeadlineExceeded)
			s.with(func() { s.slow, s.unanchored = nil, false })
			s.fails(s.wallet(), invoice(2).skipped(""), nil)
			s.hasPaid(2)
		})
	}
	tell(t, "but not what is committed on its fork", func(s story) {
		s.with(func() { s.unanchored = true })
		s.commits(s.wallet(), invoice(1))
		s.with(func() { s.slow = map[string]time.Duration{"b": time.Hour, "c": time.Hour} })
		_, err := s.wallet().Pay(s.within(time.Second), invoice(1), Committed)
		must.Pass(s, err)
	})
	tell(t, "and sends what nobody has paid", func(s story) {
		s.losesOrder(invoice(1))
		s.with(func() { s.slow = map[string]time.Duration{"b": time.Hour, "c": time.Hour} })
		s.fails(s.wallet(), invoice(1), nil)
	})
}

func TestALaterOrderSendsNothingThatARepeatHasYetToCompare(t *testing.T) {
	tell(t, "during a reset", func(s story) {
		s.losesOrder(invoice(1))
		s.losesOrder(invoice(2))
		s.with(func() { s.unanchored = true })
		s.commits(s.open(s.TempDir()), invoice(2))
		s.with(func() { s.reset(true); s.stalled = true })
		w := s.wallet()
		var calls sync.WaitGroup
		for _, order := range []Order{invoice(1), invoice(2), {To: payee, Amount: 7}} {
			calls.Go(func() { _, _ = w.Pay(s.soon(), order, Final) }) // none can end
		}
		calls.Wait()
		s.with(func() { s.stalled, s.unanchored = false, false })
		must.Pass(s, s.paidTwice(2))
	})
}

func TestNoPaymentIsSentAgainUncompared(t *testing.T) {
	tell(t, "the other book's payment is pruned", func(s story) {
		s.losesOrder(invoice(1))
		s.losesOrder(invoice(2))
		s.fails(s.open(s.TempDir()), invoice(2), nil)
		s.prune()
		s.fails(s.wallet(), invoice(2), ErrHeld)
		s.hasPaid(2)
	})
	tell(t, "so is that for a row", func(s story) {
		s.loses(payrollOf("january", 1, 2))
		s.fails(s.open(s.TempDir()), invoice(2), nil)
		s.prune()
		_, err := s.wallet().PayMany(s.soon(), payrollOf("january", 1, 2), Final)
		if s.hasPaid(2); !errors.Is(err, ErrNotAccepted) {
			s.Errorf("got %v", err)
		}
	})
	tell(t, "its own was committed, and then revoked", func(s story) {
		s.with(func() { s.unanchored = true })
		s.commits(s.wallet(), invoice(1))
		s.commits(s.wallet(), invoice(2))
		s.with(func() { s.reset(false); clear(s.pool); s.unanchored = false })
		s.fails(s.open(s.TempDir()), invoice(2), nil)
		s.fails(s.wallet(), invoice(2), ErrHeld)
		s.hasPaid(2)
	})
	tell(t, "and a node of the old fork never had its block", func(s story) {
		s.with(func() { s.unanchored = true; s.strand("c") })
		s.commits(s.open(s.dir, "a", "b"), invoice(1))
		s.commits(s.open(s.dir, "a", "b"), invoice(2))
		s.with(func() { s.reset(false); clear(s.pool); s.unanchored = false })
		s.fails(s.open(s.TempDir(), "a", "b"), invoice(2), nil)
		_, _ = s.open(s.dir, "c", "a", "b").Pay(s.soon(), invoice(2), Final) // only its posts matter
		for _, p := range s.stranded["c"].posted {
			if !p.IsVoid() {
				s.Errorf("that node got %d", p.Amount)
			}
		}
	})
	tell(t, "so was a row", func(s story) {
		s.with(func() { s.unanchored = true })
		must.Get(s.wallet().PayMany(s.soon(), payrollOf("january", 1, 2), Committed))
		s.with(func() { s.reset(false); clear(s.pool); s.unanchored = false })
		s.fails(s.open(s.TempDir()), invoice(2), nil)
		s.runs(payrollOf("january", 1, 2), ErrHeld)
		s.hasPaid(2)
	})
	tell(t, "it goes with another payroll", func(s story) {
		s.stopsTogether(payrollOf("staff", 1, 2), payrollOf("vendors", 3))
		s.runs(payrollOf("staff", 1, 2), ErrUnfinished)
		s.fails(s.open(s.TempDir()), invoice(2), nil)
		must.Get(s.wallet().PayMany(s.soon(), payrollOf("vendors", 3), Final))
		s.hasPaid(2, 3)
	})
}

func TestTheBookForgetsAForkThatARestoreLost(t *testing.T) {
	tell(t, "and calls nothing reverted for it", func(s story) {
		s.with(func() { s.unanchored = true })
		w := s.wallet()
		must.Pass(s, w.shelf.use(s.soon(), func(b *book) { b.write(page{Fork: new(chain.Fork(1))}) }))
		s.commits(w, invoice(1))
		must.Pass(s, w.Refresh(s.soon()))
		if got := must.Get(s.wallet().Pending(s.soon()))[0].Receipt.Status; !got.Paid() {
			s.Errorf("the order is %s", got)
		}
	})
}

func TestANodeThatIsLeftBehindKeepsNoGapOpen(t *testing.T) {
	tell(t, "with a lost book's payment", func(s story) {
		first, second := s.losesOrder(invoice(1)), s.losesOrder(invoice(2))
		s.losesBook()
		s.with(func() { s.strand("c"); s.stranded["c"].pool[0], s.pool[1] = *first, *second })
		time.Sleep(3 * time.Second)
		s.fails(s.wallet(), invoice(2).skipped(""), nil)
		s.hasPaid(2)
	})
}

func TestABalanceCheckCountsAnotherBooksWaitingPayments(t *testing.T) {
	tell(t, "in a halt", func(s story) {
		s.with(func() { s.stalled = true })
		s.timesOut(invoice(600))
		s.losesBook()
		if err := must.Get(s.wallet().Preview(s.soon(), payrollOf("january", 300, 200))).Err(); err == nil || !strings.Contains(err.Error(), "has 1000") {
			s.Errorf("got %v", err)
		}
	})
}
