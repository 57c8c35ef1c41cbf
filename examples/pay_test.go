package examples

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// restarting stands for a node that dies as it takes a payment, and later forgets it for a moment.
func restarting(t *testing.T, node string) string {
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
	var died, forgot atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost && !died.Swap(true):
			forward.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		case strings.HasPrefix(r.URL.Path, "/v1/payments/") && !forgot.Swap(true):
			http.Error(w, `{"error": {"code": "not_found", "message": "no such payment"}}`, http.StatusNotFound)
		default:
			forward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// killsAndRepeats pays 30 with a script that is killed once a node has its payment, and run again once that has paid.
func killsAndRepeats(t *testing.T, net *devnettest.Net, payee string) {
	dir, script := t.TempDir(), must.Get(filepath.Abs("pay.mjs"))
	pay := func(ctx context.Context, node string) ([]byte, error) {
		cmd := exec.CommandContext(ctx, "node", script, node, "0", payee, "30")
		cmd.Dir = dir
		return cmd.CombinedOutput()
	}
	first, kill := context.WithCancel(net.Context)
	defer kill()
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0])))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		forward.ServeHTTP(w, r)
		if r.URL.Query().Get("wait") == "committed" {
			kill()
		}
	}))
	defer server.Close()
	if out, err := pay(first, server.URL); err == nil {
		t.Errorf("it was not killed:\n%s", out)
	}
	if out, err := pay(net.Context, net.URLs[0]); err != nil {
		t.Errorf("run again: %v\n%s", err, out)
	}
	if left := must.Get(os.ReadDir(dir)); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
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
		{"0x" + strings.ToUpper(payee.String()), "2500", "\nfinal ", true},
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
	killsAndRepeats(t, net, payee.String())
	if account, err := net.Client().Account(net.Context, payee); err != nil || account.Final.Balance != 2537 {
		t.Errorf("the payee has %+v: %v", account, err)
	}
}
