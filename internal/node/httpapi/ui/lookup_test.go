package ui_test

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/input"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

var running = flag.Int("running", 4, "how many of the 150 validators to start")

func (p tab) holds(what, script string, args ...any) {
	p.t.Helper()
	devnettest.Eventually(p.t, what, func() bool { return p.MustEval(script, args...).Bool() })
}

// click follows the first link with a text, in one step, since the page may redraw it at any moment.
func (p tab) click(selector, pattern string) {
	p.t.Helper()
	p.holds("a link with "+pattern, `(selector, pattern) => {
		const found = [...document.querySelectorAll(selector)].find((a) => new RegExp(pattern).test(a.textContent));
		found?.click();
		return Boolean(found);
	}`, selector, pattern)
}

func TestLookingThingsUp(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	net := devnettest.Start(t, time.Minute)
	slowID := strings.Repeat("cd", 32)
	node := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0])))
	node.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, slowID) {
			<-r.Context().Done()
		}
		node.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	page := openTab(t, chromium, front.URL)
	keepBusy(t, net)
	page.see("#name", fmt.Sprintf("node %.12s", net.Manifest.Nodes[0].Key))
	page.see("title", fmt.Sprintf("%.12s", net.Manifest.Nodes[0].Key))

	page.see("#chain a", `\d`)
	must.Pass(t, page.Keyboard.Type(input.Tab))
	page.holds("Tab pass the row of blocks", `() => document.activeElement.id === "query"`)

	payer, payee := devnettest.Wallet(0), devnettest.Wallet(1).Public()
	overdraft, err := net.Client().Settle(net.Context, net.Plain(payer, client.Order{To: payee, Amount: 1 << 60, Reference: 42}), client.Final)
	must.Pass(t, err)
	id := overdraft.Receipt.ID.String()
	page.lookUp("“" + id[:30] + "\n " + id[30:] + "\u200b”.")
	page.see("#found", fmt.Sprintf(`DROPPED.*balance was less than the amount.*From%sTo%sAmount1,152,921,504,606,846,976Reference42Time%s UTC`,
		keys.FormatAddress(payer.Public()), keys.FormatAddress(payee), time.UnixMilli(int64(overdraft.Receipt.Time)).UTC().Format(time.DateTime)))
	page.shoot("payment")
	for _, pasted := range []string{"ID: " + id, "paid " + id, "[" + id + "]", front.URL + "/#" + id} {
		page.lookUp("x")
		page.see("#found", "is not an ID")
		page.lookUp(pasted)
		page.see("#found", "DROPPED")
	}

	early := chain.Payment{To: payee, Amount: 1, Nonce: 3, Expires: uint64(time.Now().Add(time.Hour).Unix())}
	early.Sign(net.Client().ChainID(), devnettest.Wallet(4))
	must.Pass(t, net.Client(net.URLs[0]).Send(net.Context, &early))
	page.lookUp(early.ID(net.Client().ChainID()).String())
	page.see("#found", "Waits forThe payer's payment with nonce 0,")
	page.lookUp(devnettest.Wallet(8).Public().String())
	page.see("#found", "Pending ones are not listed, and may still pay")

	shop, spammer := devnettest.Wallet(7).Public(), devnettest.Wallet(6)
	for nonce := range uint64(30) {
		spam := chain.Payment{From: spammer.Public(), To: shop, Amount: 1 << 60, Nonce: nonce, Expires: early.Expires}
		spam.Sign(net.Client().ChainID(), spammer)
		must.Pass(t, net.Client(net.URLs[0]).Send(net.Context, &spam))
	}
	page.lookUp(shop.String())
	page.see("#found", "This page has only payments to the account that never paid.*Older")

	page.lookUp(slowID)
	page.see("#found", "Looking…")
	page.lookUp(id)
	page.click("#found a", "of fork 0")
	page.see("#found", `^FINAL Block \d+ of fork 0, with \d+ payment`)
	heading := page.MustEval(`() => document.querySelector("#found p").textContent`).Str()
	hash := page.MustEval(`() => document.querySelector("#found code").textContent`).Str()
	page.click("#chain a", `\d+ tx`)
	page.see("#found tr", fmt.Sprintf("from %.12s…to %.12s…1", devnettest.Wallet(2).Public(), devnettest.Wallet(3).Public()))
	page.shoot("block")
	page.lookUp("1,000,000")
	page.see("#found", "it has heights 1 to")
	page.lookUp(hash)
	page.see("#found", heading)

	net.Hold()
	page.MustSetViewport(390, 800, 1, true)
	page.lookUp(devnettest.Wallet(3).Public().String())
	page.see("#found tr", `committed\+1.*UTC`)
	page.see("#found dd", keys.FormatAddress(devnettest.Wallet(3).Public()))
	page.see("#found a", "Older")
	focused := page.MustEval(`() => {
		const id = document.querySelector("#found tr:nth-child(2) td:last-child a");
		id.focus();
		return id.href;
	}`).Str()
	net.Release()
	page.holds("the focused row become final", `(href) => document.activeElement.href === href &&
		document.activeElement.closest("tr").textContent.startsWith("FINAL")`, focused)
	page.holds("every ID on a phone's screen", `() => document.documentElement.scrollWidth <= 390 &&
		[...document.querySelectorAll("#found a")].every((a) => a.getBoundingClientRect().right <= 390)`)
	page.shoot("account")
	page.click("#found a", "Older")
	page.see("#found a", "Newest")
	if page.MustEval(`(href) => [...document.querySelectorAll("#found a")].some((a) => a.href === href)`, focused).Bool() {
		t.Error("the older page has the newest row")
	}
}

