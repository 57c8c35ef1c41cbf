package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/lastrelease"
	"harbor.example/kestrel/internal/migrate"
	"harbor.example/kestrel/tx"
)

func wantReceived(t *testing.T, net *devnettest.Net, want uint64) {
	t.Helper()
	if got := must.Get(net.Client().Records(net.Context, devnettest.Wallet(9).Public())).Account.Balance - net.Manifest.Balance; got != want {
		t.Errorf("the payee got %d, want %d", got, want)
	}
}

func TestGoAndTypeScriptRepeatEachOthersOrders(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	w, bob := newWorker(t, net, 0), devnettest.Wallet(9).Public()
	inGo := func() *client.Wallet { return net.Client().Wallet(devnettest.Wallet(0)) }
	wantInGo := func(o client.Order, want error) {
		if outcome, err := inGo().Pay(net.Context, o, client.Final); !errors.Is(err, want) || err == nil && outcome.State != client.Paid {
			t.Errorf("%q: Go has %v, %v, want %v", o.Key, outcome.State, err, want)
		}
	}
	script := func(call string, o client.Order) string {
		date := fmt.Sprintf("placed: new Date(%d),", o.Placed.UnixMilli())
		if o.Placed.IsZero() {
			date = ""
		}
		return fmt.Sprintf(`wallet.%s({key: %s, %s to: bob, amount: %dn}).then((o) => o.state)`, call, text(o.Key), date, o.Amount)
	}
	var stories together
	for kind, order := range map[string]func(name string) client.Order{
		"lasting": func(name string) client.Order { return client.Order{Key: "façture " + name} },
		"dated": func(name string) client.Order {
			return client.Order{Key: " fac\u0327ture, " + name, Placed: time.Now()}
		},
		"made by Go":         func(string) client.Order { return client.Order{Key: client.NewID()} },
		"made by TypeScript": func(string) client.Order { return client.Order{Key: w.get(`wallet.newId()`)} },
	} {
		stories.Go(func() {
			raced, byNode, byGo := order("raced"), order("cancelled by Node"), order("cancelled by Go")
			raced.To, raced.Amount, byNode.To, byGo.To = bob, 1, bob, bob
			var racing together
			racing.Go(func() { wantInGo(raced, nil) })
			w.want(script("pay", raced), "paid")
			racing.Wait()
			raced.Amount++
			wantInGo(raced, client.ErrKeyReused)
			w.want(script("pay", raced), "KeyReused")

			w.want(script("cancel", byNode), "cancelled")
			byNode.Amount, byGo.Amount = 100, 100
			wantInGo(byNode, client.ErrCancelled)
			if _, err := inGo().CancelOrder(net.Context, byGo); err != nil {
				t.Errorf("%s: %v", kind, err)
			}
			w.want(script("pay", byGo), "Cancelled")
		})
	}
	stories.Go(func() {
		wantInGo(client.Order{Key: "rent", Placed: time.Now(), To: bob, Amount: 10}, nil)
		w.want(script("pay", client.Order{Key: "rent", Amount: 10}), "KeyReused")
		w.want(script("pay", client.Order{Key: "rent", Placed: time.Now().Add(-time.Hour), Amount: 10}), "KeyReused")
	})
	stories.Wait()
	wantReceived(t, net, 14)
}

func TestStrangersDoNotShortenAnIDsDay(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}, BlockInterval: 200 * time.Millisecond, OrderTable: 8})
	w, c, placed := newWorker(t, net, 0), net.Client(), time.Now()
	pay := func(key string, date time.Time) string {
		return fmt.Sprintf(`wallet.pay({key: %q, placed: new Date(%d), to: bob, amount: 7n}).then((o) => o.state)`, key, date.UnixMilli())
	}
	w.want(pay("rent", placed), "paid")
	devnettest.Eventually(t, "the table to forget the stamp", func() bool {
		must.Get(c.Wallet(devnettest.Wallet(1)).Pay(net.Context, client.Order{Key: client.NewID(), To: devnettest.Wallet(2).Public(), Amount: 1}, client.Final))
		_, err := c.Show(net.Context, devnettest.Wallet(0).Public(), client.Order{Key: "rent"})
		return err == nil
	})
	w.want(pay("rent", time.Now()), "KeyReused")
	w.want(pay("deposit", time.Now()), "paid")
	wantReceived(t, net, 14)
}

