package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/lastrelease"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

// An oldWallet is a released binary in a shell's folder.
type oldWallet struct {
	shell
	binary string
	net    *devnettest.Net
}

func (o oldWallet) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(o.t.Context(), o.binary, strings.Fields("wallet "+line)...)
	cmd.Dir, cmd.Env = o.dir, o.shell.command().Env
	return cmd
}

func (o oldWallet) does(line string) {
	o.t.Helper()
	if out, err := o.command(line).CombinedOutput(); err != nil {
		o.t.Fatalf("the old %s: %v\n%s", line, err, out)
	}
}

// isKilled runs a command until a gateway has kept one of its posts back.
func (o oldWallet) isKilled(line string, lossy *gateway) {
	o.t.Helper()
	cmd := o.command(line + " --node " + lossy.url)
	must.Pass(o.t, cmd.Start())
	devnettest.Eventually(o.t, "the post of the old "+line, lossy.hasKept)
	_, _ = cmd.Process.Kill(), cmd.Wait()
}

// rowsUpTo passes those of a payroll's plain payments that are for at most an amount, as its seal is.
func rowsUpTo(t *testing.T, node string, most uint64) *gateway {
	return newGateway(t, node, func(r *http.Request, body []byte) (passed []byte) {
		if r.Header.Get("Content-Type") != api.BulkType {
			return nil
		}
		for ; len(body) > 0; body = body[chain.PaymentSize:] {
			if chain.DecodePayment(body[:chain.PaymentSize]).Amount <= most {
				passed = append(passed, body[:chain.PaymentSize]...)
			}
		}
		return passed
	})
}

// pruned passes calls to a node, but lists no history.
func pruned(t *testing.T, node string) (flag string) {
	proxy, stranger := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node))), keys.Generate().Public().String()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if list := regexp.MustCompile(`^/v1/accounts/\w+/(payments|postings)$`).FindStringSubmatch(r.URL.Path); list != nil {
			r.URL.Path = "/v1/accounts/" + stranger + "/" + list[1]
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return " --node " + server.URL
}

func TestNoDebtOfAnyReleasePaysAgain(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	for i, commit := range lastrelease.Formats {
		format := i + 1
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			binary := lastrelease.BuildAt(t, commit)
			net, wallets := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}, BlockInterval: 200 * time.Millisecond}), 0
			tell := func(name string, from int, story func(t *testing.T, old oldWallet, payee string)) {
				if wallets++; format >= from {
					wallet := wallets
					t.Run(name, func(t *testing.T) {
						t.Parallel()
						s, payee := newPayer(t, net, wallet)
						story(t, oldWallet{s, binary, net}, payee)
					})
				}
			}
			tell("a payment with no ID", 1, func(_ *testing.T, old oldWallet, payee string) { paymentWithNoID(old, payee, format) })
			tell("a half-paid payroll", 2, halfPaidPayroll)
			tell("orders that ended in every way", 3, ordersThatEnded)
			tell("a wallet that still runs", 3, walletThatStillRuns)
			tell("a second device", 3, func(_ *testing.T, old oldWallet, payee string) { secondDevice(old, payee, format) })
			tell("a cancelled payroll", 3, cancelledPayroll)
			tell("nodes that have pruned", 3, func(_ *testing.T, old oldWallet, payee string) { prunedNodes(old, payee, format) })
		})
	}
}

func paymentWithNoID(old oldWallet, payee string, format int) {
	old.does("pay " + payee + " 5 --wait final")
	old.fails("wallet pay "+payee+" 1 --id new", "wallet migrate")
	trust := ""
	if format <= 2 {
		old.fails("wallet migrate", "no book says", "the last paid 5", "--trust-book")
		trust = " --trust-book"
	}
	old.says("wallet migrate"+trust, "has migrated")
	old.says("wallet migrate", "needs no migration")
	if out, err := old.command("pay " + payee + " 100 --wait final --timeout 3s").CombinedOutput(); err == nil {
		old.t.Errorf("the old wallet still pays: %s", out)
	}
	old.says("wallet pay "+payee+" 1 --id new", "FINAL")
	old.hasFinal(payee, 6)
}

