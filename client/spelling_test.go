package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

const composed, decomposed = "f\u00e9vrier", "fe\u0301vrier"

func (o Order) as(key string) Order {
	o.Key = key
	return o
}

// signsAsGiven signs an order as the last release did, with no look at its spelling. No node has the payment yet.
func (s story) signsAsGiven(e *book.Entry) {
	p := e.Unsigned(s.payer.Public(), book.Seconds(s.clock()))
	p.Sign(s.id, s.payer)
	s.with(func() { s.see(*p) })
}

func TestEverySpellingOfAnIDIsOneOrder(t *testing.T) {
	for _, pair := range [][2]string{{composed, decomposed}, {decomposed, composed}, {"a ", "a"}, {"a", "\ta\r"}} {
		bothKinds(t, "when it is paid", func(s story, order func(uint64) Order) {
			for _, key := range pair {
				s.pays(s.bookless(), order(1).as(key))
				s.runs(s.bookless(), payrollOf(key, 2).but(func(p *Payroll) { p.Placed = order(1).Placed }), nil)
			}
			s.hasPaid(1, 2)
		})
		bothKinds(t, "and a cancel binds them all", func(s story, order func(uint64) Order) {
			must.Get(s.bookless().CancelOrder(s.soon(), order(1).as(pair[0])))
			s.fails(s.bookless(), order(1).as(pair[1]), ErrCancelled)
			s.cancels(s.bookless(), pair[0])
			s.runs(s.bookless(), payrollOf(pair[1], 2), ErrCancelled)
		})
	}
	for _, pair := range [][2]string{{decomposed, composed}, {decomposed, decomposed}, {"a ", "a "}} {
		bothKinds(t, "and what the last release paid is found", func(s story, order func(uint64) Order) {
			old := order(1).as(pair[0])
			s.signsAsGiven(old.entry())
			s.signsAsGiven(book.NewRow(pair[0], old.date(), book.Terms{To: payee, Amount: 2}, 0))
			s.lets(1, 2)
			s.pays(s.bookless(), order(1).as(pair[1]))
			s.runs(s.bookless(), payrollOf(pair[1], 2).but(func(p *Payroll) { p.Placed = old.Placed }), nil)
			if o := must.Get(s.bookless().CancelOrder(s.soon(), order(1).as(pair[1]))); o.State != Paid {
				s.Errorf("a cancel says %s", o.State)
			}
			s.hasPaid(1, 2)
		})
	}
	bothKinds(t, "and what it has signed is cancelled", func(s story, order func(uint64) Order) {
		old := order(1).as("a ")
		s.signsAsGiven(old.entry())
		must.Get(s.bookless().CancelOrder(s.soon(), old))
		s.hasPaid()
	})
}

// lostAsGiven leaves the book with an order or row that the last release signed, and whose post was lost.
func (s story) lostAsGiven(e *book.Entry) {
	s.signsAsGiven(e)
	must.Pass(s, s.wallet().shelf.Use(s.soon(), func(b *book.Book) {
		b.Put(e.WithSigned(Sent, new(s.posted[len(s.posted)-1])))
		if e.Payroll != "" {
			b.Write(book.Page{Payrolls: map[string]book.PayrollNote{e.Payroll: {}}})
		}
	}))
}

