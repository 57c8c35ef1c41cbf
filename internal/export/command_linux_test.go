package export_test

import (
	"context"
	"fmt"
	"math/rand/v2"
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
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/tx"
)

// killAgainAndAgain runs an export until the context ends. No run may end by itself.
func killAgainAndAgain(ctx context.Context, t *testing.T, args ...string) {
	for ctx.Err() == nil {
		var out strings.Builder
		cmd := devnettest.Command(t, args...)
		cmd.Stderr = &out
		must.Do(cmd.Start())
		_ = wait.For(ctx, rand.N(1500*time.Millisecond))
		_ = cmd.Process.Kill()
		if _ = cmd.Wait(); cmd.ProcessState.Exited() {
			t.Errorf("%q ended: %s", args, &out)
			return
		}
	}
}

func TestExportsAgreeWithProvenBalancesAfterKillsAndAReset(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	duck, db := duckDB(t, dir), startPostgres(t)
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: 4 * time.Second, BlockInterval: 100 * time.Millisecond})
	c, ctx := net.Client(), net.Context
	sinks := [][]string{{"export", "--devnet", net.Dir, "--parquet", dir, "--every", "100ms"}, {"export", "--devnet", net.Dir, "--postgres", db.url}}
	killing, stop := context.WithCancel(ctx)
	var killers sync.WaitGroup
	defer killers.Wait()
	defer stop()
	for _, args := range sinks {
		killers.Go(func() { killAgainAndAgain(killing, t, args...) })
	}

	pay := func(round int, want client.Firmness) {
		order := client.Order{Key: fmt.Sprint(round), To: devnettest.Wallet(20 + round).Public(), Amount: uint64(100 + round)}
		must.Get(c.Wallet(devnettest.Wallet(round%3)).Pay(ctx, order, want))
	}
	pay(0, client.Final)
	rows := make([]tx.Transfer, 1500)
	for i := range rows {
		rows[i] = tx.Transfer{To: devnettest.Wallet(20).Public(), Amount: 2, Reference: tx.ShortReference(uint64(i + 1))}
	}
	must.Get(c.Wallet(devnettest.Wallet(3)).PayPayroll(ctx, client.Payroll{Name: "may", Rows: rows}))
	net.Hold()
	pay(1, client.Committed)
	pay(2, client.Committed)
	net.Register()
	net.AwaitFork(0, 1)
	net.Release()
	for round := 1; round < 6; round++ {
		pay(round, client.Final)
	}
	stop()
	killers.Wait()
	for _, args := range sinks {
		// Ten wallets and the fee account; six orders with their fees; the payroll's rows and two steps.
		if out, err := devnettest.Command(t, append(args, "--once")...).CombinedOutput(); err != nil || !strings.Contains(string(out), "The export has 1,525 postings") {
			t.Fatalf("%q gave %v: %s", args, err, out)
		}
	}

	var want []string
	for _, address := range must.Get(addressesIn(ctx, c)) {
		want = append(want, fmt.Sprintf("%s,%d", address, must.Get(c.ProvenAccount(ctx, address)).Balance))
	}
	slices.Sort(want)
	views := regexp.MustCompile(`(?s)create or replace view changes.*?;`).Find(must.Get(os.ReadFile("../../docs/guides/reconcile.md")))
	for name, got := range map[string]string{
		"DuckDB":     duck(string(views) + "select lower(hex(account)), sum(change) from changes group by 1 order by 1"),
		"PostgreSQL": db.query("select encode(account, 'hex'), sum(change) from kestrel_changes group by 1 order by 1"),
	} {
		if len(want) != 17 || got != strings.Join(want, "\n") {
			t.Errorf("%s gives\n%s\nand the proofs\n%s", name, got, strings.Join(want, "\n"))
		}
	}
}

// addressesIn returns all that the test has funded or paid.
func addressesIn(ctx context.Context, c *client.Client) ([]chain.Key, error) {
	rules, err := c.Rules(ctx)
	addresses := []chain.Key{rules.InForce.FeeAccount}
	for i := range 26 {
		if i < 10 || i >= 20 {
			addresses = append(addresses, devnettest.Wallet(i).Public())
		}
	}
	return addresses, err
}

func TestTheCommandNamesEachMistake(t *testing.T) {
	t.Parallel()
	net, dir := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{1}}), t.TempDir()
	const secret = "zz-secret"
	noServer := "postgres://u:" + secret + "@/db?host=" + t.TempDir()
	notFinal := api.Cursor{Index: 1<<32 - 1}.String()
	for cause, args := range map[string][]string{
		"give one of":              {},
		"give one of --parquet":    {"--parquet", dir, "--postgres", noServer},
		"want start, now":          {"--parquet", dir, "--from", "yesterday"},
		"want 100ms or more":       {"--parquet", dir, "--every", "0s"},
		"want a URL":               {"--postgres", "postgres://u:" + secret + "@[/db"},
		"failed to connect":        {"--postgres", noServer},
		"name an archive with --n": {"--parquet", dir, "--from", notFinal},
	} {
		out, err := devnettest.Command(t, append([]string{"export", "--devnet", net.Dir}, args...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), cause) || strings.Contains(string(out), secret) {
			t.Errorf("%q gave %v: %s", args, err, out)
		}
	}
	out, err := devnettest.Command(t, "export", "--devnet", net.Dir, "--parquet", t.TempDir(), "--from", "now", "--once").CombinedOutput()
	if err != nil || !strings.Contains(string(out), "has 0 postings") {
		t.Errorf("an export from now gave %v: %s", err, out)
	}
}

// Every command of the guide must succeed, and print what its comments say.
func TestTheGuideReconcilesADay(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	dir, script := t.TempDir(), ""
	duckDB(t, dir)
	if now := chain.TimeOf(time.Now()); dayOf(now) != dayOf(now.Add(15*time.Minute)) {
		t.Skip("the guide's payments could fall on two days")
	}
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(must.Get(os.ReadFile("../../docs/guides/reconcile.md")), -1) {
		script += string(block[1])
	}
	must.Pass(t, os.Symlink(devnettest.Command(t).Path, filepath.Join(dir, "kestrel")))
	must.Pass(t, os.Symlink(devnettest.Start(t, time.Minute).Dir, filepath.Join(dir, "run")))
	cmd := exec.CommandContext(t.Context(), "bash", "-e", "-o", "pipefail", "-c", script)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), fmt.Sprint("PATH=", dir, ":", os.Getenv("PATH")), "KESTREL_NODE=")
	out, err := cmd.CombinedOutput()
	said := regexp.MustCompile(`(?m)^# (.*)$`).FindAllStringSubmatch(script, -1)
	if err != nil || len(said) < 5 {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, line := range said {
		if !slices.Contains(strings.Split(strings.ReplaceAll(string(out), "\r", ""), "\n"), line[1]) {
			t.Errorf("it does not print %q:\n%s", line[1], out)
		}
	}
}
