package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// paidRows returns those that an outcome calls paid.
func paidRows(p Payroll, o PayrollOutcome) (rows []tx.Transfer) {
	for i, paid := range o.Paid {
		if paid {
			rows = append(rows, p.Rows[i])
		}
	}
	return rows
}

// corrected raises the first row, which the last step pays.
func (p Payroll) corrected() Payroll {
	p.Rows = slices.Clone(p.Rows)
	p.Rows[0].Amount++
	return p
}

func TestAPayrollPaysEachRowOnce(t *testing.T) {
	p := wages("L\u00f6hne", 3500, 5)
	tell(t, "from several devices at once, in any sequence and spelling", func(w *world) {
		w.with(func() { w.mostAtOnce = 1 })
		backwards := Payroll{Name: " Lo\u0308hne", Rows: slices.Clone(p.Rows)}
		slices.Reverse(backwards.Rows)
		var devices sync.WaitGroup
		for i, node := range []string{"a", "b", "c"} {
			devices.Go(func() { w.runs(w.device(node), []Payroll{p, backwards}[i%2], nil) })
			time.Sleep(blockTime)
		}
		devices.Wait()
		if o := w.runs(w.device(), p, nil); !o.Earlier || o.Steps != 4 {
			w.Errorf("its repeat gives %t and %d steps", o.Earlier, o.Steps)
		}
		w.hasPaidRows(p.Rows)
	})
	tell(t, "when half of it paid a year ago, and is pruned", func(w *world) {
		w.begins(p, 2)
		w.passes(365 * day)
		w.with(w.prune)
		preview := must.Get(w.device().Preview(w.soon(), p))
		if preview.State != Open || preview.Owed != 5*1500 || preview.Needed() != 1500 || must.Get(w.account().Reserved()) != preview.Owed {
			w.Errorf("it is %s, owes %d and needs %d", preview.State, preview.Owed, preview.Needed())
		}
		var told []int
		p := p
		p.Progress = func(o PayrollOutcome) { told = append(told, len(paidRows(p, o))) }
		if w.runs(w.device(), p, nil); !slices.Equal(told, []int{2000}) {
			w.Errorf("its progress was %v", told)
		}
		w.hasPaidRows(p.Rows)
	})
	for name, then := range map[string]aftermath{"loses": lost, "carries": carried, "replays": replayed} {
		tell(t, "though a reset "+name+" some of its steps", func(w *world) {
			w.begins(p, 1)
			w.with(func() { w.unanchored = true })
			time.AfterFunc(time.Second, func() { w.with(func() { w.reset(then); w.unanchored = false }) })
			w.runs(w.device(), p, nil)
			w.hasPaidRows(p.Rows)
		})
	}
	tell(t, "with just the money that its preview names", func(w *world) {
		w.with(func() { w.happen(func(n *worldNode) { n.Amend(func(r *chain.LedgerRules) { r.OpeningFee = 10 }) }) })
		w.passes(0)
		stranger := keys.Generate().Public()
		p := wages("wages", 1500, 5)
		p.Rows = append(p.Rows, tx.Transfer{To: stranger, Amount: 1}, tx.Transfer{To: stranger, Amount: 2})
		preview := must.Get(w.device().Preview(w.soon(), p))
		w.pays(w.device(), Order{Key: newID(w.clock()), To: w.truth.Wallets[2].Public(), Amount: preview.Balance - preview.Needed() - 1})
		w.with(func() { w.unanchored = true })
		if o, err := w.device().PayPayroll(w.within(time.Second), p); !errors.Is(err, context.DeadlineExceeded) || o.State != Sent {
			w.Errorf("it is %s: %v", o.State, err)
		}
		time.AfterFunc(time.Second, func() { w.with(func() { w.unanchored = false }) })
		if w.runs(w.device(), p, nil); w.account().Account.Balance != 0 || preview.Unopened != 1 {
			w.Errorf("%d is left, and %d payees were new", w.account().Account.Balance, preview.Unopened)
		}
	})
	tell(t, "though another order takes the balance meanwhile", func(w *world) {
		w.begins(p, 1)
		w.pays(w.device(), Order{Key: newID(w.clock()), To: w.truth.Wallets[2].Public(), Amount: w.account().Account.Balance - 1})
		if o := w.runs(w.device(), p, ErrFunds); o.State != Open || len(paidRows(p, o)) != 1000 {
			w.Errorf("with no money for its fees it is %s, with %d rows", o.State, len(paidRows(p, o)))
		}
		w.pays(w.client().Wallet(w.truth.Wallets[2]), Order{Key: newID(w.clock()), To: payer.Public(), Amount: 2500})
		w.runs(w.device(), p, nil)
		w.hasPaidRows(p.Rows)
	})
	for name, rate := range map[string]int{"320 kbit": 40_000, "64 kbit": 8000} {
		tell(t, "over an uplink of "+name, func(w *world) {
			w.set(func(f *faults) { f.uplink = rate })
			w.runs(w.device(), p, nil)
			w.hasPaidRows(p.Rows)
		})
	}
	tell(t, "and obeys a 429", func(w *world) {
		var posts []time.Time
		w.set(func(f *faults) {
			f.deaf, f.lie = true, func(r *http.Request, answer *httptest.ResponseRecorder) {
				if r.Method == http.MethodPost {
					posts, answer.Code = append(posts, time.Now()), http.StatusTooManyRequests
					answer.Body.Reset()
					must.Do(json.NewEncoder(answer.Body).Encode(api.Failure{Error: &api.Error{Code: api.CodeOverloaded, RetryAfterMS: 4000}}))
				}
			}
		}, "a")
		if _, err := w.device("a").PayPayroll(w.within(10*time.Second), p); !errors.Is(err, context.DeadlineExceeded) || len(posts) != 3 {
			w.Errorf("it posted at %v, and ended with %v", posts, err)
		}
	})
}

