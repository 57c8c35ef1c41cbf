package examples

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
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

// A payer runs the script in a folder of its own, always with the same terms.
type payer struct {
	*testing.T
	net        *devnettest.Net
	dir, payee string
}

func (p payer) command(ctx context.Context, node string, flags ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "node", append([]string{must.Get(filepath.Abs("pay.mjs")), node, "0", p.payee, "30"}, flags...)...)
	cmd.Dir = p.dir
	return cmd
}

func (p payer) expect(pays bool, flags ...string) string {
	p.Helper()
	out, err := p.command(p.net.Context, p.net.URLs[0], flags...).CombinedOutput()
	if (err == nil) != pays {
		p.Errorf("with %q: want success %t, got %v\n%s", flags, pays, err, out)
	}
	return string(out)
}

// killed ends the script once a node has its payment.
func (p payer) killed(flags ...string) {
	first, kill := context.WithCancel(p.net.Context)
	defer kill()
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(p.net.URLs[0])))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		forward.ServeHTTP(w, r)
		if r.URL.Query().Get("wait") == "committed" {
			kill()
		}
	}))
	defer server.Close()
	if out, err := p.command(first, server.URL, flags...).CombinedOutput(); err == nil {
		p.Errorf("it was not killed:\n%s", out)
	}
}

// paysAnIDOnce pays 30.
func (p payer) paysAnIDOnce() {
	p.expect(false, "--id", "M\xfcller")
	p.expect(false, "--id", "")
	p.killed("--id", "invoice/7")
	p.expect(true, "--id", "invoice/7")
	p.expect(true, "--id", "invoice/7")
	if out := p.expect(false, "9", "--id", "invoice/7"); !strings.Contains(out, "other terms") {
		p.Errorf("with another reference it said %s", out)
	}
}

// takesNoOldPaymentForANewDebt pays 30.
func (p payer) takesNoOldPaymentForANewDebt() {
	p.killed()
	p.expect(false)
	advice := regexp.MustCompile(`--id (\w+)`).FindStringSubmatch(p.expect(false))
	if advice == nil {
		p.Fatal("it named no ID to go on with")
	}
	p.expect(true, "--id", advice[1])
}

// keepsAnIDThatAnotherRunHasPaid pays 30.
func (p payer) keepsAnIDThatAnotherRunHasPaid() {
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(p.net.URLs[0])))
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			forward.ServeHTTP(w, r)
			return
		}
		p.expect(true, "--id", "7")
		http.Error(w, `{"error": {"code": "cut_off", "message": "try another node"}}`, http.StatusServiceUnavailable)
	}))
	defer refusing.Close()
	if out, err := p.command(p.net.Context, refusing.URL, "--id", "7").CombinedOutput(); err == nil {
		p.Errorf("it was not refused:\n%s", out)
	}
	p.expect(true, "--id", "7")
}

// paysAfterAFullDisk pays 30.
func (p payer) paysAfterAFullDisk() {
	full := exec.Command("sh", append([]string{"-c", `trap "" XFSZ; ulimit -f 0; exec "$@"`, "sh"}, p.command(p.net.Context, p.net.URLs[0]).Args...)...)
	full.Dir = p.dir
	if out, err := full.CombinedOutput(); err == nil {
		p.Errorf("it needed no room:\n%s", out)
	}
	p.expect(true)
	if left := must.Get(os.ReadDir(p.dir)); len(left) > 0 {
		p.Errorf("it left %v", left)
	}
}

// takesNoRevertedPaymentsNonce pays 60. A proxy plays the moment of a reset, in which the account has fallen back by one payment.
func (p payer) takesNoRevertedPaymentsNonce() {
	p.expect(true)
	from := devnettest.Wallet(0).Public()
	account := must.Get(p.net.Client().Account(p.net.Context, from)).Committed
	account.Nonce--
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(p.net.URLs[0])))
	var asked atomic.Bool
	resetting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/accounts/"+from.String():
			_ = json.NewEncoder(w).Encode(api.Account{Committed: api.AccountState{Account: account, Exists: true}})
		case strings.HasSuffix(r.URL.Path, "/unanchored") && !asked.Swap(true):
			_ = json.NewEncoder(w).Encode(api.Unanchored{Resetting: true})
		default:
			forward.ServeHTTP(w, r)
		}
	}))
	defer resetting.Close()
	if out, err := p.command(p.net.Context, resetting.URL).CombinedOutput(); err != nil {
		p.Errorf("%v\n%s", err, out)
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
	for _, pay := range []func(payer){
		payer.paysAnIDOnce, payer.takesNoOldPaymentForANewDebt, payer.keepsAnIDThatAnotherRunHasPaid, payer.paysAfterAFullDisk,
		payer.takesNoRevertedPaymentsNonce,
	} {
		pay(payer{t, net, t.TempDir(), payee.String()})
	}
	if account, err := net.Client().Account(net.Context, payee); err != nil || account.Final.Balance != 2687 {
		t.Errorf("the payee has %+v: %v", account, err)
	}
}
