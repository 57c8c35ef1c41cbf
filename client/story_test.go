package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

const week = 7 * 24 * time.Hour

// A story is one payer on a toy chain. Its orders differ by their amounts.
type story struct {
	*toyChain
	*testing.T
	dir string
}

var payee = keys.TestWallet("toy", 1).Public()

func tell(t *testing.T, name string, f func(story)) { tellIn(t, name, usualWorld(), f) }

func tellIn(t *testing.T, name string, world toyWorld, f func(story)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) { f(story{newToyChain(t, 0, world), t, t.TempDir()}) })
	})
}

func (s story) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(s.Context(), limit)
	s.Cleanup(cancel)
	return ctx
}

func (s story) soon() context.Context { return s.within(30 * time.Second) }
func (s story) wallet() *Wallet       { return s.open(s.dir) }
func (s story) archived() *Wallet     { return s.open(s.dir, "a", "b", "archive") }
func (s story) bookless() *Wallet     { return s.open("") }

func (s story) clock() (now time.Time) {
	s.with(func() { now = s.now() })
	return now
}

func invoice(amount uint64) Order {
	return Order{Key: fmt.Sprint("invoice-", amount), To: payee, Amount: amount}
}

func (s story) dated(amount uint64) Order {
	order := invoice(amount)
	order.Placed = s.clock()
	return order
}

func payrollOf(name string, amounts ...uint64) Payroll {
	p := Payroll{Name: name, PayDuplicates: true}
	for _, amount := range amounts {
		p.Orders = append(p.Orders, Order{To: payee, Amount: amount})
	}
	return p
}

func upTo(last uint64) (amounts []uint64) {
	for amount := range last {
		amounts = append(amounts, amount+1)
	}
	return amounts
}

func (s story) pays(w *Wallet, order Order) Outcome {
	s.Helper()
	outcome, err := w.Pay(s.soon(), order, Final)
	if err != nil || outcome.State != Paid || outcome.Receipt.Status != chain.StatusFinal {
		s.Fatalf("paying %d gave %+v, %v", order.Amount, outcome, err)
	}
	return outcome
}

func (s story) commits(w *Wallet, order Order) {
	s.Helper()
	if outcome, err := w.Pay(s.soon(), order, Committed); err != nil || outcome.Receipt.Status != chain.StatusCommitted {
		s.Fatalf("paying %d gave %+v, %v", order.Amount, outcome, err)
	}
}

func (s story) fails(w *Wallet, order Order, want error) Outcome {
	s.Helper()
	outcome, err := w.Pay(s.soon(), order, Final)
	if !errors.Is(err, want) {
		s.Fatalf("paying %d gave %+v, %v; want %v", order.Amount, outcome, err, want)
	}
	return outcome
}

// runs also wants every row paid, if it wants no error.
func (s story) runs(w *Wallet, p Payroll, want error) []PayrollOutcome {
	s.Helper()
	outcomes, err := w.PayMany(s.soon(), p, Final)
	if !errors.Is(err, want) || (err == nil && slices.ContainsFunc(outcomes, PayrollOutcome.owed)) {
		s.Fatalf("the payroll gave %.600s, %v; want %v", fmt.Sprintf("%+v", outcomes), err, want)
	}
	return outcomes
}

// unheard makes a call whose payments wait at nodes that are then out of reach.
func (s story) unheard(call func()) {
	s.with(func() { s.deaf = true })
	call()
	s.with(func() { s.deaf = false })
}

func (s story) losesOrder(order Order) {
	s.Helper()
	s.unheard(func() { s.fails(s.wallet(), order, context.DeadlineExceeded) })
}

func (s story) loses(p Payroll) {
	s.Helper()
	s.losesRows(s.wallet(), p)
}

// losesRows lets a run seal its sheet, and is unheard from then on.
func (s story) losesRows(w *Wallet, p Payroll) {
	s.Helper()
	sent := false
	p.Sending = func([]PayrollOutcome) error {
		s.with(func() { s.deaf, sent = true, true })
		return nil
	}
	s.runs(w, p, context.DeadlineExceeded)
	if s.with(func() { s.deaf = false }); !sent {
		s.Fatal("the run sent no row")
	}
}

// runsUnsealed is a run of a wallet from before seals.
func (s story) runsUnsealed(w *Wallet, p Payroll) error {
	plan := must.Get(w.survey(s.soon(), &p, recording))
	run := newPayrun(&w.teller, plan.entries, toPay, Final)
	run.seen, run.sealed, run.since = &plan.seen, 0, max(plan.seen.Second, book.Seconds(p.Placed))
	return run.run(s.soon())
}

func (s story) losesUnsealed(w *Wallet, p Payroll) {
	s.Helper()
	s.unheard(func() {
		if err := s.runsUnsealed(w, p); !errors.Is(err, context.DeadlineExceeded) {
			s.Fatalf("the payroll gave %v", err)
		}
	})
}

// lets has the nodes take up some of the payments that they kept to themselves.
func (s story) lets(amounts ...uint64) {
	s.with(func() {
		s.pool = slices.DeleteFunc(slices.Clone(s.posted), func(p chain.Payment) bool { return !slices.Contains(amounts, p.Amount) })
	})
	time.Sleep(3 * time.Second)
}

func (s story) cancels(w *Wallet, name string) (states []State) {
	s.Helper()
	for _, o := range must.Get(w.CancelPayroll(s.soon(), name, time.Time{})) {
		states = append(states, o.State)
	}
	return states
}

func (s story) losesBook() { must.Pass(s, os.RemoveAll(s.dir)) }

func (s story) backsUp() (putBack func()) {
	backup := s.TempDir()
	must.Pass(s, os.CopyFS(backup, os.DirFS(s.dir)))
	return func() {
		s.losesBook()
		must.Pass(s, os.CopyFS(s.dir, os.DirFS(backup)))
	}
}

func (s story) prune() {
	time.Sleep(3 * time.Second)
	s.with(func() { s.first = s.final + 1 })
}

// passes moves the chain's clock on. After a day, the ledger has forgotten the orders from before.
func (s story) passes(d time.Duration) {
	time.Sleep(2 * time.Second)
	s.with(func() { s.ahead += d; s.crowd(1) })
	time.Sleep(3 * time.Second)
}

func (s story) pendingIs(w *Wallet, want ...State) {
	s.Helper()
	var states []State
	for _, e := range must.Get(w.Pending(s.soon())) {
		states = append(states, e.State)
	}
	if !slices.Equal(states, want) {
		s.Errorf("the pending orders are %v, want %v", states, want)
	}
}

func (s story) hasPaid(want ...uint64) {
	s.Helper()
	s.hasGot(payee, want...)
}

// hasGot checks all that an address has been paid, once every payment that was ever posted has had another chance.
func (s story) hasGot(to chain.Key, want ...uint64) {
	s.Helper()
	s.with(s.replay)
	time.Sleep(3 * time.Second)
	s.with(func() {
		if got := s.paidTo(to, len(s.blocks)-1); !slices.Equal(got, want) {
			s.Errorf("the payee got %.300s, want %.300s", fmt.Sprint(got), fmt.Sprint(want))
		}
	})
}
