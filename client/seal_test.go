package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// meanwhile has something happen once a run has signed its first rows, and before they leave.
func meanwhile(f func()) func(*Payroll) {
	return func(p *Payroll) { p.Sending = func([]PayrollOutcome) error { f(); return nil } }
}

// oldTables answers the second call for a table of orders as the first was answered, whichever node is asked.
type oldTables struct {
	*toyChain
	answers *sync.Map
}

func (o oldTables) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := o.toyChain.RoundTrip(r)
	if err == nil && r.URL.Query().Has("first") {
		first, repeated := o.answers.LoadOrStore(r.URL.RawQuery, must.Get(io.ReadAll(response.Body)))
		if repeated {
			o.answers.Delete(r.URL.RawQuery)
		}
		response.Body = io.NopCloser(bytes.NewReader(first.([]byte)))
	}
	return response, err
}

func TestAChangedRowNeverPaysBesideTheFirst(t *testing.T) {
	first, changed := payrollOf("a", 3, 5), payrollOf("a", 3, 4)
	tell(t, "that another device has on its way", func(s story) {
		s.loses(first)
		s.runs(s.bookless(), changed, nil)
		s.hasPaid(3, 4)
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.runs(s.wallet(), first, ErrPayrollChanged)
		s.runs(s.wallet(), changed, nil)
		s.pendingIs(s.wallet())
		s.hasPaid(3, 4)
	})
	tell(t, "that arrives while the change is being sealed", func(s story) {
		s.losesElsewhere(first)
		time.AfterFunc(500*time.Millisecond, func() { s.with(s.replay) })
		s.runs(s.wallet(), changed.but(corrected), ErrOtherSheet)
		s.hasPaid(3, 5)
	})
	tell(t, "nor does a row that was taken out of a sheet whose other rows have paid", func(s story) {
		s.losesElsewhere(first)
		s.lets(3)
		s.runs(s.wallet(), payrollOf("a", 3), nil)
		s.hasPaid(3)
	})
	tell(t, "that is only committed", func(s story) {
		must.Get(s.bookless().PayMany(s.soon(), first.but(meanwhile(func() { s.with(func() { s.unanchored = true }) })), Committed))
		time.AfterFunc(10*time.Second, func() { s.with(func() { s.unanchored = false }) })
		if _, err := s.wallet().PayMany(s.soon(), changed, Committed); !errors.Is(err, ErrOtherSheet) {
			s.Errorf("it gave %v", err)
		}
		s.hasPaid(3, 5)
	})
	tell(t, "that pays in the place of a corrected row which a reset undid", func(s story) {
		must.Get(s.wallet().PayMany(s.soon(), payrollOf("a", 5).but(meanwhile(func() { s.with(func() { s.unanchored = true }) })), Committed))
		s.with(func() { s.reset(false); s.posted, s.unanchored = nil, false })
		s.losesUnsealed(s.bookless(), payrollOf("a", 6))
		time.AfterFunc(500*time.Millisecond, func() { s.with(s.replay) })
		s.runs(s.wallet(), payrollOf("a", 4).but(corrected), ErrOtherSheet)
		s.hasPaid(6)
	})
	tell(t, "that a running payroll has yet to sign, from the same book", func(s story) {
		rows := upTo(firstWindow + 10)
		other := payrollOf("a", append(slices.Clone(rows), 400)...)
		s.runs(s.wallet(), payrollOf("a", append(slices.Clone(rows), 500)...).but(meanwhile(func() { s.runs(s.wallet(), other, nil) })), ErrOtherSheet)
		s.runs(s.wallet(), other, nil)
		s.pendingIs(s.wallet())
		s.hasPaid(append(rows, 400)...)
	})
	tell(t, "that a node hides behind an old proof", func(s story) {
		w := s.bookless()
		w.client.nodes.HTTP.Transport = oldTables{s.toyChain, new(sync.Map)}
		placed := s.clock()
		dated := func(p *Payroll) { p.Placed = placed }
		must.Get(w.Preview(s.soon(), changed.but(dated)))
		s.runs(s.bookless(), first.but(dated), nil)
		s.runs(w, changed.but(dated), ErrPayrollChanged)
		s.hasPaid(3, 5)
	})
	tell(t, "that another device begins at the same moment", func(s story) {
		var runs sync.WaitGroup
		var errs [2]error
		for i, p := range []Payroll{changed, first} {
			runs.Go(func() { _, errs[i] = s.bookless().PayMany(s.soon(), p, Final) })
		}
		runs.Wait()
		winner := slices.Index(errs[:], nil)
		if winner < 0 || !errors.Is(errs[1-winner], ErrOtherSheet) {
			s.Fatalf("they gave %v", errs)
		}
		s.hasPaid(3, uint64(4+winner))
	})
}