func halfPaidPayroll(t *testing.T, old oldWallet, payee string) {
	old.write("may.csv", payrollOf(columns, payee, 1000, 2000))
	old.does("pay --file may.csv --wait final")
	old.write("june.csv", payrollOf(columns, payee, 1, 2, 40, 80))
	lossy := rowsUpTo(t, old.net.URLs[0], 2)
	old.isKilled("pay --file june.csv --wait final", lossy)
	old.hasFinal(payee, 3003)

	old.fails("wallet pay --file june.csv", "wallet migrate")
	old.fails("wallet migrate --rest june.csv --name jun", "no earlier wallet has begun")
	lossy.deliver(t)
	for _, month := range []string{"may", "june"} {
		old.fails("wallet pay --repeated pay --file "+month+".csv", "migrate --rest FILE --name "+month)
	}
	old.says("wallet migrate --show june", "a payroll that has begun")
	old.says("wallet migrate --rest may.csv", "paid 2 unpaid 0")
	old.write("changed.csv", payrollOf(columns, payee, 1, 3, 40, 80))
	old.fails("wallet migrate --rest changed.csv --name june", "lost or changed a row")
	old.says("wallet migrate --rest june.csv", "paid 2 unpaid 2", "--name june/rest")
	for _, paid := range []string{"paid now 2", "paid earlier 2"} {
		old.says("wallet pay --file june.rest.csv --name june/rest", paid)
		old.says("wallet migrate --rest june.csv", "paid 4 unpaid 0")
	}
	old.hasFinal(payee, 3123)
}

func cancelledPayroll(t *testing.T, old oldWallet, payee string) {
	old.write("june.csv", payrollOf(columns, payee, 1, 40))
	old.isKilled("pay --file june.csv --wait final", rowsUpTo(t, old.net.URLs[0], 2))
	old.hasFinal(payee, 1)
	_ = old.command("cancel --name june").Run() // some releases call it too late
	if out := old.says("wallet migrate --rest june.csv", "paid 1 unpaid 0", "cancelled, so left out 1 row, at line 3"); strings.Contains(out, "wallet pay") {
		t.Errorf("it advises to pay: %s", out)
	}
	old.fails("wallet pay --file june.csv --repeated pay", "An earlier release")
	old.hasFinal(payee, 1)
}

func ordersThatEnded(t *testing.T, old oldWallet, payee string) {
	pay := func(amount int, id string) string {
		return fmt.Sprint("pay ", payee, " ", amount, " --wait final --id ", id)
	}
	old.does(pay(1, "paid"))
	old.does(pay(2, "cafe\u0301"))
	_ = old.command(pay(1e15, "short")).Run()
	old.isKilled(pay(4, "cancelled"), swallowing(t, old.net.URLs[0]))
	old.does("cancel cancelled")
	unseen := swallowing(t, old.net.URLs[0])
	old.isKilled(pay(8, "unseen"), unseen)
	unseen.deliver(t)
	old.hasFinal(payee, 11)
	late := swallowing(t, old.net.URLs[0])
	old.isKilled(pay(16, "lost"), late)

	book := func() (texts string) {
		for _, path := range must.Get(filepath.Glob(filepath.Join(old.dir, "wallet-record", "*-*.*"))) {
			texts += string(must.Get(os.ReadFile(path)))
		}
		return texts
	}
	before := book()
	old.fails("wallet migrate --book "+t.TempDir(), "has no book")
	old.says("wallet migrate", "has migrated")
	if book() != before {
		t.Error("it has changed the old book")
	}
	late.deliver(t)
	for id, amount := range map[string]int{"paid": 1, "caf\u00e9": 2, "unseen": 8} {
		old.says("wallet "+pay(amount, id)+" --no-record --json", `"earlier": true`)
		old.fails("wallet "+pay(amount+1, id), "other terms")
		old.says("wallet migrate --show "+id, fmt.Sprint("PAID ", amount, " to"))
	}
	for id, fate := range map[string]string{"short": "DROPPED", "cancelled": "CANCELLED"} {
		old.fails("wallet "+pay(4, id), "migrate --show")
		old.says("wallet migrate --show "+id, fate)
	}
	old.says("wallet migrate --show lost", "not paid")
	old.says("wallet "+pay(16, "lost"), "FINAL")
	old.hasFinal(payee, 27)
}

