package client

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// A story is one payer on a toy chain. Its orders differ by their amounts.
type story struct {
	*toyChain
	*testing.T
	dir string
}

var payee = keys.TestWallet("toy", 1).Public()

func tell(t *testing.T, name string, f func(story)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) { f(story{newToyChain(t, 0, 1000), t, t.TempDir()}) })
	})
}

func (s story) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(s.Context(), limit)
	s.Cleanup(cancel)
	return ctx
}

func (s story) soon() context.Context { return s.within(20 * time.Second) }
func (s story) wallet() *Wallet       { return s.open(s.dir) }

func payrollOf(name string, amounts ...uint64) Payroll {
	p := Payroll{Name: name, PayDuplicates: true}
	for _, amount := range amounts {
		p.Orders = append(p.Orders, Order{To: payee, Amount: amount})
	}
	return p
}

func (s story) pays(w *Wallet, key string, amount uint64) Outcome {
	s.Helper()
	outcome, err := w.Pay(s.soon(), Order{Key: key, To: payee, Amount: amount}, Final)
	if err != nil || outcome.State != Paid {
		s.Fatalf("paying %d gave %+v, %v", amount, outcome, err)
	}
	return outcome
}

// accepted returns a payroll as it is run by a payer who accepts what its preview lists.
func accepted(ctx context.Context, w *Wallet, p Payroll) Payroll {
	if preview, err := w.Preview(ctx, p); err == nil {
		p.Accept = preview.Token
	}
	return p
}

func (s story) runs(p Payroll, want error) {
	s.Helper()
	if !errors.Is(want, ErrNotAccepted) {
		p = accepted(s.soon(), s.wallet(), p)
	}
	if _, err := s.wallet().PayMany(s.soon(), p, Final); !errors.Is(err, want) {
		s.Fatalf("the payroll gave %v, want %v", err, want)
	}
}

// loses runs a payroll whose payments no node keeps.
func (s story) loses(p Payroll) {
	s.Helper()
	s.with(func() { s.deaf = true })
	s.runs(p, context.DeadlineExceeded)
	s.with(func() { s.deaf = false })
}

// cancels stops a payroll as 'wallet cancel --name' does.
func (s story) cancels(name string) {
	var keys []string
	for _, row := range must.Get(s.wallet().Rows(s.soon(), name)) {
		keys = append(keys, row.Key)
	}
	must.Get(s.wallet().Cancel(s.soon(), keys...))
}

func (s story) prune() {
	time.Sleep(3 * time.Second)
	s.with(func() { s.first = s.final + 1 })
}

// payeeGot returns all that the payee has got, sorted, after a moment for stragglers.
func (s story) payeeGot() []uint64 {
	time.Sleep(3 * time.Second)
	var got []uint64
	s.with(func() {
		for nonce := range s.users {
			if b, i := s.user(uint64(nonce)); b.paid[i] && b.payments[i].To == payee {
				got = append(got, b.payments[i].Amount)
			}
		}
	})
	slices.Sort(got)
	return got
}

func (s story) hasPaid(want ...uint64) {
	s.Helper()
	if got := s.payeeGot(); !slices.Equal(got, want) {
		s.Errorf("the payee got %v, want %v", got, want)
	}
}