func TestWhatTheLastReleaseLeftOpenUnderAnotherSpelling(t *testing.T) {
	order, row := invoice(1).as(decomposed), func() *book.Entry { return book.NewRow(decomposed, 0, book.Terms{To: payee, Amount: 2}, 0) }
	tell(t, "is not resumed once another device has paid it", func(s story) {
		s.lostAsGiven(order.entry())
		s.lostAsGiven(row())
		s.pays(s.bookless(), order)
		s.runs(s.bookless(), payrollOf(decomposed, 2), nil)
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.pendingIs(s.wallet())
		s.pays(s.wallet(), order)
		s.runs(s.wallet(), payrollOf(decomposed, 2), nil)
		s.hasPaid(1, 2)
	})
	tell(t, "nor called unpaid", func(s story) {
		s.lostAsGiven(order.entry())
		s.passes(time.Hour)
		s.pays(s.bookless(), order)
		must.Pass(s, s.wallet().Refresh(s.soon()))
		s.pendingIs(s.wallet())
	})
	tell(t, "is cancelled for upgraded devices too", func(s story) {
		s.lostAsGiven(order.entry())
		s.lostAsGiven(row())
		s.signsAsGiven(new(order.as(composed)).entry())
		s.signsAsGiven(book.NewRow(composed, 0, book.Terms{To: payee, Amount: 2}, 0))
		s.cancelEnds(order, Cancelled)
		s.cancels(s.wallet(), decomposed)
		s.hasPaid()
	})
	tell(t, "is cancelled as given, though the book has the plain spelling", func(s story) {
		s.lostAsGiven(new(order.as(composed)).entry())
		s.signsAsGiven(order.entry())
		s.cancelEnds(order, Cancelled)
		s.hasPaid()
	})
	tell(t, "is not repeated once another device has cancelled it", func(s story) {
		s.lostAsGiven(order.entry())
		must.Get(s.bookless().CancelOrder(s.soon(), order.as(composed)))
		s.fails(s.wallet(), order, ErrCancelled)
		s.pendingIs(s.wallet())
		s.hasPaid()
	})
	tell(t, "is stopped with no book", func(s story) {
		s.signsAsGiven(row())
		s.cancels(s.bookless(), decomposed)
		s.hasPaid()
	})
	tell(t, "is not hidden by a stop under the plain name", func(s story) {
		s.signsAsGiven(row())
		s.lets(2)
		must.Get(s.bookless().newStopping(composed, 0).run(s.soon()))
		s.runs(s.bookless(), payrollOf(decomposed, 2).but(uncancelled), nil)
		s.hasPaid(2)
	})
}

func TestAnOrderOfTheLastReleasePaysOnceUnderItsPlainSpelling(t *testing.T) {
	for _, given := range []string{decomposed, "a "} {
		bothKinds(t, "while another device's payments are on their way", func(s story, order func(uint64) Order) {
			old := order(1).as(given)
			s.signsAsGiven(old.entry())
			s.signsAsGiven(book.NewRow(given, old.date(), book.Terms{To: payee, Amount: 2}, 0))
			for _, w := range []*Wallet{s.wallet(), s.wallet(), s.bookless()} {
				s.pays(w, old)
				s.runs(w, payrollOf(given, 2).but(func(p *Payroll) { p.Placed = old.Placed }), nil)
				s.pendingIs(w)
			}
			s.cancelEnds(old, Paid)
			s.hasPaid(1, 2)
		})
		tell(t, "and stays pending if another device has only forwarded it", func(s story) {
			order := invoice(1).as(given)
			s.lostAsGiven(order.entry())
			must.Get(s.bookless().Sign(s.soon(), order))
			if outcomes := must.Get(s.wallet().Resume(s.soon(), Final)); len(outcomes) != 1 || outcomes[0].State != Lapsed {
				s.Errorf("the resume gave %+v", outcomes)
			}
			s.lostAsGiven(book.NewRow(given, 0, book.Terms{To: payee, Amount: 2}, 0))
			s.losesRows(s.bookless(), payrollOf(given, 2))
			must.Pass(s, s.wallet().Refresh(s.soon()))
			s.pendingIs(s.wallet(), Lapsed, Lapsed)
			s.pays(s.wallet(), order)
			s.runs(s.wallet(), payrollOf(given, 2), nil)
			s.hasPaid(1, 2)
		})
	}
	tell(t, "if the book has its padding", func(s story) {
		s.lostAsGiven(new(invoice(1).as("a ")).entry())
		s.lets(1)
		s.pays(s.wallet(), invoice(1).as("a"))
		s.hasPaid(1)
	})
}

