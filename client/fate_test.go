package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

func TestAFateOutlastsTheWalletsCrash(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	ctx, c, dir := net.Context, net.Client(), t.TempDir()
	open := func(wallet int) *client.Wallet { return must.Get(c.OpenWallet(devnettest.Wallet(wallet), dir)) }
	order := client.Order{To: keys.Generate().Public(), Amount: 1}
	over, cancel := context.WithCancel(ctx)
	cancel()

	t.Run("a stored payment that expired is proven dropped, and frees no other's nonce", func(t *testing.T) {
		stored := must.Get(open(0).Sign(ctx, client.Order{To: order.To, Amount: 7, Expiry: time.Second}))
		time.Sleep(time.Until(time.Unix(int64(stored.Expiry())+1, 0)))
		w := open(0)
		settle := func() {
			t.Helper()
			if outcome, err := w.Settle(ctx, stored, client.Final); err != nil || outcome.Receipt.Reason != chain.ReasonExpired {
				t.Fatalf("got %+v, %v", outcome, err)
			}
		}
		settle()
		first := must.Get(w.Sign(ctx, order))
		settle()
		if second := must.Get(w.Sign(ctx, order)); first.Nonce != 0 || second.Nonce != 1 {
			t.Errorf("the next nonces are %d and %d", first.Nonce, second.Nonce)
		}
		must.Get(w.Settle(ctx, first, client.Final))
		settle()
		if user, err := c.ByNonce(ctx, first.From, 0); err != nil || *user.Payment != *first {
			t.Errorf("got %+v, %v", user, err)
		}
		if _, err := c.ByNonce(ctx, first.From, 1); !errors.Is(err, client.ErrUnknown) {
			t.Errorf("an unused nonce gave %v", err)
		}
	})
	t.Run("the next payment sends one that was recorded and never sent", func(t *testing.T) {
		dying, die := context.WithCancel(ctx)
		w := open(1)
		w.Sending = func(*chain.Payment) { die() }
		if _, err := w.Pay(dying, order, client.Final); err == nil {
			t.Fatal("it paid")
		}
		if outcome, err := open(1).Pay(ctx, order, client.Committed); err != nil || outcome.Payment.Nonce != 1 {
			t.Errorf("got %+v, %v", outcome, err)
		}
	})
	t.Run("a payroll signs again for an order whose nonce was taken", func(t *testing.T) {
		w, payee := open(2), keys.Generate().Public()
		payroll := client.Payroll{Name: "a", Orders: []client.Order{{To: payee, Amount: 1}, {To: payee, Amount: 2}}}
		if _, err := w.PayMany(over, payroll, client.Final); err == nil {
			t.Fatal("it ran without a context")
		}
		must.Get(w.Pay(ctx, order, client.Committed))
		payroll.Sending = func([]client.PayrollOutcome) error {
			_, err := c.Wallet(devnettest.Wallet(2)).Pay(ctx, client.Order{To: order.To, Nonce: new(uint64(1))}, client.Final)
			return err
		}
		outcomes, err := w.PayMany(ctx, payroll, client.Final)
		if err != nil || outcomes[0].Payment.Nonce != 3 || outcomes[1].Payment.Nonce != 2 || must.Get(c.Account(ctx, payee)).Final.Balance != 3 {
			t.Errorf("got %+v, %v", outcomes, err)
		}
	})
}

func TestANodeThatProvesTooLittleIsNotTheLastWord(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	net.Hold()
	paid := must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{To: keys.Generate().Public()}, client.Committed))
	liar := claiming(t, chain.StatusCommitted, fetchProof(t, net.URLs[0], paid.Receipt.ID))
	net.Release()
	must.Get(net.Client(net.URLs[0]).Wait(net.Context, paid.Receipt.ID, client.Final))
	if got, err := net.Client(liar, net.URLs[0]).Receipt(net.Context, paid.Receipt.ID); err != nil || got.Receipt.Status != chain.StatusFinal {
		t.Errorf("got %+v, %v", got, err)
	}
}
