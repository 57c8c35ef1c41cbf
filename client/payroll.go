package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

const (
	// MaxPayroll is the most orders in one payroll. All of them are held in memory.
	MaxPayroll = 250_000
	// arraysAtOnce keeps a payroll's open payments well within one sender's share of a node's pool.
	arraysAtOnce = 8
	// payrollRounds is how often one call signs for an order whose payments are replaced or expire.
	payrollRounds = 3
)

// A Payroll is a list of orders, each to be paid once however often it is run.
type Payroll struct {
	// Name says which runs are of one payroll, such as "2027-01". A new name pays everyone anew.
	Name string
	// Orders are known again by their payee, amount and reference, so a later run may add some or
	// reorder them. It may leave out or change only those that have not paid. Equal orders each pay.
	Orders []Order
	// Repeats allows orders that a payroll with another name has too. Otherwise this is taken for a copy, and refused.
	Repeats bool
	// Resumes refuses to go on unless the wallet's record shows an earlier run.
	Resumes bool
	// Signed are payments that earlier runs are known to have made. A record that lacks one is an old copy, and is refused.
	Signed []chain.Hash
	// Sending, if set, is told of the outcomes so far before a run sends its first payments, and again before it signs more for
	// dropped ones. Any order that has not paid may pay from then on. An error from it ends the run.
	Sending func([]PayrollOutcome) error
	// Progress, if set, is told of each order's outcome as it becomes known, one call at a time.
	Progress func(order int, outcome PayrollOutcome)
}

// A PayrollOutcome is that of an order's latest payment. Payment is nil if none is signed,
// and Receipt.Status is empty unless the outcome is proven. Block is not kept between runs.
type PayrollOutcome struct {
	Outcome
	// Earlier says that an earlier run signed the payment.
	Earlier bool
}

// PayMany pays each order once, and waits until every outcome is proven that firm. It signs nothing new
// unless all the orders are sound and the balance covers them. The wallet must be from OpenWallet.
//
// Run it again after any error or crash. It signs a second payment for an order only when the first is
// proven dropped. Once it has begun it returns the orders' outcomes, even with an error; check each status.
func (w *Wallet) PayMany(ctx context.Context, payroll Payroll, want Firmness) ([]PayrollOutcome, error) {
	if err := errors.Join(want.check(), payroll.check()); err != nil {
		return nil, err
	}
	book, err := w.openPaybook(ctx, &payroll)
	if err != nil {
		return nil, err
	}
	defer book.close()
	run := &payrun{Wallet: w, payroll: &payroll, want: want, book: book, outcomes: book.outcomes}
	err = run.resume(ctx)
	for round := 0; err == nil && round < payrollRounds; round++ {
		err = run.payRest(ctx)
	}
	return run.outcomes, err
}

func (p *Payroll) check() error {
	if p.Name == "" {
		return errors.New("a payroll needs a name, by which a later run is known")
	}
	if len(p.Orders) > MaxPayroll {
		return fmt.Errorf("a payroll may have %d orders, not %d", MaxPayroll, len(p.Orders))
	}
	for i := range p.Orders {
		if err := p.Orders[i].check(); err != nil {
			return fmt.Errorf("order %d: %w", i, err)
		} else if p.Orders[i].Nonce != nil {
			return fmt.Errorf("order %d has a nonce, but a payroll chooses its own", i)
		}
	}
	return nil
}

// A payrun is one call of PayMany.
type payrun struct {
	*Wallet
	payroll *Payroll
	want    Firmness

	mu       sync.Mutex
	book     *paybook
	outcomes []PayrollOutcome
}

func (r *payrun) ordersWith(test func(*PayrollOutcome) bool) (orders []int) {
	for i := range r.outcomes {
		if test(&r.outcomes[i]) {
			orders = append(orders, i)
		}
	}
	return orders
}

// resume settles the payments that earlier runs left open.
func (r *payrun) resume(ctx context.Context) error {
	for _, i := range r.ordersWith(func(o *PayrollOutcome) bool { return o.Receipt.Status.Paid() }) {
		r.tell(i)
	}
	open := r.ordersWith(func(o *PayrollOutcome) bool { return o.Payment != nil && !o.Receipt.Status.Settled() })
	slices.SortFunc(open, func(a, b int) int { return cmp.Compare(r.outcomes[a].Payment.Nonce, r.outcomes[b].Payment.Nonce) })
	return r.inArrays(ctx, open, func(ctx context.Context, orders []int) error {
		// A crash may have come between the payroll's record and the wallet's.
		changes := make([]change, len(orders))
		for n, i := range orders {
			changes[n].Claim = &claim{Payment: *r.outcomes[i].Payment, Sent: true}
		}
		return r.record.use(ctx, func() error { return r.record.save(changes...) })
	})
}

