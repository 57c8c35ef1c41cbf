package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/keys"
)

const (
	// callsPerWorker is for each of the two firmnesses that a worker waits for.
	callsPerWorker = 32
	// A worker lives for between one and three times shortestLife.
	shortestLife = 3 * time.Second
	payoutsLimit = 3 * time.Minute
	// countOfOrder is what a dated order adds to its payer's count: its record, its stamp and its transfer.
	countOfOrder = 3
)

// Payouts is the [payouts] table: workers that pay orders from one key, crash, and repeat each other's.
type Payouts struct {
	Workers int `toml:"workers"`
	Orders  int `toml:"orders"`
	// Over is the time in which the orders are placed, evenly.
	Over tomlfile.Duration `toml:"over"`
	// MinRolledBack is how many must have been committed on one fork, and final on a later one.
	MinRolledBack int `toml:"min_rolled_back"`
}

// PayoutFigures say what the workers went through.
type PayoutFigures struct {
	Orders     int   `json:"orders"`
	Calls      int64 `json:"calls"`
	Crashes    int64 `json:"crashes"`
	RolledBack int   `json:"rolled_back"`
}

func (p *Payouts) check(s *Scenario) error {
	switch {
	case *p == Payouts{}:
		return nil
	case p.Workers < 2 || p.Orders < 1 || p.Over.Duration < 0:
		return errors.New("payouts needs at least 2 workers and 1 order")
	case s.Load.Senders == 0 || s.Load.Senders >= s.Cluster.Wallets:
		return errors.New("payouts are made from the last wallet, so load.senders must be fewer than cluster.wallets")
	}
	return nil
}

// A fleet is the payouts in progress. Order i pays i+1 to one payee.
type fleet struct {
	Payouts
	config         client.Config
	key            *keys.Private
	payee          chain.Key
	began          time.Time
	calls, crashes atomic.Int64
	// returned has the fork that proved each call which has returned.
	returned sync.Map
}

type payoutCall struct {
	order int
	want  client.Firmness
}

// payOut returns an error unless every order has paid exactly once.
func (r *run) payOut(ctx context.Context) error {
	if r.Payouts.Workers == 0 {
		return nil
	}
	limit := r.length() + payoutsLimit
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("the payouts were not done after %s", limit))
	defer cancel()
	f := &fleet{
		Payouts: r.Payouts, key: keys.TestWallet(r.plan.Family, r.plan.Wallets-1), payee: keys.TestWallet("payouts", 0).Public(), began: time.Now(),
		config: r.walletConfig(),
	}
	workers, working := errgroup.WithContext(ctx)
	for worker := range f.Workers {
		workers.Go(func() error { return f.work(working, worker, rand.New(rand.NewPCG(r.Seed, uint64(worker)))) })
	}
	err := workers.Wait()
	if err == nil {
		err = f.audit(ctx)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		return fmt.Errorf("payouts: %w", err)
	}
	r.report.Payouts = &PayoutFigures{f.Orders, f.calls.Load(), f.crashes.Load(), f.rolledBack()}
	return nil
}

func (r *run) walletConfig() client.Config {
	return client.Config{Genesis: r.plan.Genesis, Anchor: r.plan.AnchorURL(), Nodes: r.urls(where(r.size(), func(int) bool { return true }))}
}

// work sees the worker's own orders committed, and its neighbour's final. A crash leaves it only which calls have returned.
func (f *fleet) work(ctx context.Context, worker int, random *rand.Rand) error {
	first := map[client.Firmness]int{client.Committed: worker, client.Final: (worker + 1) % f.Workers}
	for {
		config := f.config
		start := random.IntN(len(config.Nodes))
		config.Nodes = append(append([]string{}, config.Nodes[start:]...), config.Nodes[:start]...)
		c, err := client.New(config)
		if err != nil {
			return err
		}
		life, crash := context.WithTimeout(ctx, shortestLife+time.Duration(random.Int64N(int64(2*shortestLife))))
		wallet, queues := c.Wallet(f.key), new(errgroup.Group)
		for want, i := range first {
			queues.Go(func() error { return f.payQueue(life, wallet, i, want) })
		}
		err = queues.Wait()
		crashed := life.Err() != nil && ctx.Err() == nil
		crash()
		c.Close()
		if err == nil || !crashed || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		f.crashes.Add(1)
	}
}

func (f *fleet) payQueue(ctx context.Context, wallet *client.Wallet, first int, want client.Firmness) error {
	var calls errgroup.Group
	calls.SetLimit(callsPerWorker)
	for i := first; i < f.Orders; i += f.Workers {
		order := client.Order{Key: fmt.Sprint("payout-", i), To: f.payee, Amount: uint64(i + 1)}
		order.Placed = f.began.Add(f.Over.Duration * time.Duration(i) / time.Duration(f.Orders))
		if _, done := f.returned.Load(payoutCall{i, want}); done {
			continue
		}
		if err := wait.For(ctx, time.Until(order.Placed)); err != nil || ctx.Err() != nil {
			return errors.Join(calls.Wait(), context.Cause(ctx))
		}
		calls.Go(func() error {
			f.calls.Add(1)
			outcome, err := wallet.Pay(ctx, order, want)
			if err == nil && !outcome.Receipt.Status.Paid() {
				err = fmt.Errorf("%s is %s", order.Key, outcome.Receipt.Status)
			} else if err == nil {
				f.returned.Store(payoutCall{i, want}, cmp.Or(outcome.Block, new(chain.Header)).Fork)
			}
			return err
		})
	}
	return calls.Wait()
}

// audit goes by the anchored ledger. Every order has been proven final, so any payment beyond their count is a second one.
func (f *fleet) audit(ctx context.Context) error {
	c, err := client.New(f.config)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := wait.For(ctx, 2*shortestLife); err != nil { // for whatever a crashed worker has left at a node
		return err
	}
	payer, payerErr := c.ProvenAccount(ctx, f.key.Public())
	payee, payeeErr := c.ProvenAccount(ctx, f.payee)
	orders := uint64(f.Orders)
	switch owed := orders * (orders + 1) / 2; {
	case payerErr != nil || payeeErr != nil:
		return errors.Join(payerErr, payeeErr)
	case payer.Sent() != countOfOrder*orders || payee.Balance != owed:
		return fmt.Errorf("%d orders for %d in all were paid by %d payments of %d", orders, owed, payer.Sent()/countOfOrder, payee.Balance)
	case f.crashes.Load() == 0:
		return errors.New("the payouts were over before any worker crashed")
	case f.rolledBack() < f.MinRolledBack:
		return fmt.Errorf("%d were rolled back, fewer than %d", f.rolledBack(), f.MinRolledBack)
	}
	return nil
}

func (f *fleet) rolledBack() (count int) {
	for i := range f.Orders {
		committed, _ := f.returned.Load(payoutCall{i, client.Committed})
		final, _ := f.returned.Load(payoutCall{i, client.Final})
		if committed.(chain.Fork) < final.(chain.Fork) {
			count++
		}
	}
	return count
}
