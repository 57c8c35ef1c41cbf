package client

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/tx"
)

var seeds = flag.Uint64("seeds", 24, "how many seeded runs of racing wallets to make")

// A debt is one ID, which devices disagree about: each of its versions has other terms or another date, and at most one may pay.
type debt struct {
	// A version's rows all have one amount, which no other version has.
	versions []version
	// paid and cancelled are what calls have reported, by version.
	paid, cancelled map[int]bool
}

type version struct {
	order Order
	// payroll has no rows for a single order.
	payroll Payroll
}

func (v *version) rows() []tx.Transfer {
	if v.payroll.Rows != nil {
		return v.payroll.Rows
	}
	return []tx.Transfer{{To: payee, Amount: v.order.Amount}}
}

// A contest is devices that pay and cancel some debts while faults come and go. Goroutines interleave freely, so a seed fixes
// the debts and the dice, and not each step.
type contest struct {
	*world
	debts []*debt
	// forgets says that the table is small, so that a stamp may be gone before its rival comes.
	forgets bool
	// said has the rows that a payroll's call has reported as paid.
	said map[tx.Transfer]bool
}

// docs/transactions.md lists the invariants, under "The wallet's loop".
func TestRacingWalletsPayEachDebtOnce(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := &contest{forgets: seed%3 == 0, said: map[tx.Transfer]bool{}}
				r.world = newWorld(t, seed, func(g *chain.Genesis) {
					if r.forgets {
						smallTable(g)
					}
				})
				r.run()
				r.finish()
				r.judge()
			})
		})
	}
}

func (r *contest) run() {
	var calls sync.WaitGroup
	for range 80 {
		r.with(func() {
			if len(r.debts) == 0 || r.dice.IntN(4) == 0 {
				r.newDebt()
			}
			d := pick(r.world, r.debts[max(0, len(r.debts)-pick(r.world, 2, 2, 99)):]...)
			which, cancels, want := r.dice.IntN(len(d.versions)), r.dice.IntN(6) == 0, pick(r.world, Committed, Final)
			lives, listed := pick(r.world, blockTime/2, 2*blockTime, time.Second, 10*time.Second), pick(r.world, []string{"a"}, []string{"a", "b", "c"}, []string{"c", "b"}, []string{"b", "a", "archive"})
			calls.Go(func() { _ = r.call(r.within(lives), r.device(listed...), d, which, cancels, want) }) // it may end in any way
			if r.dice.IntN(2) == 0 {
				r.fault()
			}
		})
		var pause time.Duration
		var crowded bool
		r.with(func() {
			pause, crowded = pick(r.world, 0, blockTime/3, blockTime, 7*blockTime), r.forgets && r.dice.IntN(30) == 0
		})
		if time.Sleep(pause); crowded {
			r.crowd()
		}
	}
	calls.Wait()
}

func (r *contest) newDebt() {
	amount := uint64(2*len(r.debts) + 1)
	one := version{order: invoice(amount)}
	other := version{order: one.order.of(amount + 1)}
	switch r.dice.IntN(7) {
	case 0, 1:
		one.order.Key = newID(r.clock())
		other.order.Key = one.order.Key
	case 2:
		one.order.Placed, other.order.Placed = r.clock(), r.clock()
	case 3:
		if !r.forgets {
			one.order.Placed, other.order.Placed = r.clock(), pick(r.world, time.Time{}, r.clock().Add(-time.Minute))
		}
	case 4:
		if rows := pick(r.world, 2, 1001, 2001); amount < 20 {
			one.payroll, other.payroll = wages(one.order.Key, rows, amount), wages(one.order.Key, rows, amount+1)
		}
	}
	r.debts = append(r.debts, &debt{versions: []version{one, other}, paid: map[int]bool{}, cancelled: map[int]bool{}})
}

func (r *contest) fault() {
	n := r.nodes[pick(r.world, "a", "b", "c")]
	switch r.dice.IntN(14) {
	case 0:
		n.faults = pick(r.world, faults{down: true}, faults{frozen: true}, faults{lags: true}, faults{deaf: true}, faults{delay: 400 * time.Millisecond})
	case 1:
		n.lossy = 0.3
	case 2, 3:
		r.nodes["a"].lie = r.anyLie()
	case 4:
		n.faults = faults{}
	case 5, 6:
		r.unanchored = !r.unanchored
	case 7, 8:
		r.reset(pick(r.world, lost, carried, replayed))
	case 9:
		r.leak()
	case 10:
		r.prune()
	case 11:
		r.ahead.Add(int64(pick(r.world, time.Minute, 10*time.Minute, 21*time.Minute)))
	case 12:
		r.anchorDown = r.dice.IntN(3) == 0
	case 13:
		r.mostAtOnce = pick(r.world, 1, 1000)
	}
}