func TestAPayrollHasOneSheet(t *testing.T) {
	p := wages("wages", 2500, 5)
	tell(t, "so another is refused once it has begun or ended", func(w *world) {
		w.begins(p, 1)
		for range 2 {
			for _, other := range []Payroll{p.corrected(), {Name: p.Name, Rows: p.Rows[1:]}, {Name: p.Name, Rows: p.Rows, Placed: w.clock()}} {
				if o := w.runs(w.device(), other, ErrKeyReused); o.Paid != nil {
					w.Errorf("%d of its rows are called paid", len(paidRows(other, o)))
				}
			}
			w.fails(w.device(), invoice(1).as(p.Name), ErrKeyReused)
			w.runs(w.device(), p, nil)
		}
		w.hasPaidRows(p.Rows)
	})
	tell(t, "though another is on its way", func(w *world) {
		w.begins(p, 0)
		w.runs(w.device(), p.corrected(), nil)
		w.hasPaidRows(p.corrected().Rows)
	})
	tell(t, "though another is only committed", func(w *world) {
		w.with(func() { w.unanchored = true })
		_, _ = w.device().PayPayroll(w.within(time.Second), p) // it is cut short
		time.AfterFunc(time.Second, func() { w.with(func() { w.reset(replayed); w.unanchored = false }) })
		w.runs(w.device(), p.corrected(), ErrKeyReused)
		w.hasPaidRows(p.Rows)
	})
}

func TestADoubtfulPayrollSignsNothing(t *testing.T) {
	tell(t, "and names the cause", func(w *world) {
		twice := payrollOf("twice", 1, 2, 1)
		w.runs(w.device(), twice, ErrDuplicates)
		w.runs(w.device(), payrollOf("large", 1, historytest.Balance-2), ErrFunds)
		for cause, p := range map[string]Payroll{
			"no rows":   {Name: "empty"},
			"printable": payrollOf("\xff", 1),
			"made up":   payrollOf(NewID(), 1),
			"row 1":     {Name: "lost", Rows: []tx.Transfer{{To: payee, Amount: 1}, {Amount: 2}}},
		} {
			if _, err := w.device().PayPayroll(w.soon(), p); err == nil || !strings.Contains(err.Error(), cause) {
				w.Errorf("got %v, want %q", err, cause)
			}
		}
		w.hasSent(0)
		twice.PayDuplicates = true
		w.runs(w.device(), twice, nil)
		w.hasPaid(1, 1, 2)
	})
}