func TestACancelEndsEverySpelling(t *testing.T) {
	tell(t, "or stays pending", func(s story) {
		order := invoice(1).as(decomposed)
		s.lostAsGiven(order.entry())
		s.signsAsGiven(new(order.as(composed)).entry())
		s.unheard(func() { _, _ = s.wallet().Cancel(s.soon(), decomposed) })
		s.with(func() { // only one void arrives
			s.pool = slices.DeleteFunc(slices.Clone(s.posted), func(p chain.Payment) bool {
				return p.Amount != 0 || p.OrderKey() != order.entry().Order(p.From).Key()
			})
		})
		time.Sleep(3 * time.Second)
		must.Pass(s, s.wallet().Refresh(s.soon()))
		s.pendingIs(s.wallet(), Cancelling)
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.pendingIs(s.wallet())
		s.hasPaid()
	})
	tell(t, "of a row", func(s story) {
		var rows []string
		for _, amount := range upTo(2) {
			row := book.NewRow(decomposed, 0, book.Terms{To: payee, Amount: amount}, 0)
			s.lostAsGiven(row)
			rows = append(rows, row.Key)
		}
		s.with(func() { s.posted = nil; clear(s.seen) })
		s.losesRows(s.bookless(), payrollOf(composed, 1, 2))
		s.lets(2)
		if got := must.Get(s.wallet().Cancel(s.soon(), rows...)); got[0].State != Cancelled || got[1].State != Paid {
			s.Errorf("the cancels gave %s and %s", got[0].State, got[1].State)
		}
		s.hasPaid(2)
	})
}

func TestAPrunedForwardIsNoOutcome(t *testing.T) {
	tell(t, "so a cancel still voids the plain spelling", func(s story) {
		order := s.dated(1).as(decomposed)
		signed := must.Get(s.bookless().Sign(s.soon(), order))
		s.with(func() { s.see(*signed) })
		s.prune()
		if outcome, err := s.wallet().CancelOrder(s.soon(), order); !errors.Is(err, ErrNeedsArchive) {
			s.Errorf("the cancel gave %s, %v", outcome.State, err)
		}
		s.hasPaid()
	})
	tell(t, "so it cancels nothing", func(s story) {
		order := s.dated(1).as(decomposed)
		s.losesOrder(order.as(composed))
		mac := s.open(s.TempDir())
		must.Get(mac.Sign(s.soon(), order))
		s.prune()
		s.fails(s.wallet(), order.as(composed), ErrNeedsArchive)
		s.pays(mac, order)
		s.pays(s.wallet(), order.as(composed))
		s.hasPaid(1)
	})
}

func TestTheVoidsOfAllSpellingsLeaveTogether(t *testing.T) {
	tell(t, "while nothing becomes final", func(s story) {
		order := s.dated(1).as(composed)
		s.losesOrder(order)
		s.with(func() { s.unanchored = true })
		_, _ = s.bookless().CancelOrder(s.soon(), order.as(decomposed))
		s.hasPaid()
	})
}

// paidUnder counts the records of payment in the first series of a spelling. The last release refuses a sheet that owns too few of those.
func (s story) paidUnder(name string) (records int) {
	series := book.Series(s.payer.Public(), name, 0, 0).Key().Series
	s.with(func() {
		for _, b := range s.blocks {
			for i, p := range b.payments {
				if b.paid[i] && p.Kind() == chain.KindOrder && p.OrderKey().Series == series {
					records++
				}
			}
		}
	})
	return records
}

func TestTheLastReleaseSeesThatAPayrollInAnotherSpellingHasPaid(t *testing.T) {
	for _, former := range []string{decomposed, "a "} {
		tell(t, "before any row is sent", func(s story) {
			s.loses(payrollOf(former, 1))
			if got := s.paidUnder(former); got != 1 {
				s.Errorf("its spelling has %d payments", got)
			}
		})
		tell(t, "and this one takes the forward for no row", func(s story) {
			s.runs(s.wallet(), payrollOf(former, 1), nil)
			s.runs(s.bookless(), payrollOf(former, 1, 2), nil)
			if got := s.cancels(s.bookless(), former); !slices.Equal(got, []State{Paid, Paid}) || s.paidUnder(former) != 1 {
				s.Errorf("the rows are %v, beside %d forwards", got, s.paidUnder(former))
			}
		})
		tell(t, "even once it is pruned", func(s story) {
			s.runs(s.wallet(), payrollOf(former, 1), nil)
			s.prune()
			account := must.Get(s.wallet().client.Account(s.soon(), s.payer.Public())).Final
			if !must.Get(s.wallet().keeper.Holds(s.soon(), func(b *book.Book) bool { return b.HasMadeAll(account) })) {
				s.Error("the book takes it for another device's payment")
			}
			s.runs(s.wallet(), payrollOf(former, 1, 2), nil)
			s.hasPaid(1, 2)
		})
	}
}

