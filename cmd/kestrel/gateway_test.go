package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/intake/intaketest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
)

func loneValidator(t *testing.T) *devnettest.Net {
	return devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
}

func passTo(target string) http.Handler {
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(target)))
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	return proxy
}

// gateway passes on each call that takes leaves alone.
func gateway(t *testing.T, target string, takes func(http.ResponseWriter, *http.Request) bool) string {
	behind := passTo(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !takes(w, r) {
			behind.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL
}

func payRows(t *testing.T, ctx context.Context, c *client.Client, payer, rows int, sealed func()) {
	payroll := client.Payroll{Name: "march", Sending: func([]client.PayrollOutcome) error { sealed(); return nil }}
	for i := range uint64(rows) {
		payroll.Orders = append(payroll.Orders, client.Order{To: devnettest.Wallet(9).Public(), Amount: 1 + i, Reference: 1 + i})
	}
	ctx, cancel := context.WithTimeout(ctx, 40*time.Second)
	defer cancel()
	outcomes, err := must.Get(c.OpenWallet(devnettest.Wallet(payer), t.TempDir())).PayMany(ctx, payroll, client.Committed)
	if err != nil || len(outcomes) != rows {
		t.Fatalf("%d of %d rows have outcomes: %v", len(outcomes), rows, err)
	}
	for i, o := range outcomes {
		if !o.Receipt.Status.Paid() {
			t.Fatalf("row %d is %s", i, o.Receipt.Status)
		}
	}
}

func TestAPayrollKeepsToAGatewaysLimitOnBodies(t *testing.T) {
	cluster(t)
	kestrels := loneValidator(t)
	for payer, refuse := range []func(http.ResponseWriter){
		func(w http.ResponseWriter) { w.WriteHeader(http.StatusRequestEntityTooLarge) },
		func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
	} {
		limit := []int64{4 << 10, 16 << 10}[payer]
		payRows(t, kestrels.Context, kestrels.Client(gateway(t, kestrels.URLs[0], func(w http.ResponseWriter, r *http.Request) bool {
			if r.ContentLength > limit {
				refuse(w)
			}
			return r.ContentLength > limit
		})), payer, 300, func() {})
	}
}

func TestAPayrollKeepsToAGatewaysLimitOnCalls(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	kestrels := loneValidator(t)
	// Some gateways refuse with 503, as nginx does by default.
	for payer, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			var served, refused atomic.Int64
			limit := rate.NewLimiter(200, 20)
			payRows(t, kestrels.Context, kestrels.Client(gateway(t, kestrels.URLs[0], func(w http.ResponseWriter, _ *http.Request) bool {
				if limit.Allow() {
					served.Add(1)
					return false
				}
				refused.Add(1)
				w.WriteHeader(status)
				return true
			})), payer, 600, func() { kestrels.Hold() }) // or one proof of the final table would end a run after its first burst of calls
			kestrels.Release()
			if t.Logf("%d calls were served, and %d refused", served.Load(), refused.Load()); refused.Load() > served.Load()/3 {
				t.Error("the payroll did not back off")
			}
		})
	}
}

// tunnelTo is a forward proxy that takes every CONNECT to one address.
func tunnelTo(t *testing.T, address string) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		far := must.Get(net.Dial("tcp", address))
		defer far.Close()
		near, _, err := http.NewResponseController(w).Hijack()
		must.Do(err)
		defer near.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(near, far) }()
		_, _ = io.Copy(far, near)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

// The names resolve nowhere, so a command that goes around the proxy fails.
func TestCommandsReachHTTPSGatewaysThroughAForwardProxy(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems ignore SSL_CERT_FILE")
	}
	cluster(t)
	kestrels, hosts := loneValidator(t), http.NewServeMux()
	hosts.Handle("anchor.invalid/", passTo(kestrels.Manifest.Anchor.API))
	hosts.Handle("node.invalid/", passTo(kestrels.URLs[0]))
	trusted, key, _ := intaketest.Certify(t.TempDir(), "anchor.invalid", "node.invalid")
	certificate := must.Get(tls.LoadX509KeyPair(trusted, key))
	front := httptest.NewUnstartedServer(hosts)
	front.TLS, front.EnableHTTP2 = &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}}, true
	front.StartTLS()
	defer front.Close()
	dir, node := t.TempDir(), kestrels.Manifest.Nodes[0]
	env := append(os.Environ(), "SSL_CERT_FILE="+trusted, "HTTPS_PROXY="+tunnelTo(t, front.Listener.Addr().String()), "NO_PROXY=", "no_proxy=",
		"KESTREL_GENESIS="+filepath.Join(node.Home, "genesis.toml"), "KESTREL_ANCHOR=https://anchor.invalid", "KESTREL_NODE=https://node.invalid")
	for _, args := range [][]string{
		{"status"},
		{"admit", node.Key.String(), "--max-stake", "5", "--anchor", "https://anchor.invalid", "--token", kestrels.Manifest.Anchor.Token},
		{"wallet", "new", "--test-wallet", "0"},
		{"wallet", "pay", devnettest.Wallet(1).Public().String(), "5", "--timeout", "40s"},
	} {
		command := devnettest.Command(t, args...)
		command.Dir, command.Env = dir, env
		if out, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
}
