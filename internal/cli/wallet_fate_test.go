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
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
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
	slow.NeedsFaultsTag(t)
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
	t.Run("an order with no ID is tried again by the one that it was given, with no book", func(t *testing.T) {
		s, payee := newPayer(t, net, 2)
		net.Hold()
		_, notes, _ := s.run("wallet", "pay", payee, "10", "--wait", "final", "--timeout", "2s")
		id := " --id " + regexp.MustCompile(`as order "(.*)"`).FindStringSubmatch(notes)[1]
		s.says("wallet pay "+payee+" 10 --wait committed --record second"+id, "committed (reversible)")
		net.Release()
		s.says("wallet pay "+payee+" 10 --record third --wait final"+id, "FINAL")
		s.fails("wallet pay "+payee+" 11 --record fourth"+id, "other terms")
		s.hasFinal(payee, 10)
	})
	t.Run("a nonce payment behind a gap says so, and is dropped by its key's conversion", func(t *testing.T) {
		s, payee := newPayer(t, net, 3)
		byNonce := func(nonce uint64) *chain.Payment {
			p := &chain.Payment{To: must.Get(keys.ParseAddress(payee)), Amount: 1, Nonce: nonce, Expires: uint64(time.Now().Add(time.Hour).Unix())}
			p.Sign(net.Genesis.ChainID(), devnettest.Wallet(3))
			return p
		}
		must.Get(net.Client().Settle(net.Context, byNonce(0), client.Final))
		must.Pass(t, net.Client().Send(net.Context, byNonce(2)))
		id := byNonce(2).ID(net.Genesis.ChainID()).String()
		s.says("wallet receipt "+id, "waits for a payment with nonce 1")
		s.fails("wallet pay "+payee+" 1 --id again", "Older wallets can't pay from it", "is held", "--held pay")
		s.says("wallet pay "+payee+" 1 --id again --held pay --wait final", "FINAL")
		s.fails("wallet receipt --wait final "+id, "DROPPED")
		s.says("wallet history", "converts the key")
		s.says("wallet balance", "payments sent 3")
		s.says("wallet history --csv", ",999999999995,")
		s.hasFinal(payee, 2)
	})
	t.Run("workers with no book repeat an order with a date", func(t *testing.T) {
		s, payee := newPayer(t, net, 4)
		placed := " --no-record --placed " + time.Now().Format(time.RFC3339)
		var workers sync.WaitGroup
		for range 4 {
			workers.Go(func() { s.says("wallet pay "+payee+" 10 --id payout --wait final"+placed, "FINAL") })
		}
		workers.Wait()
		s.fails("wallet pay "+payee+" 11 --id payout"+placed, `other terms: "payout" is 10`)
		s.says("wallet cancel later"+placed, "later CANCELLED")
		s.fails("wallet pay "+payee+" 11 --id later"+placed, "was cancelled")
		s.fails("wallet pay "+payee+" 11"+placed, "--placed needs an --id")
		s.fails("wallet pay "+payee+" 11 --id soon --no-record --placed 2099-01-01T00:00:00Z", "in the future")
		s.fails("wallet pay "+payee+" 11 --id soon --placed today", "not a time such as")
		s.hasFinal(payee, 10)
		if _, err := os.Stat(filepath.Join(s.dir, "wallet-record")); err == nil {
			t.Error("it made a book")
		}
		s.says("wallet pay " + payee + " 1 --id slip --placed " + time.Now().Format(time.RFC3339))
		s.fails("wallet pay "+payee+" 1 --id slip", "other terms")
	})
}

func TestAPayrollPaysNobodyTwiceThroughACrashAndAReset(t *testing.T) {
	slow.NeedsFaultsTag(t)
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
	hold := sync.OnceFunc(func() { net.Hold() }) // once the seal is final
	node := atRows(t, net.URLs[0], func() bool { hold(); return true })
	killed := devnettest.Command(t, "wallet", "pay", "--file", "pay.csv", "--node", node, "--duplicates", "pay", "--devnet", net.Dir, "--key", "wallet.toml")
	killed.Dir = s.dir
	must.Pass(t, killed.Start())
	s.eventually("wallet history --limit 1 "+payee, "+2")
	must.Pass(t, killed.Process.Kill())
	_ = killed.Wait()
	if outcomes := string(must.Get(os.ReadFile(filepath.Join(s.dir, "pay.outcomes.csv")))); strings.Count(outcomes, ",open,") != rows {
		t.Errorf("any row of a killed run may have paid, but the outcomes are %.500s", outcomes)
	}
	s.says("wallet pay --file pay.csv --duplicates pay --record elsewhere --wait committed", "paid (reversible) 1,100")
	net.Register()
	net.AwaitFork(0, 1)
	net.Release()

	s.says("wallet pay --file pay.csv", "paid, FINAL 1,100")
	s.says("wallet pay --file pay.csv --name pay --json", `"paid_earlier": 1100`)
	s.write("copy.csv", file)
	s.fails("wallet pay --duplicates pay --file copy.csv", `another payroll, "pay"`)
	s.write("mended.csv", strings.Replace(file, "2;Ann", "3;Ann", 1))
	s.fails("wallet pay --duplicates pay --file mended.csv", "1099 of its 1100", `another payroll, "pay"`)
	s.says("wallet pay --file pay.csv --record lost", "paid now 0 paid earlier 1,100")
	s.write("pay.csv", strings.Replace(file, "2;Ann", "3;Ann", 1))
	s.fails("wallet pay --file pay.csv", "lost or changed an order")
	s.fails("wallet pay --duplicates pay --file pay.csv --name pay --record another", "lost or changed an order")
	must.Pass(t, os.CopyFS(filepath.Join(s.dir, "backup"), os.DirFS(filepath.Join(s.dir, "wallet-record"))))
	s.write("pay.csv", file+"1000;Bo;"+payee)
	s.says("wallet pay --file pay.csv --name pay", "paid now 1 paid earlier 1,100 paid, FINAL 1,101")
	s.says("wallet pay --file pay.csv --name pay --record backup", "paid now 0 paid earlier 1,101")
	s.hasFinal(payee, 2*rows+1000)
	if outcomes := string(must.Get(os.ReadFile(filepath.Join(s.dir, "pay.outcomes.csv")))); strings.Count(outcomes, ",final,") != rows+1 {
		t.Errorf("the outcomes are %.500s", outcomes)
	}
}

func TestAKeyWithAPassphrase(t *testing.T) {
	slow.NeedsFaultsTag(t)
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
