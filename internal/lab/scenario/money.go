package scenario

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/keys"
)

// Money is the [money] table: new customers who each get a deposit, withdraw most of it as soon as that is committed, and claim.
type Money struct {
	// Every is the time between customers, from when the rule escrow is true until the last step.
	Every tomlfile.Duration `toml:"every"`
	// MinAcrossReset is how many must have had the deposit committed on one fork, and the withdrawal final on a later one.
	MinAcrossReset int64 `toml:"min_across_reset"`
}

// MoneyFigures say what went in and out.
type MoneyFigures struct {
	Customers   int    `json:"customers"`
	Deposited   uint64 `json:"deposited"`
	Claimed     uint64 `json:"claimed"`
	AcrossReset int64  `json:"across_reset"`
}

// keptBack is what a customer does not withdraw, and pays the fee from. Customer i withdraws i+1.
const keptBack = 1000

type customers struct {
	*client.Client
	token       string
	acrossReset atomic.Int64
}

// moveMoney returns an error unless the books balance at the end, to the unit.
func (r *run) moveMoney(ctx, stepping context.Context) error {
	if r.Money.Every.Duration <= 0 {
		return nil
	}
	limit := 2*r.length() + payoutsLimit
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("the customers were not done after %s", limit))
	defer cancel()
	nodes, err := client.New(r.walletConfig())
	if err != nil {
		return err
	}
	defer nodes.Close()
	if until(stepping, func() bool { return ask(r.anchor, (*anchor.Log).Rules).Escrow }) != nil {
		return errors.New("money: no step made the rule escrow true")
	}
	c, figures := &customers{Client: nodes, token: r.plan.Token}, new(MoneyFigures)
	visits, visiting := errgroup.WithContext(ctx)
	for i := 0; wait.For(stepping, r.Money.Every.Duration) == nil; i++ {
		figures.Customers, figures.Deposited, figures.Claimed = i+1, figures.Deposited+uint64(keptBack+i+1), figures.Claimed+uint64(i+1)
		for copied := range 2 {
			visits.Go(func() error { return c.visit(visiting, i, copied > 0) })
		}
	}
	if err = visits.Wait(); err == nil {
		err = c.audit(ctx, figures, uint64(r.plan.Wallets)*r.cluster.Manifest.Balance)
	}
	if figures.AcrossReset = c.acrossReset.Load(); err == nil && figures.AcrossReset < r.Money.MinAcrossReset {
		err = fmt.Errorf("%d customers spanned a reset, fewer than %d", figures.AcrossReset, r.Money.MinAcrossReset)
	}
	if err != nil {
		return fmt.Errorf("money: %w", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Money = figures
	return nil
}

func customer(i int) *keys.Private { return keys.TestWallet("customers", i) }

// visit runs twice at once for each customer, so that every call is repeated.
func (c *customers) visit(ctx context.Context, i int, copied bool) error {
	key, name := customer(i), fmt.Sprint("customer-", i)
	in, err := c.Deposit(ctx, c.token, api.Deposit{ID: name, To: key.Public(), Amount: uint64(keptBack + i + 1)}, client.Committed)
	if err != nil {
		return fmt.Errorf("the deposit of %s: %w", name, err)
	}
	wallet := c.Wallet(key)
	var out client.Outcome
	// A node that lags, or a reset, may leave the new account unknown for a moment.
	if gaveUp := until(ctx, func() bool {
		out, err = wallet.Withdraw(ctx, client.Order{Key: name, Amount: uint64(i + 1)})
		refusal, refused := errors.AsType[*api.Error](err)
		return !refused || refusal.Code != api.CodeUnknownSender
	}); err != nil || gaveUp != nil || out.Receipt.Status != chain.StatusFinal {
		return errors.Join(fmt.Errorf("the withdrawal of %s is %q", name, out.Receipt.Status), err, gaveUp)
	}
	if !copied && in.Block != nil && out.Block != nil && in.Block.Fork < out.Block.Fork {
		c.acrossReset.Add(1)
	}
	if claimed, err := c.Claim(ctx, key.Public()); err != nil || claimed.Left > 0 {
		return errors.Join(fmt.Errorf("the claim of %s left %d", name, claimed.Left), err)
	}
	return nil
}

// audit holds the escrow's books and the anchored ledger against what the customers asked for.
func (c *customers) audit(ctx context.Context, want *MoneyFigures, genesis uint64) error {
	books, err := c.Escrow(ctx)
	if err != nil {
		return err
	}
	if books.Opening != genesis || books.Deposited != fmt.Sprint(want.Deposited) || books.Claimed != fmt.Sprint(want.Claimed) || books.Supply.Total != genesis+want.Deposited-want.Claimed {
		return fmt.Errorf("the escrow has %+v, after %+v on a genesis of %d", books, *want, genesis)
	}
	var supply chain.Supply
	if gaveUp := until(ctx, func() bool { supply, err = c.Supply(ctx); return err != nil || supply == books.Supply }); err != nil || gaveUp != nil {
		return fmt.Errorf("the final supply is %+v, and the escrow's %+v: %w", supply, books.Supply, errors.Join(err, gaveUp))
	}
	for i := range want.Customers {
		account, accountErr := c.ProvenAccount(ctx, customer(i).Public())
		exit, exitErr := c.ProvenAccount(ctx, chain.ExitOf(customer(i).Public()))
		if err := errors.Join(accountErr, exitErr); err != nil || account.Sent() != 1 || account.Balance > keptBack || exit.Balance != 0 {
			return errors.Join(fmt.Errorf("customer %d ends with %+v, and %d in its exit", i, account.Account, exit.Balance), err)
		}
	}
	return nil
}
