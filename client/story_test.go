package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// Both have an account from genesis. Each debt of a story has an amount of its own.
var (
	payer = keys.TestWallet(keys.DevnetFamily, 0)
	payee = keys.TestWallet(keys.DevnetFamily, 1).Public()
)

func tell(t *testing.T, name string, f func(*world), changes ...func(*chain.Genesis)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) { f(newWorld(t, 1, changes...)) })
	})
}

// everyKind tells a story of an order with a made ID, with a date, and with neither.
func everyKind(t *testing.T, name string, f func(*world, Order), changes ...func(*chain.Genesis)) {
	tell(t, name+", made", func(w *world) { f(w, w.made(7)) }, changes...)
	tell(t, name+", dated", func(w *world) { f(w, w.dated(7)) }, changes...)
	tell(t, name+", lasting", func(w *world) { f(w, invoice(7)) }, changes...)
}

func smallTable(g *chain.Genesis) { g.OrderTable = 64 }

func (w *world) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(w.Context(), limit)
	w.Cleanup(cancel)
	return ctx
}

func (w *world) soon() context.Context { return w.within(30 * time.Second) }

// device returns a wallet that knows nothing.
func (w *world) device(nodes ...string) *Wallet { return w.client(nodes...).Wallet(payer) }

func invoice(amount uint64) Order {
	return Order{Key: fmt.Sprint("invoice-", amount), To: payee, Amount: amount}
}

func (w *world) dated(amount uint64) Order { return invoice(amount).on(w.clock()) }
func (w *world) made(amount uint64) Order  { return invoice(amount).as(newID(w.clock())) }

func (o Order) on(placed time.Time) Order { o.Placed = placed; return o }
func (o Order) as(key string) Order       { o.Key = key; return o }
func (o Order) of(amount uint64) Order    { o.Amount = amount; return o }

func payrollOf(name string, amounts ...uint64) Payroll {
	p := Payroll{Name: name}
	for _, amount := range amounts {
		p.Rows = append(p.Rows, tx.Transfer{To: payee, Amount: amount})
	}
	return p
}

// wages has rows of one amount, which differ in their references.
func wages(name string, rows int, amount uint64) Payroll {
	p := Payroll{Name: name}
	for row := range rows {
		p.Rows = append(p.Rows, tx.Transfer{To: payee, Amount: amount, Reference: tx.ShortReference(uint64(rows - row))})
	}
	return p
}

func (w *world) pays(device *Wallet, order Order) Outcome {
	w.Helper()
	o, err := device.Pay(w.soon(), order, Final)
	if err != nil || o.State != Paid || o.Receipt.Status != chain.StatusFinal {
		w.Errorf("%q is %s and %s: %v", order.Key, o.State, o.Receipt.Status, err)
	}
	return o
}

func (w *world) commits(order Order) {
	w.Helper()
	w.with(func() { w.unanchored = true })
	if o, err := w.device().Pay(w.soon(), order, Committed); err != nil || o.State != Sent || o.Receipt.Status != chain.StatusCommitted {
		w.Errorf("%q is %s and %s: %v", order.Key, o.State, o.Receipt.Status, err)
	}
}

func (w *world) fails(device *Wallet, order Order, want error) Outcome {
	w.Helper()
	o, err := device.Pay(w.soon(), order, Final)
	if !errors.Is(err, want) || o.Receipt.Status.Paid() || o.State == Paid {
		w.Errorf("%q is %s and %s: %v; want %v", order.Key, o.State, o.Receipt.Status, err, want)
	}
	return o
}

func (w *world) cancels(device *Wallet, order Order, want State) {
	w.Helper()
	if o, err := device.CancelOrder(w.soon(), order); err != nil || o.State != want {
		w.Errorf("the cancel of %q ends as %s: %v; want %s", order.Key, o.State, err, want)
	}
}

func (w *world) shows(order Order, want State) {
	w.Helper()
	if o, err := w.client().Show(w.soon(), payer.Public(), order); err != nil || o.State != want {
		w.Errorf("%q is shown as %s: %v; want %s", order.Key, o.State, err, want)
	}
}

func (w *world) runs(device *Wallet, p Payroll, want error) PayrollOutcome {
	w.Helper()
	o, err := device.PayPayroll(w.within(3*time.Minute), p)
	if !errors.Is(err, want) || (err == nil) != (o.State == Paid) || err == nil && slices.Contains(o.Paid, false) {
		w.Errorf("the payroll %q is %s: %v; want %v", p.Name, o.State, err, want)
	}
	return o
}

