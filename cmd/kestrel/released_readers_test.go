package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/lastrelease"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// A payee can't choose how it is paid, so what it ran before transactions must credit each transfer once, through a reset too.
func TestTheLastReleasesReadersCreditEveryTransferOnce(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	old, dir := lastrelease.BuildAt(t, lastrelease.BeforeTransactions), t.TempDir()
	runTool(t, "go", "build", "-C", filepath.Dir(old), "-trimpath", "-o", dir, "./examples/exchange")
	net := devnettest.Start(t, 2*time.Second)
	wallet := func(args ...string) (string, error) {
		cmd := exec.CommandContext(net.Context, old, append([]string{"wallet"}, args...)...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "KESTREL_DEVNET="+net.Dir)
		out, err := cmd.CombinedOutput()
		t.Logf("wallet %s: %v\n%s", strings.Join(args, " "), err, out[max(len(out)-800, 0):])
		return string(out), err
	}
	shop, book := keys.TestWallet("shop", 0).Public(), filepath.Join(dir, "credits.json")
	exchange := exec.CommandContext(t.Context(), filepath.Join(dir, "exchange"), "-account", shop.String(), "-book", book,
		"-genesis", filepath.Join(net.Home(0), "genesis.toml"), "-anchor", net.Manifest.Anchor.API, "-nodes", strings.Join(net.URLs, ","))
	must.Pass(t, exchange.Start())
	t.Cleanup(func() { _ = exchange.Wait() }) // the test's end has killed it

	from := func(i int) txtest.Payer {
		return txtest.Payer{Chain: net.Genesis.ChainID(), Signer: devnettest.Wallet(i)}
	}
	to := func(customer, amount uint64) tx.Transfer {
		return tx.Transfer{To: shop, Amount: amount, Reference: tx.ShortReference(customer)}
	}
	now, long := uint64(time.Now().Unix()), to(7, 1000)
	long.Reference[0] = 1
	all := append(from(0).Payroll("june", now, slices.Repeat([]tx.Transfer{to(9, 1)}, tx.MaxOperations+1)),
		from(1).PayDated("invoice", now, now, to(7, 250)), from(2).PayMade("made", now, to(7, 100), to(8, 40), to(8, 40), long))
	await := func(status chain.Status) {
		for _, each := range all {
			devnettest.Eventually(t, "a transaction to be "+string(status), func() bool {
				return call[chain.Receipt](fmt.Sprint(net.URLs[0], "/v1/transactions/", each.ID()), nil).Status == status
			})
		}
	}
	net.Hold()
	for i, each := range all {
		call[chain.Receipt](net.URLs[i]+"/v1/transactions", api.Transaction{Bytes: each.Bytes()})
	}
	await(chain.StatusCommitted)
	net.Register()
	net.AwaitFork(0, 1)
	net.Release()
	await(chain.StatusFinal)

	const total = tx.MaxOperations + 1 + 250 + 180 + 1000
	var credits struct{ Balances map[string]uint64 }
	devnettest.Eventually(t, "the exchange to credit them all", func() bool {
		text, _ := os.ReadFile(book) // it may not be there yet
		return json.Unmarshal(text, &credits) == nil && credits.Balances["7"]+credits.Balances["8"]+credits.Balances["9"] >= total-1000
	})
	if got := credits.Balances; got["7"] != 350 || got["8"] != 80 || got["9"] != tx.MaxOperations+1 {
		t.Errorf("the exchange has credited %v", got)
	}
	if out, err := wallet("history", shop.String(), "--csv"); err != nil || strings.Count(out, ",final,") != tx.MaxOperations+1+5 || !strings.Contains(out, fmt.Sprint(",", total)) {
		t.Error("the payee's statement does not have each transfer, and end at its balance")
	}
	transfer := call[api.AccountHistory](fmt.Sprintf("%s/v1/accounts/%s/payments?limit=1", net.URLs[0], shop), nil).Payments[0].Receipt.ID
	if out, err := wallet("receipt", transfer.String()); err != nil || !strings.Contains(out, "FINAL") {
		t.Error("a transfer's receipt is not proven")
	}
	if out, err := wallet("history", devnettest.Wallet(1).Public().String(), "--csv", "--timeout", "5s"); err == nil || !strings.Contains(out, "version") {
		t.Error("a payer's statement, which would lack its fee, is not refused")
	}

	// Neither of the payers' old wallets pays again what a transaction has paid.
	for payer, order := range map[int][][]string{0: {{"--id", "june"}}, 1: {{"--id", "invoice", "--placed", time.Unix(int64(now), 0).UTC().Format(time.RFC3339), "--no-record"}, {"--id", "invoice"}}} {
		key := fmt.Sprint("key", payer)
		must.Get(wallet("new", "--key", key, "--test-wallet", fmt.Sprint(payer)))
		for _, flags := range order {
			_, _ = wallet(append([]string{"pay", shop.String(), "250", "--reference", "7", "--key", key, "--timeout", "5s"}, flags...)...) // how it ends is its own affair
		}
	}
	if account := call[api.Account](fmt.Sprint(net.URLs[0], "/v1/accounts/", shop), nil); account.Committed.Balance != total {
		t.Errorf("the shop has %d, want %d", account.Committed.Balance, total)
	}
}