func TestSingleOrders(t *testing.T) {
	tell(t, "a refusal of an unfunded wallet is the end of its order", func(s story) {
		s.with(func() { s.blocks[0].account.Balance = 0 })
		w := s.wallet()
		var calls sync.WaitGroup
		calls.Go(func() {
			if _, err := w.Pay(s.soon(), Order{To: payee, Amount: 1}, Final); !hasCode(err, api.CodeUnknownSender) {
				s.Errorf("got %v", err)
			}
		})
		time.Sleep(2 * time.Second)
		calls.Go(func() { s.pays(w, "", 2) })
		time.Sleep(2 * time.Second)
		s.with(func() { s.head().account.Balance = 100 })
		calls.Wait()
		s.hasPaid(2)
	})
	tell(t, "a payment that was signed and never stored", func(s story) {
		order := Order{Key: "a", To: payee, Amount: 1}
		if first, again := must.Get(s.wallet().Sign(s.soon(), order)), must.Get(s.wallet().Sign(s.soon(), order)); *first != *again {
			s.Errorf("one key gave %+v and %+v", first, again)
		}
		s.pays(s.wallet(), "", 2)
		s.hasPaid(2)
		s.pays(s.wallet(), "a", 1)
		s.hasPaid(1, 2)
	})
	tell(t, "short calls add up to the wait for an unsent payment", func(s story) {
		w := s.wallet()
		must.Get(w.Sign(s.soon(), Order{To: payee, Amount: 1}))
		for range 5 {
			_, _ = w.Pay(s.within(4*time.Second), Order{Key: "b", To: payee, Amount: 2}, Final)
		}
		s.hasPaid(2)
	})
	tell(t, "a stored payment that a lost book signed", func(s story) {
		order := Order{Key: "a", To: payee, Amount: 1}
		stored := must.Get(s.open(s.TempDir()).Sign(s.soon(), order))
		must.Get(s.wallet().Settle(s.soon(), stored, Final))
		if _, err := s.wallet().Pay(s.soon(), order, Final); !errors.Is(err, ErrHeld) {
			s.Errorf("got %v", err)
		}
		order.IfHeld = Skip
		must.Get(s.wallet().Pay(s.soon(), order, Final))
		s.hasPaid(1)
	})
	tell(t, "two devices take turns, and then pay at once", func(s story) {
		devices := []*Wallet{s.wallet(), s.open(s.TempDir())}
		for turn := range 4 {
			s.pays(devices[turn%2], "", 1)
		}
		s.with(func() {
			if len(s.posted) != 4 {
				s.Errorf("four turns took %d payments", len(s.posted))
			}
		})
		var calls sync.WaitGroup
		for i, w := range devices {
			calls.Go(func() { s.pays(w, "", 2+uint64(i)) })
		}
		calls.Wait()
		s.hasPaid(1, 1, 1, 1, 2, 3)
	})
	tell(t, "an order that another device pays meanwhile is held", func(s story) {
		w := s.wallet()
		w.Sending = func(*chain.Payment) {
			w.Sending = nil
			must.Get(s.open(s.TempDir()).Pay(s.soon(), Order{To: payee, Amount: 1, Expiry: time.Minute}, Final))
		}
		if _, err := w.Pay(s.soon(), Order{Key: "a", To: payee, Amount: 1}, Final); !errors.Is(err, ErrHeld) {
			s.Errorf("got %v", err)
		}
		s.hasPaid(1)
	})
	tell(t, "equal orders with one expiry are seldom one payment", func(s story) {
		order, drawn := Order{Expiry: time.Hour}, map[uint64]bool{}
		for range 100 {
			drawn[order.expiry(time.Now())] = true
		}
		if len(drawn) < 80 {
			s.Errorf("only %d different expiries", len(drawn))
		}
	})
	tell(t, "a wrong clock", func(s story) {
		s.with(func() { s.ahead = 25 * time.Minute })
		s.pays(s.wallet(), "", 1)
	})
	tell(t, "an order that was only committed is settled after pruning", func(s story) {
		must.Get(s.wallet().Pay(s.soon(), Order{Key: "a", To: payee, Amount: 1}, Committed))
		s.prune()
		s.pays(s.wallet(), "a", 1)
		s.pays(s.wallet(), "b", 2)
		s.hasPaid(1, 2)
	})
	tell(t, "a new book asks about history that no node shows, until that is waived", func(s story) {
		s.pays(s.open(s.TempDir()), "a", 1)
		s.prune()
		if _, err := s.wallet().Pay(s.soon(), Order{Key: "b", To: payee, Amount: 2}, Final); !errors.Is(err, ErrHeld) {
			s.Fatalf("got %v", err)
		}
		must.Get(s.wallet().Pay(s.soon(), Order{Key: "b", To: payee, Amount: 2, IfHeld: PayAnyway}, Final))
		s.fails(s.wallet(), Order{Key: "a", To: payee, Amount: 1}, ErrHeld)
		if waived := must.Get(s.wallet().WaiveUnseen(s.soon())); waived != 1 {
			s.Errorf("it waived %d payments", waived)
		}
		s.pays(s.wallet(), "c", 3)
	})
	tell(t, "an overdraft closes its key", func(s story) {
		order := Order{Key: "a", To: payee, Amount: 5000}
		first := must.Get(s.wallet().Pay(s.soon(), order, Final))
		s.with(func() { s.head().account.Balance = 9000 })
		if again := must.Get(s.wallet().Pay(s.soon(), order, Final)); first.State != Dropped || again.Receipt != first.Receipt {
			s.Errorf("got %+v, and then %+v", first, again)
		}
		s.hasPaid()
	})
	tell(t, "a cancel that comes too late says so", func(s story) {
		s.with(func() { s.unanchored = true })
		must.Get(s.wallet().Pay(s.soon(), Order{Key: "a", To: payee, Amount: 1}, Committed))
		if outcomes, err := s.wallet().Cancel(s.soon(), "a"); err == nil || outcomes[0].State != Cancelling {
			s.Fatalf("got %+v, %v", outcomes, err)
		}
		s.with(func() { s.unanchored = false })
		if outcomes := must.Get(s.wallet().Cancel(s.soon(), "a")); outcomes[0].State != Paid {
			s.Errorf("got %+v", outcomes)
		}
	})
	tell(t, "an order that was never signed is cancelled with no node", func(s story) {
		s.with(func() { s.down = true })
		if _, err := s.wallet().Pay(s.soon(), Order{Key: "a", To: payee, Amount: 1}, Final); err == nil {
			s.Fatal("it paid")
		}
		if outcomes := must.Get(s.wallet().Cancel(s.soon(), "a")); outcomes[0].State != Cancelled {
			s.Errorf("got %+v", outcomes)
		}
	})
	tell(t, "a 429 is obeyed", func(s story) {
		w := s.open(s.dir, "a")
		s.with(func() { s.deaf = true })
		_, _ = w.Pay(s.within(time.Second), Order{To: payee, Amount: 1}, Final) // The node gives this one up.
		s.with(func() { s.deaf, s.full, s.stalled = false, true, true })
		second, _ := w.Pay(s.within(toyRetryAfter-time.Millisecond), Order{To: payee, Amount: 2}, Final)
		if err := w.client.Send(s.within(toyRetryAfter-time.Millisecond), second.Payment); err == nil {
			s.Error("the node took it")
		}
		s.with(func() {
			if posts := s.posts[second.Receipt.ID]; posts != 2 || s.pool[0].Amount != 1 {
				s.Errorf("two calls posted %d times, and the node has %+v", posts, s.pool)
			}
			s.stalled = false
		})
		s.pays(w, second.Key, 2)
		s.hasPaid(1, 2)
	})
	tell(t, "a book that is written afresh keeps every key", func(s story) {
		w := s.client().Wallet(s.payer)
		s.pays(w, "a", 1)
		must.Pass(s, w.shelf.use(s.soon(), func(b *book) {
			for range 2 * keylessKept {
				b.move(b.move(b.record(newKey(), new(Order), ""), moveHold, nil, nil), moveCancel, nil, nil)
			}
		}))
		s.pays(w, "a", 1)
		if len(w.shelf.book.orders) != keylessKept+1 {
			s.Errorf("it keeps %d orders", len(w.shelf.book.orders))
		}
		s.hasPaid(1)
	})
}

