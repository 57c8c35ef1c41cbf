package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/base/must"
)

func (p Payroll) but(change func(*Payroll)) Payroll {
	change(&p)
	return p
}

func uncancelled(p *Payroll) { p.IfCancelled = PayAnyway }
func corrected(p *Payroll)   { p.Corrected = true }
func repeating(p *Payroll)   { p.IfRepeated = PayAnyway }

func TestAPayrollPaysEachRowOnce(t *testing.T) {
	tell(t, "from several devices at once, in any order", func(s story) {
		var runs sync.WaitGroup
		for _, p := range []Payroll{payrollOf("a", 1, 1, 2, 3), payrollOf("a", 3, 1, 2, 1), payrollOf("a", 2, 3, 1, 1)} {
			runs.Go(func() { s.runs(s.bookless(), p, nil) })
		}
		runs.Wait()
		if outcomes := s.runs(s.wallet(), payrollOf("a", 1, 1, 2, 3, 4), nil); !outcomes[0].Earlier || outcomes[4].Earlier {
			s.Errorf("got %+v", outcomes)
		}
		s.hasPaid(1, 1, 2, 3, 4)
	})
	tell(t, "with few calls, though its proofs must be split", func(s story) {
		s.with(func() { s.mostRecords = 300 })
		if s.runs(s.wallet(), payrollOf("a", upTo(1000)...), nil); s.calls > 100 {
			s.Errorf("it made %d calls", s.calls)
		}
		s.losesBook()
		s.runs(s.wallet(), payrollOf("a", upTo(1000)...), nil)
		s.hasPaid(upTo(1000)...)
	})
	for name, after := range map[string]time.Duration{"at once": 0, "after the rest expired": time.Hour} {
		tell(t, "when half of it paid unseen, and was pruned, "+name, func(s story) {
			s.loses(payrollOf("a", 1, 2, 3, 4))
			s.lets(1, 2)
			s.passes(after)
			s.prune()
			s.runs(s.wallet(), payrollOf("a", 1, 2, 3, 4), nil)
			s.hasPaid(1, 2, 3, 4)
		})
	}
	tell(t, "and its own pruned rows stop no resume", func(s story) {
		s.loses(payrollOf("a", 1, 2, 3, 4))
		s.lets(1, 2)
		s.prune()
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.pendingIs(s.wallet())
		s.hasPaid(1, 2, 3, 4)
	})
	tell(t, "or names the archive that it needs", func(s story) {
		s.loses(payrollOf("a", 1, 2, 3, 4))
		s.lets(1, 2)
		s.passes(week)
		s.prune()
		s.runs(s.wallet(), payrollOf("a", 1, 2, 3, 4), ErrNeedsArchive)
		s.runs(s.archived(), payrollOf("a", 1, 2, 3, 4), nil)
		s.hasPaid(1, 2, 3, 4)
	})
	for name, ends := range map[string]func(story){
		"a run":    func(s story) { s.runs(s.archived(), payrollOf("a", 1, 2), nil); s.hasPaid(1, 2) },
		"a resume": func(s story) { must.Get(s.archived().Resume(s.soon(), Final)); s.pendingIs(s.wallet(), Lapsed) },
		"a cancel": func(s story) { s.cancels(s.archived(), "a"); s.pendingIs(s.wallet()) },
	} {
		tell(t, "even after a waiver, which an archive ends for "+name, func(s story) {
			s.loses(payrollOf("a", 1, 2))
			s.lets(1)
			s.passes(week)
			s.prune()
			must.Get(s.wallet().WaiveUnseen(s.soon()))
			s.runs(s.wallet(), payrollOf("a", 1, 2), ErrNeedsArchive)
			ends(s)
			s.passes(week)
			s.prune()
			s.pays(s.wallet(), invoice(3))
		})
	}
	tell(t, "with a date, and no history", func(s story) {
		s.pays(s.bookless(), invoice(9))
		s.passes(week)
		s.prune()
		p := payrollOf("a", 1, 2).but(func(p *Payroll) { p.Placed = s.clock() })
		s.runs(s.bookless(), p, nil)
		s.runs(s.wallet(), p, nil)
		s.runs(s.wallet(), payrollOf("a", 1, 2), ErrKeyReused)
		s.hasPaid(1, 2, 9)
	})
	tell(t, "and a row that overdrew is still owed", func(s story) {
		p := payrollOf("a", 1, 600_000)
		p.Sending = func([]PayrollOutcome) error {
			_, err := s.bookless().Pay(s.soon(), Order{To: neighbour.Public(), Amount: 500_000}, Final)
			return err
		}
		if outcomes := must.Get(s.wallet().PayMany(s.soon(), p, Final)); outcomes[1].State != Dropped {
			s.Fatalf("got %+v", outcomes[1])
		}
		s.isRefunded()
		p.Sending = nil
		s.runs(s.bookless(), p, nil)
		s.runs(s.wallet(), p, nil)
		s.hasPaid(1, 600_000)
	})
}

