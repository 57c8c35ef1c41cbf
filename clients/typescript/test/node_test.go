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

func TestAPayrollThatTheLastReleaseLeftOpenGoesOnUnderItsPlainName(t *testing.T) {
	t.Parallel()
	const plain, decomposed = "f\u00e9vrier", "fe\u0301vrier"
	story := func(signed, given string) func(employer) {
		return func(e employer) {
			bob, placed := devnettest.Wallet(9).Public(), uint64(e.placed.Unix())
			paysAsSigned := func(amount uint64) bool {
				p := chain.Order{Payer: e.key.Public(), Series: signed, Placed: placed, ID: fmt.Sprintf("%s/%d/0/0/0", bob, amount)}.Pay(bob, amount, 0, placed)
				p.Sign(e.net.Genesis.ChainID(), e.key)
				outcome, _ := e.net.Client().Settle(e.net.Context, &p, "final")
				return outcome.Receipt.Status.Paid()
			}
			paysAsSigned(1)
			e.want(e.call("name: "+text(given), toBob("2")), "lost or changed")
			note := fmt.Sprintf("%s/%s-payroll.%s", e.net.Genesis.ChainID(), e.key.Public(), chain.Digest(signed, nil, placed))
			e.want(fmt.Sprintf(`(async (store) => {
				await store.update(%q, () => '{"keys":"1","since":1}');
				const wallet = new kestrel.Wallet(client, kestrel.signerOf(%q), store);
				return %s })(kestrel.memoryStore())`, note, seedOf(e.number), e.call("name: "+text(given), toBob("1, 2"))), "paid*,paid")
			if paysAsSigned(2) && signed != plain {
				e.Error("the row paid under both spellings")
			}
			e.want(e.call("name: "+text(given), toBob("1, 2")), "paid*,paid*")
			e.want(e.call("corrected: true, name: "+text(plain), toBob("2")), "paid*")
			e.hasSpent(map[bool]uint64{true: 8, false: 10}[signed == plain && given == plain]) // the correction costs 2, and a former name 2
		}
	}
	employ(t, story(plain+" ", plain+" "), story(decomposed, decomposed), story(decomposed, plain), story(plain, decomposed), story(plain, plain))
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