func TestPayrolls(t *testing.T) {
	tell(t, "no other call sends a stopped payroll's rows", func(s story) {
		s.loses(payrollOf("wrong", 100, 200))
		s.runs(payrollOf("right", 1), ErrUnfinished)
		if outcome := s.fails(s.wallet(), Order{To: payee, Amount: 7}, ErrUnfinished); outcome.Payment != nil {
			s.Errorf("it signed %+v", outcome.Payment)
		}
		s.hasPaid()
		time.Sleep(2 * DefaultExpiry)
		s.pays(s.wallet(), "", 7)
		s.hasPaid(7)
	})
	for name, spoil := range map[string]func(old, now []byte) []byte{
		"an old copy of the book":  func(old, _ []byte) []byte { return old },
		"a book that is cut short": func(old, now []byte) []byte { return now[:len(old)+20] },
	} {
		tell(t, name, func(s story) {
			path, p := s.wallet().path("book"), payrollOf("a", 1, 2, 2, 3, 4)
			s.runs(payrollOf("a", 1, 2), nil)
			old := must.Get(os.ReadFile(path))
			s.runs(payrollOf("a", 1, 2, 2, 3), nil)
			must.Pass(s, os.WriteFile(path, spoil(old, must.Get(os.ReadFile(path))), 0o600))
			s.runs(p, ErrHeld)
			p.IfHeld = Skip
			s.runs(p, nil)
			s.hasPaid(1, 2, 2, 3, 4)
		})
	}
	tell(t, "a book that is put back under an open wallet", func(s story) {
		w := s.wallet()
		s.pays(w, "a", 1)
		old := must.Get(os.ReadFile(w.path("book")))
		s.pays(w, "b", 2)
		must.Pass(s, os.WriteFile(w.path("book"), old, 0o600))
		s.pays(w, "c", 3)
		if _, err := s.wallet().Pay(s.soon(), Order{Key: "b", To: payee, Amount: 2}, Final); !errors.Is(err, ErrHeld) {
			s.Errorf("got %v", err)
		}
	})
	tell(t, "a slip in the name of one that repeats each month", func(s story) {
		monthly := func(name string) Payroll {
			p := payrollOf(name, 1, 2)
			p.Repeats = true
			return p
		}
		s.runs(monthly("2027-01"), nil)
		s.loses(monthly("2027-02"))
		time.Sleep(2 * DefaultExpiry)
		s.runs(monthly("2027-2"), ErrUnfinished)
		s.runs(monthly("2027-02"), nil)
		s.hasPaid(1, 1, 2, 2)
	})
	tell(t, "a wrong row that expired can be removed", func(s story) {
		s.loses(payrollOf("a", 1, 500))
		s.runs(payrollOf("a", 1), ErrPayrollChanged)
		time.Sleep(2 * DefaultExpiry)
		s.runs(payrollOf("a", 1), nil)
		s.hasPaid(1)
		if pending := must.Get(s.wallet().Pending(s.soon())); pending != nil {
			s.Errorf("%+v are pending", pending)
		}
	})
	tell(t, "one run resumes it after half of its rows expired", func(s story) {
		ones := slices.Repeat([]uint64{1}, 40)
		s.loses(payrollOf("a", ones...))
		time.Sleep(DefaultExpiry * 3 / 2)
		s.runs(payrollOf("a", ones...), nil)
		s.hasPaid(ones...)
	})
	tell(t, "after pruning it names the archive that it needs", func(s story) {
		s.with(func() { s.unanchored = true })
		s.runs(payrollOf("a", 1, 2), context.DeadlineExceeded)
		s.with(func() { s.unanchored = false })
		s.prune()
		s.runs(payrollOf("a", 1, 2), ErrNeedsArchive)
		w := s.wallet()
		must.Pass(s, w.Refresh(s.soon()))
		if pending := must.Get(w.Pending(s.soon())); len(pending) != 2 || !pending[0].NonceUsed {
			s.Errorf("%+v are pending", pending)
		}
		must.Get(s.open(s.dir, "a", "archive").PayMany(s.soon(), accepted(s.soon(), s.open(s.dir, "a", "archive"), payrollOf("a", 1, 2, 3)), Final))
		s.hasPaid(1, 2, 3)
	})
	tell(t, "a payroll that is longer than the window", func(s story) {
		s.with(func() { s.blocks[0].account.Balance, s.unanchored = 1<<40, true })
		p := payrollOf("a", slices.Repeat([]uint64{1}, window+5)...)
		_, _ = s.wallet().PayMany(s.within(2*time.Second), p, Final) // It can't end, since nothing is anchored.
		s.hasPaid(slices.Repeat([]uint64{1}, window)...)
		if pending := must.Get(s.wallet().Pending(s.soon())); pending[window-1].State != Sent || pending[window].State != Recorded {
			s.Errorf("at the window's end are %+v", pending[window-1:])
		}
	})
	tell(t, "a row that overdrew is still owed", func(s story) {
		p := payrollOf("a", 600, 300)
		p.Sending = func([]PayrollOutcome) error {
			s.with(func() { s.head().account.Balance = 400 })
			return nil
		}
		s.runs(p, nil)
		s.hasPaid(300)
		s.with(func() { s.head().account.Balance = 1000 })
		s.runs(payrollOf("a", 600, 300), nil)
		s.hasPaid(300, 600)
	})
}