// unheard makes a call whose transactions stay at their nodes until they leak, and cuts it short as a crash would.
func (w *world) unheard(call func(context.Context)) {
	w.set(func(f *faults) { f.deaf = true })
	call(w.within(time.Second))
	w.set(func(f *faults) { f.deaf = false })
}

func (w *world) loses(order Order) {
	w.Helper()
	w.unheard(func(ctx context.Context) {
		if o, err := w.device().Pay(ctx, order, Final); !errors.Is(err, context.DeadlineExceeded) || o.State != Sent {
			w.Errorf("the lost order is %s: %v", o.State, err)
		}
	})
}

// begins leaves a payroll with only some of its steps paid.
func (w *world) begins(p Payroll, steps int) {
	w.unheard(func(ctx context.Context) { _, _ = w.device().PayPayroll(ctx, p) }) // it is cut short
	w.with(func() {
		own := slices.DeleteFunc(slices.Clone(w.seen), func(sent chain.Payment) bool { return tx.Of(&sent).Envelope().ID != tx.HashID(p.Name) })
		slices.SortFunc(own, func(a, b chain.Payment) int { return tx.Of(&a).Step() - tx.Of(&b).Step() })
		w.commit(own[:steps]...)
		w.anchorAll()
	})
}

// passes moves the chain's clock, and lets a block show that.
func (w *world) passes(d time.Duration) {
	w.ahead.Add(int64(d))
	time.Sleep(time.Second + 2*blockTime)
}

// enters makes plain payments of the payer's final, as an earlier release would.
func (w *world) enters(payments ...chain.Payment) {
	for i := range payments {
		payments[i].Sign(w.truth.ChainID, payer)
	}
	w.with(func() { w.commit(payments...); w.anchorAll() })
	time.Sleep(2 * time.Second)
}

// plain returns what an earlier release signs for an order.
func (w *world) plain(o Order) chain.Payment {
	order := chain.Order{Payer: payer.Public(), ID: o.Key, Placed: uint64(max(o.Placed.Unix(), DateOfID(o.Key).Unix(), 0))}
	return order.Pay(o.To, o.Amount, o.Reference, w.now().Seconds())
}

// crowd has another payer push all that is in a small table out of it.
func (w *world) crowd() {
	for range 4 {
		w.passes(time.Minute)
		w.with(func() {
			var orders []chain.Payment
			for i := range 64 {
				order := w.truth.Order(2, "", fmt.Sprint(i))
				orders = append(orders, w.truth.Signed(order.Pay(order.Payer, 1, 0, w.now().Seconds())))
			}
			w.commit(orders...)
		})
	}
	w.passes(0)
}

// got lets all that was ever sent enter if it can, and returns the payee's final payments.
func (w *world) got() (paid []chain.Payment) {
	w.with(func() { w.stalled, w.unanchored, w.mostAtOnce = false, false, 1000; w.leak() })
	w.passes(0)
	w.with(func() {
		paid = slices.DeleteFunc(w.finalEntries(), func(p chain.Payment) bool { return p.To != payee })
	})
	return paid
}

func (w *world) hasPaid(want ...uint64) {
	w.Helper()
	var amounts []uint64
	for _, p := range w.got() {
		amounts = append(amounts, p.Amount)
	}
	if slices.Sort(amounts); !slices.Equal(amounts, want) {
		w.Errorf("the payee has got %v, want %v", amounts, want)
	}
}

// hasPaidRows wants just these, each once.
func (w *world) hasPaidRows(want []tx.Transfer) {
	w.Helper()
	var rows []tx.Transfer
	for _, p := range w.got() {
		rows = append(rows, tx.Transfer{To: p.To, Amount: p.Amount, Reference: tx.ShortReference(p.Reference)})
	}
	rows, _ = tx.SortRows(rows)
	if want, _ = tx.SortRows(want); !slices.Equal(rows, want) {
		w.Errorf("%d rows have paid, and they are not the %d that should", len(rows), len(want))
	}
}

func (w *world) hasSent(transactions int) {
	w.Helper()
	w.with(func() {
		if len(w.seen) != transactions {
			w.Errorf("%d transactions were sent, want %d", len(w.seen), transactions)
		}
	})
}

// callsOf returns those that f makes to the nodes, but for the question of the anchor's key, which comes once a minute.
func (w *world) callsOf(f func()) (calls []string) {
	w.with(func() { w.calls = nil })
	f()
	w.with(func() {
		calls = slices.DeleteFunc(slices.Clone(w.calls), func(call string) bool { return strings.HasSuffix(call, "/handovers") })
	})
	return calls
}

func (w *world) account() *tx.View { return must.Get(w.client().Records(w.soon(), payer.Public())) }