func TestOpenTheLastReleasePaysAPayrollInAnotherSpellingAgainAsCorrected(t *testing.T) {
	tell(t, "once this one has paid it", func(s story) {
		s.runs(s.wallet(), payrollOf(decomposed, 1), nil)
		again := book.NewRow(decomposed, 0, book.Terms{To: payee, Amount: 1}, 0)
		again.Round = 1 // as its --corrected --cancelled pay signs
		s.signsAsGiven(again)
		openbug.Expect(s, s.overpaid(1))
	})
}

// cancelsAsGiven stops only one spelling, as the last release does.
func (s story) cancelsAsGiven(name string) {
	stop := s.wallet().signed(book.Series(s.payer.Public(), name, 0, 0).Stop(book.Seconds(s.clock())))
	s.with(func() { s.pool = append(s.pool, *stop) })
	time.Sleep(3 * time.Second)
}

func TestNoRowIsSentAgainAfterTheLastReleasesCancelInAnotherSpelling(t *testing.T) {
	forgetsPosts := func(s story) { s.with(func() { s.posted = nil; clear(s.seen) }) }
	tell(t, "by a run that is under way", func(s story) {
		p, sending, ended := payrollOf(decomposed, 1), make(chan bool), make(chan error)
		p.Sending = func([]PayrollOutcome) error {
			s.with(func() { s.deaf = true })
			close(sending)
			return nil
		}
		go func() {
			_, err := s.wallet().PayMany(s.within(time.Minute), p, Final)
			ended <- err
		}()
		<-sending
		s.cancelsAsGiven(decomposed)
		time.Sleep(15 * time.Second)
		forgetsPosts(s)
		s.with(func() { s.deaf = false })
		if err := <-ended; !errors.Is(err, ErrCancelled) {
			s.Errorf("the run gave %v", err)
		}
		s.hasPaid()
	})
	tell(t, "by a resume", func(s story) {
		s.loses(payrollOf(decomposed, 1))
		forgetsPosts(s)
		s.cancelsAsGiven(decomposed)
		if _, err := s.wallet().Resume(s.soon(), Final); !errors.Is(err, ErrCancelled) {
			s.Errorf("the resume gave %v", err)
		}
		s.hasPaid()
	})
}

func TestOpenTheLastReleasesCancelInAnotherSpellingMissesRowsOnTheirWay(t *testing.T) {
	tell(t, "from an upgraded device", func(s story) {
		s.loses(payrollOf(decomposed, 1))
		s.cancelsAsGiven(decomposed)
		openbug.Expect(s, s.overpaid())
	})
}

