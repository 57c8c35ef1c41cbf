package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

func newPayer(t *testing.T, net *devnettest.Net, wallet int) (s shell, payee string) {
	s = shell{t, t.TempDir(), net.Dir}
	s.says(fmt.Sprint("wallet new --test-wallet ", wallet))
	return s, keys.FormatAddress(keys.Generate().Public())
}

func (s shell) write(name, text string) {
	must.Pass(s.t, os.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o600))
}

func (s shell) hasFinal(address string, balance int) {
	s.t.Helper()
	figure := fmt.Sprintf(`"balance": "%d"`, balance)
	devnettest.Eventually(s.t, figure, func() bool {
		out, _, _ := s.run("wallet", "balance", address, "--json")
		return strings.Count(out, figure) == 2
	})
}

// stuckOnAccounts passes calls to a node, but gives its first answer about an account for ever, as if it always lagged.
func stuckOnAccounts(t *testing.T, node string) string {
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
	var first sync.Once
	var body []byte
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !regexp.MustCompile(`^/v1/accounts/\w+$`).MatchString(r.URL.Path) {
			proxy.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		proxy.ServeHTTP(answer, r)
		first.Do(func() { body = answer.Body.Bytes() })
		w.Header().Set("Kestrel-Covers", answer.Header().Get("Kestrel-Covers"))
		_, _ = w.Write(body)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// swallowing passes calls to a node, but loses every payment.
func swallowing(t *testing.T, node string) string {
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAPaymentsFateIsKnown(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	t.Run("runs at once each pay", func(t *testing.T) {
		s, payee := newPayer(t, net, 0)
		var runs sync.WaitGroup
		for range 6 {
			runs.Go(func() {
				if out, notes, err := s.run("wallet", "pay", payee, "10", "--wait", "final"); err != nil {
					t.Error(err, out, notes)
				}
			})
		}
		runs.Wait()
		s.hasFinal(payee, 60)
	})
	t.Run("nodes that lag cost no payment", func(t *testing.T) {
		s, payee := newPayer(t, net, 1)
		nodes := " --node " + stuckOnAccounts(t, net.URLs[0]) + "," + stuckOnAccounts(t, net.URLs[1])
		for amount := range 3 {
			s.says(fmt.Sprint("wallet pay ", payee, " ", amount+1, nodes))
		}
		s.hasFinal(payee, 6)
	})
	t.Run("an order that is tried again with its nonce is paid, once", func(t *testing.T) {
		s, payee := newPayer(t, net, 2)
		net.Hold()
		s.fails("wallet pay "+payee+" 10 --wait final --timeout 2s", "with nonce 0", "--id")
		s.says("wallet pay "+payee+" 10 --nonce 0", "committed (reversible)")
		net.Release()
		s.says("wallet pay "+payee+" 10 --nonce 0 --wait final", "FINAL")
		s.hasFinal(payee, 10)
		out, _, err := s.run("wallet", "pay", payee, "11", "--nonce", "0")
		if err == nil || !strings.Contains(out, "replaced") {
			t.Fatalf("another order with that nonce: %v\n%s", err, out)
		}
		s.fails("wallet receipt --wait final "+regexp.MustCompile(`id +(\w{64})`).FindStringSubmatch(out)[1], "DROPPED")
	})
	t.Run("a payment behind a gap says so", func(t *testing.T) {
		s, payee := newPayer(t, net, 3)
		_, notes, _ := s.run("wallet", "pay", payee, "1", "--nonce", "2", "--timeout", "1s")
		s.says("wallet receipt "+regexp.MustCompile(`payment (\w{64})`).FindStringSubmatch(notes)[1], "waits for a payment with nonce 0")
	})
}

func TestAPayrollPaysNobodyTwiceThroughACrashAndAReset(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, 3*time.Second)
	s, payee := newPayer(t, net, 0)
	const rows = 1100 // more than one array
	file := "January\r\nAmount;Name;TO\r\n" + strings.Repeat("2;Ann;"+payee+"\r\n", rows)
	s.write("pay.csv", file+"1.5;Bo;"+payee+"\r\n1;Cy;12\r\n")
	s.fails("wallet pay --file pay.csv", "line 1103: amount", "line 1104: to")
	s.write("pay.csv", file+"1 000 000 000 000 000;Bo;"+payee)
	s.fails("wallet pay --file pay.csv --duplicates pay", "none of them was sent")
	s.says("wallet history "+payee, "No payments")

	s.write("pay.csv", file)
	net.Hold()
	killed := devnettest.Command(t, "wallet", "pay", "--file", "pay.csv", "--duplicates", "pay", "--devnet", net.Dir, "--key", "wallet.toml")
	killed.Dir = s.dir
	must.Pass(t, killed.Start())
	s.eventually("wallet history --limit 1 "+payee, "+2")
	s.fails("wallet pay --file pay.csv", "by another run")
	must.Pass(t, killed.Process.Kill())
	_ = killed.Wait()
	s.fails("wallet pay --file pay.csv --duplicates pay --record elsewhere --wait committed --timeout 20s", "is held")
	if outcomes := string(must.Get(os.ReadFile(filepath.Join(s.dir, "pay.outcomes.csv")))); strings.Count(outcomes, ",open,") != rows {
		t.Errorf("any row of a killed run may have paid, but the outcomes are %.500s", outcomes)
	}
	net.Register()
	net.AwaitFork(0, 1)
	net.Release()

	s.says("wallet pay --file pay.csv", "paid, FINAL 1,100")
	s.says("wallet pay --file pay.csv --name pay --json", `"paid_earlier": 1100`)
	s.write("copy.csv", file)
	s.fails("wallet pay --duplicates pay --file copy.csv", `another payroll, "pay"`)
	s.write("mended.csv", strings.Replace(file, "2;Ann", "3;Ann", 1))
	s.fails("wallet pay --duplicates pay --file mended.csv", "1099 of its 1100", `another payroll, "pay"`)
	s.fails("wallet pay --duplicates pay --file pay.csv --record elsewhere", "for 1100 of its 1100 orders, the order is held")
	s.write("pay.csv", strings.Replace(file, "2;Ann", "3;Ann", 1))
	s.fails("wallet pay --file pay.csv", "lost or changed an order")
	s.fails("wallet pay --duplicates pay --file pay.csv --name pay --record elsewhere", "the order is held")
	must.Pass(t, os.CopyFS(filepath.Join(s.dir, "backup"), os.DirFS(filepath.Join(s.dir, "wallet-record"))))
	s.write("pay.csv", file+"1000;Bo;"+payee)
	s.says("wallet pay --file pay.csv --name pay", "paid now 1 paid earlier 1,100 paid, FINAL 1,101")
	s.fails("wallet pay --file pay.csv --name pay --record backup", "for 1 of its 1101 orders, the order is held")
	s.hasFinal(payee, 2*rows+1000)
	if outcomes := string(must.Get(os.ReadFile(filepath.Join(s.dir, "pay.outcomes.csv")))); strings.Count(outcomes, ",final,") != rows+1 {
		t.Errorf("the outcomes are %.500s", outcomes)
	}
}

func TestAKeyWithAPassphrase(t *testing.T) {
	s, key := shell{t: t, dir: t.TempDir()}, devnettest.Wallet(0)
	s.write("typed", "caf\u00e9 noir\n")
	s.write("saved", "\ufeffcafe\u0301 noir\r\n")
	s.write("other", "tea")
	holdsSeed := func() bool {
		return strings.Contains(string(must.Get(os.ReadFile(filepath.Join(s.dir, "wallet.toml")))), chain.Hash(key.Seed()).String())
	}
	s.says("wallet new --test-wallet 0 --passphrase-file typed")
	if holdsSeed() {
		t.Error("the secret is in the clear")
	}
	s.says("wallet address", strings.TrimSpace(s.says("wallet new --test-wallet 0 --key plain.toml")))
	pay := "wallet pay " + key.Public().String() + " 1"
	s.fails(pay, "--passphrase-file")
	s.fails(pay+" --passphrase-file other", "passphrase is wrong")
	s.says("wallet passphrase --passphrase-file saved --new-passphrase-file other")
	s.fails(pay+" --passphrase-file other", "say which chain")
	s.says("wallet passphrase --passphrase-file other --remove")
	if !holdsSeed() {
		t.Error("the key did not come back")
	}
}
