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
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/intake/intaketest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/tx"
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

func payRows(ctx context.Context, c *client.Client, payer, rows int) error {
	payroll := client.Payroll{Name: "march"}
	for i := range uint64(rows) {
		payroll.Rows = append(payroll.Rows, tx.Transfer{To: devnettest.Wallet(9).Public(), Amount: 1, Reference: tx.ShortReference(i)})
	}
	ctx, cancel := context.WithTimeout(ctx, 40*time.Second)
	defer cancel()
	outcome, err := c.Wallet(devnettest.Wallet(payer)).PayPayroll(ctx, payroll)
	if err == nil && !slices.Equal(outcome.Paid, slices.Repeat([]bool{true}, rows)) {
		return fmt.Errorf("the payroll is %s, and not all of its %d rows have paid", outcome.State, rows)
	}
	return err
}

func limitingBodies(t *testing.T, node string, limit int64) string {
	return gateway(t, node, func(w http.ResponseWriter, r *http.Request) bool {
		if r.ContentLength > limit {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
		return r.ContentLength > limit
	})
}

func TestOpenAPayrollCannotPassAGatewayThatTakesLessThanOneStep(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	kestrels := loneValidator(t)
	openbug.Expect(t, payRows(kestrels.Context, kestrels.Client(limitingBodies(t, kestrels.URLs[0], 16<<10)), 0, 1000))
}

func TestAPayrollKeepsToAGatewaysLimitOnBodies(t *testing.T) {
	cluster(t)
	kestrels := loneValidator(t)
	behind := func(limit int64) *client.Client { return kestrels.Client(limitingBodies(t, kestrels.URLs[0], limit)) }
	if err := payRows(kestrels.Context, behind(16<<10), 0, 3000); err == nil || !strings.Contains(err.Error(), "need a limit of 150 KB") {
		t.Errorf("a limit below one step gives %v", err)
	}
	must.Pass(t, payRows(kestrels.Context, behind(150_000), 0, 3000))
	must.Pass(t, payRows(kestrels.Context, behind(150_000), 1, 1000))
}

func TestAPayrollKeepsToAGatewaysLimitOnCalls(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	kestrels := loneValidator(t)
	// Some gateways refuse with 503, as nginx does by default.
	for payer, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			// A payroll makes too few calls to meet a usual rate, so the gateway shuts at its third post. A slow machine only lowers the count.
			var posts, refused atomic.Int64
			reopens := sync.OnceValue(func() time.Time { return time.Now().Add(2 * time.Second) })
			must.Pass(t, payRows(kestrels.Context, kestrels.Client(gateway(t, kestrels.URLs[0], func(w http.ResponseWriter, r *http.Request) bool {
				if r.Method == http.MethodPost {
					posts.Add(1)
				}
				if now := time.Now(); posts.Load() < 3 || now.After(reopens()) {
					return false
				}
				refused.Add(1)
				w.WriteHeader(status)
				return true
			})), payer, 5000))
			if t.Logf("%d calls were refused", refused.Load()); refused.Load() == 0 || refused.Load() > 40 {
				t.Error("the payroll met no refusal, or did not back off")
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
