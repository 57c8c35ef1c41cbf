package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/lastrelease"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// One stranger's lasting order changes the supply's hash in every proof. The escrow opens while that order holds money.
func TestTheLastReleaseWithdrawsOnceTheLedgerHasLastingRecords(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	old, dir := lastrelease.BuildAt(t, lastrelease.BeforeTransactions), t.TempDir()
	net := devnettest.Start(t, time.Minute)
	released := func(want string, args ...string) {
		t.Helper()
		cmd := exec.CommandContext(net.Context, old, args...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "KESTREL_DEVNET="+net.Dir)
		if out, err := cmd.CombinedOutput(); !strings.Contains(string(out), want) {
			t.Errorf("%v does not say %q: %v\n%s", args, want, err, out)
		}
	}
	stranger, row := txtest.Payer{Chain: net.Genesis.ChainID(), Signer: devnettest.Wallet(0)}, tx.Step{Transfers: []tx.Transfer{{To: devnettest.Wallet(2).Public(), Amount: 5}}}
	first := txtest.Sign(stranger.Envelope("wages", uint64(time.Now().Unix())), []tx.Step{row, row}, stranger.Signer)[0]
	devnettest.Eventually(t, "the payroll to be open", func() bool {
		return call[chain.Receipt](net.URLs[0]+"/v1/transactions?wait=final", api.Transaction{Bytes: first.Bytes()}).Status == chain.StatusFinal
	})
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "100"})
	net.Deposit(api.Deposit{ID: "wire", To: devnettest.Wallet(1).Public(), Amount: 500})

	released("key", "wallet", "new", "--key", "key", "--test-wallet", "1")
	released("has paid out 70", "wallet", "withdraw", "70", "--id", "first", "--key", "key")
	released("Nothing is left to claim", "wallet", "withdraw", "70", "--id", "first", "--key", "key")
	released("the books don't balance", "escrow") // as the changelog warns
	if out := succeed(t, "escrow", "--devnet", net.Dir, "--timeout=1m"); !strings.Contains(out, "which agrees") {
		t.Errorf("this release says: %s", out)
	}
}