func walletThatStillRuns(t *testing.T, old oldWallet, payee string) {
	const jobs = 6
	pay := func(job int) string { return fmt.Sprint("pay ", payee, " ", 1<<job, " --wait final --id job-", job) }
	old.does(pay(0))
	var all sync.WaitGroup
	all.Go(func() {
		for job := 1; job < jobs && old.command(pay(job)+" --timeout 10s").Run() == nil; job++ { //nolint:revive // it pays until it is barred
		}
	})
	lossy := swallowing(t, old.net.URLs[0])
	killed := old.shell.command("wallet", "migrate", "--node", lossy.url)
	must.Pass(t, killed.Start())
	devnettest.Eventually(t, "a migration's post", lossy.hasKept)
	_, _ = killed.Process.Kill(), killed.Wait()
	for range 2 {
		all.Go(func() { old.says("wallet migrate") })
	}
	lossy.deliver(t)
	all.Wait()
	for job := range jobs {
		old.says("wallet "+pay(job), "FINAL")
	}
	old.hasFinal(payee, 1<<jobs-1)
}

// Only a book knows which debt a nonce paid. The ledger knows an order's key.
func secondDevice(old oldWallet, payee string, format int) {
	old.does("pay " + payee + " 1 --wait final --id office")
	old.does("pay " + payee + " 2 --wait final --id laptop --record laptop")
	if format <= 4 {
		old.fails("wallet migrate", "no book says", "--book")
		old.says("wallet migrate --show laptop", "not found, but")
		old.says("wallet migrate --trust-book", "has migrated")
		old.says("wallet migrate --book laptop", "needs no migration") // it turns up later
	} else {
		old.says("wallet migrate --no-record", "has migrated")
	}
	old.says("wallet pay "+payee+" 1 --id office --json", `"earlier": true`)
	old.says("wallet pay "+payee+" 2 --id laptop --json", `"earlier": true`)
	old.hasFinal(payee, 3)
}

func prunedNodes(old oldWallet, payee string, format int) {
	old.does("pay " + payee + " 1 --wait final --id seen")
	unseen := swallowing(old.t, old.net.URLs[0])
	old.isKilled("pay "+payee+" 2 --wait final --id unseen", unseen)
	unseen.deliver(old.t)
	old.hasFinal(payee, 3)
	node, trust := pruned(old.t, old.net.URLs[0]), ""
	if format <= 4 { // the table has no payments by nonce
		old.fails("wallet migrate"+node, "lack 1 of the key's 3 payments", "archive")
		trust = " --trust-book"
	}
	old.says("wallet migrate"+node+trust, "has migrated")
	old.says("wallet pay "+payee+" 1 --id seen --json", `"earlier": true`)
	old.fails("wallet pay "+payee+" 2 --id unseen", "migrate --show")
	old.says("wallet migrate --show unseen"+node+trust, "may have paid")
	old.says("wallet migrate --show unseen", "PAID 2")
	old.hasFinal(payee, 3)
}

func TestAMigrationCountsDatedTransactionsAndImportsNone(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}, BlockInterval: 200 * time.Millisecond, Wallets: 10})
	s, payee := newPayer(t, net, 0)
	key, to := s.key(), must.Get(keys.ParseAddress(payee))
	byNonce := func(nonce uint64) *chain.Payment {
		p := &chain.Payment{To: to, Amount: 1, Nonce: nonce, Expires: uint64(time.Now().Add(time.Hour).Unix())}
		p.Sign(net.Genesis.ChainID(), key)
		return p
	}
	must.Get(net.Client().Settle(net.Context, byNonce(0), client.Final))
	behindGap := byNonce(2)
	must.Pass(t, net.Client().Send(net.Context, behindGap))
	id := behindGap.ID(net.Genesis.ChainID()).String()
	s.says("wallet receipt "+id, "waits for a payment with nonce 1")
	s.fails("wallet migrate", "--trust-book")
	s.fails("wallet receipt --wait final "+id, "DROPPED")
	s.says("wallet history", "converts the key")

	// So many plain orders need two steps of imports.
	var last chain.Payment
	since := must.Get(net.Client().Records(net.Context, key.Public())).Second + 1
	for n := range 1001 {
		last = chain.Order{Payer: key.Public(), ID: fmt.Sprint("invoice-", n)}.Pay(to, 1, 0, since)
		last.Sign(net.Genesis.ChainID(), key)
		must.Pass(t, net.Client().Send(net.Context, &last))
	}
	s.hasFinal(payee, 1002)
	rent := "wallet pay " + payee + " 5 --id rent --placed " + time.Now().UTC().Format(time.RFC3339)
	s.says(rent)
	s.says("wallet pay " + payee + " 7")
	s.says("wallet cancel " + strings.TrimSpace(s.says("wallet id")))
	s.says("wallet migrate --trust-book --json", `"count": 1009`, `"imports": 1001`, `"lacking": 0`, `"unowned": 1`)
	s.says(rent+" --json", `"earlier": true`)
	s.says("wallet pay "+payee+" 1 --id invoice-1000 --json", `"earlier": true`)
	s.hasFinal(payee, 1014)
}

