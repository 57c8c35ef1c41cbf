package test

import (
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

var screenshots = flag.String("screenshots", "", "a folder for pictures of the example")

// A desk is one person at the example page, whose only node is behind a gate.
type desk struct {
	tab
	site   site
	net    *devnettest.Net
	node   *gate
	wallet int
}

var payee = keys.FormatAddress(devnettest.Wallet(100).Public()) // no story pays from it

// load opens another tab, and stops at the settings.
func (d desk) load() desk {
	d.tab = d.site.open(d.t, "/")
	d.choose(d.net.Genesis)
	return d
}

func (d desk) choose(genesis *chain.Genesis) {
	d.MustElement("[name=genesis]").MustSetFiles(writeFile(d.t, "genesis.toml", fileOf(genesis)))
}

func (d desk) unlock() desk {
	d.submit("setup", "anchor", d.net.Manifest.Anchor.API, "nodes", d.node.url+"/, ", "seed", seedOf(d.wallet))
	d.await(`/^Balance/.test(balance.textContent)`)
	return d
}

// submit fills in fields, and double-clicks.
func (d desk) submit(form string, namesAndValues ...string) {
	d.await(`!document.forms.` + form + `.querySelector("fieldset").disabled`)
	d.MustEval(`(name, fields) => {
		const form = document.forms[name];
		for (let i = 0; i < fields?.length; i += 2) form.elements[fields[i]].value = fields[i + 1];
		form.querySelector("button").click();
		form.querySelector("button").click();
	}`, form, namesAndValues)
}

func (d desk) says(selector, text string) {
	d.t.Helper()
	d.await(fmt.Sprintf(`document.querySelector(%q)?.textContent.includes(%q)`, selector, text))
}

// lists waits for the orders' amounts and states, newest first.
func (d desk) lists(orders string) {
	d.t.Helper()
	d.await(`[...document.querySelectorAll("#orders li > :first-child")].map((p) => p.textContent).join(", ") === "` + orders + `"`)
}

func (d desk) press(button string) {
	d.t.Helper()
	d.await(`[...document.querySelectorAll("#orders button")].some((b) => b.textContent === "` + button + `" && !b.disabled && (b.click(), true))`)
}

// spent waits for the page to show the balance after some payments and their fees.
func (d desk) spent(sum, payments uint64) {
	d.t.Helper()
	left := d.net.Manifest.Balance - sum - payments*d.net.Genesis.Fee
	d.await(fmt.Sprintf(`balance.textContent.replace(/\D/g, "") === "%d"`, left))
}

func (d desk) picture(name string) {
	if *screenshots != "" {
		d.MustActivate().MustScreenshotFullPage(filepath.Join(*screenshots, name+".png"))
	}
}

// exampleStories gives each story a browser profile, a wallet and a gate of its own.
func exampleStories(t *testing.T, net *devnettest.Net) (run func(name string, test func(d desk)), wait func()) {
	shared, wallets := openSite(t), 0
	var stories together
	return func(name string, test func(d desk)) {
		wallet := wallets
		if wallets++; wallets == 9 { // the stories pay that one
			wallets++
		}
		stories.run(t, name, func(t *testing.T) {
			test(desk{tab{t: t}, shared.fresh(), net, newGate(t, net.URLs[wallet%len(net.URLs)]), wallet})
		})
	}, stories.Wait
}

func TestTheExample(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Wallets: 30})
	run, wait := exampleStories(t, net)
	defer wait()

	run("an order that is entered in an outage is shown, and paid once", func(d desk) {
		d = d.load().unlock()
		d.node.set(outage)
		undo := d.hasten()
		d.submit("pay", "to", payee, "amount", "2,500", "reference", "7")
		d.says("#orders", "2,500")
		d.submit("pay", "to", payee, "amount", "2500", "reference", "7")
		d.says("#pay .problem", "An equal order is still open")
		d.lists("2,500 Not sent")
		d.says("#orders .problem", "gave up")
		d.says("#trouble", "The balance can't be read")
		d.picture("outage")
		d.node.set(noFault)
		undo()
		d.press("Send")
		d.lists("2,500 PAID")
		d.spent(2500, 1)
		d.await(`trouble.textContent === "" && pay.querySelector(".problem").textContent === ""`)
		d.node.set(func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method != http.MethodOptions {
				w.Header().Set("Access-Control-Allow-Origin", "*")
				w.Header().Set("Access-Control-Expose-Headers", api.CoverageHeader)
				w.Header().Set(api.CoverageHeader, api.Coverage{ChainID: net.Genesis.ChainID()}.String())
				api.Refuse(api.CodeNotReady, "this node has not caught up").Send(w, http.StatusServiceUnavailable)
			}
			return r.Method != http.MethodOptions
		})
		d.says("#trouble", "has not caught up")
		d.want(`trouble.textContent.includes("not_ready")`, "false")
	})

	run("a reload shows the order that a second tab has seen through", func(d desk) {
		d = d.load().unlock()
		d.node.set(losingPosts)
		d.submit("pay", "to", payee, "amount", "11")
		d.lists("11 Sending")
		d.MustNavigate(d.site.url + "/page.html").MustWaitLoad()
		d.node.set(noFault)
		second := d.load().unlock()
		second.submit("pay", "to", payee, "amount", "12")
		second.lists("12 PAID, 11 PAID")
		d.MustNavigate(d.site.url).MustWaitLoad()
		d.lists("12 PAID, 11 PAID")
		d.spent(23, 2)
	})

	run("a cancel says that it won", func(d desk) {
		d = d.load().unlock()
		d.node.set(losingPosts)
		d.submit("pay", "to", payee, "amount", "11")
		d.lists("11 Sending")
		d.press("Cancel")
		d.lists("11 Cancelling")
		d.MustReload().MustWaitLoad() // or a post that was already on its way could win
		d.node.set(noFault)
		d.lists("11 CANCELLED")
		d.says("#orders .id", "Cancel ")
		d.says("#orders .time", "in a block")
		d.spent(0, 1)
	})

	run("a name pays once from any browser, and a new one shows what was paid", func(d desk) {
		d = d.load().unlock()
		d.submit("pay", "to", payee, "amount", "40", "order", "invoice 7")
		d.lists("40 PAID")
		d.says("#orders .time", "in a block")
		id := strings.TrimPrefix(d.get(`orders.querySelector(".id").textContent`), "Transaction ")
		d.submit("pay", "to", payee, "amount", "40", "order", "invoice 7")
		d.says("#pay .problem", "already an order of this name")
		for _, amount := range []string{"40", "41"} {
			d.site = d.site.fresh()
			d = d.load().unlock()
			d.says("#payments", "paid 40 to "+payee)
			d.submit("pay", "to", payee, "amount", amount, "order", "invoice 7")
			if d.lists(map[string]string{"40": "40 PAID EARLIER", "41": "41 REFUSED"}[amount]); amount == "40" {
				d.says("#orders .detail", "Nothing was paid now")
				d.says("#orders .detail", "by the transaction "+id)
			}
		}
		d.says("#orders", "is already an order with other terms")
		d.MustReload().MustWaitLoad()
		d.says("#orders", "is already an order with other terms")
		d.submit("pay", "to", payee, "amount", "40")
		d.lists("40 PAID, 41 REFUSED")
		d.spent(80, 2)
		d.await(`payments.children.length === 4`) // with the fees
		d.picture("named")
	})

	run("a key that has paid by nonce pays nothing, and offers its book for the migration", func(d desk) {
		must.Get(net.Client().Settle(net.Context, byNonce(net, d.wallet, 0, 40), client.Final))
		d = d.load().unlock()
		d.await(`!migrating.hidden`)
		d.says("#payments", "and the fee of 1")
		d.submit("pay", "to", keys.FormatAddress(devnettest.Wallet(9).Public()), "amount", "40", "order", "rent")
		d.lists("40 Not sent")
		d.says("#orders .problem", "kestrel wallet migrate")
		d.picture("migrating")
		d.want(`new Promise((resolve) => {
			HTMLAnchorElement.prototype.click = function () { resolve(fetch(this.href).then((file) => file.json()).then((book) => book.format)) };
			document.getElementById("export").click();
		})`, "kestrel-book-export/1")
		d.spent(40, 1)
	})

	run("an order from long ago is looked up, and sent only if it is asked for again", func(d desk) {
		d = d.load().unlock()
		d.node.set(losingPosts)
		d.submit("pay", "to", payee, "amount", "11", "order", "old")
		d.lists("11 Sending")
		d.MustEvalOnNewDocument(`Date.now = ((now) => () => now() + 21 * 60_000)(Date.now)`)
		d.MustReload().MustWaitLoad()
		d.node.set(noFault)
		d.submit("pay", "to", payee, "amount", "12")
		d.lists("12 PAID, 11 Open")
		d.spent(12, 1)
		d.press("Send")
		d.lists("12 PAID, 11 PAID")
	})

	run("final payments are called none only once they have been read", func(d desk) {
		const shown = `getComputedStyle(payments, "::after").content`
		d = d.load().unlock()
		d.await(shown + `.includes("None yet")`)
		d.node.set(outage)
		d.MustReload().MustWaitLoad()
		d.await(`!opened.hidden`)
		d.want(shown, `"Not known yet."`)
	})

	run("a wallet with no account says why it can't cancel", func(d desk) {
		d.wallet = 1000
		d = d.load().unlock()
		d.submit("pay", "to", payee, "amount", "11")
		d.lists("11 Not sent")
		d.press("Cancel")
		d.says("#orders .problem", "can't send or cancel")
		d.lists("11 Not sent")
	})

	run("a bad field is named, and what was typed stays", func(d desk) {
		d = d.load().unlock()
		for _, c := range [][3]string{
			{payee[:61], "5", "To: an address has 64 hex digits, and this one has 61"},
			{strings.Repeat("0", 64), "5", "no wallet's address"},
			{payee, "2,50", "Amount: want a whole number"},
		} {
			d.submit("pay", "to", c[0], "amount", c[1])
			d.says("#pay .problem", c[2])
			d.want(`[pay.to.value, pay.amount.value, orders.children.length]`, c[0]+","+c[1]+",0")
		}
	})

	run("a node that is slow at first keeps neither the wallet shut nor its balance unread", func(d desk) {
		var stalled atomic.Bool
		d.node.set(func(w http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, "/proof") {
				answer := httptest.NewRecorder()
				httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0]))).ServeHTTP(answer, r.WithContext(d.t.Context()))
				maps.Copy(w.Header(), answer.Header())
				w.WriteHeader(answer.Code)
				for part := range slices.Chunk(answer.Body.Bytes(), max(answer.Body.Len()/7, 50)) {
					_, _ = w.Write(part)
					_ = http.NewResponseController(w).Flush()
					time.Sleep(time.Second)
				}
				return true
			}
			return r.URL.Path == "/v1/status" && !stalled.Swap(true) && frozen(w, r)
		})
		d.load().unlock()
	})

	run("wrong settings are refused", func(d desk) {
		d = d.load()
		anchor, seed := net.Manifest.Anchor.API, seedOf(d.wallet)
		try := func(anchor, nodes, seed, problem string) {
			d.t.Helper()
			d.submit("setup", "anchor", anchor, "nodes", nodes, "seed", seed)
			d.says("#setup .problem", problem)
			d.want(`opened.hidden`, "true")
		}
		dead := newGate(d.t, net.URLs[0])
		dead.set(outage)
		try(anchor, net.URLs[0], seed[1:], "the seed: want 64 hex digits")
		try(net.URLs[0], net.URLs[0], seed, "the anchor: ")
		try(anchor, dead.url, seed, dead.url+": Failed to fetch")
		other := *net.Genesis
		other.Name = "another"
		d.choose(&other)
		try(anchor, net.URLs[0], seed, "it is a node of chain")
		d.picture("settings")
		d.choose(net.Genesis)
		try(anchor, strings.Join([]string{net.URLs[0], net.URLs[1], dead.url}, ","), seed, "Some nodes don't work")
		d.submit("setup")
		d.spent(0, 0)
	})

	run("tabs that follow events leave connections for a payment", func(d desk) {
		var tabs []tab
		for range 7 {
			p := d.site.connect(d.t, net, d.wallet, d.node.url)
			p.get(listen)
			tabs = append(tabs, p)
		}
		for _, p := range tabs {
			p.await(`heard.includes("block")`)
		}
		tabs[0].want(payBob+paid, "true")
		for _, p := range tabs {
			p.await(`heard.includes("payment")`)
		}
	})

	run("events go on after an outage with nothing missed", func(d desk) {
		p := d.site.connect(d.t, net, d.wallet, d.node.url)
		p.get(listen)
		p.await(`heard.includes("block")`)
		d.node.set(outage)
		d.site.connect(d.t, net, d.wallet, net.URLs...).want(`wallet.pay({key: wallet.newId(), to: bob, amount: 5n}, "final")`+status, "final")
		d.node.set(noFault)
		p.await(`heard.filter((type) => type === "payment").length === 2`)
	})

	run("a site keeps its own database named kestrel, and a store that hangs ends with the call", func(d desk) {
		p := d.site.connect(d.t, net, d.wallet, d.node.url)
		p.want(`kestrel.exportBook(client, wallet.address).then(() => indexedDB.databases()).then((all) => all.some((db) => db.name === "kestrel"))`, "false")
		p.get(`new Promise((resolve) => {
			const opening = indexedDB.open("kestrel", 3);
			opening.onupgradeneeded = () => opening.result.createObjectStore("birds");
			opening.onsuccess = resolve;
		})`)
		p.want(`wallet.pay({key: "a", to: bob, amount: 5n}, "committed")`+paid, "true")
		p.want(`kestrel.exportBook(client, wallet.address).then((file) => JSON.parse(file).orders.length)`, "0")
		p.get(`wallet = new kestrel.Wallet(client, signer, {update: () => new Promise(() => {})})`)
		p.givesUp(`wallet.pay({key: wallet.newId(), to: bob, amount: 5n}, "final", options)`, "the wallet's store")
	})
}