func TestOneStopEndsAPayroll(t *testing.T) {
	tell(t, "of any size, whatever nodes still hold", func(s story) {
		s.loses(payrollOf("a", upTo(300)...))
		s.lets(1, 2)
		rows := len(s.posted)
		if states := s.cancels(s.wallet(), "a"); !slices.Equal(states[:3], []State{Paid, Paid, Cancelled}) || len(s.posted) != rows+1 {
			s.Errorf("with %d payments, the rows are %v", len(s.posted)-rows, states)
		}
		s.pendingIs(s.wallet())
		s.hasPaid(1, 2)
	})
	tell(t, "for every device, until one is told to pay it after all", func(s story) {
		p := payrollOf("a", 1, 2, 3)
		s.loses(p)
		s.lets(1)
		s.cancels(s.bookless(), "a")
		s.runs(s.wallet(), p, ErrCancelled)
		s.passes(week)
		s.runs(s.bookless(), p, ErrCancelled)
		s.runs(s.bookless(), p.but(func(p *Payroll) { p.IfCancelled = Skip }), nil)
		s.hasPaid(1)
		s.runs(s.bookless(), p.but(uncancelled), nil)
		s.runs(s.wallet(), p.but(uncancelled), nil)
		s.hasPaid(1, 2, 3)
	})
	tell(t, "in the round that another device has begun", func(s story) {
		s.cancels(s.bookless(), "a")
		s.loses(payrollOf("a", 1, 2).but(uncancelled))
		s.cancels(s.bookless(), "a")
		s.hasPaid()
	})
	tell(t, "also if an earlier try of this cancel was lost", func(s story) {
		p := payrollOf("a", 1, 2)
		s.loses(p)
		s.unheard(func() { _, _ = s.wallet().CancelPayroll(s.within(2*time.Second), "a", time.Time{}) })
		s.cancels(s.bookless(), "a")
		s.losesElsewhere(p.but(uncancelled))
		s.cancels(s.wallet(), "a")
		s.hasPaid()
	})
	tell(t, "also if an earlier try's stop entered unseen, and another device then went on", func(s story) {
		p := payrollOf("a", 1, 2)
		s.loses(p)
		s.stopsUnseen("a")
		s.losesElsewhere(p.but(uncancelled))
		s.cancels(s.wallet(), "a")
		s.hasPaid()
	})
	tell(t, "also if the next try's stop entered unseen too", func(s story) {
		s.loses(payrollOf("a", 1, 2))
		s.stopsUnseen("a")
		s.stopsUnseen("a")
		s.losesElsewhere(payrollOf("a", 1, 2).but(uncancelled))
		s.cancels(s.wallet(), "a")
		s.hasPaid()
	})
	tell(t, "after a cancel with the wrong date", func(s story) {
		p := payrollOf("a", 1).but(func(p *Payroll) { p.Placed = s.clock() })
		s.losesElsewhere(p)
		s.cancels(s.wallet(), "a")
		must.Get(s.wallet().CancelPayroll(s.soon(), "a", p.Placed))
		s.hasPaid()
	})
	tell(t, "and rows that were added since do not pass for cancelled", func(s story) {
		s.loses(payrollOf("a", 1))
		s.cancels(s.wallet(), "a")
		s.runs(s.wallet(), payrollOf("a", 1, 2).but(func(p *Payroll) { p.IfCancelled = Skip }), ErrPayrollStopped)
		s.runs(s.wallet(), payrollOf("a", 2).but(uncancelled), nil)
		s.hasPaid(2)
	})
	tell(t, "while it runs, even if it was told to pay cancelled rows", func(s story) {
		p := payrollOf("a", 1, 2).but(uncancelled)
		p.Sending = func([]PayrollOutcome) error { s.cancels(s.bookless(), "a"); return nil }
		if outcomes := s.runs(s.wallet(), p, nil); outcomes[0].State != Cancelled {
			s.Errorf("got %+v", outcomes)
		}
		s.hasPaid()
	})
	tell(t, "and a run waits for one that is under way", func(s story) {
		s.loses(payrollOf("a", 1))
		s.unheard(func() { _, _ = s.wallet().CancelPayroll(s.within(time.Second), "a", time.Time{}) })
		s.runs(s.wallet(), payrollOf("a", 1).but(uncancelled), ErrStopping)
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.hasPaid()
	})
	tell(t, "but says nothing of a row that paid after the last proof of it", func(s story) {
		s.loses(payrollOf("a", 1))
		w := s.wallet()
		seen := must.Get(w.keeper.SeePayroll(s.soon(), w.client.nodes.URLs[0], "a", 0, 0))
		s.lets(1)
		s.cancels(s.bookless(), "a")
		stop := s.posted[len(s.posted)-1]
		must.Get(w.Settle(s.soon(), &stop, Final))
		must.Pass(s, w.shelf.Use(s.soon(), func(b *book.Book) {
			if row := b.Settled(b.Entries(func(*book.Entry) bool { return true })[0], seen); row.State != Sent {
				s.Errorf("the row is %s", row.State)
			}
		}))
	})
	tell(t, "and one row can be cancelled alone", func(s story) {
		s.loses(payrollOf("a", 1, 2))
		must.Get(s.wallet().Cancel(s.soon(), must.Get(s.wallet().Rows(s.soon(), "a"))[0].Key))
		s.runs(s.bookless(), payrollOf("a", 1, 2), ErrCancelled)
		s.hasPaid(2)
	})
}