// payRest pays the orders that have no payment, or only a dropped one. An overdraft waits for the next run.
func (r *payrun) payRest(ctx context.Context) error {
	rest := r.ordersWith(func(o *PayrollOutcome) bool {
		return o.Payment == nil || (o.Receipt.Status == chain.StatusDropped && (o.Earlier || o.Receipt.Reason != chain.ReasonInsufficientFunds))
	})
	if len(rest) == 0 {
		return nil
	}
	if err := r.checkBalance(ctx, rest); err != nil {
		return err
	}
	if err := r.claimOrders(ctx, r.payroll, r.book.file.Len() == 0); err != nil {
		return err
	}
	return r.inArrays(ctx, rest, func(ctx context.Context, indexes []int) error {
		orders := make([]Order, len(indexes))
		for n, i := range indexes {
			orders[n] = r.payroll.Orders[i]
		}
		_, err := r.sign(ctx, orders, true, func(claims []claim) error {
			r.mu.Lock()
			defer r.mu.Unlock()
			for n, i := range indexes {
				r.outcomes[i] = unproven(&claims[n].Payment, r.client.ChainID())
			}
			return r.book.save(indexes)
		})
		return err
	})
}

func unproven(p *chain.Payment, chainID chain.Hash) PayrollOutcome {
	return PayrollOutcome{Outcome: Outcome{Payment: p, Receipt: chain.Receipt{ID: p.ID(chainID)}}}
}

func (r *payrun) checkBalance(ctx context.Context, orders []int) error {
	account, err := r.client.Account(ctx, r.key.Public())
	if err != nil {
		return fmt.Errorf("read the wallet's balance: %w", err)
	}
	needed, fee := new(big.Int), new(big.Int).SetUint64(r.client.genesis.Fee)
	for _, i := range orders {
		needed.Add(needed, new(big.Int).SetUint64(r.payroll.Orders[i].Amount)).Add(needed, fee)
	}
	if !needed.IsUint64() || needed.Uint64() > account.Committed.Balance {
		return fmt.Errorf("the %d payments to be made need %d with their fees, but the wallet has %d, so none of them was sent",
			len(orders), needed, account.Committed.Balance)
	}
	return nil
}

// inArrays prepares orders one array after another, so that their nonces rise, and settles several arrays at once.
// It signs no further ahead than that, or a long payroll's last payments would expire before their turn.
func (r *payrun) inArrays(ctx context.Context, orders []int, prepare func(context.Context, []int) error) error {
	arrays, ctx := errgroup.WithContext(ctx)
	arrays.SetLimit(arraysAtOnce)
	for array := range slices.Chunk(orders, api.MaxPayments) {
		err := context.Cause(ctx)
		if err == nil {
			err = prepare(ctx, array)
		}
		if err == nil && array[0] == orders[0] && r.payroll.Sending != nil {
			err = r.payroll.Sending(r.outcomes)
		}
		if err != nil {
			return cmp.Or(arrays.Wait(), err)
		}
		arrays.Go(func() error { return r.settleArray(ctx, array) })
	}
	return arrays.Wait()
}

func (r *payrun) settleArray(ctx context.Context, orders []int) error {
	payments := make([]*chain.Payment, len(orders))
	for n, i := range orders {
		payments[n] = r.outcomes[i].Payment
	}
	var settled []int
	var changes []change
	dropped := false
	err := r.client.settleAll(ctx, payments, r.want, func(n int, outcome Outcome) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.outcomes[orders[n]].Outcome = outcome
		r.outcomes[orders[n]].Payment = payments[n] // a drop's proof lacks the signature
		if r.tell(orders[n]); outcome.Receipt.Status.Settled() {
			settled, changes = append(settled, orders[n]), append(changes, changesFor(outcome, payments[n])...)
			dropped = dropped || !outcome.Receipt.Status.Paid()
		}
	})
	r.note(ctx, changes, dropped)
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(err, r.book.save(settled))
}

func (r *payrun) tell(order int) {
	if r.payroll.Progress != nil {
		r.payroll.Progress(order, r.outcomes[order])
	}
}