func TestGoAndTypeScriptFinishEachOthersPayrolls(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.Start(t, time.Minute)
	p, wallet := site.connect(t, net, 0, net.URLs...), net.Client().Wallet(devnettest.Wallet(0))
	sheet := func(rows int) client.Payroll {
		payroll := client.Payroll{Name: "wages"}
		for i := range uint64(rows) {
			payroll.Rows = append(payroll.Rows, tx.Transfer{To: devnettest.Wallet(9).Public(), Amount: 1, Reference: tx.ShortReference(i + 1)})
		}
		slices.Reverse(payroll.Rows)
		return payroll
	}
	p.beginPayroll(wages(2500))
	rest := must.Get(wallet.Rest(net.Context, sheet(2600)))
	p.get(`wallet.rest(` + wages(2600) + `).then((rest) => window.rest = rest)`)
	p.want(`[rest.name, rest.rows.length]`, fmt.Sprint(rest.Name, ",", len(rest.Rows)))
	p.beginPayroll("rest")
	must.Get(wallet.PayPayroll(net.Context, rest))
	p.want(`wallet.payPayroll(rest)`+paidRows, "paid,1600")
	p.want(`wallet.rest({...`+wages(2601)+`, name: "wages/rest"}).then((rest) => wallet.payPayroll(rest))`+paidRows, "paid,1")
	wantReceived(t, net, 2601)
}

// ofTheLastRelease returns a worker that runs that release's client.
func (w worker) ofTheLastRelease() worker {
	if exec.CommandContext(w.Context(), "git", "cat-file", "-e", lastrelease.BeforeTransactions).Run() != nil {
		w.Skip("this copy of the source has no history to build the last release from")
	}
	dir := w.TempDir()
	const script = `git -C .. archive "$1" src test/page.ts test/vectors.ts | tar -x -C "$2"`
	if out, err := exec.CommandContext(w.Context(), "sh", "-c", script, "sh", lastrelease.BeforeTransactions, dir).CombinedOutput(); err != nil {
		w.Fatalf("%v\n%s", err, out)
	}
	must.Pass(w, os.Symlink(must.Get(filepath.Abs("../node_modules")), filepath.Join(dir, "node_modules")))
	w.bundle = filepath.Join(esbuild(w.T, filepath.Join(dir, "test", "page.ts")), "page.js")
	return w
}

