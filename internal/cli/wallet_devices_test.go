package cli_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

// isHeldUp interrupts a payroll of one row, whose post arrives only at deliver.
func (s shell) isHeldUp(net *devnettest.Net, args ...string) (deliver func()) {
	proxy, kept := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0]))), make(chan []byte, 100)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); r.URL.Path != "/v1/payments" || len(body) != chain.PaymentSize || new(chain.DecodePayment(body)).Kind() != chain.KindOrder {
			proxy.ServeHTTP(w, r)
			return
		}
		kept <- body
		w.WriteHeader(http.StatusBadGateway)
	}))
	s.t.Cleanup(gateway.Close)
	run := devnettest.Command(s.t, append(args, "--devnet", net.Dir, "--key", "wallet.toml", "--node", gateway.URL)...)
	run.Dir = s.dir
	must.Pass(s.t, run.Start())
	devnettest.Eventually(s.t, "the row's post", func() bool { return len(kept) > 0 })
	must.Pass(s.t, run.Process.Signal(os.Interrupt))
	_ = run.Wait()
	return func() {
		must.Pass(s.t, must.Get(http.Post(net.URLs[0]+"/v1/payments", api.BulkType, bytes.NewReader(<-kept))).Body.Close()) //nolint:bodyclose // it is closed here
	}
}

func TestTheCancelOfAnUndatedPayrollSparesADatedOneOfItsName(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	office, ann := newPayer(t, net, 0)
	laptop, bob := newPayer(t, net, 0)
	office.write("wages.csv", "to,amount\n"+ann+",3000")
	laptop.write("wages.csv", "to,amount\n"+bob+",5000")
	dated := office.isHeldUp(net, "wallet", "pay", "--file", "wages.csv", "--name", "wages", "--placed", time.Now().UTC().Format(time.RFC3339))
	undated := laptop.isHeldUp(net, "wallet", "pay", "--file", "wages.csv", "--name", "wages")
	office.fails("wallet cancel --name wages --elsewhere", "is dated")
	laptop.says("wallet cancel --name wages")
	undated()
	dated()
	office.hasFinal(ann, 3000)
	office.hasFinal(bob, 0)
}

func TestAPayrollIsNotRefusedForAFeeThatIsRepaired(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	s, _ := newPayer(t, net, 0)
	c, sheet := net.Client(), "to,amount,reference\n"
	for row := range 10 {
		sheet += fmt.Sprintf("%s,10,%d\n", keys.FormatAddress(devnettest.Wallet(1).Public()), 1+row)
	}
	must.Get(c.Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{To: devnettest.Wallet(2).Public(), Amount: net.Manifest.Balance - 501}, client.Final))
	net.EnactRules(chain.Settings{"fee": "100"}, 10*time.Minute)
	net.EnactRules(chain.Settings{"fee": "1"}, 0)
	for _, node := range c.Each() {
		devnettest.Eventually(t, "both changes", func() bool { return len(must.Get(node.Rules(net.Context)).ToCome) == 2 })
	}
	s.write("wages.csv", sheet)
	s.says("wallet pay --file wages.csv", "paid, FINAL 10")
	s.hasFinal(keys.FormatAddress(devnettest.Wallet(0).Public()), 500-10*11-1)
}

// The last release left no note of a command that was cut short, and nor does a program.
func TestACommandThatTheLastReleaseLeftCutShortIsNotPaidAgain(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	s, ann := newPayer(t, net, 0)
	killed := must.Get(net.Client().OpenWallet(devnettest.Wallet(0), filepath.Join(s.dir, "wallet-record")))
	ctx, kill := context.WithCancel(net.Context)
	defer kill()
	killed.Sending = func(p *chain.Payment) {
		must.Get(net.Client().Settle(ctx, p, client.Final))
		kill()
	}
	outcome, _ := killed.Pay(ctx, client.Order{To: must.Get(keys.ParseAddress(ann)), Amount: 7}, client.Final)
	s.fails("wallet pay "+ann+" 7", "--id "+outcome.Key)
	s.says("wallet pay " + ann + " 7 --id " + outcome.Key)
	s.hasFinal(ann, 7)
	for range 2 {
		s.says("wallet pay " + ann + " 7 --wait committed")
	}
	s.hasFinal(ann, 21)
}
