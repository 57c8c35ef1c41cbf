package client

import (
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
