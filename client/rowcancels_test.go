package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/base/must"
)

func TestPayingCancelledRowsUndoesNoLaterCancel(t *testing.T) {
	p := payrollOf("a", 1, 2)
	staysCancelled := func(s story, w *Wallet, p Payroll) {
		if outcomes := must.Get(w.PayMany(s.soon(), p, Final)); outcomes[0].State != Cancelled || outcomes[1].State != Cancelled {
			s.Errorf("the rows are %s and %s", outcomes[0].State, outcomes[1].State)
		}
	}
	tell(t, "than the preview that was answered", func(s story) {
		s.loses(p)
		s.cancelsRow("a", 1, Cancelled)
		answered := p.but(uncancelled)
		answered.Answering = must.Get(s.wallet().Preview(s.soon(), p))
		s.cancels(s.bookless(), "a")
		staysCancelled(s, s.wallet(), answered)
		s.hasPaid()
		s.runs(s.wallet(), p.but(uncancelled), nil)
	})
	tell(t, "even in the preview's own second", func(s story) {
		s.loses(p)
		s.with(func() { s.stalled = true; s.anchorAll() })
		answered := p.but(uncancelled)
		answered.Answering = must.Get(s.wallet().Preview(s.soon(), p))
		s.with(func() {
			at := s.head().batch.Time
			stop := book.Series(s.payer.Public(), "a", 0, 0).Stop(at.Seconds())
			stop.Sign(s.id, s.payer)
			s.commit(at, []chain.Payment{stop})
			s.anchorAll()
		})
		later := p.but(uncancelled)
		later.Answering = must.Get(s.bookless().Preview(s.soon(), p))
		s.with(func() { s.stalled = false })
		time.Sleep(3 * time.Second)
		staysCancelled(s, s.wallet(), answered)
		s.runs(s.bookless(), later, nil)
	})
	tell(t, "than the start of a run whose nodes are slow", func(s story) {
		s.loses(p)
		s.with(func() { s.away = "a" })
		time.AfterFunc(3*time.Second, func() {
			s.cancels(s.open("", "b"), "a")
			s.with(func() { s.away = "" })
		})
		staysCancelled(s, s.open(s.dir, "a"), p.but(uncancelled))
		s.hasPaid()
	})
}

func TestARowThatHadATwinPaysOnce(t *testing.T) {
	tell(t, "if the first was cancelled", func(s story) {
		s.loses(payrollOf("a", 1, 1))
		s.cancelsRow("a", 1, Cancelled)
		s.loses(payrollOf("a", 1).but(uncancelled))
		s.runs(s.bookless(), payrollOf("a", 1).but(uncancelled), nil)
		s.hasPaid(1)
	})
	tell(t, "if the second has paid", func(s story) {
		s.loses(payrollOf("a", 1, 1))
		s.cancelsRow("a", 1, Cancelled)
		s.runs(s.wallet(), payrollOf("a", 1), nil)
		s.runs(s.bookless(), payrollOf("a", 1), nil)
		s.hasPaid(1)
	})
}

func TestACancelledRowDoesNotPayAsItsTwin(t *testing.T) {
	staysCancelled := func(s story, p Payroll, wallets ...*Wallet) {
		for _, w := range wallets {
			if outcomes := must.Get(w.PayMany(s.soon(), p.but(skipping), Final)); outcomes[0].State != Cancelled {
				s.Errorf("the row is %s", outcomes[0].State)
			}
		}
	}
	one := payrollOf("a", 400_000)
	dropsBoth := func(s story) {
		s.loses(payrollOf("a", 400_000, 400_000))
		s.pays(s.bookless(), s.dated(900_000))
		s.lets(400_000)
		must.Pass(s, s.wallet().Refresh(s.soon()))
		s.isRefunded()
	}
	tell(t, "that no run has had", func(s story) {
		s.loses(payrollOf("a", 1))
		s.cancelsRow("a", 1, Cancelled)
		for _, w := range []*Wallet{s.wallet(), s.bookless()} {
			s.runs(w, payrollOf("a", 1, 1).but(func(p *Payroll) { p.PayDuplicates, p.IfCancelled = false, Skip }), ErrDuplicates)
		}
		s.hasPaid()
	})
	tell(t, "that was dropped and taken out", func(s story) {
		dropsBoth(s)
		s.loses(one)
		s.cancelsRow("a", 400_000, Cancelled)
		staysCancelled(s, one, s.wallet(), s.bookless())
		s.hasPaid(900_000)
	})
	tell(t, "though no seal shows that", func(s story) {
		dropsBoth(s)
		s.unheard(func() { _, _ = s.wallet().PayMany(s.soon(), one, Final) })
		s.cancelsRow("a", 400_000, Cancelled)
		staysCancelled(s, one, s.wallet())
		s.hasPaid(900_000)
	})
	tell(t, "that was dropped, though the cancelled row is the second", func(s story) {
		s.loses(payrollOf("a", 400_000, 400_000))
		s.pays(s.bookless(), s.dated(900_000))
		s.with(func() {
			s.pool = []chain.Payment{s.posted[slices.IndexFunc(s.posted, func(p chain.Payment) bool { return p.Amount == 400_000 })]}
		})
		time.Sleep(3 * time.Second)
		s.isRefunded()
		s.loses(one)
		must.Get(s.wallet().Cancel(s.soon(), book.NewRow("a", 0, one.Orders[0].terms(), 1).Key))
		staysCancelled(s, one, s.bookless())
		s.hasPaid(900_000)
	})
	tell(t, "that another device has only recorded", func(s story) {
		laptop := s.open(s.TempDir())
		s.unheard(func() { _, _ = laptop.PayMany(s.soon(), payrollOf("a", 1, 1), Final) })
		s.with(func() { s.posted = nil; clear(s.seen) })
		s.loses(payrollOf("a", 1))
		s.cancelsRow("a", 1, Cancelled)
		staysCancelled(s, payrollOf("a", 1, 2), laptop)
		s.hasPaid(2)
	})
	tell(t, "that another device has taken out", func(s story) {
		office := s.open(s.TempDir())
		s.losesRows(office, payrollOf("a", 400_000, 400_000))
		s.loses(one)
		s.cancelsRow("a", 400_000, Cancelled)
		staysCancelled(s, one, office)
		s.hasPaid()
	})
}

