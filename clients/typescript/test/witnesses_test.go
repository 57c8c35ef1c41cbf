package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

func pruning(w http.ResponseWriter, r *http.Request, truth func(string) string) {
	said := truth(r.URL.RequestURI())
	var page api.AccountHistory
	if strings.HasSuffix(r.URL.Path, "/payments") && json.Unmarshal([]byte(said), &page) == nil {
		page.Payments, page.FromHeight = []api.AccountPayment{}, 9
		said = string(must.Get(json.Marshal(page)))
	}
	var postings api.Postings
	if strings.HasSuffix(r.URL.Path, "/postings") && json.Unmarshal([]byte(said), &postings) == nil {
		postings.Postings, postings.FromHeight = []api.AccountPosting{}, 9
		said = string(must.Get(json.Marshal(postings)))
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
			site.connect(t, net, 0, liar(pruning), net.URLs[1]).await(`new kestrel.Client(config).postings(wallet.address, ` + query + `).then((page) => page.rows.length === 1)`)
		}
		site.connect(t, net, 0, liar(pruning)).want(`client.postings(wallet.address).then((page) => page.fromHeight)`, "9")
		site.connect(t, net, 0, net.URLs[1]).want(`client.postings(wallet.address, {cursor: "start"}).then((page) => page.rows.length)`, "1")
	})
}

// hiding leaves the payments of 5,000 out of its lists.
func hiding(w http.ResponseWriter, r *http.Request, truth func(string) string) {
	said := truth(r.URL.RequestURI())
	var page api.AccountHistory
	if strings.HasSuffix(r.URL.Path, "/payments") && json.Unmarshal([]byte(said), &page) == nil {
		page.Payments = slices.DeleteFunc(page.Payments, func(row api.AccountPayment) bool { return row.Payment.Amount == 5000 })
		said = string(must.Get(json.Marshal(page)))
	}
	say(w, said)
}

func TestOneNodeCannotHideAPaymentFromAPage(t *testing.T) {
	t.Parallel()
	site, net, shop := openSite(t), devnettest.Start(t, 2*time.Minute), keys.Generate().Public()
	for _, amount := range []uint64{100, 5000, 7} {
		must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: shop, Amount: amount}, client.Final))
	}
	hides, down := newLiar(t, net.URLs[0], hiding).url, newLiar(t, net.URLs[1], func(http.ResponseWriter, *http.Request, func(string) string) {}).url
	pruned := newLiar(t, net.URLs[1], func(w http.ResponseWriter, r *http.Request, truth func(string) string) {
		if !strings.HasSuffix(r.URL.Path, "/payments") && !strings.HasSuffix(r.URL.Path, "/body") {
			say(w, truth(r.URL.RequestURI()))
		}
	}).url
	sparing := newLiar(t, net.URLs[0], func(w http.ResponseWriter, r *http.Request, truth func(string) string) {
		if !strings.HasSuffix(r.URL.Path, "/body") {
			say(w, truth(r.URL.RequestURI()))
		}
	}).url
	for name, urls := range map[string][]string{
		"the first hides": {hides, net.URLs[1]}, "the second hides": {net.URLs[1], hides}, "the only one up hides": {hides, down},
		"the only archive hides": {pruned, hides}, "an honest archive needs no batches": {pruned, sparing},
	} {
		t.Run(name, func(t *testing.T) {
			p := site.connect(t, net, 0, urls...)
			p.await(fmt.Sprintf(`client.balance(%q).then(({balance}) => balance === 5107n)`, shop))
			for query, want := range map[string]string{
				"limit: 2": "100,5000,7", "limit: 9": "100,5000,7", "limit: 2, newestFirst: true": "7,5000,100", "limit: 9, newestFirst: true": "7,5000,100",
			} {
				p.want(fmt.Sprintf(`(async (query, amounts) => {
					for (let page = {more: true}; page.more; amounts.push(...page.rows.slice(0, query.limit).map(({payment}) => payment.amount)))
						page = await client.history(%q, {...query, cursor: page.next});
					return amounts })({%s}, [])`, shop, query), want)
			}
		})
	}
}