// stopsUnseen is a cancel that is cut short, and whose stop then enters.
func (s story) stopsUnseen(name string) {
	s.unheard(func() { _, _ = s.wallet().CancelPayroll(s.soon(), name, time.Time{}) })
	s.with(func() { s.pool = slices.Clone(s.posted[len(s.posted)-1:]) })
	time.Sleep(5 * time.Second)
}

func (s story) refuses(p Payroll, cause string) {
	s.Helper()
	if _, err := s.wallet().PayMany(s.soon(), p, Final); err == nil || !strings.Contains(err.Error(), cause) {
		s.Errorf("the payroll gave %v, want %q", err, cause)
	}
}

func TestADoubtfulPayrollIsRefused(t *testing.T) {
	tell(t, "a name that is not UTF-8", func(s story) { s.refuses(payrollOf("L\xf6hne", 1), "not UTF-8") })
	tell(t, "equal rows, if only by having no reference", func(s story) {
		p := payrollOf("a", 1, 1).but(func(p *Payroll) { p.PayDuplicates = false })
		s.runs(s.wallet(), p, ErrDuplicates)
		p.Orders[0].Reference = 7
		s.runs(s.wallet(), p, ErrDuplicates)
		s.hasPaid()
	})
	tell(t, "an open order that takes the balance first", func(s story) {
		s.losesOrder(invoice(700_000))
		s.refuses(payrollOf("a", 200_000, 300_000), "open orders take first")
	})
	tell(t, "a row that has paid is changed or gone, with a book or without", func(s story) {
		s.runs(s.wallet(), payrollOf("a", 1, 2), nil)
		s.runs(s.wallet(), payrollOf("a", 1, 3), ErrPayrollChanged)
		s.runs(s.bookless(), payrollOf("a", 1, 3), ErrPayrollChanged)
		s.runs(s.bookless(), payrollOf("a", 1, 3).but(corrected), nil)
		s.hasPaid(1, 2, 3)
	})
	tell(t, "a row that may yet pay is gone, until it has expired", func(s story) {
		s.loses(payrollOf("a", 1, 2))
		s.runs(s.wallet(), payrollOf("a", 1, 3).but(corrected), ErrPayrollChanged)
		s.passes(time.Hour)
		s.runs(s.wallet(), payrollOf("a", 1, 3), nil)
		s.pendingIs(s.wallet())
		s.hasPaid(1, 3)
	})
	tell(t, "but not if the one of two equal rows that has paid stays", func(s story) {
		s.loses(payrollOf("a", 1, 1))
		s.with(func() { s.pool = s.posted[1:2:2] })
		s.passes(time.Hour)
		s.runs(s.bookless(), payrollOf("a", 1), nil)
		s.hasPaid(1)
	})
	tell(t, "rows that another payroll has, whatever else it is told", func(s story) {
		s.runs(s.wallet(), payrollOf("january", 1, 2), nil)
		copied := payrollOf("jan", 1, 2, 3)
		copied.Orders[0].Reference = 7
		s.refuses(copied, `2 of its 3 orders belong to another payroll, "january" (2)`)
		s.runs(s.wallet(), copied.but(func(p *Payroll) { p.IfRepeated = Skip }), ErrPayrollRepeated)
		s.runs(s.wallet(), payrollOf("february", 1, 2).but(repeating), nil)
		s.hasPaid(1, 1, 2, 2)
	})
	tell(t, "a slip in the name of one that repeats each month, and is unfinished", func(s story) {
		s.loses(payrollOf("2027-01", 1, 2).but(repeating))
		s.runs(s.wallet(), payrollOf("2027-1", 1, 2).but(repeating), ErrUnfinished)
	})
	tell(t, "a row that was paid by hand while its payroll was stopped", func(s story) {
		s.loses(payrollOf("a", 1, 2))
		s.passes(time.Hour)
		s.pays(s.wallet(), invoice(1))
		s.runs(s.wallet(), payrollOf("a", 1, 2), ErrPayrollRepeated)
		s.runs(s.wallet(), payrollOf("a", 2), nil)
		s.hasPaid(1, 2)
	})
	tell(t, "a wage that was paid by hand since last month, though the rows repeat each month", func(s story) {
		monthly := func(name string) Payroll { return payrollOf(name, 1, 2).but(repeating) }
		s.runs(s.wallet(), monthly("january"), nil)
		s.pays(s.wallet(), invoice(2))
		s.runs(s.wallet(), monthly("february"), ErrPaidByHand)
		s.runs(s.wallet(), monthly("february").but(func(p *Payroll) { p.Besides = []string{invoice(1).Key} }), ErrPaidByHand)
		s.hasPaid(1, 2, 2)
		s.runs(s.wallet(), monthly("february").but(func(p *Payroll) { p.Besides = []string{invoice(2).Key} }), nil)
		s.runs(s.wallet(), monthly("march"), nil)
		s.hasPaid(1, 1, 1, 2, 2, 2, 2)
	})
	tell(t, "a row that was paid by hand with no ID, however many orders ago", func(s story) {
		for i, w := range []*Wallet{s.wallet(), s.bookless()} {
			amount := uint64(i + 1)
			s.pays(w, Order{To: payee, Amount: amount})
			must.Pass(s, w.shelf.Use(s.soon(), func(b *book.Book) { b.Count += 1_000_000 }))
			s.packs(w)
			s.runs(w, payrollOf("a", amount), ErrPayrollRepeated)
		}
		s.hasPaid(1, 2)
	})
	tell(t, "a cancelled copy does not hide the paid payroll", func(s story) {
		s.runs(s.wallet(), payrollOf("a", 1), nil)
		s.loses(payrollOf("copy", 1).but(repeating))
		s.cancels(s.wallet(), "copy")
		s.runs(s.wallet(), payrollOf("third", 1), ErrPayrollRepeated)
	})
	file := func(source string, amounts ...uint64) Payroll {
		return payrollOf("payroll", amounts...).but(func(p *Payroll) { p.Source = source })
	}
	tell(t, "a file's name, once it is finished, has moved or has grown", func(s story) {
		s.loses(file("here", 1, 2))
		s.lets(1)
		s.runs(s.wallet(), file("there", 1, 2), ErrPayrollReused)
		s.runs(s.wallet(), file("here", 1, 2, 3), ErrPayrollReused)
		s.runs(s.wallet(), file("here", 1, 2), nil)
		s.runs(s.wallet(), file("here", 1, 2), ErrPayrollReused)
		s.runs(s.wallet(), file("here", 1, 2, 3).but(func(p *Payroll) { p.IfRepeated = Skip }), nil)
		s.hasPaid(1, 2, 3)
	})
	tell(t, "a file's name that paid last week, with no book", func(s story) {
		s.runs(s.bookless(), file("here", 1), nil)
		s.passes(week)
		s.runs(s.bookless(), file("here", 1), ErrPayrollReused)
	})
	tell(t, "and one whose outcomes can't be kept sends nothing", func(s story) {
		full := errors.New("the disk is full")
		s.runs(s.wallet(), payrollOf("a", 1).but(func(p *Payroll) { p.Sending = func([]PayrollOutcome) error { return full } }), full)
		over, cancel := context.WithCancel(s.soon())
		cancel()
		if _, err := s.wallet().PayMany(over, payrollOf("b", 2), Final); err == nil {
			s.Error("it ran without a context")
		}
		s.hasPaid()
	})
}