func TestAPayrollIsSignedOnlyUnderItsPlainName(t *testing.T) {
	for _, former := range []string{decomposed, composed + " "} {
		tell(t, "whatever its book has", func(s story) {
			s.lostAsGiven(formerRow(former, 1))
			s.runs(s.wallet(), payrollOf(composed, 1), nil)
			s.runs(s.bookless(), payrollOf(composed, 1), nil)
			s.pendingIs(s.wallet())
			s.hasPaid(1)
		})
		tell(t, "so the last release's plain row is the same order", func(s story) {
			s.signsAsGiven(formerRow(composed, 1))
			s.runs(s.bookless(), payrollOf(former, 1), nil)
			s.hasPaid(1)
		})
		tell(t, "so a waived book's cancel binds it", func(s story) {
			s.loses(payrollOf(former, 1))
			s.cancels(s.waivesAll(), composed)
			s.runs(s.wallet(), payrollOf(former, 1), ErrCancelled)
		})
		tell(t, "and a waived book's row is its own", func(s story) {
			s.loses(payrollOf(former, 1))
			s.losesRows(s.waivesAll(), payrollOf(composed, 1))
			s.runs(s.wallet(), payrollOf(former, 1), nil)
			s.hasPaid(1)
		})
		tell(t, "and finishes what the last release began", func(s story) {
			for _, amount := range upTo(4) {
				s.lostAsGiven(formerRow(former, amount))
			}
			s.lets(1, 2)
			s.runs(s.bookless(), payrollOf(former, 1, 3, 4), ErrPayrollChanged)
			s.with(func() { s.unanchored = true })
			time.AfterFunc(5*time.Second, func() { s.lets(3); s.with(func() { s.unanchored = false }) }) // between the seal and the stop
			for _, w := range []*Wallet{s.wallet(), s.wallet(), s.bookless()} {
				s.runs(w, payrollOf(former, 1, 2, 3, 4), nil)
				s.pendingIs(w)
			}
			s.hasPaid(1, 2, 3, 4)
		})
		tell(t, "and keeps to that release's cancel", func(s story) {
			must.Get(s.bookless().newStopping(former, 0).run(s.soon()))
			s.runs(s.wallet(), payrollOf(former, 1), ErrCancelled)
			s.runs(s.wallet(), payrollOf(former, 1).but(skipping), nil)
			s.runs(s.wallet(), payrollOf(former, 1), ErrCancelled)
			s.runs(s.wallet(), payrollOf(former, 1).but(uncancelled), nil)
			s.hasPaid(1)
		})
		tell(t, "and forgets a cancel in its book once that is undone", func(s story) {
			s.lostAsGiven(formerRow(former, 1))
			must.Pass(s, s.wallet().shelf.Use(s.soon(), func(b *book.Book) { b.Put(b.Latest(formerRow(former, 1)).InState(Cancelled)) }))
			s.runs(s.wallet(), payrollOf(composed, 1), ErrCancelled)
			s.runs(s.wallet(), payrollOf(composed, 1).but(uncancelled), nil)
			if must.Get(s.wallet().keeper.Holds(s.soon(), func(b *book.Book) bool { return b.Entries((*book.Entry).GivenUp) != nil })) {
				s.Error("the book still calls the row cancelled")
			}
			s.hasPaid(1)
		})
		tell(t, "and keeps to a cancel that that release makes later", func(s story) {
			s.loses(payrollOf(former, 1))
			s.cancelsAsGiven(former)
			s.runs(s.wallet(), payrollOf(former, 1), ErrCancelled)
			s.runs(s.wallet(), payrollOf(former, 1).but(uncancelled), nil)
		})
		tell(t, "and stops another spelling once, and forwards it", func(s story) {
			for _, want := range []int{3, 0} {
				if p := must.Get(s.bookless().Preview(s.soon(), payrollOf(former, 1))); p.toSeal != want || p.Err() != nil {
					s.Errorf("it is to cost %d fees: %v", p.toSeal, p.Err())
				}
				s.losesElsewhere(payrollOf(former, 1))
			}
			s.hasEntered(chain.KindStop, 1)
		})
		tell(t, "and a cancel's stops leave together", func(s story) {
			s.signsAsGiven(formerRow(former, 1))
			s.losesElsewhere(payrollOf(composed, 1))
			s.with(func() { s.unanchored = true })
			_, _ = s.bookless().CancelPayroll(s.soon(), former, time.Time{})
			s.hasPaid()
		})
		tell(t, "and a cancel gives each row one outcome", func(s story) {
			s.lostAsGiven(formerRow(former, 1))
			s.lostAsGiven(formerRow(former, 2))
			s.runs(s.bookless(), payrollOf(composed, 1), nil)
			if got := s.cancels(s.wallet(), former); !slices.Equal(got, []State{Paid, Cancelled}) {
				s.Errorf("the rows are %v", got)
			}
			s.pendingIs(s.wallet())
			s.hasEntered(chain.KindStop, 2)
		})
		tell(t, "and a cancel that is under way holds it", func(s story) {
			s.unheard(func() { _, _ = s.wallet().PayMany(s.soon(), payrollOf(composed, 1), Final) })
			s.losesElsewhere(payrollOf(former, 1))
			s.unheard(func() { _, _ = s.wallet().CancelPayroll(s.soon(), composed, time.Time{}) })
			s.runs(s.wallet(), payrollOf(composed, 1).but(skipping), ErrStopping)
		})
		tell(t, "and the rest of a cancel that was undone stops nothing", func(s story) {
			s.loses(payrollOf(former, 1))
			s.cancels(s.wallet(), former)
			must.Pass(s, s.wallet().shelf.Try(s.soon(), s.wallet().newStopping(former, 0).begin))
			s.loses(payrollOf(former, 2).but(uncancelled))
			must.Get(s.wallet().Resume(s.soon(), Final))
			s.hasPaid(2)
		})
	}
	for _, gap := range []time.Duration{0, 2 * time.Second} {
		for _, names := range [][]string{{composed, decomposed}, {decomposed, composed}, {decomposed, decomposed}, {"a ", "a "}} {
			tell(t, "and two runs that seal at once pay once", func(s story) {
				s.lostAsGiven(book.NewRow(names[0], 0, book.Terms{To: payee, Amount: 1}, 0))
				s.with(func() { s.unanchored = true })
				var runs sync.WaitGroup
				for i, w := range []*Wallet{s.wallet(), s.bookless()} {
					runs.Go(func() {
						if outcomes, err := w.PayMany(s.soon(), payrollOf(names[i], 1), Final); err != nil || outcomes[0].State != Paid {
							s.Errorf("%+q, %s apart: run %d gave %+v, %v", names, gap, i, outcomes, err)
						}
					})
					time.Sleep(gap)
				}
				time.Sleep(2 * time.Second)
				s.with(func() { s.unanchored = false })
				runs.Wait()
				s.hasPaid(1)
			})
		}
	}
}