func TestAChangeOfSheetKeepsEveryCancel(t *testing.T) {
	tell(t, "of a row", func(s story) {
		s.loses(payrollOf("a", 1, 2))
		s.cancelsRow("a", 1, Cancelled)
		s.runs(s.bookless(), payrollOf("a", 1, 3).but(skipping), nil)
		s.runs(s.bookless(), payrollOf("a", 1, 3), ErrCancelled)
		s.hasPaid(3)
	})
	tell(t, "of a row, from a book that knows only the old round", func(s story) {
		s.loses(payrollOf("a", 1, 2))
		s.losesElsewhere(payrollOf("a", 1, 3))
		s.cancelsRow("a", 1, Cancelled)
		s.hasPaid(3)
	})
	tell(t, "of the payroll, from a device that knows no round, while nothing becomes final", func(s story) {
		s.losesElsewhere(payrollOf("a", 1))
		s.losesElsewhere(payrollOf("a", 2))
		s.with(func() { s.unanchored = true })
		if _, err := s.bookless().CancelPayroll(s.soon(), "a", time.Time{}); err == nil {
			s.Error("the cancel succeeded")
		}
		s.hasPaid()
	})
	tell(t, "of the payroll, just after the change, while the anchor is down", func(s story) {
		s.losesElsewhere(payrollOf("a", 1))
		_, _ = s.bookless().PayMany(s.within(time.Minute), payrollOf("a", 2).but(meanwhile(func() {
			s.with(func() { s.unanchored, s.anchorDown = true, true })
			_, _ = s.bookless().CancelPayroll(s.soon(), "a", time.Time{})
		})), Final)
		s.hasPaid()
	})
	for _, after := range []time.Duration{0, 1, 2, 3, 4} {
		tell(t, "of the payroll, at any step of the change", func(s story) {
			s.loses(payrollOf("a", 1, 2))
			cancelled := make(chan bool)
			time.AfterFunc(after*time.Second, func() { s.cancels(s.wallet(), "a"); close(cancelled) })
			_, _ = s.bookless().PayMany(s.soon(), payrollOf("a", 1, 3).but(meanwhile(func() { <-cancelled })), Final)
			<-cancelled
			s.runs(s.bookless(), payrollOf("a", 1, 3), ErrCancelled)
			s.hasPaid()
		})
	}
}

func TestWhatASealCosts(t *testing.T) {
	charging := usualWorld()
	charging.genesis.Fee = 1
	tellIn(t, "one fee, and two for each change", charging, func(s story) {
		s.loses(payrollOf("a", 1, 2))
		s.losesElsewhere(payrollOf("a", 2, 1))
		s.prune()
		s.runs(s.wallet(), payrollOf("a", 1, 2), nil)
		s.hasEntered(chain.KindVoid, 1)
		s.hasEntered(chain.KindStop, 0)
		if fees := must.Get(s.wallet().Preview(s.soon(), payrollOf("a", 1, 2, 3))).Fees; fees.Uint64() != 3*s.genesis.Fee {
			s.Errorf("the preview has fees of %s", fees)
		}
		s.runs(s.wallet(), payrollOf("a", 1, 2, 3), nil)
		s.hasEntered(chain.KindVoid, 2)
		s.hasEntered(chain.KindStop, 1)
	})
	tell(t, "two more, if it is pruned and the book is lost", func(s story) {
		s.loses(payrollOf("a", 1, 2))
		s.prune()
		s.runs(s.bookless(), payrollOf("a", 1, 2), nil)
		s.hasPaid(1, 2)
		s.hasEntered(chain.KindStop, 1)
	})
	tellIn(t, "nothing more, if its rows have expired", charging, func(s story) {
		s.loses(payrollOf("a", 1))
		s.passes(time.Hour)
		if fees := must.Get(s.wallet().Preview(s.soon(), payrollOf("a", 1))).Fees; fees.Uint64() != s.genesis.Fee {
			s.Errorf("the preview has fees of %s", fees)
		}
		s.runs(s.wallet(), payrollOf("a", 1), nil)
		s.hasEntered(chain.KindVoid, 1)
		s.hasEntered(chain.KindOrder, 2)
		s.hasEntered(chain.KindStop, 0)
	})
	for spare, want := range []bool{false, true} {
		tellIn(t, "once, though it is not final when the run is repeated", charging, func(s story) {
			p := payrollOf("a", s.balance-2*s.genesis.Fee-10)
			s.with(func() { s.unanchored = true })
			_, _ = s.wallet().PayMany(s.soon(), p, Final)
			s.commits(s.bookless(), s.dated(11-s.genesis.Fee-uint64(spare)))
			if err := must.Get(s.wallet().Preview(s.soon(), p)).Err(); (err == nil) != want {
				s.Errorf("the repeat gave %v", err)
			}
		})
	}
	tell(t, "and no row leaves before it is final", func(s story) {
		s.with(func() { s.unanchored = true })
		if _, err := s.wallet().PayMany(s.soon(), payrollOf("a", 1), Committed); !errors.Is(err, context.DeadlineExceeded) {
			s.Errorf("it gave %v", err)
		}
		s.hasPaid()
	})
}