func TestThePageOfALargeChainInTrouble(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	up := min(*running, 149)
	net := devnettest.StartWith(t, devnettest.Setup{
		Epoch: time.Minute, Absent: 150 - up,
		Stakes:    slices.Concat(slices.Repeat([]chain.Stake{10_000}, up), slices.Repeat([]chain.Stake{1}, 150-up)),
		Configure: func(config *home.Config) { config.Storage.SnapshotEvery, config.Storage.Retain = 2, 0 },
	})
	page := openTab(t, chromium, net.URLs[0])
	c := net.Client(net.URLs[0])
	old := net.Plain(devnettest.Wallet(0), client.Order{To: devnettest.Wallet(1).Public(), Amount: 5})
	must.Pass(t, c.Send(net.Context, old)) // not waited for, since it may be pruned before its proof is read
	page.see("#voting", fmt.Sprintf(`^%d of 150 validators voting.* more can fail`, up))
	page.holds("150 rows", `() => document.querySelectorAll("#validators td:first-child").length === 150`)

	net.Process(1).Kill()
	page.see("#validators tr:nth-child(2)", fmt.Sprintf("%.12s…10,000not votingnot linked", net.Manifest.Nodes[1].Key))
	net.SignTwice(149, func() bool { return page.MustEval(`() => /signed twice/.test(document.body.textContent)`).Bool() })
	page.see("#validators", fmt.Sprintf("%.12s…1suspended: signed_twice", net.Manifest.Nodes[149].Key))
	page.see("#voting", `of 149 validators voting.* Suspended: 1 validator`)
	page.shoot("large")

	page.lookUp(old.ID(c.ChainID()).String())
	page.see("#found", `no such payment.* keeps nothing from before block \d+, so another node may`)
	page.lookUp(old.To.String())
	page.see("#found", "1,000,000,000,005.*there may be older payments")
	page.lookUp("1")
	page.see("#found", `No answer: block 1: .*it has heights`)

	for i := 2; i < up; i++ {
		net.Process(i).Kill()
	}
	page.see("#notices", "cut off")
	page.lookUp(old.ID(c.ChainID()).String())
	page.see("#found", "It is cut off")
	page.shoot("cut-off")
}