func TestAPayersOwnIDIsNotTakenForAMadeUpOne(t *testing.T) {
	tell(t, "though it begins like one", func(s story) {
		for _, key := range []string{"auto-123456789", "auto-2027010901-rent", "auto-1799489153"} {
			s.pays(s.wallet(), invoice(1).as(key))
		}
	})
}

func TestAMistypedMadeUpIDIsRefused(t *testing.T) {
	tell(t, "by a repeat and by a cancel", func(s story) {
		order := Order{To: payee, Amount: 1}
		s.with(func() { s.ahead = 20 * 365 * 24 * time.Hour }) // for a date of ten digits
		time.Sleep(3 * time.Second)
		s.unheard(func() { order.Key = s.fails(s.wallet(), order, context.DeadlineExceeded).Key })
		key, other := order.Key, map[bool]string{true: "b", false: "a"}[order.Key[20] == 'a']
		for _, slip := range []string{key[:20] + other + key[21:], key[:20] + "0" + key[21:], key[:len(key)-1], key[:len(key)-7], key[1:], strings.ToUpper(key), key + `".`} {
			s.fails(s.wallet(), order.as(slip), ErrMistyped)
			_, byKey := s.wallet().Cancel(s.soon(), slip)
			if _, elsewhere := s.wallet().CancelOrder(s.soon(), order.as(slip)); !errors.Is(byKey, ErrMistyped) || !errors.Is(elsewhere, ErrMistyped) {
				s.Errorf("cancels of %q gave %v and %v", slip, byKey, elsewhere)
			}
		}
		s.pays(s.bookless(), order)
		for _, cut := range []string{key[:len("auto-1800000000")], key[:19]} {
			s.fails(s.bookless(), order.as(cut), ErrMistyped)
		}
		s.hasPaid(1)

		// The last release made keys with no checksum.
		old := Order{Key: key[:20] + other + key[21:], Placed: time.Unix(int64(book.MadeDate(key)), 0), To: payee, Amount: 2}
		s.pays(s.bookless(), old)
		old.Placed = time.Time{}
		s.pays(s.bookless(), old)
		if outcomes, err := s.bookless().Cancel(s.soon(), old.Key); err != nil || outcomes[0].State != Paid {
			s.Errorf("its cancel gave %+v, %v", outcomes, err)
		}
		s.hasPaid(1, 2)
	})
}