// A wallet from before seals signed the same rows and stops, and nothing else.
func TestAnUnsealedPayrollNeverPaysAgain(t *testing.T) {
	tell(t, "if it was finished", func(s story) {
		must.Pass(s, s.runsUnsealed(s.bookless(), payrollOf("a", 1)))
		s.runs(s.wallet(), payrollOf("a", 1), nil)
		s.runs(s.bookless(), payrollOf("a", 2), ErrPayrollChanged)
		s.hasPaid(1)
		s.hasEntered(chain.KindVoid, 0)
	})
	tell(t, "if it was begun", func(s story) {
		s.losesUnsealed(s.wallet(), payrollOf("a", 1, 2))
		s.lets(1)
		s.runs(s.wallet(), payrollOf("a", 1, 2, 3), nil)
		s.hasPaid(1, 2, 3)
	})
	tell(t, "if it was cancelled", func(s story) {
		must.Pass(s, s.runsUnsealed(s.bookless(), payrollOf("a", 1)))
		s.cancels(s.bookless(), "a")
		s.runs(s.wallet(), payrollOf("a", 1, 2), ErrCancelled)
		s.runs(s.wallet(), payrollOf("a", 1, 3).but(uncancelled), nil)
		s.runs(s.bookless(), payrollOf("a", 1, 2, 3), ErrCancelled)
		s.hasPaid(1, 3)
	})
}

func TestACommittedRowOfAnotherBookEndsAWaitForCommitted(t *testing.T) {
	p := payrollOf("a", 1, 2)
	repeats := func(s story) {
		outcomes, err := s.wallet().PayMany(s.soon(), p, Committed)
		if err != nil || slices.ContainsFunc(outcomes, PayrollOutcome.owed) {
			s.Errorf("it gave %+v, %v", outcomes, err)
		}
		s.with(func() { s.unanchored = false })
		s.runs(s.wallet(), p, nil)
		s.hasPaid(1, 2)
	}
	tell(t, "if that book has sealed it", func(s story) {
		must.Get(s.bookless().PayMany(s.soon(), p.but(meanwhile(func() {
			time.Sleep(3 * time.Second)
			s.with(func() { s.unanchored = true })
		})), Committed))
		repeats(s)
	})
	tell(t, "if it was signed before the seal", func(s story) {
		s.losesUnsealed(s.bookless(), p)
		var early []chain.Payment
		s.with(func() { early = slices.Clone(s.posted) })
		s.losesElsewhere(p)
		s.with(func() { s.unanchored, s.pool = true, early })
		time.Sleep(2 * time.Second)
		repeats(s)
	})
}

func TestASecondDevicePaysNothingAgainWhileAResetWaitsForItsCarry(t *testing.T) {
	tell(t, "by a row or by an order", func(s story) {
		laptop := s.bookless()
		must.Get(laptop.PayMany(s.soon(), payrollOf("a", 2).but(meanwhile(func() { s.with(func() { s.unanchored = true }) })), Committed))
		s.commits(laptop, invoice(3))
		s.with(func() { s.reset(true); s.stalled, s.unanchored = true, false })
		time.AfterFunc(3*time.Second, func() { s.with(func() { s.stalled = false }) })
		var runs sync.WaitGroup
		runs.Go(func() { s.runs(s.wallet(), payrollOf("a", 1, 2), nil) })
		runs.Go(func() { s.pays(s.wallet(), invoice(3)) })
		runs.Wait()
		s.hasPaid(1, 2, 3)
	})
}

func TestASkipCallsNoRowCancelledThatAnotherDeviceHasResumed(t *testing.T) {
	tell(t, "while it is on its way", func(s story) {
		p := payrollOf("a", 1)
		s.loses(p)
		s.cancels(s.wallet(), "a")
		s.losesElsewhere(p.but(uncancelled))
		s.runs(s.wallet(), p.but(func(p *Payroll) { p.IfCancelled = Skip }), ErrResumed)
		s.cancels(s.wallet(), "a")
		s.runs(s.wallet(), p.but(func(p *Payroll) { p.IfCancelled = Skip }), nil)
		s.hasPaid()
	})
}

func TestAnAnswerCoversOnlyTheRepeatsThatItsPreviewShowed(t *testing.T) {
	tell(t, "and not a payroll that is paid meanwhile", func(s story) {
		s.runs(s.wallet(), payrollOf("january", 5), nil)
		p, copied := payrollOf("february", 5), payrollOf("feb", 5)
		p.Shown = must.Get(s.wallet().Preview(s.soon(), p))
		p.IfRepeated, copied.IfRepeated = PayAnyway, PayAnyway
		s.runs(s.wallet(), copied, nil)
		s.runs(s.wallet(), p, ErrPayrollRepeated)
		s.hasPaid(5, 5)
		p.Shown = must.Get(s.wallet().Preview(s.soon(), p))
		s.runs(s.wallet(), p, nil)
	})
}

func TestAPaymentFromTheSameBookHidesNoneByAnotherDevice(t *testing.T) {
	tell(t, "between a payroll's looks", func(s story) {
		w := s.wallet()
		s.pays(s.bookless(), s.dated(5))
		account := must.Get(w.client.Account(s.soon(), w.payer))
		s.pays(w, s.dated(6))
		if alike := must.Get(w.paidAlike(s.soon(), new(payrollOf("a", 5)), account.Committed)); len(alike) != 1 {
			s.Errorf("it finds %d like payments", len(alike))
		}
	})
}