func TestOneCancelEndsAPayroll(t *testing.T) {
	p := wages("wages", 3500, 5)
	for steps, want := range []State{Cancelled, Cancelled, Cancelled, Cancelled, Paid} {
		tell(t, "and says which rows have paid", func(w *world) {
			w.begins(p, steps)
			o, err := w.device().CancelPayroll(w.soon(), p)
			if err != nil || o.State != want || o.Steps != steps || must.Get(w.account().Reserved()) != 0 {
				w.Fatalf("it is %s after %d steps: %v", o.State, o.Steps, err)
			}
			if want == Cancelled && !slices.Equal(w.runs(w.device(), p, ErrCancelled).Paid, o.Paid) {
				w.Error("a later run calls other rows paid")
			}
			w.hasPaidRows(paidRows(p, o))
		})
	}
	tell(t, "though it was given as a dated order's, and the table has forgotten it", func(w *world) {
		p := payrollOf("wages", 5)
		p.Placed = w.clock()
		w.cancels(w.device(), Order{Key: p.Name, Placed: p.Placed}, Cancelled)
		w.crowd()
		if o := w.runs(w.device(), p, ErrCancelled); o.State != Cancelled {
			w.Errorf("it is %s", o.State)
		}
		w.with(w.prune)
		w.runs(w.device("a", "b"), p, ErrCancelled) // they keep the table's old spans
		for i, placed := range []time.Time{p.Placed.Add(-time.Second), w.clock().Add(day)} {
			w.runs(w.device("a", "archive"), Payroll{Name: fmt.Sprint("bonus ", i), Placed: placed, Rows: payrollOf("", 6).Rows}, nil)
		}
		w.hasPaid(6, 6)
	}, smallTable)
	tell(t, "while it runs, from a device that has no sheet", func(w *world) {
		w.with(func() { w.mostAtOnce = 1 })
		time.AfterFunc(blockTime/2, func() {
			w.set(func(f *faults) { f.deaf = true }, "a", "b")
			w.with(func() { w.waiting = w.waiting[:1] })
		})
		time.AfterFunc(time.Second, func() { must.Get(w.device("c").CancelPayroll(w.soon(), Payroll{Name: "wages "})) })
		o := w.runs(w.device("a", "b"), p, ErrCancelled)
		w.hasPaidRows(paidRows(p, o))
	})
}

