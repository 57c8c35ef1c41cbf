package examples

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// restarting stands for a node that dies as it takes a payment, behind a gateway's path.
func restarting(t *testing.T, node string) string {
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
	var died atomic.Bool
	server := httptest.NewServer(http.StripPrefix("/gateway", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && !died.Swap(true) {
			forward.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		forward.ServeHTTP(w, r)
	})))
	t.Cleanup(server.Close)
	return server.URL + "/gateway/"
}

// A payer runs the script, always with the same terms.
type payer struct {
	*testing.T
	net   *devnettest.Net
	payee string
}

func (p payer) command(ctx context.Context, node string, flags ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "node", append([]string{"pay.mjs", node, "0", p.payee, "30"}, flags...)...)
}

func (p payer) expect(pays bool, says string, flags ...string) {
	p.Helper()
	if out, err := p.command(p.net.Context, p.net.URLs[0], flags...).CombinedOutput(); (err == nil) != pays || !strings.Contains(string(out), says) {
		p.Errorf("with %q: want success %t and %q, got %v\n%s", flags, pays, says, err, out)
	}
}

// paysAnOrderOnce pays 30, by an order that must be signed again because its date is over 20 minutes ago.
func (p payer) paysAnOrderOnce() {
	order := []string{"--id", "invoice/7", "--placed", time.Now().Add(-time.Hour).Format(time.RFC3339)}
	p.expect(false, "not UTF-8", "--id", "M\xfcller", order[2], order[3])
	p.expect(false, "usage", "--id", "")
	p.expect(false, "usage", order[:2]...)
	p.expect(false, "not a time", append(order[:3:3], "2027-01-01T12:00:00")...)
	var workers sync.WaitGroup
	for range 3 {
		workers.Go(func() { p.expect(true, "\nfinal ", order...) })
	}
	workers.Wait()
	p.expect(true, "\nfinal ", order...)
	gateway := httptest.NewServer(http.StripPrefix("/harbor", httputil.NewSingleHostReverseProxy(must.Get(url.Parse(p.net.URLs[0])))))
	defer gateway.Close()
	if out, err := p.command(p.net.Context, gateway.URL+"/harbor/", order...).CombinedOutput(); err != nil {
		p.Errorf("at a URL with a path: %v\n%s", err, out)
	}
	p.expect(false, "other terms", append([]string{"9"}, order...)...)
	if out, err := p.command(p.net.Context, p.callingItOpenOnce(), order...).CombinedOutput(); err != nil {
		p.Errorf("at a node that calls the paid order open: %v\n%s", err, out)
	}
}

// callingItOpenOnce stands for a node of the release before, which could send an old outcome with a newer table.
func (p payer) callingItOpenOnce() string {
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(p.net.URLs[0])))
	var first atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			body := string(must.Get(io.ReadAll(r.Body)))
			if first.CompareAndSwap(nil, body) {
				fmt.Fprintf(w, `{"outcome": "open", "lapsed": true, "table": {"batch": {"time": %d}}}`, time.Now().Add(time.Second).UnixMilli())
				return
			} else if body != first.Load() {
				p.Error("it signed a paid order again")
			}
			r.Body = io.NopCloser(strings.NewReader(body))
		}
		forward.ServeHTTP(w, r)
	}))
	p.Cleanup(server.Close)
	return server.URL
}

// goesOnAfterItIsKilled pays 30.
func (p payer) goesOnAfterItIsKilled() {
	first, kill := context.WithCancel(p.net.Context)
	defer kill()
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(p.net.URLs[0])))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		forward.ServeHTTP(w, r)
		if r.Method == http.MethodPost {
			kill()
		}
	}))
	defer server.Close()
	out, err := p.command(first, server.URL).CombinedOutput()
	advice := regexp.MustCompile(`--id \S+ --placed \S+`).Find(out)
	if err == nil || advice == nil {
		p.Fatalf("it was not killed, or named no order to go on with: %v\n%s", err, out)
	}
	p.expect(true, "\nfinal ", strings.Fields(string(advice))...)
}

func TestPayFromJavaScript(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("node is not on PATH")
	}
	net := devnettest.Start(t, 10*time.Second)
	payee := keys.Generate().Public()
	for _, run := range []struct {
		to, amount, says string
		pays             bool
	}{
		{payee.String(), "1", "no checksum", false},
		{keys.FormatAddress(payee), "2000", "\nfinal ", true},
		{"0x" + strings.ToUpper(payee.String()), "500", "\nfinal ", true},
		{keys.FormatAddress(payee), "18446744073709551000", "did not pay: insufficient_funds", false},
		{payee.String(), "2.5", "not a whole number", false},
		{keys.FormatAddress(devnettest.Wallet(1).Public())[:63] + "0", "1", "checksum", false},
		{payee.String()[1:], "1", "not 64 hex digits", false},
	} {
		out, err := exec.CommandContext(net.Context, "node", "pay.mjs", net.URLs[0], "0", run.to, run.amount, "42").CombinedOutput()
		if (err == nil) != run.pays || !strings.Contains(string(out), run.says) {
			t.Errorf("paying %s: want %q, got %v\n%s", run.amount, run.says, err, out)
		}
	}
	out, err := exec.CommandContext(net.Context, "node", "pay.mjs", restarting(t, net.URLs[0]), "0", payee.String(), "7").CombinedOutput()
	if err != nil {
		t.Errorf("through a node that restarts: %v\n%s", err, out)
	}
	payer{t, net, payee.String()}.paysAnOrderOnce()
	placed := time.Now()
	must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: "refund", Placed: placed, To: devnettest.Wallet(1).Public(), Amount: 30}, client.Final))
	payer{t, net, keys.FormatAddress(devnettest.Wallet(1).Public())}.expect(false, "the order has paid", "--id", "refund", "--placed", placed.Format(time.RFC3339))
	payer{t, net, payee.String()}.goesOnAfterItIsKilled()
	if account, err := net.Client().Account(net.Context, payee); err != nil || account.Final.Balance != 2567 {
		t.Errorf("the payee has %+v: %v", account, err)
	}
}
