package client_test

import (
	"context"
	"errors"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

func TestThroughAReset(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.Start(t, 2*time.Second)
	ctx, c, payee := net.Context, net.Client(net.URLs[3], net.URLs[0], net.URLs[1]), keys.Generate().Public()
	wallet, order := c.Wallet(devnettest.Wallet(0)), client.Order{To: payee, Amount: 1}

	net.Hold()
	before, err := wallet.Pay(ctx, anew(order), client.Committed)
	must.Pass(t, err)
	if r := before.Receipt; r.Status != chain.StatusCommitted || r.Fork != 0 || r.Height == 0 {
		t.Fatalf("with proofs held, got %+v", r)
	}
	id := before.Receipt.ID
	stuck := net.Client(claiming(t, chain.StatusCommitted, receiptproof.Transaction{Proof: *fetchProof(t, net.URLs[3], id), Bytes: before.Transaction.Bytes()}))
	if _, err := stuck.Wait(ctx, id, client.Committed); err != nil {
		t.Fatalf("the certificate should count until the reset: %v", err)
	}

	// Payments go on from before the deadline until after it, while the client's first node dies.
	net.Register()
	var payers errgroup.Group
	sent := uint64(1)
	for afterReset := 0; afterReset < 5; sent++ {
		payers.Go(func() error {
			outcome, err := wallet.Pay(ctx, anew(order), client.Final)
			if err == nil && outcome.Receipt.Status != chain.StatusFinal {
				t.Errorf("got %+v", outcome.Receipt)
			}
			return err
		})
		if sent == 5 {
			net.Process(3).Kill()
		}
		time.Sleep(50 * time.Millisecond)
		status, err := net.Status(ctx, devnet.Anchor)
		must.Pass(t, err)
		afterReset += int(status.Fork)
	}
	disbelieves(t, "abandoned fork", func(ctx context.Context) (any, error) { return stuck.Wait(ctx, id, client.Committed) })
	net.Release()
	must.Pass(t, payers.Wait())

	after, err := c.Wait(ctx, id, client.Final)
	if err != nil || after.Receipt.Status != chain.StatusFinal || after.Block.Fork != 1 {
		t.Errorf("the rolled-back payment: %+v, %v", after, err)
	}
	devnettest.Eventually(t, "each payment paid once", func() bool {
		account, err := c.Account(ctx, payee)
		must.Pass(t, err)
		return account.Final.Balance == sent && account.Committed.Balance == sent
	})
	query, listed := client.Query{Account: payee, FinalOnly: true, Limit: 7}, map[chain.Hash]bool{}
	devnettest.Eventually(t, "the whole history", func() bool {
		page, err := c.History(ctx, query)
		must.Pass(t, err)
		for _, outcome := range page.Outcomes {
			if listed[outcome.Receipt.ID] {
				t.Fatalf("payment %s is listed twice", outcome.Receipt.ID)
			}
			listed[outcome.Receipt.ID] = true
		}
		query.Cursor = page.Next
		return uint64(len(listed)) == sent
	})
}

// byNonce signs as a program that knows no orders does.
func byNonce(net *devnettest.Net, wallet int, to chain.Key, amount, nonce uint64, life time.Duration) *chain.Payment {
	p := &chain.Payment{To: to, Amount: amount, Nonce: nonce, Expires: uint64(time.Now().Add(life).Unix())}
	p.Sign(net.Genesis.ChainID(), devnettest.Wallet(wallet))
	return p
}

func TestNoncesAndUnhappyOutcomes(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.Start(t, 10*time.Second)
	ctx, c := net.Context, net.Client()
	order := client.Order{To: devnettest.Wallet(9).Public(), Amount: 1}
	pays := func(t *testing.T, w *client.Wallet) {
		t.Helper()
		outcome, err := w.Pay(ctx, anew(order), client.Committed)
		if err != nil || !outcome.Receipt.Status.Paid() {
			t.Fatalf("got %+v, %v", outcome, err)
		}
	}

	t.Run("a key is refused until it has an account", func(t *testing.T) {
		key := keys.Generate()
		w := c.Wallet(key)
		_, err := w.Pay(ctx, anew(order), client.Committed)
		if refusal, ok := errors.AsType[*client.Refusal](err); !ok || refusal.Code != api.CodeUnknownSender {
			t.Fatalf("got %v", err)
		}
		_, err = c.Wallet(devnettest.Wallet(0)).Pay(ctx, client.Order{Key: client.NewID(), To: key.Public(), Amount: 100}, client.Committed)
		must.Pass(t, err)
		pays(t, w)
	})
	t.Run("a rival is proven, and the wallet moves past it", func(t *testing.T) {
		net.Hold()
		w, p := c.Wallet(devnettest.Wallet(1)), byNonce(net, 1, order.To, 2, 0, time.Minute)
		rival := byNonce(net, 1, order.To, 1, 0, time.Minute)
		must.Get(c.Settle(ctx, rival, client.Committed))
		must.Pass(t, c.Send(ctx, p))
		net.Release()
		if outcome, err := c.Settle(ctx, p, client.Committed); err != nil || outcome.Receipt.Reason != chain.ReasonReplaced {
			t.Fatalf("got %+v, %v", outcome, err)
		}
		if user, err := c.ByNonce(ctx, p.From, 0); err != nil || *user.Payment != *rival {
			t.Errorf("got %+v, %v", user, err)
		}
		if _, err := c.ByNonce(ctx, p.From, 1); !errors.Is(err, client.ErrUnknown) {
			t.Errorf("an unused nonce gave %v", err)
		}
		if _, err := w.Pay(ctx, anew(order), client.Final); !errors.Is(err, client.ErrMigrate) {
			t.Errorf("a key that pays by nonce gave %v", err)
		}
		must.Pass(t, w.Migrate(ctx, func(context.Context, uint64, bool) ([]tx.Import, error) { return nil, nil }))
		pays(t, w)
		statement := must.Get(c.Statement(ctx, p.From, 0, math.MaxInt64))
		if len(statement.Lines) < 2 || statement.Lines[1].Payment.Kind() != chain.KindStop || statement.Lines[1].Balance != statement.Opening-1-2*net.Genesis.Fee {
			t.Errorf("the converted key's statement is %+v", statement)
		}
	})
	t.Run("a payment behind a gap is pending, and then proven expired", func(t *testing.T) {
		w := c.Wallet(devnettest.Wallet(2))
		p := byNonce(net, 2, order.To, 1, 1, 4*time.Second)
		must.Pass(t, c.Send(ctx, p))
		if outcome, err := c.Receipt(ctx, p.ID(c.ChainID())); err != nil || outcome.Receipt.Status != chain.StatusPending || outcome.Block != nil {
			t.Fatalf("got %+v, %v", outcome, err)
		}
		if outcome, err := c.Settle(ctx, p, client.Final); err != nil || outcome.Receipt.Reason != chain.ReasonExpired {
			t.Fatalf("got %+v, %v", outcome, err)
		}
		pays(t, w)
	})
	t.Run("an unknown payment is not called dropped", func(t *testing.T) {
		if outcome, err := c.Receipt(ctx, chain.Hash{1}); !errors.Is(err, client.ErrUnknown) {
			t.Fatalf("got %+v, %v", outcome, err)
		}
	})
	t.Run("without the anchor, final is proven, and committed needs the witnesses", func(t *testing.T) {
		w := c.Wallet(devnettest.Wallet(3))
		final, err := w.Pay(ctx, anew(order), client.Final)
		must.Pass(t, err)
		net.Hold()
		committed, err := w.Pay(ctx, anew(order), client.Committed)
		must.Pass(t, err)
		net.Process(devnet.Anchor).Kill()
		_, err = c.Wait(ctx, final.Receipt.ID, client.Final)
		must.Pass(t, err)
		provesCommitsWithoutTheAnchor(t, net, committed)
	})
}

func TestBadInputIsRefusedBeforeAnyCall(t *testing.T) {
	for typed, want := range map[string]string{
		" 127.0.0.1:7101/ ": "http://127.0.0.1:7101", "HTTPS://a.example/kestrel/": "https://a.example/kestrel",
		"": "", "ftp://a.example": "", "a b": "",
	} {
		if got, err := client.CleanURL(typed); got != want || (err != nil) != (want == "") {
			t.Errorf("%q: got %q, %v", typed, got, err)
		}
	}
	url := mock(t, map[string]any{"": func(http.ResponseWriter, *http.Request) { t.Error("a call was made") }})
	config := client.Config{Genesis: anchortest.New(1, 1, time.Second).Genesis, Anchor: url}
	if _, err := client.New(config); err == nil {
		t.Error("made a client with no nodes")
	}
	config.Nodes = []string{url}
	c, err := client.New(config)
	must.Pass(t, err)
	for cause, order := range map[string]client.Order{
		"anyone could spend": {Amount: 1},
		"needs a key":        {To: keys.Generate().Public(), Placed: time.Now()},
	} {
		if _, err := c.Wallet(keys.Generate()).Pay(t.Context(), order, client.Final); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

// anew returns another debt with the same terms.
func anew(order client.Order) client.Order {
	order.Key = client.NewID()
	return order
}