// bookOf writes an exported book with some orders and records.
func (s shell) bookOf(net *devnettest.Net, orders, records string) (flag string) {
	s.write("book.json", fmt.Sprintf(`{"format": "kestrel-book-export/1", "chain": %q, "account": %q, "orders": [%s], "records": [%s]}`, net.Genesis.ChainID(), s.key().Public(), orders, records))
	return " --book book.json"
}

func TestAMigrationImportsNothingThatItNeedNot(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}, BlockInterval: 200 * time.Millisecond, Wallets: 10})
	sent := func(id, payee string) string {
		return fmt.Sprintf(`{"id": %q, "to": %q, "amount": "700", "reference": "0", "state": "open"}`, id, strings.ToLower(payee))
	}
	t.Run("when it is repeated after later payments were pruned", func(t *testing.T) {
		t.Parallel()
		s, payee := newPayer(t, net, 0)
		oldPayroll(t, net, s, payee, "june")
		book := s.bookOf(net, sent("invoice-2", payee), "")
		s.says("wallet migrate" + book)
		s.says("wallet pay " + payee + " 3 --id invoice-3")
		s.says("wallet migrate"+book+pruned(t, net.URLs[0]), "needs no migration")
		s.says("wallet pay "+payee+" 700 --id invoice-2", "FINAL")
	})
	t.Run("for a late book, on no evidence", func(t *testing.T) {
		t.Parallel()
		s, payee := newPayer(t, net, 1)
		s.says("wallet pay " + payee + " 3 --id invoice-3")
		line := "wallet migrate" + s.bookOf(net, sent("owed", payee), "") + pruned(t, net.URLs[0])
		s.fails(line, "1 of the books' orders may have paid", "archive")
		s.says("wallet pay "+payee+" 700 --id owed", "FINAL")
		s.bookOf(net, sent("barred", payee), "")
		s.says(line + " --trust-book")
		s.fails("wallet pay "+payee+" 700 --id barred", "before its key migrated")
	})
	t.Run("for a stamp that a book has copied", func(t *testing.T) {
		t.Parallel()
		s, payee := newPayer(t, net, 2)
		oldPayroll(t, net, s, payee, "june")
		placed := time.Now().UTC()
		s.says("wallet cancel rent --no-record --placed " + placed.Format(time.RFC3339))
		var records []string
		for _, date := range []uint64{0, uint64(placed.Unix())} {
			key := chain.Order{Payer: s.key().Public(), ID: "rent", Placed: date}.Key()
			records = append(records, fmt.Sprintf(`{"key": {"series": %d, "number": "%d"}, "outcome": "paid"}`, key.Series, key.Number))
		}
		s.says("wallet migrate --json"+s.bookOf(net, "", strings.Join(records, ",")), `"imports": 1,`)
	})
}

// oldPayroll gives a key the past of a payroll that has paid its row of 1.
func oldPayroll(t *testing.T, net *devnettest.Net, s shell, payee, name string) {
	oldPayrollOn(t, net, s, payee, name, 0)
}

func oldPayrollOn(t *testing.T, net *devnettest.Net, s shell, payee, name string, placed uint64) {
	key, to := s.key(), must.Get(keys.ParseAddress(payee))
	row := chain.Order{Payer: key.Public(), Series: name, Placed: placed, ID: fmt.Sprintf("%s/1/7/0/0", to)}.Pay(to, 1, 7, uint64(time.Now().Unix()))
	row.Sign(net.Genesis.ChainID(), key)
	must.Get(net.Client().Settle(t.Context(), &row, client.Final))
}

