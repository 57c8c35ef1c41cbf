//go:build faults

package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

// wages returns a payroll that calls sealed before its first rows leave.
func wages(to chain.Key, rows uint64, sealed func()) client.Payroll {
	p := client.Payroll{Name: "wages", Sending: func([]client.PayrollOutcome) error { sealed(); return nil }}
	for i := range rows {
		p.Orders = append(p.Orders, client.Order{To: to, Amount: 1000, Reference: 1 + i})
	}
	return p
}

// untilTaken ends a call once nodes have answered its posts of so many payments.
func untilTaken(t *testing.T, net *devnettest.Net, book string, payments int, call func(context.Context, *client.Wallet)) {
	ctx, interrupt := context.WithCancel(net.Context)
	defer interrupt()
	var mu sync.Mutex
	var nodes []string
	taken := map[string]bool{}
	for _, node := range net.URLs[:2] {
		forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			if forward.ServeHTTP(w, r); r.URL.Path != "/v1/payments" {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			for form := range slices.Chunk(body, chain.PaymentSize) {
				taken[string(form)] = true
			}
			if len(taken) >= payments {
				interrupt()
			}
		}))
		t.Cleanup(server.Close)
		nodes = append(nodes, server.URL)
	}
	call(ctx, must.Get(net.Client(nodes...).OpenWallet(devnettest.Wallet(0), book)))
	if !errors.Is(ctx.Err(), context.Canceled) {
		t.Fatalf("the call ended before it had posted %d payments", payments)
	}
}

func TestRowsThatWaitOutAHaltLoseToTheirCancel(t *testing.T) {
	const rows = 5000
	net, book, bob := devnettest.Start(t, time.Minute), t.TempDir(), keys.Generate().Public()
	payroll := wages(bob, rows, func() {
		must.Pass(t, errors.Join(net.Process(2).Pause(), net.Process(3).Pause()))
		time.Sleep(8 * time.Second) // so that no round which is under way proposes a row
	})
	untilTaken(t, net, book, 1+rows, func(ctx context.Context, w *client.Wallet) { _, _ = w.PayMany(ctx, payroll, client.Final) })
	untilTaken(t, net, book, 1, func(ctx context.Context, w *client.Wallet) { _, _ = w.CancelPayroll(ctx, payroll.Name, time.Time{}) })

	w := must.Get(net.Client(net.URLs[:2]...).OpenWallet(devnettest.Wallet(0), book))
	w.Sending = func(*chain.Payment) {
		time.Sleep(3 * time.Second) // the stop has this long to reach the other running node
		must.Pass(t, errors.Join(net.Process(2).Resume(), net.Process(3).Resume()))
	}
	must.Get(w.Pay(net.Context, client.Order{Key: "later", To: bob, Amount: 2}, client.Final))
	outcomes := must.Get(w.CancelPayroll(net.Context, payroll.Name, time.Time{}))
	uncancelled := slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return o.State != client.Cancelled })
	if got := must.Get(net.Client().Account(net.Context, bob)).Committed.Balance; got != 2 || len(outcomes) != rows || uncancelled {
		t.Errorf("the payee has %d, and the cancel has %d outcomes; some row is not cancelled: %t", got, len(outcomes), uncancelled)
	}
}

// A slow link carries the headers once, but not once for each row.
func TestAPayrollThatAResetCarriedIsFinishedWithFewHeaders(t *testing.T) {
	const rows, depth, bytesPerSecond = 150, 800, 20_000_000 / 8
	net, book := devnettest.StartWith(t, devnettest.Setup{Epoch: 2 * time.Second, BlockInterval: 50 * time.Millisecond}), t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 4*devnettest.Limit)
	defer cancel()
	payroll := wages(keys.Generate().Public(), rows, func() { net.Hold() })
	must.Get(must.Get(net.Client().OpenWallet(devnettest.Wallet(0), book)).PayMany(ctx, payroll, client.Committed))
	height := must.Get(net.Status(ctx, 0)).Height
	must.Pass(t, net.Await(ctx, []int{0}, func(s api.Status) bool { return s.Height >= height+depth }))
	net.Register()
	net.AwaitFork(0, 1)
	net.Release()
	must.Get(net.Client(net.URLs[0]).Wallet(devnettest.Wallet(1)).Pay(ctx, client.Order{To: devnettest.Wallet(2).Public()}, client.Final))

	var headers atomic.Int64
	var link sync.Mutex
	node := through(t, net.URLs[0], func(_ string, body []byte) []byte {
		headers.Add(int64(bytes.Count(body, []byte(`"body_hash"`))))
		link.Lock()
		defer link.Unlock()
		time.Sleep(time.Duration(len(body)) * time.Second / bytesPerSecond)
		return body
	})
	payroll.Sending = nil
	for _, book := range []string{book, t.TempDir()} {
		headers.Store(0)
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		outcomes := must.Get(must.Get(net.Client(node).OpenWallet(devnettest.Wallet(0), book)).PayMany(ctx, payroll, client.Final))
		unpaid := slices.ContainsFunc(outcomes, func(o client.PayrollOutcome) bool { return o.State != client.Paid })
		if t.Log(headers.Load(), "headers"); unpaid || headers.Load() == 0 || headers.Load() > rows*depth/10 {
			t.Errorf("the run fetched %d headers; some row is unpaid: %t", headers.Load(), unpaid)
		}
	}
}
