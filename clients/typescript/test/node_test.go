package test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

// want holds an expression to a value, or to the start of an error.
func (w worker) want(expression, want string) {
	w.Helper()
	if got := w.get(expression); got != want && !strings.HasPrefix(got, want+":") {
		w.Errorf("%.300s\n got %.600s\nwant %s", expression, got, want)
	}
}

func TestWorkersInNodeRepeatEachOthersOrders(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	w := newWorker(t, net, 0)
	payAll := fmt.Sprintf(`Promise.all(Array.from({length: 30}, (_, i) =>
		wallet.pay({key: "k" + i, ...(i %% 3 && {placed: new Date(%d)}), to: bob, amount: 2n}, "final").then((o) => o.status)))`, time.Now().UnixMilli())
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
