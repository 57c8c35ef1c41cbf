package client

import (
	"context"
	"encoding/json"
	"errors"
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

const day = 24 * time.Hour

func TestAnOrderPaysOnce(t *testing.T) {
	everyKind(t, "in two calls, and its repeat takes one", func(w *world, order Order) {
		for repeats, want := range []int{2, 1} {
			if calls := w.callsOf(func() {
				if o := w.pays(w.device(), order); o.Earlier != (repeats > 0) || o.Key != order.Key {
					w.Errorf("got %+v", o)
				}
			}); len(calls) != want {
				w.Errorf("it made the calls %q", calls)
			}
		}
		w.hasPaid(7)
	})
	everyKind(t, "for twenty workers at once", func(w *world, order Order) {
		w.with(func() { w.stalled = true })
		var workers sync.WaitGroup
		for i := range 20 {
			workers.Go(func() { w.pays(w.device([]string{"a", "b", "c"}[i%3]), order) })
			if i%5 == 0 { // so that they sign on different proofs
				time.Sleep(time.Second)
				w.with(func() { w.commit(); w.anchorAll() })
			}
		}
		w.with(func() { w.stalled = false })
		workers.Wait()
		w.hasPaid(7)
	})
	everyKind(t, "though a first try waits at a node that the second device doesn't list", func(w *world, order Order) {
		w.loses(order)
		w.passes(time.Minute)
		w.pays(w.device("archive"), order)
		w.hasPaid(7)
	})
	everyKind(t, "though a first try has expired", func(w *world, order Order) {
		w.loses(order)
		w.passes(time.Hour)
		w.shows(order, Unpaid)
		w.pays(w.device(), order)
		w.hasPaid(7)
	})
	everyKind(t, "though the table has forgotten a first try", func(w *world, order Order) {
		w.loses(order)
		w.crowd()
		w.pays(w.device(), order)
		w.crowd()
		w.pays(w.device(), order)
		w.hasPaid(7)
	}, smallTable)
	everyKind(t, "in a call that outlasts its first signing", func(w *world, order Order) {
		w.set(func(f *faults) { f.deaf = true })
		time.AfterFunc(time.Second, func() { w.passes(time.Hour); w.set(func(f *faults) { f.deaf = false }) })
		w.pays(w.device(), order)
		w.hasPaid(7)
	})
	for name, then := range map[string]aftermath{"loses": lost, "carries": carried, "replays": replayed} {
		everyKind(t, "though a reset "+name+" it while a second device waits", func(w *world, order Order) {
			w.commits(order)
			w.commits(order)
			time.AfterFunc(time.Second, func() { w.with(func() { w.reset(then); w.unanchored = false }) })
			w.pays(w.device("c"), order)
			w.hasPaid(7)
		})
	}
	everyKind(t, "while the anchor is down, as far as a commit", func(w *world, order Order) {
		w.with(func() { w.anchorDown, w.unanchored = true, true })
		w.passes(5 * time.Minute)
		w.commits(order)
		w.hasPaid(7)
	})
	everyKind(t, "in every spelling", func(w *world, order Order) {
		if DateOfID(order.Key).IsZero() {
			order.Key = "L\u00f6hne 1"
		}
		for _, key := range []string{order.Key + " ", "\t" + order.Key, strings.ReplaceAll(order.Key, "\u00f6", "o\u0308")} {
			w.pays(w.device(), order.as(key))
		}
		w.hasPaid(7)
	})
	tell(t, "for ever if it is lasting, with no history", func(w *world) {
		w.pays(w.device(), invoice(7))
		w.passes(400 * day)
		w.crowd()
		w.with(w.prune)
		w.pays(w.device(), invoice(7))
		w.fails(w.device(), invoice(7).of(8), ErrKeyReused)
		w.pays(w.device(), invoice(9))
		w.hasPaid(7, 9)
	}, smallTable)
	tell(t, "but equal calls with no ID are two orders, each with one ID", func(w *world) {
		w.set(func(f *faults) { f.delay = 400 * time.Millisecond }, "a")
		var made []string
		device := w.device()
		device.Placing = func(key string) error { made = append(made, key); return nil }
		for i := range 2 {
			if o := w.pays(device, invoice(7).as("")); len(made) != i+1 || o.Key != made[i] {
				w.Errorf("the order %q was placed as %q", o.Key, made)
			}
		}
		w.pays(w.device(), invoice(7).as(made[0]))
		device.Placing = func(string) error { return errLost }
		w.fails(device, invoice(8).as(""), errLost)
		w.hasPaid(7, 7)
	})
}

func TestAnOrderHasOneSetOfTerms(t *testing.T) {
	everyKind(t, "so others are refused", func(w *world, order Order) {
		w.pays(w.device(), order)
		w.fails(w.device(), order.of(8), ErrKeyReused)
		order.Reference++
		w.fails(w.device(), order, ErrKeyReused)
		w.hasPaid(7)
	})
	everyKind(t, "also while the first are only committed", func(w *world, order Order) {
		w.commits(order)
		time.AfterFunc(2*time.Second, func() { w.with(func() { w.unanchored = false }) })
		if o, err := w.device().Pay(w.soon(), order.of(8), Committed); !errors.Is(err, ErrKeyReused) {
			w.Errorf("got %+v, %v", o, err)
		}
		w.hasPaid(7)
	})
	everyKind(t, "but others that a reset loses refuse nothing", func(w *world, order Order) {
		w.commits(order)
		time.AfterFunc(time.Second, func() { w.with(func() { w.reset(lost); w.unanchored = false }) })
		must.Get(w.device().Pay(w.soon(), order.of(8), Committed))
		w.hasPaid(8)
	})
	everyKind(t, "whose transfers pay together in any sequence, or not at all", func(w *world, order Order) {
		split := func(amounts ...uint64) Order {
			return Order{Key: order.Key, Placed: order.Placed, Transfers: payrollOf("", amounts...).Rows}
		}
		w.fails(w.device(), split(1, 2, historytest.Balance), ErrFunds)
		w.pays(w.device(), split(3, 1, 2))
		w.pays(w.device(), split(1, 2, 3))
		w.hasPaid(1, 2, 3)
	})
	tell(t, "which only an archive shows, once a dated order is pruned", func(w *world) {
		order := w.dated(7)
		w.pays(w.device(), order)
		w.passes(0)
		w.with(w.prune)
		w.fails(w.device(), order, ErrNeedsArchive)
		w.fails(w.device(), order.of(8), ErrNeedsArchive)
		w.shows(Order{Key: order.Key, Placed: order.Placed}, Paid)
		w.cancels(w.device(), order, Paid)
		w.fails(w.device("a", "b", "archive"), order.of(8), ErrKeyReused)
		w.set(func(f *faults) { f.down = true }, "archive")
		time.AfterFunc(5*time.Second, func() { w.set(func(f *faults) { f.down = false }) })
		w.pays(w.device("a", "b", "archive"), order)
		w.hasPaid(7)
	})
}

func TestAnIDHasOneDate(t *testing.T) {
	others := func(w *world) []Order {
		return []Order{invoice(7), w.dated(7), invoice(7).on(w.clock().Add(-time.Hour)), invoice(7).on(w.clock().Add(-23 * time.Hour))}
	}
	for first, name := range []string{"none", "the present", "an hour ago"} {
		tell(t, "once it has paid with "+name, func(w *world) {
			w.passes(day)
			orders := others(w)
			w.pays(w.device(), orders[first])
			w.passes(time.Hour)
			w.with(w.prune)
			for _, other := range slices.Delete(orders, first, first+1) {
				w.fails(w.device(), other, ErrKeyReused)
				if o, err := w.device().CancelOrder(w.soon(), other); !errors.Is(err, ErrKeyReused) || o.State == Cancelled {
					w.Errorf("a cancel with another date gives %s, %v", o.State, err)
				}
			}
			w.hasSent(1)
			w.hasPaid(7)
		})
		tell(t, "while it is on its way with "+name, func(w *world) {
			w.passes(day)
			orders := others(w)
			w.loses(orders[first])
			w.pays(w.device(), orders[3])
			w.fails(w.device(), orders[first], ErrKeyReused)
			w.crowd()
			w.hasPaid(7)
		}, smallTable)
		tell(t, "while it is only committed with "+name, func(w *world) {
			w.passes(day)
			orders := others(w)
			w.commits(orders[first])
			time.AfterFunc(5*time.Second, func() { w.with(func() { w.unanchored = false }) })
			w.fails(w.device(), orders[3], ErrKeyReused)
			w.hasPaid(7)
		})
	}
	tell(t, "for a day, so that a debt can recur", func(w *world) {
		for range 2 {
			w.pays(w.device(), w.dated(7))
			w.passes(day)
		}
		w.hasPaid(7, 7)
	})
	tell(t, "but a node's old proof refuses no debt that recurs", func(w *world) {
		w.pays(w.device(), w.dated(7))
		next := invoice(7).on(w.clock().Add(2 * day))
		w.set(func(f *faults) { f.lie = repeating() }, "a")
		w.fails(w.device(), next, ErrKeyReused)
		w.passes(2 * day)
		w.pays(w.device(), next)
		w.hasPaid(7, 7)
	})
}

func TestAMistypedMadeIDIsRefused(t *testing.T) {
	tell(t, "by a repeat and by a cancel", func(w *world) {
		w.passes(30 * 365 * day) // so that its date has ten digits
		order := w.made(7)
		w.pays(w.device(), order)
		id := order.Key
		for _, slip := range []string{id[:len(id)-1], id[:15], id[1:], id + "a", strings.ToUpper(id), `"` + id + `"`, id[:len(id)-1] + "1"} {
			w.fails(w.device(), order.as(slip), ErrMistyped)
			if _, err := w.device().CancelOrder(w.soon(), order.as(slip)); !errors.Is(err, ErrMistyped) {
				w.Errorf("the cancel of %q gives %v", slip, err)
			}
		}
		w.hasSent(1)
	})
	tell(t, "but a payer's own ID may start like one", func(w *world) {
		w.pays(w.device(), invoice(1).as("auto-loan-2027-01"))
		w.pays(w.device(), w.dated(2).as("auto-2027-01"))
		w.hasPaid(1, 2)
	})
}

func TestACancelIsAFactOfTheLedger(t *testing.T) {
	everyKind(t, "that binds every device, and what is on its way", func(w *world, order Order) {
		w.loses(order)
		w.cancels(w.device(), order.as(" "+order.Key), Cancelled)
		w.passes(day)
		w.with(w.prune)
		w.cancels(w.device(), order, Cancelled)
		w.fails(w.device(), order, ErrCancelled)
		w.shows(order, Cancelled)
		w.hasSent(2)
		w.hasPaid()
	})
	everyKind(t, "or says that it came too late", func(w *world, order Order) {
		w.commits(order)
		time.AfterFunc(time.Second, func() { w.with(func() { w.reset(replayed); w.unanchored = false }) })
		w.cancels(w.device(), order, Paid)
		w.hasPaid(7)
	})
	everyKind(t, "and wins if a reset loses the payment", func(w *world, order Order) {
		w.commits(order)
		time.AfterFunc(time.Second, func() { w.with(func() { w.reset(lost); w.unanchored = false }) })
		w.cancels(w.device(), order, Cancelled)
		w.hasPaid()
	})
	everyKind(t, "only once it is final", func(w *world, order Order) {
		w.with(func() { w.unanchored = true })
		if o, err := w.device().CancelOrder(w.within(5*time.Second), order); err == nil || o.State == Cancelled {
			w.Errorf("got %s, %v", o.State, err)
		}
		w.with(func() { w.reset(lost); w.unanchored = false })
		w.pays(w.device(), order)
		w.hasPaid(7)
	})
}

func TestAnOrderThatLacksMoneyStaysOpen(t *testing.T) {
	everyKind(t, "and pays once the money has come", func(w *world, order Order) {
		order.Amount = historytest.Balance
		_, err := w.device().Pay(w.soon(), order, Final)
		if !errors.Is(err, ErrFunds) || errors.As(err, new(*Refusal)) {
			w.Errorf("got %v", err)
		}
		w.pays(w.client().Wallet(w.truth.Wallets[2]), Order{Key: newID(w.clock()), To: payer.Public(), Amount: 1})
		w.pays(w.device(), order)
		w.hasPaid(historytest.Balance)
	})
	tell(t, "as does one that costs more than the wallet allows", func(w *world) {
		device := w.device()
		device.MaxFee = 1
		w.fails(device, Order{Key: "split", Transfers: payrollOf("", 1, 2).Rows}, tx.RefusedMaxFee)
		w.hasPaid()
	})
	tell(t, "and a key with no account signs nothing", func(w *world) {
		if _, err := w.client().Wallet(keys.Generate()).Pay(w.soon(), invoice(1), Final); !errors.As(err, new(*Refusal)) {
			w.Errorf("got %v", err)
		}
		w.hasSent(0)
	})
	tell(t, "and an account that a reset undoes pays when it is back", func(w *world) {
		key := keys.Generate()
		funding := Order{Key: "funds", To: key.Public(), Amount: 100}
		w.commits(funding)
		time.AfterFunc(time.Second, func() { w.with(func() { w.reset(lost); w.unanchored = false }) })
		if _, err := w.client().Wallet(key).Pay(w.soon(), invoice(1), Final); !errors.As(err, new(*Refusal)) {
			w.Errorf("got %v", err)
		}
		w.pays(w.device(), funding)
		w.pays(w.client().Wallet(key), invoice(1))
		w.hasPaid(1)
	})
}

func TestWhatAnEarlierReleaseDidHolds(t *testing.T) {
	for name, order := range map[string]func(*world, uint64) Order{"made": (*world).made, "dated": (*world).dated} {
		tell(t, "for an order that is "+name, func(w *world) {
			paid, voided, overdrawn, onItsWay := order(w, 1), order(w, 2), order(w, 2*historytest.Balance), order(w, 4)
			void, late := w.plain(voided), w.plain(onItsWay)
			w.enters(w.plain(paid), chain.OrderPayment(chain.KindVoid, void.From, void.OrderKey(), void.Since()), w.plain(overdrawn))
			if o := w.pays(w.device(), paid); o.Payment == nil || o.Payment.Amount != 1 {
				w.Errorf("got %+v", o)
			}
			w.fails(w.device(), paid.of(5), ErrKeyReused)
			w.fails(w.device(), voided, ErrCancelled)
			for range 2 {
				if o, err := w.device().Pay(w.soon(), overdrawn, Final); err != nil || o.State != Dropped || o.Receipt.Reason != chain.ReasonInsufficientFunds {
					w.Errorf("got %+v, %v", o, err)
				}
				w.with(w.prune)
			}
			w.pays(w.device(), onItsWay)
			w.enters(late)
			w.hasPaid(1, 4)
		})
	}
	tell(t, "so a key with a past pays no lasting order, and its IDs are taken", func(w *world) {
		w.enters(w.plain(invoice(1)))
		w.fails(w.device(), invoice(2), ErrMigrate)
		w.runs(w.device(), payrollOf("wages", 3), ErrMigrate)
		w.fails(w.device(), w.dated(1), ErrKeyReused)
		w.hasSent(0)
		w.pays(w.device(), w.dated(4))
		w.hasPaid(1, 4)
	})
	tell(t, "so no order passes for paid, or pays again, after payments by nonce", func(w *world) {
		before := w.dated(1)
		w.enters(chain.Payment{To: payee, Amount: 1, Expires: w.now().Seconds() + 60})
		w.fails(w.device(), w.made(2), ErrMigrate)
		w.enters(chain.Conversion(payer.Public(), 1, w.now().Seconds()))
		w.fails(w.device(), before, ErrOld)
		if _, err := w.device().CancelOrder(w.soon(), before); !errors.Is(err, ErrOld) {
			w.Errorf("its cancel gives %v", err)
		}
		w.hasSent(0)
		w.pays(placing(w.device()), invoice(1).as(""))
		w.hasPaid(1, 1)
	})
	tell(t, "and a first lasting order bars an earlier wallet's that is on its way", func(w *world) {
		late := w.plain(invoice(1))
		w.pays(w.device(), invoice(1))
		w.enters(late, chain.Payment{To: payee, Amount: 1, Expires: w.now().Seconds() + 60})
		w.hasPaid(1)
	})
	tell(t, "once it is imported", func(w *world) {
		device := w.device()
		w.enters(w.plain(invoice(1)))
		stale := repeating()
		w.set(func(f *faults) { f.lie = stale }, "a")
		w.runs(w.device(), payrollOf("wages", 3), ErrMigrate)
		paid, ended := must.Get(device.place(w.soon(), invoice(1))), must.Get(device.place(w.soon(), invoice(2)))
		imports := []tx.Import{{Key: paid.envelope.Key(), Terms: paid.terms}, {Key: ended.envelope.Key()}, {Key: must.Get(device.sheetOf(&Payroll{Name: "wages"})).series[0]}}
		imports = append(imports, tx.Import{Key: chain.Order{Payer: payer.Public(), Series: "Lo\u0308hne"}.Key().Stop()})
		slices.SortFunc(imports, func(a, b tx.Import) int { return a.Key.Compare(b.Key) })
		if _, err := w.device("b", "c").Do(w.soon(), "miscounted", tx.Step{Migrate: &tx.Migrate{Count: 9, Second: 1}}); !errors.Is(err, tx.RefusedCount) {
			w.Errorf("a wrong count gives %v", err)
		}
		must.Get(w.device("b").Do(w.soon(), "migration", tx.Step{Imports: imports, Migrate: &tx.Migrate{Count: 1, Second: w.account().Second}}))
		w.pays(w.device(), invoice(1))
		w.fails(w.device(), invoice(1).of(5), ErrKeyReused)
		w.fails(w.device(), invoice(2), ErrOld)
		w.runs(w.device(), payrollOf("wages", 3), ErrOld)
		w.runs(w.device(), Payroll{Name: "wages", Placed: w.clock(), Rows: payrollOf("", 3).Rows}, ErrOld)
		w.runs(w.device(), payrollOf("L\u00f6hne", 3), ErrOld)
		if _, err := w.device().Rest(w.soon(), payrollOf("wages/rest", 3)); !errors.Is(err, ErrOld) {
			w.Errorf("its rest gives %v", err)
		}
		neverUnpaid := func() {
			if o, err := w.client().Show(w.soon(), payer.Public(), Order{Key: "wages"}); !errors.Is(err, ErrOld) {
				w.Errorf("the old payroll is shown as %q, %v", o.State, err)
			}
			w.runs(w.device(), payrollOf("wages", 3), ErrOld)
		}
		neverUnpaid()
		w.cancels(w.device(), Order{Key: "wages"}, Cancelled) // that is a single order's ID too
		neverUnpaid()
		w.pays(w.device(), invoice(4))
		w.hasPaid(1, 4)
	})
}

func TestAChainWithNoTransactionsSaysSo(t *testing.T) {
	tell(t, "before protocol 8", func(w *world) {
		for _, n := range w.nodes {
			n.Store.AllowTransactions(false)
		}
		w.fails(w.device(), w.dated(1), ErrNotSwitchedOn)
		w.runs(w.device(), wages("wages", 1001, 1), ErrNotSwitchedOn)
	})
	tell(t, "at nodes of an earlier release", func(w *world) {
		w.set(func(f *faults) {
			f.lie = func(_ *http.Request, answer *httptest.ResponseRecorder) { refuse(answer, api.CodeNotFound, "") }
		})
		w.fails(w.device(), w.dated(1), ErrNotSwitchedOn)
		w.hasSent(0)
	})
}

func TestTheNodesClocksCount(t *testing.T) {
	for name, off := range map[string]time.Duration{"slow": time.Hour, "fast": -time.Hour} {
		tell(t, "so a wallet pays and cancels though its own is "+name, func(w *world) {
			if w.ahead.Add(int64(off)); off < 0 {
				w.with(func() { w.stalled = true })
				time.Sleep(-off)
				w.with(func() { w.stalled = false })
			}
			w.passes(0)
			w.pays(placing(w.device()), invoice(1).as(""))
			w.pays(w.device(), w.dated(2))
			w.cancels(w.device(), invoice(3), Cancelled)
			w.hasPaid(1, 2)
		})
	}
	tell(t, "so no future date is signed", func(w *world) {
		w.fails(w.device(), invoice(1).on(w.clock().Add(time.Minute)), ErrFuture)
		w.fails(w.device(), invoice(1).as(newID(w.clock().Add(day))), ErrFuture)
		w.hasSent(0)
		w.pays(w.device(), invoice(2).on(w.clock().Add(5*time.Second)))
	})
}

func TestOneBadNodeCostsOnlyTime(t *testing.T) {
	posts := func(lie func(*httptest.ResponseRecorder)) func(*faults) {
		return func(f *faults) {
			f.deaf, f.lie = true, func(r *http.Request, answer *httptest.ResponseRecorder) {
				if r.Method == http.MethodPost {
					lie(answer)
				}
			}
		}
	}
	for name, fault := range map[string]func(*faults){
		"is down":         func(f *faults) { f.down = true },
		"is frozen":       func(f *faults) { f.frozen = true },
		"passes nothing":  func(f *faults) { f.deaf = true },
		"lags":            func(f *faults) { f.lags = true },
		"refuses":         posts(func(answer *httptest.ResponseRecorder) { refuse(answer, api.CodeRefused, tx.RefusedFunds) }),
		"calls it closed": posts(func(answer *httptest.ResponseRecorder) { refuse(answer, api.CodeOrderClosed, "") }),
		"calls it final": posts(func(answer *httptest.ResponseRecorder) {
			rewrite(answer, func(fields map[string]json.RawMessage) { fields["status"] = json.RawMessage(`"final"`) })
		}),
	} {
		everyKind(t, "if it "+name, func(w *world, order Order) {
			w.set(fault, "a")
			device := w.device()
			for i, limit := range []time.Duration{1500 * time.Millisecond, 3 * blockTime} {
				began := time.Now()
				if w.pays(device, []Order{order, invoice(8)}[i]); time.Since(began) > limit {
					w.Errorf("payment %d took %s", i, time.Since(began))
				}
			}
			w.hasPaid(7, 8)
		})
	}
	everyKind(t, "if it repeats an old proof", func(w *world, order Order) {
		w.set(func(f *faults) { f.lie = repeating() }, "a")
		w.shows(order, Unpaid)
		w.passes(time.Hour)
		w.pays(w.device("a", "b"), order)
		w.shows(order, Paid)
		w.cancels(w.device(), order, Paid)
		w.hasPaid(7)
	})
	everyKind(t, "if it calls a commit final", func(w *world, order Order) {
		w.with(func() { w.unanchored = true })
		w.set(func(f *faults) {
			f.lie = func(_ *http.Request, answer *httptest.ResponseRecorder) {
				rewrite(answer, func(fields map[string]json.RawMessage) { fields["status"] = json.RawMessage(`"final"`) })
			}
		}, "a")
		w.fails(w.device(), order, context.DeadlineExceeded)
	})
	tell(t, "if it gives the proof of another order", func(w *world) {
		var first map[string]json.RawMessage
		w.set(func(f *faults) {
			f.lie = func(_ *http.Request, answer *httptest.ResponseRecorder) {
				rewrite(answer, func(fields map[string]json.RawMessage) {
					if first == nil && fields["decided"] != nil {
						first = fields
					} else if first != nil {
						fields["decided"] = first["decided"]
					}
				})
			}
		}, "a")
		order := w.dated(7)
		w.pays(w.device(), order)
		w.pays(w.device(), order)
		w.pays(w.device(), order.as("another"))
		w.hasPaid(7, 7)
	})
}

// A distantKey refuses while it has an error.
type distantKey struct {
	Key
	refusal error
}

func (k *distantKey) Sign(ctx context.Context, p *Proposal) (tx.Signature, error) {
	if time.Sleep(2 * time.Second); k.refusal != nil {
		return tx.Signature{}, k.refusal
	}
	return k.Key.Sign(ctx, p)
}

func TestAKeyMayBeElsewhere(t *testing.T) {
	tell(t, "and be slow, or refuse", func(w *world) {
		key := &distantKey{heldKey{payer}, errLost}
		w.fails(w.client().WalletFor(key), invoice(1), errLost)
		w.hasSent(0)
		key.refusal = nil
		w.pays(w.client().WalletFor(key), invoice(1))
		w.hasSent(1)
	})
	everyKind(t, "and sign what another sends", func(w *world, order Order) {
		signed, _, err := w.device().Sign(w.soon(), order)
		must.Pass(w, err)
		w.hasSent(0)
		if o, err := w.client().Submit(w.soon(), signed, Final); err != nil || o.Receipt.Status != chain.StatusFinal {
			w.Errorf("got %+v, %v", o, err)
		}
		if again, o, err := w.device().Sign(w.soon(), order); again != nil || o.State != Paid || err != nil {
			w.Errorf("a second signing is %v, with %s, %v", again, o.State, err)
		}
		w.hasPaid(7)
	})
}

func TestABadOrderIsRefusedBeforeAnyCall(t *testing.T) {
	tell(t, "with its cause", func(w *world) {
		for cause, order := range map[string]Order{
			"printable":        invoice(1).as("\xff"),
			"1 to 200 bytes":   invoice(1).as(" "),
			"spell alike":      invoice(1).as("a" + strings.Repeat("\u0316", 31)),
			"needs a key":      w.dated(1).as(""),
			"from NewID":       invoice(1).as(""),
			"after 1970":       invoice(1).on(time.Unix(0, 0)),
			"another date":     w.made(1).on(w.clock().Add(-time.Hour)),
			"anyone could":     {Key: "a", Amount: 1},
			"one or the other": {Key: "a", To: payee, Transfers: payrollOf("", 1).Rows},
			"as a payroll":     {Key: "a", Transfers: wages("", 1001, 1).Rows},
			"add up to more":   {Key: "a", Transfers: wages("", 2, 1<<63).Rows},
		} {
			if calls := w.callsOf(func() {
				if _, err := w.device().Pay(w.soon(), order, Final); err == nil || !strings.Contains(err.Error(), cause) {
					w.Errorf("got %v, want %q", err, cause)
				}
			}); len(calls) > 0 {
				w.Errorf("%q made the calls %q", cause, calls)
			}
		}
	})
}

// placing lets a wallet make an order's ID.
func placing(device *Wallet) *Wallet {
	device.Placing = func(string) error { return nil }
	return device
}
