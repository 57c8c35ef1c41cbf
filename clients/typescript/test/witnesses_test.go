package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func pruning(w http.ResponseWriter, r *http.Request, truth func(string) string) {
	said := truth(r.URL.RequestURI())
	var page api.AccountHistory
	if strings.HasSuffix(r.URL.Path, "/payments") && json.Unmarshal([]byte(said), &page) == nil {
		page.Payments, page.FromHeight = []api.AccountPayment{}, 9
		said = string(must.Get(json.Marshal(page)))
	}
	say(w, said)
}

func TestWhichNodesAreBelieved(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.Start(t, time.Minute)
	liar := func(tell lie) string { return newLiar(t, net.URLs[0], tell).url }

	t.Run("one under two URLs is one witness", func(t *testing.T) {
		site.connect(t, net, 0, liar(inflating), liar(inflating), net.URLs[1]).wantError(
			`new kestrel.Client({...config, patienceMs: 300}).account(bob, {signal: AbortSignal.timeout(3000)})`, "GaveUp", "gave up")
		p := site.connect(t, net, 0, net.URLs[0], liar(pruning))
		p.want(`client.account(bob).then((a) => a.final.balance)`, fmt.Sprint(net.Manifest.Balance))
		p.await(`client.check().then((c) => c.usable)`)
	})
	t.Run("a history comes from the one that keeps most", func(t *testing.T) {
		site.connect(t, net, 0, net.URLs[1]).want(`wallet.pay({key: "a", to: bob, amount: 5n}, "final")`+status, "final")
		for _, query := range []string{`{}`, `{newestFirst: true}`} {
			site.connect(t, net, 0, liar(pruning), net.URLs[1]).await(`new kestrel.Client(config).history(bob, ` + query + `).then((page) => page.rows.length === 1)`)
		}
	})
}