// call notes what the wallet reports. What it calls paid must be final already.
func (r *contest) call(ctx context.Context, device *Wallet, d *debt, which int, cancels bool, want Firmness) (err error) {
	v := &d.versions[which]
	var o Outcome
	var p PayrollOutcome
	switch {
	case v.payroll.Rows == nil && cancels:
		o, err = device.CancelOrder(ctx, v.order)
	case v.payroll.Rows == nil:
		o, err = device.Pay(ctx, v.order, want)
	case cancels:
		p, err = device.CancelPayroll(ctx, v.payroll)
	default:
		p, err = device.PayPayroll(ctx, v.payroll)
	}
	r.with(func() {
		said := paidRows(v.payroll, p)
		if !cancels && (o.State == Paid || o.Receipt.Status == chain.StatusFinal) {
			said = v.rows()
		}
		if said != nil {
			final := r.finalRows()
			if i := slices.IndexFunc(said, func(row tx.Transfer) bool { return final[row] == 0 }); i >= 0 {
				r.Errorf("%q is called paid, and %+v is not final", v.order.Key, said[i])
			}
		}
		for _, row := range said {
			r.said[row] = true
		}
		d.paid[which] = d.paid[which] || o.State == Paid || p.State == Paid
		d.cancelled[which] = d.cancelled[which] || o.State == Cancelled || p.State == Cancelled
	})
	return err
}

func (r *contest) finalRows() map[tx.Transfer]int {
	rows := map[tx.Transfer]int{}
	for _, entry := range r.finalEntries() {
		if paid, isTransfer := tx.ReadTransfer(&entry); isTransfer {
			rows[paid.Transfer]++
		}
	}
	return rows
}

// finish ends the faults. Every call must then end too.
func (r *contest) finish() {
	r.set(func(f *faults) { *f = faults{} })
	r.with(func() { r.unanchored, r.anchorDown, r.mostAtOnce = false, false, 1000 })
	device := r.device("a", "b", "archive")
	for _, d := range r.debts {
		for which := range d.versions {
			if err := r.call(r.soon(), device, d, which, false, Final); err != nil && !errors.Is(err, ErrKeyReused) && !errors.Is(err, ErrCancelled) {
				r.Errorf("with no fault left, %q gives %v", d.versions[which].order.Key, err)
			}
		}
	}
}

func (r *contest) judge() {
	got := r.got()
	var final map[tx.Transfer]int
	r.with(func() { final = r.finalRows() })
	for row, times := range final {
		if times > 1 || !r.said[row] {
			r.Errorf("%+v has paid %d times, and was reported: %t", row, times, r.said[row])
		}
	}
	for _, d := range r.debts {
		var paidRows [2]int
		for which, v := range d.versions {
			for _, row := range v.rows() {
				paidRows[which] += final[row]
			}
			if d.cancelled[which] && (paidRows[which] == len(v.rows()) || d.paid[which]) {
				r.Errorf("%q was called cancelled, and has paid", v.order.Key)
			}
		}
		ended := paidRows[0] == len(d.versions[0].rows()) || paidRows[1] == len(d.versions[1].rows()) || d.cancelled[0] || d.cancelled[1]
		if min(paidRows[0], paidRows[1]) > 0 || !ended {
			r.Errorf("the versions of %q have paid %v rows", d.versions[0].order.Key, paidRows)
		}
	}
	r.judgeReaders(got)
}

// judgeReaders wants the payee's program to credit each transfer once, and the entries to explain the payer's balance.
func (r *contest) judgeReaders(got []chain.Payment) {
	c := r.client("archive")
	var credited []chain.Payment
	must.Pass(r, c.Scan(r.within(time.Minute), payee, "", must.Get(c.FinalCursor(r.soon())), func(page Page) error {
		for _, o := range slices.Backward(page.Outcomes) {
			credited = append(credited, *o.Payment)
		}
		return nil
	}))
	if slices.Reverse(credited); !slices.Equal(credited, got) {
		r.Errorf("the payee has credited %d of its %d payments", len(credited), len(got))
	}
	balance := uint64(historytest.Balance)
	r.with(func() {
		for _, entry := range r.finalEntries() {
			if posting, isPosting := tx.ReadPosting(&entry); isPosting {
				balance += posting.Freed - posting.Held - posting.Fee
			} else if entry.From == payer.Public() {
				balance -= entry.Amount
			}
		}
	})
	if view := r.account(); view.Account.Balance != balance || must.Get(view.Reserved()) != 0 {
		r.Errorf("the payer has %d and has reserved %d, and its entries leave %d", view.Account.Balance, must.Get(view.Reserved()), balance)
	}
	s, err := c.Statement(r.within(time.Minute), payer.Public(), 0, math.MaxInt64)
	if err != nil || s.Opening != historytest.Balance || s.Closing != balance {
		r.Errorf("the payer's statement goes from %d to %d: %v", s.Opening, s.Closing, err)
	}
}
