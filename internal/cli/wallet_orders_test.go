package cli_test

import (
	"crypto/sha256"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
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

// A story has a funded key of its own, and a new payee.
type story func(t *testing.T, s shell, payee string)

// stories starts a cluster, and returns a function that tells stories on it side by side.
func stories(t *testing.T) (*devnettest.Net, func(string, story)) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net, wallets := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Wallets: 30, BlockInterval: 200 * time.Millisecond}), 0
	return net, func(name string, tell story) {
		wallet := wallets
		wallets++
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, payee := newPayer(t, net, wallet)
			tell(t, s, payee)
		})
	}
}

func (s shell) key() *keys.Private {
	return must.Get(client.ReadKey(filepath.Join(s.dir, "wallet.toml")))
}

func TestASingleOrderPaysOnce(t *testing.T) {
	net, run := stories(t)
	now := " --placed " + time.Now().UTC().Format(time.RFC3339)
	run("an ID pays once, on one device or two", func(_ *testing.T, s shell, payee string) {
		pay := "wallet pay " + payee + " 5 --id rent"
		s.says("wallet show rent", "not paid so far")
		s.says(pay, "order rent")
		s.says(pay+" --json", `"status": "final"`, `"earlier": true`, `"amount": "5"`)
		s.fails("wallet pay "+payee+" 6 --id rent", "other terms")
		s.fails(pay+now, "another date")
		s.fails("wallet pay "+payee+" 6 --id=", "--id is empty")
		s.says(pay+" --record laptop", "FINAL")
		s.fails("wallet cancel rent --record third", "PAID", "too late")
		s.says("wallet show rent --json", `"state": "paid"`)
		s.says("wallet pending", "No orders are pending")
		s.hasFinal(payee, 5)
	})
	run("a stored ID needs no record", func(t *testing.T, s shell, payee string) {
		id := strings.TrimSpace(s.says("wallet id"))
		var workers sync.WaitGroup
		for range 4 {
			workers.Go(func() { s.says("wallet pay "+payee+" 10 --no-record --id "+id, "FINAL") })
		}
		workers.Wait()
		s.fails("wallet pay "+payee+" 10 --no-record --id "+id[:len(id)-1], "checksum")
		s.says("wallet show --no-record "+id, "PAID 10 to")
		s.hasFinal(payee, 10)
		if _, err := os.Stat(filepath.Join(s.dir, "wallet-record")); err == nil {
			t.Error("it made a record")
		}
	})
	run("workers repeat an order with a date", func(_ *testing.T, s shell, payee string) {
		placed := " --no-record" + now
		var workers sync.WaitGroup
		for range 4 {
			workers.Go(func() { s.says("wallet pay "+payee+" 10 --id payout"+placed, "FINAL") })
		}
		workers.Wait()
		s.fails("wallet pay "+payee+" 11 --id payout"+placed, "other terms")
		s.fails("wallet pay "+payee+" 10 --id payout", "another date")
		s.fails("wallet cancel payout --no-record", "not cancelled")
		s.says("wallet cancel later"+placed, "CANCELLED")
		s.fails("wallet pay "+payee+" 11 --id later"+placed, "was cancelled")
		s.fails("wallet pay "+payee+" 11"+placed, "--placed needs an --id")
		s.fails("wallet pay "+payee+" 11 --id soon --placed 2099-01-01T00:00:00Z", "in the future")
		s.fails("wallet pay "+payee+" 11 --id soon --placed today", "not a time such as")
		s.hasFinal(payee, 10)
	})
	run("an ID on its way with another date pays once", func(t *testing.T, s shell, payee string) {
		late := s.isLost(net, "wallet pay "+payee+" 5 --id rent --record laptop"+now)
		s.says("wallet pay "+payee+" 5 --id rent", "FINAL")
		late.deliver(t)
		s.says("wallet pay " + payee + " 1")
		s.says("wallet pending --record laptop", "REFUSED")
		s.hasFinal(payee, 6)
	})
	run("an ID's padding and accents make no difference", func(t *testing.T, s shell, payee string) {
		for _, args := range [][]string{{"pay", payee, "5", "--id", "cafe\u0301\r"}, {"pay", payee, "5", "--id", "caf\u00e9"}, {"cancel", "other ", "--no-record"}} {
			if out, notes, err := s.run(append([]string{"wallet"}, args...)...); err != nil {
				t.Fatal(err, out, notes)
			}
		}
		s.fails("wallet pay "+payee+" 5 --id other", "was cancelled")
		s.hasFinal(keys.FormatAddress(s.key().Public()), int(net.Manifest.Balance-5-2*net.Genesis.Fee))
	})
	run("equal commands at once each pay", func(_ *testing.T, s shell, payee string) {
		var runs sync.WaitGroup
		for range 6 {
			runs.Go(func() { s.says("wallet pay " + payee + " 10") })
		}
		runs.Wait()
		s.hasFinal(payee, 60)
	})
	run("a command with no ID that was cut short is finished by its repeat", func(t *testing.T, s shell, payee string) {
		pay := "wallet pay " + payee + " 5"
		waiting := s.sending(pay, swallowing(t, net.URLs[0]))
		s.says(pay) // an equal payment beside one that still runs is another debt
		waiting.kill()
		s.says(pay, "order "+waiting.key)
		s.hasFinal(payee, 10)

		late := swallowing(t, net.URLs[0])
		waiting = s.sending(pay, late)
		waiting.kill()
		late.deliver(t)
		s.eventually("wallet pending", "PAID")
		s.says("wallet pending", "No orders")
		s.fails(pay, "--id "+waiting.key) // whoever has seen it paid may mean a second payment
		s.says(pay + " --id " + waiting.key)
		s.says(pay)
		s.hasFinal(payee, 20)
		if left := must.Get(filepath.Glob(filepath.Join(s.dir, "wallet-record", "untold*"))); len(left) > 0 {
			t.Errorf("it has left %v", left)
		}
	})
	run("last month's command that was cut short is not taken for this month's", func(t *testing.T, s shell, payee string) {
		pay := "wallet pay " + payee + " 5"
		s.isLost(net, pay).deliver(t)
		s.hasFinal(payee, 5)
		for _, path := range must.Get(filepath.Glob(filepath.Join(s.dir, "wallet-record", "untold*"))) {
			must.Pass(t, os.Chtimes(path, time.Time{}, time.Now().AddDate(0, -1, 0)))
		}
		s.fails(pay, "nothing was sent", "--id auto-")
	})
	run("a command that the last release left cut short is not paid again", func(t *testing.T, s shell, payee string) {
		id, to := client.NewID(), must.Get(keys.ParseAddress(payee))
		date := uint64(client.DateOfID(id).Unix())
		plain := chain.Order{Payer: s.key().Public(), ID: id, Placed: date}.Pay(to, 7, 0, date)
		plain.Sign(net.Genesis.ChainID(), s.key())
		must.Get(net.Client().Settle(t.Context(), &plain, client.Final))
		terms := sha256.Sum256(fmt.Appendln(nil, net.Genesis.ChainID(), s.key().Public(), "pay", to, 7, 0))
		must.Pass(t, os.Mkdir(filepath.Join(s.dir, "wallet-record"), 0o700))
		s.write(fmt.Sprintf("wallet-record/untold-%x-%s", terms[:12], id), "")
		s.says("wallet pay "+payee+" 7", "order "+id)
		s.says("wallet pay " + payee + " 7")
		s.hasFinal(payee, 14)
	})
	run("an order that lacks money keeps its ID until there is some", func(_ *testing.T, s shell, payee string) {
		bob := strings.TrimSpace(s.says("wallet new --key bob.toml"))
		s.says("wallet pay " + bob + " 10")
		pay := "wallet pay " + payee + " 50 --key bob.toml"
		s.fails(pay, "balance", "may still pay")
		id := strings.Fields(s.says("wallet pending --key bob.toml", "50 to"))[0]
		s.says("wallet pay " + bob + " 200")
		s.says(pay, "order "+id)
		s.hasFinal(payee, 50)
	})
	run("a reader that leaves early makes no repeat of the next payment", func(t *testing.T, s shell, payee string) {
		cmd := s.command("wallet", "pay", payee, "5")
		out := must.Get(cmd.StdoutPipe())
		must.Pass(t, cmd.Start())
		must.Get(out.Read(make([]byte, 1)))
		must.Pass(t, out.Close())
		_ = cmd.Wait()
		s.says("wallet pay " + payee + " 5")
		s.hasFinal(payee, 10)
	})
	for name, flags := range map[string]string{"text": "", "JSON": " --json"} {
		run("a command that could print no outcome is repeated, in "+name, func(t *testing.T, s shell, payee string) {
			cmd := s.command(strings.Fields("wallet pay " + payee + " 5" + flags)...)
			must.Pass(t, must.Get(cmd.StdoutPipe()).Close())
			if cmd.Run() == nil {
				t.Error("the command succeeded with no reader")
			}
			s.says("wallet pay " + payee + " 5")
			s.hasFinal(payee, 5)
		})
	}
	run("advice can be pasted into a shell", func(t *testing.T, s shell, payee string) {
		lossy, said := swallowing(t, net.URLs[0]), new(strings.Builder)
		cmd := s.command("wallet", "pay", payee, "5", "--id", "Jo's-$25", "--node", lossy.url)
		cmd.Stderr = said
		must.Pass(t, cmd.Start())
		devnettest.Eventually(t, "its post", lossy.hasKept)
		must.Pass(t, cmd.Process.Signal(os.Interrupt))
		_ = cmd.Wait()
		s.contains("an interrupted payment", said.String(), []string{"may still pay", `with --id 'Jo'\''s-$25', which`, `cancel 'Jo'\''s-$25'`})
	})
	run("a cancel beats a payment that waits", func(t *testing.T, s shell, payee string) {
		late := s.isLost(net, "wallet pay "+payee+" 5 --id lost"+now)
		s.says("wallet pending", "lost"+now, "it may pay")
		s.fails("wallet cancel lost typo", "nothing was cancelled", "--no-record")
		s.fails("wallet cancel lost --placed 2020-01-01T00:00:00Z", "nothing was cancelled", "the date")
		s.isLost(net, "wallet cancel lost")
		_, notes, _ := s.run("wallet", "pay", payee, "5", "--id", "lost", "--timeout", "1s", "--node", closedURL())
		if !strings.Contains(notes, "gave up") || strings.Contains(notes, "nothing was sent") {
			t.Errorf("a repeat that ran out of time said %q", notes)
		}
		s.says("wallet cancel lost", "CANCELLED") // the record has its date
		late.deliver(t)
		s.fails("wallet pay "+payee+" 5 --id lost"+now, "was cancelled")
		s.says("wallet pay "+payee+" 7", "FINAL")
		s.says("wallet pending", "No orders")
		s.hasFinal(payee, 7)
	})
	run("frozen nodes end no repeat", func(t *testing.T, s shell, payee string) {
		pay := "wallet pay " + payee + " 5 --id lost"
		s.isLost(net, pay)
		for range 2 {
			frozen := httptest.NewUnstartedServer(nil)
			t.Cleanup(frozen.Close)
			pay += " --node " + frozen.Listener.Addr().String()
		}
		s.says(pay+" --node "+net.URLs[0], "FINAL")
	})
	run("a long reference reaches the payee whole", func(_ *testing.T, s shell, payee string) {
		long := strings.Repeat("ab", 32)
		s.says("wallet pay "+payee+" 5 --reference 0x"+long, "reference "+long)
		s.says("wallet history "+payee, "+5 from", long)
	})
}

func TestWhatTheWalletHasLostSaysWhatToDo(t *testing.T) {
	s := shell{t: t, dir: t.TempDir()}
	for line, step := range map[string]string{
		"waive": "--trust-book", "pending --wait": "repeat each", "cancel a --elsewhere": "--no-record",
		"pay --file a --corrected": "wallet rest", "pay --file a --cancelled=pay": "wallet rest",
		"pay --file a --held pay": "wallet migrate", "pay --file a --held-since 2027-01-01": "wallet migrate", "pay --file a --accept t": "wallet migrate",
	} {
		s.fails("wallet "+line, "is gone", step)
	}
}
