package client

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/base/must"
)

func formerRow(name string, amount uint64) *book.Entry {
	return book.NewRow(name, 0, book.Terms{To: payee, Amount: amount}, 0)
}

func TestAResumeCancelsNoPayrollInAnotherSpelling(t *testing.T) {
	for _, former := range []string{decomposed, composed + " "} {
		tell(t, "after the cancel of one row", func(s story) {
			s.lostAsGiven(formerRow(former, 1))
			s.lostAsGiven(formerRow(former, 2))
			s.cancelsRow(former, 1, Cancelled)
			must.Get(s.wallet().Resume(s.soon(), Final))
			s.hasEntered(chain.KindStop, 0)
			s.pendingIs(s.wallet())
			s.hasPaid(2)
		})
		tell(t, "that another device has taken over", func(s story) {
			s.lostAsGiven(formerRow(former, 1))
			s.lets(1)
			s.losesElsewhere(payrollOf(former, 1, 2))
			must.Get(s.wallet().Resume(s.soon(), Final))
			s.pendingIs(s.wallet())
			s.runs(s.bookless(), payrollOf(former, 1, 2), nil)
			s.hasPaid(1, 2)
		})
	}
	tell(t, "whose stop another process learns after its look", func(s story) {
		w, row := s.wallet(), formerRow(decomposed, 1)
		s.lostAsGiven(row)
		_, seen, err := w.seeEveryName(s.soon(), decomposed, 0)
		must.Pass(s, err, w.shelf.Use(s.soon(), func(b *book.Book) { row = b.Latest(row) }))
		s.losesElsewhere(payrollOf(decomposed, 1))
		_, _, err = w.seeEveryName(s.soon(), decomposed, 0)
		must.Pass(s, err, w.stopFormer(s.soon(), []*book.Entry{row}, seen))
		s.runs(w, payrollOf(decomposed, 1), nil)
		s.hasPaid(1)
	})
	tell(t, "and sends no row that is cancelled under the plain name", func(s story) {
		laptop := s.open(s.TempDir())
		s.lostAsGiven(formerRow("a ", 1))
		s.lostAsGiven(formerRow("a ", 2))
		s.unheard(func() { _, _ = laptop.PayMany(s.soon(), payrollOf("a", 1, 2), Final) })
		must.Get(laptop.Cancel(s.soon(), formerRow("a", 1).Key))
		s.with(func() { s.posted = nil; clear(s.seen) })
		if _, err := s.wallet().Resume(s.soon(), Final); err == nil {
			s.Error("the resume hides that a row was not sent")
		}
		s.hasPaid(2)
	})
}

func TestASkipSeesThatTheLastReleasesCancelWasUndone(t *testing.T) {
	for _, former := range []string{decomposed, composed + " "} {
		tell(t, "while the rows are on their way", func(s story) {
			p := payrollOf(former, 1)
			s.cancelsAsGiven(former)
			s.runs(s.wallet(), p, ErrCancelled)
			must.Get(s.wallet().PayMany(s.soon(), p.but(skipping), Final))
			s.losesElsewhere(p.but(uncancelled))
			for _, w := range []*Wallet{s.wallet(), s.bookless()} {
				if _, err := w.PayMany(s.soon(), p.but(skipping), Final); !errors.Is(err, ErrResumed) {
					s.Errorf("a skip gave %v", err)
				}
			}
			s.passes(time.Hour)
			must.Get(s.bookless().PayMany(s.soon(), p.but(skipping), Final))
			s.hasPaid()
		})
	}
}

func TestTheLastReleasesCancelBindsRowsThatAreOnlyRecorded(t *testing.T) {
	for _, former := range []string{decomposed, composed + " "} {
		tell(t, "until the payer answers for it", func(s story) {
			p := payrollOf(former, 1)
			s.unheard(func() { _, _ = s.wallet().PayMany(s.soon(), p, Final) })
			s.with(func() { s.posted = nil; clear(s.seen) })
			s.cancelsAsGiven(former)
			s.runs(s.wallet(), p, ErrCancelled)
			s.hasPaid()
			s.unheard(func() { _, _ = s.wallet().PayMany(s.soon(), p.but(uncancelled), Final) })
			s.runs(s.wallet(), p, nil)
			s.hasPaid(1)
		})
	}
}

func TestARowKeepsItsPastUnderItsPlainName(t *testing.T) {
	tell(t, "so a later payment by hand is doubted", func(s story) {
		s.lostAsGiven(formerRow(decomposed, 1))
		s.lostAsGiven(formerRow(decomposed, 2))
		s.passes(time.Hour)
		s.pays(s.wallet(), invoice(1))
		s.cancelsRow(decomposed, 2, Cancelled)
		must.Pass(s, s.wallet().Refresh(s.soon()))
		s.runs(s.wallet(), payrollOf(decomposed, 1, 2).but(skipping), ErrPayrollRepeated)
		s.hasPaid(1)
	})
	tell(t, "so it is not called new", func(s story) {
		p := payrollOf(decomposed, 1, 2, 3)
		p.Source, p.IfCancelled = "a.csv", Skip
		for _, amount := range upTo(3) {
			s.lostAsGiven(formerRow(decomposed, amount))
		}
		s.lets(1)
		must.Pass(s, s.wallet().shelf.Use(s.soon(), func(b *book.Book) {
			b.Put(b.Latest(formerRow(decomposed, 2)).InState(Cancelled))
			noteSource(b, &p, p.Source)
		}))
		s.runs(s.wallet(), p, nil)
		s.hasPaid(1, 3)
	})
}
