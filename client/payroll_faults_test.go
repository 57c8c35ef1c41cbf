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
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

func wages(to chain.Key, rows uint64) client.Payroll {
	p := client.Payroll{Name: "wages"}
	for row := range rows {
		p.Rows = append(p.Rows, tx.Transfer{To: to, Amount: 1, Reference: tx.ShortReference(row)})
	}
	return p
}

// untilTaken makes a call through two nodes, and cuts it short once they have been posted some transactions.
func untilTaken(t *testing.T, net *devnettest.Net, transactions int, call func(context.Context, *client.Wallet)) {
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
			if r.URL.Path == "/v1/transactions" {
				r.URL.RawQuery = "" // so that the node answers once it has taken the post
			}
			if forward.ServeHTTP(w, r); r.URL.Path != "/v1/transactions" {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if taken[string(body)] = true; len(taken) >= transactions {
				interrupt()
			}
		}))
		t.Cleanup(server.Close)
		nodes = append(nodes, server.URL)
	}
	call(ctx, net.Client(nodes...).Wallet(devnettest.Wallet(0)))
	if !errors.Is(ctx.Err(), context.Canceled) {
		t.Fatalf("the call ended before it had posted %d transactions", transactions)
	}
}

func TestRowsThatWaitOutAHaltLoseToTheirCancel(t *testing.T) {
	const rows = 5000
	net, bob := devnettest.Start(t, time.Minute), keys.Generate().Public()
	payroll := wages(bob, rows)
	must.Pass(t, errors.Join(net.Process(2).Pause(), net.Process(3).Pause()))
	time.Sleep(8 * time.Second) // so that no round which is under way proposes a row
	untilTaken(t, net, rows/tx.MaxOperations, func(ctx context.Context, w *client.Wallet) { _, _ = w.PayPayroll(ctx, payroll) })
	untilTaken(t, net, 1, func(ctx context.Context, w *client.Wallet) { _, _ = w.CancelPayroll(ctx, payroll) })

	w := net.Client(net.URLs[:2]...).Wallet(devnettest.Wallet(0))
	w.Sending = func(*tx.Signed) {
		time.Sleep(3 * time.Second) // the cancel has this long to reach the other running node
		must.Pass(t, errors.Join(net.Process(2).Resume(), net.Process(3).Resume()))
	}
	must.Get(w.Pay(net.Context, client.Order{Key: "later", To: bob, Amount: 2}, client.Final))
	outcome := must.Get(net.Client().Wallet(devnettest.Wallet(0)).CancelPayroll(net.Context, payroll))
	if got := must.Get(net.Client().Account(net.Context, bob)).Committed.Balance; got != 2 || outcome.State != client.Cancelled || outcome.Steps > 0 {
		t.Errorf("the payee has %d, and the payroll is %s after %d steps", got, outcome.State, outcome.Steps)
	}
}

// A slow link would not carry the headers once for each row.
func TestAPayrollThatAResetCarriedIsFinishedWithFewHeaders(t *testing.T) {
	const rows, depth, bytesPerSecond = 150, 800, 20_000_000 / 8
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: 2 * time.Second, BlockInterval: 50 * time.Millisecond})
	ctx, cancel := context.WithTimeout(t.Context(), 4*devnettest.Limit)
	defer cancel()
	payroll := wages(keys.Generate().Public(), rows)
	net.Hold()
	must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(ctx, client.Order{Key: payroll.Name, Transfers: payroll.Rows}, client.Committed))
	height := must.Get(net.Status(ctx, 0)).Height
	for c := net.Client(); must.Get(net.Status(ctx, 0)).Height < height+depth; time.Sleep(25 * time.Millisecond) { // an idle chain rests
		must.Pass(t, c.Send(ctx, net.Plain(devnettest.Wallet(3), client.Order{To: devnettest.Wallet(2).Public()})))
	}
	net.Register()
	net.AwaitFork(0, 1)
	net.Release()
	must.Get(net.Client(net.URLs[0]).Wallet(devnettest.Wallet(1)).Pay(ctx, client.Order{Key: client.NewID(), To: devnettest.Wallet(2).Public()}, client.Final))

	var headers atomic.Int64
	var link sync.Mutex
	node := through(t, net.URLs[0], func(_ string, body []byte) []byte {
		headers.Add(int64(bytes.Count(body, []byte(`"body_hash"`))))
		link.Lock()
		defer link.Unlock()
		time.Sleep(time.Duration(len(body)) * time.Second / bytesPerSecond)
		return body
	})
	must.Get(net.Client(node).Wallet(devnettest.Wallet(0)).PayPayroll(ctx, payroll))
	if headers.Load() > depth {
		t.Errorf("the run fetched %d headers", headers.Load())
	}
}