func TestASkipSeesThatARowsCancelWasUndone(t *testing.T) {
	for _, name := range []string{"a", "a "} {
		tell(t, "while it is on its way", func(s story) {
			p := payrollOf(name, 1, 2)
			s.loses(p)
			for range 2 {
				s.cancelsRow("a", 1, Cancelled)
				s.passes(time.Minute)
				s.runs(s.bookless(), p.but(skipping), nil)
				s.losesElsewhere(p.but(uncancelled))
				s.runs(s.bookless(), p.but(skipping), ErrResumed)
				s.runs(s.wallet(), p.but(skipping), ErrResumed)
			}
			s.passes(time.Hour)
			s.runs(s.bookless(), p.but(skipping), nil)
			s.hasPaid(2)
		})
	}
}

func TestASkipWithAnotherSheet(t *testing.T) {
	tell(t, "reports a resumed row that wins its race with the stop", func(s story) {
		s.loses(payrollOf("a", 1))
		s.cancelsRow("a", 1, Cancelled)
		s.losesElsewhere(payrollOf("a", 1).but(uncancelled))
		s.with(func() { s.unanchored = true })
		s.lets(1)
		time.AfterFunc(5*time.Second, func() { s.with(func() { s.unanchored = false }) })
		if outcomes := s.runs(s.bookless(), payrollOf("a", 1, 2).but(skipping), nil); outcomes[0].State != Paid {
			s.Errorf("the row is %s", outcomes[0].State)
		}
		s.hasPaid(1, 2)
	})
	tell(t, "is refused if a resumed payroll has changed again", func(s story) {
		s.cancels(s.bookless(), "a")
		s.loses(payrollOf("a", 1).but(uncancelled))
		s.loses(payrollOf("a", 1, 2).but(uncancelled))
		s.runs(s.bookless(), payrollOf("a", 1, 2).but(skipping), ErrResumed)
	})
	tell(t, "can be repeated, though an earlier sheet has resumed a row", func(s story) {
		s.loses(payrollOf("a", 1, 2))
		s.cancelsRow("a", 1, Cancelled)
		s.cancelsRow("a", 2, Cancelled)
		s.runs(s.wallet(), payrollOf("a", 2).but(uncancelled), nil)
		s.loses(payrollOf("a", 1, 2, 3).but(skipping))
		s.runs(s.wallet(), payrollOf("a", 1, 2, 3).but(skipping), nil)
		s.hasPaid(2, 3)
	})
}

func TestADuplicateThatIsCancelledAfterItsSealLeavesTheOtherRow(t *testing.T) {
	tell(t, "however often the run is cut short", func(s story) {
		s.with(func() { s.unanchored = true })
		_, _ = s.wallet().PayMany(s.soon(), payrollOf("a", 1, 1), Final)
		s.with(func() { s.unanchored = false })
		s.cancelsRow("a", 1, Cancelled)
		s.unheard(func() { _, _ = s.wallet().PayMany(s.soon(), payrollOf("a", 1), Final) })
		s.runs(s.wallet(), payrollOf("a", 1), nil)
		s.hasPaid(1)
	})
}

func TestARowsUnfinishedCancelOutlastsItsOverdraft(t *testing.T) {
	tell(t, "though the row is looked up", func(s story) {
		p := payrollOf("a", 600_000)
		s.loses(p)
		s.with(func() { s.down = true })
		_, _ = s.wallet().Cancel(s.soon(), book.NewRow("a", 0, p.Orders[0].terms(), 0).Key)
		s.with(func() { s.down = false })
		s.pays(s.bookless(), s.dated(500_000))
		s.lets(600_000)
		must.Pass(s, s.wallet().Refresh(s.soon()))
		s.pendingIs(s.wallet(), Cancelling)
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.isRefunded()
		s.runs(s.bookless(), p, ErrCancelled)
		s.hasPaid(500_000)
	})
}

func TestAResumeSendsNoRowThatWasPaidByHandSince(t *testing.T) {
	tell(t, "and sends the others", func(s story) {
		s.loses(payrollOf("a", 1, 2))
		s.with(func() { s.posted = nil; clear(s.seen) })
		s.pays(s.wallet(), invoice(1))
		if _, err := s.wallet().Resume(s.soon(), Final); !errors.Is(err, ErrPaidByHand) {
			s.Errorf("the resume gave %v", err)
		}
		s.hasPaid(1, 2)
	})
}