func TestTheRestOfACorrectedPayrollPaysOnce(t *testing.T) {
	p := wages("wages", 3500, 5)
	rest := func(w *world, sheet Payroll, name string, rows int) Payroll {
		w.Helper()
		rest, err := w.device().Rest(w.soon(), sheet)
		if err != nil || rest.Name != name || len(rest.Rows) != rows {
			w.Fatalf("the rest is %q, with %d rows: %v", rest.Name, len(rest.Rows), err)
		}
		return rest
	}
	refuses := func(w *world, sheet Payroll, want error) {
		w.Helper()
		if _, err := w.device().Rest(w.soon(), sheet); !errors.Is(err, want) {
			w.Errorf("got %v, want %v", err, want)
		}
	}
	tell(t, "however often it is asked for", func(w *world) {
		w.begins(p, 2)
		for range 2 {
			w.runs(w.device(), rest(w, p.corrected(), "wages/rest", 1500), nil)
		}
		w.hasPaidRows(p.corrected().Rows)
	})
	tell(t, "though it is corrected again", func(w *world) {
		w.begins(p, 1)
		w.begins(rest(w, p.corrected(), "wages/rest", 2500), 1)
		again := p.corrected().corrected()
		refuses(w, again, ErrCorrected)
		again.Name = "wages/rest"
		w.runs(w.device(), rest(w, again, "wages/rest/rest", 1500), nil)
		refuses(w, p.corrected(), ErrCorrected)
		w.hasPaidRows(again.Rows)
		o := w.runs(w.device(), p, ErrCancelled)
		if !slices.Equal(paidRows(p, o), p.Rows[1:]) || !slices.Equal(o.Corrections, []string{"wages/rest", "wages/rest/rest"}) || !o.Correcting {
			w.Errorf("the first sheet is told of %d rows, the corrections %q, and %t", len(paidRows(p, o)), o.Corrections, o.Correcting)
		}
	})
	tell(t, "for a row that is added to one that has paid, beside its twin", func(w *world) {
		w.runs(w.device(), payrollOf("wages", 1, 2), nil)
		w.pays(w.device(), invoice(3))
		w.runs(w.device(), rest(w, payrollOf("wages", 1, 2, 2, 3), "wages/rest", 2), nil)
		w.hasPaid(1, 2, 2, 3, 3)
	})
	tell(t, "though the sheet has not changed", func(w *world) {
		w.begins(p, 1)
		unpaid := rest(w, p, "wages/rest", 2500)
		if !w.runs(w.device(), p, ErrCancelled).Correcting {
			w.Error("the first sheet is not told that its rows may still pay")
		}
		w.runs(w.device(), unpaid, nil)
		w.hasPaidRows(p.Rows)
	})
	for _, name := range []string{"wages", "wages/rest"} {
		tell(t, "and never after a cancel of "+name, func(w *world) {
			w.runs(w.device(), payrollOf("wages", 1), nil)
			w.begins(rest(w, payrollOf("wages", 1, 5), "wages/rest", 1), 0)
			must.Get(w.device().CancelPayroll(w.soon(), Payroll{Name: name}))
			w.runs(w.device(), rest(w, payrollOf("wages", 1, 5), "wages/rest", 1), ErrCancelled)
			refuses(w, payrollOf("wages/rest", 1, 5), ErrNoOrder)
			w.hasPaid(1)
		})
	}
	tell(t, "and no further after a cancel of the payroll that it corrects", func(w *world) {
		w.begins(p, 1)
		w.begins(rest(w, p.corrected(), "wages/rest", 2500), 1)
		o := must.Get(w.device().CancelPayroll(w.soon(), p))
		if len(paidRows(p, o)) != 2000 || o.Correcting || must.Get(w.account().Reserved()) != 0 {
			w.Errorf("%d rows are called paid, and correcting is %t", len(paidRows(p, o)), o.Correcting)
		}
		w.runs(w.device(), rest(w, Payroll{Name: "wages/rest", Rows: p.Rows}, "wages/rest/rest", 1500), ErrCancelled)
		w.hasPaidRows(paidRows(p, o))
	})
	tell(t, "though the last release has signed it past a cancelled name", func(w *world) {
		w.runs(w.device(), payrollOf("wages", 1), nil)
		must.Get(w.device().CancelPayroll(w.soon(), Payroll{Name: "wages/rest"}))
		w.begins(payrollOf("wages/rest/rest", 5), 0)
		for range 3 {
			must.Get(w.device().CancelPayroll(w.soon(), Payroll{Name: "wages"}))
		}
		if line := must.Get(w.device().Line(w.soon(), "wages")); len(line) != 4 {
			w.Errorf("the repeats have made a line of %d names", len(line))
		}
		w.hasPaid(1)
	})
	tell(t, "and not at all once a later sheet has left no row", func(w *world) {
		w.runs(w.device(), payrollOf("wages", 1), nil)
		w.begins(rest(w, payrollOf("wages", 1, 5), "wages/rest", 1), 0)
		rest(w, payrollOf("wages", 1), "wages/rest", 0)
		w.hasPaid(1)
	})
	tell(t, "and a sheet that lacks what a correction has paid is refused", func(w *world) {
		w.runs(w.device(), payrollOf("wages", 1), nil)
		w.runs(w.device(), rest(w, payrollOf("wages", 1, 5), "wages/rest", 1), nil)
		refuses(w, payrollOf("wages", 1), ErrCorrected)
	})
	tell(t, "but not if a paid row has changed", func(w *world) {
		w.runs(w.device(), p, nil)
		refuses(w, p.corrected(), ErrPayrollChanged)
	})
	tell(t, "nor under a name that has paid nothing", func(w *world) {
		refuses(w, p, ErrNoOrder)
		must.Get(w.device().CancelPayroll(w.soon(), p))
		refuses(w, p, ErrNoOrder)
	})
	tell(t, "nor while the paid rows are pruned or hidden", func(w *world) {
		w.begins(p, 2)
		w.with(w.prune)
		refuses(w, p.corrected(), ErrNeedsArchive)
		w.set(func(f *faults) {
			f.lie = func(_ *http.Request, answer *httptest.ResponseRecorder) {
				rewrite(answer, func(fields map[string]json.RawMessage) {
					if postings := []json.RawMessage{}; json.Unmarshal(fields["postings"], &postings) == nil {
						fields["postings"] = must.Get(json.Marshal(postings[:len(postings)-1]))
					}
				})
			}
		}, "archive")
		if _, err := w.device("archive").Rest(w.soon(), p.corrected()); !errors.Is(err, ErrNeedsArchive) {
			w.Errorf("got %v", err)
		}
		w.set(func(f *faults) { f.lie = nil })
		w.runs(w.device(), must.Get(w.device("a", "archive").Rest(w.soon(), p.corrected())), nil)
		w.hasPaidRows(p.corrected().Rows)
	})
}
