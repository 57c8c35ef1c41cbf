package test

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

// A worker runs scripts in Node, each in a new process with no store.
type worker struct {
	*testing.T
	bundle, setup string
}

func newWorker(t *testing.T, net *devnettest.Net, wallet int) worker {
	return worker{t, filepath.Join(esbuild(t, "page.ts"), "page.js"), fmt.Sprintf(`
		const client = new kestrel.Client({genesis: kestrel.parseGenesis(%s), anchor: %q, nodes: %s});
		const [wallet, bob] = [new kestrel.Wallet(client, kestrel.signerOf(%q)), %q];`,
		text(fileOf(net.Genesis)), net.Manifest.Anchor.API, text(net.URLs), seedOf(wallet), devnettest.Wallet(9).Public())}
}

// get awaits an expression, and returns its value or its error as text. A warning of Node's would be part of that.
func (w worker) get(expression string) string {
	out, err := exec.CommandContext(w.Context(), "node", "--require", w.bundle, "--eval",
		w.setup+`(async () => `+expression+`)().then(String, String).then(console.log)`).CombinedOutput()
	if err != nil {
		w.Errorf("%v\n%s", err, out)
	}
	return strings.TrimSpace(string(out))
}

func TestWorkersInNodeRepeatEachOthersOrders(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	w := newWorker(t, net, 0)
	payAll := fmt.Sprintf(`Promise.all(Array.from({length: 30}, (_, i) =>
		wallet.pay({key: "k" + i, ...(i %% 3 && {placed: new Date(%d)}), to: bob, amount: 2n}, "final").then((o) => o.status + o.id)))`, time.Now().UnixMilli())
	var workers together
	said := make([]string, 3)
	for i := range said {
		workers.Go(func() { said[i] = w.get(payAll) })
	}
	workers.Wait()
	if later := w.get(payAll); strings.Count(later, "final") != 30 || said[0] != later || said[1] != later || said[2] != later {
		t.Errorf("the workers said %q, and a later one %q", said, later)
	}
	if got := must.Get(net.Client().Account(net.Context, devnettest.Wallet(9).Public())).Final.Balance; got != net.Manifest.Balance+60 {
		t.Errorf("the payee has %d", got)
	}
	if got := w.get(`client.history(bob).then(({rows, more}) => [rows.length, more])`); got != "30,false" {
		t.Errorf("the payee's history is %s", got)
	}
}

