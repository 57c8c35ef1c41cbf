package client_test

import (
	"encoding/json"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

func TestASecondDevicePaysNothingAgainWhileRealNodesWaitForTheirCarry(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net, key, payee := devnettest.Start(t, 3*time.Second), devnettest.Wallet(0), keys.Generate().Public()
	ctx, history := net.Context, "/v1/accounts/"+key.Public().String()+"/payments"
	device := func() *client.Wallet { return net.Client(net.URLs[0], net.URLs[2]).Wallet(key) }
	reverted := func() int {
		var page api.AccountHistory
		_ = net.Probe(ctx, 0, history, func(r io.Reader) error { return json.NewDecoder(r).Decode(&page) })
		return len(page.Reverted)
	}
	payroll := client.Payroll{Name: "invoices", Rows: []tx.Transfer{{To: payee, Amount: 1}, {To: payee, Amount: 10}}}
	order, dated := client.Order{Key: "a", To: payee, Amount: 100}, client.Order{Key: "b", Placed: time.Now(), To: payee, Amount: 1000}

	net.Hold()
	must.Get(device().Pay(ctx, client.Order{Key: payroll.Name, Transfers: payroll.Rows}, client.Committed)) // which is the same order
	must.Get(device().Pay(ctx, order, client.Committed))
	must.Get(device().Pay(ctx, dated, client.Committed))
	net.Register()
	// A quorum saves the reset, so that clients hear of it, but no quorum is awake at once to carry.
	must.Pass(t, errors.Join(net.Process(2).Pause(), net.Process(3).Pause()))
	devnettest.Eventually(t, "node 1 to save the reset", func() bool {
		return net.Probe(ctx, 1, history, func(io.Reader) error { return nil }) != nil && must.Get(net.Status(ctx, devnet.Anchor)).Fork > 0
	})
	time.Sleep(2 * time.Second) // for its status to leave
	must.Pass(t, errors.Join(net.Process(1).Pause(), net.Process(2).Resume()))
	devnettest.Eventually(t, "the reset to revert all four", func() bool { return reverted() == 4 })

	var repeats sync.WaitGroup
	repeats.Go(func() {
		if _, err := device().PayPayroll(ctx, payroll); err != nil {
			t.Errorf("the payroll: %v", err)
		}
	})
	repeats.Go(func() {
		if _, err := device().Pay(ctx, order, client.Final); err != nil {
			t.Errorf("the order: %v", err)
		}
	})
	repeats.Go(func() {
		dated.Placed = time.Time{}
		if _, err := device().Pay(ctx, dated, client.Final); !errors.Is(err, client.ErrKeyReused) {
			t.Errorf("the order without its date: %v", err)
		}
	})
	if time.Sleep(3 * time.Second); reverted() != 4 {
		t.Error("the carry did not wait")
	}
	net.Release()
	must.Pass(t, errors.Join(net.Process(1).Resume(), net.Process(3).Resume()))
	repeats.Wait()
	must.Get(device().Pay(ctx, client.Order{Key: client.NewID(), To: payee, Amount: 100_000}, client.Final))
	if account := must.Get(net.Client().Account(ctx, payee)); account.Committed.Balance != 101_111 {
		t.Errorf("the payee has %d, want 101111", account.Committed.Balance)
	}
}