func TestTheRestOfAnOldPayrollLeavesOutWhatThisReleaseHasPaid(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}, BlockInterval: 200 * time.Millisecond, Wallets: 10})
	t.Run("as its rest", func(t *testing.T) {
		t.Parallel()
		s, payee := newPayer(t, net, 0)
		oldPayroll(t, net, s, payee, "june")
		amounts := append([]int{1}, slices.Repeat([]int{2}, 1001)...)
		s.write("june.csv", payrollOf(columns, payee, amounts...))
		s.says("wallet migrate --rest june.csv", "paid 1 unpaid 1,001", "--name june/rest")
		s.fails("wallet show june", "migrate --show")
		late := s.isHalfPaid(net, "june.rest.csv --duplicates pay", "june/rest")
		s.hasFinal(payee, 2001)
		s.fails("wallet migrate --rest june.csv", "may still pay", "june/rest")
		s.fails("wallet cancel --name june/rest", "too late")
		late.deliver(t)

		s.write("june.csv", payrollOf(columns, payee, append(amounts, 4)...))
		s.fails("wallet rest --file june.csv --name june/rest --duplicates pay", "migrate --rest FILE")
		s.says("wallet migrate --rest june.csv --name june/rest", "paid 1,001 unpaid 0", "cancelled, so left out 2 rows")
		s.write("june.csv", payrollOf(columns, payee, amounts[:1000]...))
		s.fails("wallet migrate --rest june.csv", "lost or changed a row")
		s.hasFinal(payee, 2001)
	})
	t.Run("as the rest of a rest, but no address that may be mistyped", func(t *testing.T) {
		t.Parallel()
		s, payee := newPayer(t, net, 2)
		oldPayroll(t, net, s, payee, "june")
		s.write("june.csv", payrollOf(columns, payee, 1, 2))
		s.says("wallet migrate --rest june.csv", "unpaid 1")
		s.says("wallet pay --file june.rest.csv --name june/rest")
		s.write("june.csv", payrollOf(columns, payee, 1, 2)+keys.Generate().Public().String()+",4,7\n")
		s.fails("wallet migrate --rest june.csv", "line 4", "no checksum", "--as-read")
		s.says("wallet migrate --rest june.csv --as-read", "paid 2 unpaid 1", "--name june/rest/rest")
	})
	t.Run("for each of its dates apart", func(t *testing.T) {
		t.Parallel()
		s, payee := newPayer(t, net, 3)
		weeks := []time.Time{time.Now().Add(-14 * 24 * time.Hour), time.Now().Add(-7 * 24 * time.Hour), time.Now()}
		for _, week := range weeks {
			oldPayrollOn(t, net, s, payee, "wages", uint64(week.Unix()))
		}
		s.write("wages.csv", payrollOf(columns, payee, 1, 50))
		s.write("owed.csv", payrollOf(columns, payee, 50))
		rest := func(week int) string {
			return "wallet migrate --rest wages.csv --placed " + weeks[week].UTC().Format(time.RFC3339)
		}
		for week := range 2 {
			_, name, _ := strings.Cut(s.says(rest(week), "paid 1 unpaid 1"), "--name ")
			s.says("wallet pay --repeated pay --file wages.rest.csv --name "+strings.Trim(name, "'\n"), "paid now 1")
			s.says(rest(week), "paid 2 unpaid 0")
		}
		s.says("wallet pay --repeated pay --file owed.csv --name wages/rest") // as the last release advised, for any date
		s.says(rest(2), "paid 1 unpaid 0", "doubtful, so left out 1 row")
	})
	t.Run("under its own name, before its book turned up", func(t *testing.T) {
		t.Parallel()
		s, payee := newPayer(t, net, 1)
		oldPayroll(t, net, s, payee, "may")
		s.says("wallet migrate")
		s.write("june.csv", payrollOf(columns, payee, 2))
		s.says("wallet pay --file june.csv")
		s.write("book.json", fmt.Sprintf(`{"format": "kestrel-book-export/1", "chain": %q, "account": %q, "orders": [
			{"payroll": "june", "to": %q, "amount": "2", "reference": "7", "state": "sent"}]}`, net.Genesis.ChainID(), s.key().Public(), strings.ToLower(payee)))
		s.says("wallet migrate --book book.json --rest june.csv", "paid 1 unpaid 0")
	})
}