func TestNoDebtOfTheLastReleasePaysAgain(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	w, key := newWorker(t, net, 0), devnettest.Wallet(0)
	w.setup += fmt.Sprintf(`
		const [file, placed] = [%q, new Date(%d)];
		const texts = JSON.parse(fs.readFileSync(file));
		const store = {
			async update(name, change) { texts[name] = change(texts[name]); fs.writeFileSync(file, JSON.stringify(texts)); },
			names: async (prefix) => Object.keys(texts).filter((name) => name.startsWith(prefix)),
		};
		const booked = new kestrel.Wallet(client, kestrel.signerOf(%q), store);
		const pay = (key, amount, more) => booked.pay({key, to: bob, amount, ...more}, "final").then((o) => o.status);
		const payroll = {name: "wages", placed, rows: [{to: bob, amount: 1000n}]};`,
		writeFile(t, "store.json", "{}"), time.Now().UnixMilli(), seedOf(0))
	old := w.ofTheLastRelease()
	old.want(`Promise.all([pay("invoice", 1n), pay("padded ", 2n), pay("dated", 4n, {placed}), pay("too much", 1n << 60n),
		booked.cancel({key: "refund", to: bob, amount: 8n}).then((o) => o.state)])`, "final,final,final,dropped,cancelled")
	old.want(`booked.payMany(payroll).then(([row]) => row.state)`, "paid")

	// Dated workers of both releases share the key until it migrates.
	w.want(`Promise.all([pay("dated", 4n, {placed}), pay("new", 16n, {placed})])`, "final,final")
	old.want(`pay("new", 16n, {placed}).catch(() => "did not pay")`, "did not pay")
	w.want(`pay("invoice", 1n)`, "MustMigrate")

	book := writeFile(t, "book.json", w.get(`kestrel.exportBook(client, wallet.address, store)`))
	must.Pass(t, (&migrate.Migration{Client: net.Client(), Payer: key.Public(), Books: []string{book}}).Run(net.Context, net.Client().Wallet(key)))
	w.want(`Promise.all([pay("invoice", 1n), pay("padded", 2n), pay("dated", 4n, {placed}), pay("after", 32n)])`, "final,final,final,final")
	for _, ended := range []string{`pay("refund", 8n)`, `pay("too much", 1n << 60n)`, `wallet.payPayroll(payroll)`, `wallet.rest(payroll)`} {
		w.want(ended, "OldOrder")
	}
	w.want(`wallet.outcome({key: "wages", placed})`, "OldOrder")
	w.want(`wallet.cancel({key: "wages"}).then(() => wallet.payPayroll(payroll))`, "OldOrder")
	w.want(`pay("invoice", 64n)`, "KeyReused")
	wantReceived(t, net, 1055)

	// The last release's payee credits each transfer once.
	old.want(`client.history(bob).then(({rows}) => rows.reduce((sum, row) => sum + (row.status === "final" ? row.payment.amount : 0n), 0n))`, "1055")
}

// Its dependencies are linked, so that it needs no registry.
func TestThePackageWorksOutsideTheCheckout(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	w, source, project := newWorker(t, net, 0), t.TempDir(), t.TempDir()
	manual := string(must.Get(os.ReadFile("../../../docs/typescript.md")))
	_, example, _ := strings.Cut(manual, "```ts\n")
	example, _, _ = strings.Cut(example, "```")
	given := fmt.Sprintf(`const [genesisText, anchorURL, nodeURLs, seed, payee] = [%s, %q, %s, %q, %q] as [string, string, string[], string, string];
		const invoice = {createdAt: new Date()};`, text(fileOf(net.Genesis)), net.Manifest.Anchor.API, text(net.URLs), seedOf(0), devnettest.Wallet(9).Public())
	must.Pass(t, os.WriteFile(filepath.Join(project, "pay.mts"), []byte(given+example+"console.log(result.status);"), 0o600))
	const script = `set -e; cd ..; modules=$PWD/node_modules
		cp -R src package.json tsconfig*.json "$1"; cd "$1"; ln -s "$modules" .
		npm pack --silent >/dev/null
		mkdir -p "$2/node_modules/kestrel-client"; cd "$2"
		tar -xzf "$1"/*.tgz -C node_modules/kestrel-client --strip-components 1
		for name in $(node -p 'Object.keys(require("./node_modules/kestrel-client/package.json").dependencies).join(" ")'); do
			mkdir -p "$(dirname "node_modules/$name")"; ln -s "$modules/$name" "node_modules/$name"
		done
		"$modules/.bin/tsc" --strict --module nodenext --target es2022 --lib es2023,dom --types "" pay.mts
		node pay.mjs`
	if out, err := exec.CommandContext(w.Context(), "sh", "-c", script, "sh", source, project).CombinedOutput(); err != nil || string(out) != "final\n" {
		t.Errorf("%v\n%s", err, out)
	}
	wantReceived(t, net, 2500)
}