func TestGoAndTypeScriptRepeatEachOthersOrders(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	w, bob, placed := newWorker(t, net, 0), devnettest.Wallet(9).Public(), time.Now()
	inGo := func() *client.Wallet { return net.Client().Wallet(devnettest.Wallet(0)) }
	inNode := func(call string, o client.Order) string {
		date := fmt.Sprintf("placed: new Date(%d),", o.Placed.UnixMilli())
		if o.Placed.IsZero() {
			date = ""
		}
		return w.get(fmt.Sprintf(call, fmt.Sprintf(`{key: %q, %s to: bob, amount: %dn}`, o.Key, date, o.Amount)))
	}
	const pay, cancel = `wallet.pay(%s, "final").then((o) => o.id)`, `wallet.cancel(%s).then((o) => o.state)`
	samePayment := func(o client.Order, nodeFirst bool) {
		var id string
		if nodeFirst {
			id = inNode(pay, o)
		}
		outcome, err := inGo().Pay(net.Context, o, client.Final)
		if !nodeFirst {
			o.Key = outcome.Key
			id = inNode(pay, o)
		}
		if err != nil || outcome.Receipt.Status != chain.StatusFinal || id != outcome.Receipt.ID.String() {
			t.Errorf("%q: Go has %+v, %v, and TypeScript %s", o.Key, outcome.Receipt, err, id)
		}
	}
	var stories together
	stories.Go(func() { samePayment(client.Order{To: bob, Amount: 1}, false) })
	stories.Go(func() { samePayment(client.Order{Key: w.get(`wallet.newKey()`), To: bob, Amount: 1}, true) })
	for i, date := range []time.Time{{}, placed} {
		order := func(key string, amount uint64) client.Order {
			return client.Order{Key: fmt.Sprint(key, "/", i), Placed: date, To: bob, Amount: amount}
		}
		stories.Go(func() {
			samePayment(order("façture 1", 1), true)
			if _, err := inGo().Pay(net.Context, order("façture 1", 2), client.Final); !errors.Is(err, client.ErrKeyReused) {
				t.Errorf("Go took other terms: %v", err)
			}
		})
		stories.Go(func() {
			samePayment(order("2", 1), false)
			if got := inNode(pay, order("2", 2)); !strings.HasPrefix(got, "KeyReused") {
				t.Errorf("TypeScript took other terms: %s", got)
			}
		})
		stories.Go(func() {
			state := inNode(cancel, order("3", 1))
			if _, err := inGo().Pay(net.Context, order("3", 1), client.Final); state != "cancelled" || !errors.Is(err, client.ErrCancelled) {
				t.Errorf("TypeScript's cancel gave %s, and then Go %v", state, err)
			}
		})
		stories.Go(func() {
			_, err := inGo().CancelOrder(net.Context, order("4", 1))
			if got := inNode(pay, order("4", 1)); err != nil || !strings.HasPrefix(got, "Cancelled") {
				t.Errorf("Go's cancel gave %v, and then TypeScript %s", err, got)
			}
		})
	}
	stories.Wait()
	if got := must.Get(net.Client().Account(net.Context, bob)).Final.Balance; got != net.Manifest.Balance+6 {
		t.Errorf("the payee has %d", got)
	}
}

func TestAPayrollThatTheLastReleaseLeftOpenKeepsItsName(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	payer, bob, placed := devnettest.Wallet(0).Public(), devnettest.Wallet(9).Public(), uint64(time.Now().Unix())
	note := fmt.Sprintf("%s/%s-payroll.%s", net.Genesis.ChainID(), payer, chain.Digest("January ", nil, placed))
	got := newWorker(t, net, 0).get(fmt.Sprintf(`{
		const store = kestrel.memoryStore();
		await store.update(%q, () => '{"keys":"1","since":1}');
		const payroll = {name: "January ", placed: new Date(%d000), rows: [{to: bob, amount: 2n}]};
		const [{id}] = await new kestrel.Wallet(client, kestrel.signerOf(%q), store).payMany(payroll);
		return (await client.receipt(id)).payment.nonce;
	}`, note, placed, seedOf(0)))
	row := chain.Order{Payer: payer, Series: "January ", Placed: placed, ID: bob.String() + "/2/0/0/0"}
	if want := fmt.Sprint(row.Pay(bob, 2, 0, placed).Nonce); got != want {
		t.Errorf("the row was paid as %s, and the last release's as %s", got, want)
	}
}

func TestAPayrollStopsTheSpellingThatItIsGiven(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	payer, bob, placed := devnettest.Wallet(0), devnettest.Wallet(9).Public(), uint64(time.Now().Unix())
	for range 2 {
		if got := newWorker(t, net, 0).get(fmt.Sprintf(`{
			const [{state}] = await wallet.payMany({name: "January ", placed: new Date(%d000), rows: [{to: bob, amount: 2n}]});
			return state;
		}`, placed)); got != "paid" {
			t.Fatal(got)
		}
	}
	// The last release has this on its way from another device.
	late := chain.Order{Payer: payer.Public(), Series: "January ", Placed: placed, ID: bob.String() + "/2/0/0/0"}.Pay(bob, 2, 0, placed)
	late.Sign(net.Genesis.ChainID(), payer)
	if outcome, _ := net.Client().Settle(net.Context, &late, "final"); outcome.Receipt.Status.Paid() {
		t.Error("the row paid under both spellings")
	}
	if got := must.Get(net.Client().Account(net.Context, bob)).Final.Balance; got != net.Manifest.Balance+2 {
		t.Errorf("the payee has %d", got)
	}
}
