package test

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// hasten makes the page's calls for orders give up after a second, but not before an order is listed: a busy machine may take that long to save one.
func (d desk) hasten() (undo func()) {
	d.get(`(window.timeout = AbortSignal.timeout, AbortSignal.timeout = (ms) => {
		if (ms !== 10_000 && ms !== 30_000) return timeout(ms);
		const call = new AbortController();
		const ticks = setInterval(() => {
			if (orders.children.length > 0) call.abort(new DOMException("signal timed out", "TimeoutError")), clearInterval(ticks);
		}, 1000);
		return call.signal;
	})`)
	return func() { d.get(`AbortSignal.timeout = timeout`) }
}

func frozen(_ http.ResponseWriter, r *http.Request) bool {
	<-r.Context().Done()
	return true
}

func TestTheExampleSaysOnlyWhatIsTrue(t *testing.T) {
	t.Parallel()
	run, wait := exampleStories(t, devnettest.Start(t, time.Minute))
	defer wait()

	run("every tab says that an order is being sent", func(d desk) {
		first, second := d.load().unlock(), d.load().unlock()
		d.node.set(outage)
		first.submit("pay", "to", payee, "amount", "5")
		second.await(`orders.children.length === 1`)
		second.want(`orders.textContent.includes("nothing will be")`, "false")
		second.lists("5 Connecting")
	})

	run("an address with no checksum and no account is asked about", func(d desk) {
		d = d.load().unlock()
		stranger := keys.Generate().Public()
		for range 2 { // a second press may be half of a double click
			d.submit("pay", "to", stranger.String(), "amount", "5")
			d.await(`orders.children.length > 0 || pay.querySelector(".problem").textContent !== ""`)
			d.want(`orders.children.length`, "0")
		}
		d.says("#pay .problem", "no checksum")
		d.submit("pay", "to", keys.FormatAddress(stranger))
		d.lists("5 PAID")
		d.submit("pay", "to", devnettest.Wallet(9).Public().String(), "amount", "6")
		d.lists("6 PAID, 5 PAID")
	})

	run("a second click lands on no other button", func(d desk) {
		d = d.load().unlock()
		d.node.set(outage)
		undo := d.hasten()
		d.submit("pay", "to", payee, "amount", "5")
		d.lists("5 Not sent")
		undo()
		d.await(`!orders.querySelector("button").disabled`)
		// The page's timers are stopped, so that a slow machine does not let the buttons wake between the clicks.
		d.want(`(async () => {
			const later = setTimeout;
			setTimeout = (work, ms) => (ms === 1000 ? 0 : later(work, ms));
			orders.querySelector("button").click();
			while (orders.querySelector("button").textContent === "Send") await new Promise((resolve) => later(resolve, 10));
			return orders.querySelector("button").disabled;
		})()`, "true")
	})

	run("an open order is not entered again, from another tab or without its reference", func(d desk) {
		first, second := d.load().unlock(), d.load().unlock()
		d.node.set(losingPosts)
		const enter = `(pay.to.value = "PAYEE", pay.amount.value = "5", pay.reference.value = "7", pay.querySelector("button").click())`
		for _, tab := range []desk{first, second} {
			tab.get(`(window.go = new BroadcastChannel("go"), go.onmessage = () => ` + strings.Replace(enter, "PAYEE", payee, 1) + `)`)
		}
		first.get(`new BroadcastChannel("go").postMessage(1)`)
		for _, tab := range []desk{first, second} {
			tab.await(`orders.children.length > 0 && !pay.querySelector("fieldset").disabled`)
		}
		first.submit("pay", "to", payee, "amount", "5", "reference", "")
		first.await(`!pay.querySelector("fieldset").disabled`)
		first.want(`orders.children.length`, "1")
		first.says("#pay .problem", "An equal order is still open")
	})

	run("the balance comes though the first two nodes are frozen", func(d desk) {
		d = d.load()
		other := newGate(d.t, d.net.URLs[0])
		d.submit("setup", "anchor", d.net.Manifest.Anchor.API, "nodes", d.node.url+","+other.url+","+strings.Join(d.net.URLs[1:], ","), "seed", seedOf(d.wallet))
		d.spent(0, 0)
		d.node.set(frozen)
		other.set(frozen)
		d.MustReload().MustWaitLoad()
		d.spent(0, 0)
	})

	run("a new browser pays while one of three nodes is frozen", func(d desk) {
		d = d.load()
		d.submit("setup", "anchor", d.net.Manifest.Anchor.API, "nodes", d.node.url+","+strings.Join(d.net.URLs[:2], ","), "seed", seedOf(d.wallet))
		d.spent(0, 0)
		d.node.set(frozen)
		d.submit("pay", "to", payee, "amount", "5", "order", "rent")
		d.lists("5 PAID")
		d.submit("pay", "to", payee, "amount", "6")
		d.lists("6 PAID, 5 PAID")
	})

	run("a new tab lists the orders in an outage", func(d desk) {
		first := d.load().unlock()
		first.submit("pay", "to", payee, "amount", "5")
		first.lists("5 PAID")
		d.node.set(outage)
		d = d.load()
		d.submit("setup", "anchor", d.net.Manifest.Anchor.API, "nodes", d.node.url, "seed", seedOf(d.wallet))
		d.says("#setup .problem", "may be down")
		d.submit("setup")
		d.lists("5 PAID")
	})

	run("a list that may be cut short says so", func(d desk) {
		d.site.connect(d.t, d.net, d.wallet, d.node.url).get(`kestrel.browserStore().update("example/" + client.genesis.chainID + "/" + wallet.address,
			() => JSON.stringify(Array.from({length: 60}, (_, i) => ({key: "k" + i, to: bob, amount: "1", reference: "0", state: "paid"}))))`)
		d.load().unlock().await(`!older.hidden && orders.children.length === 50`)
	})
}

func TestTheExampleAccountsForEveryFeeAndWait(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	run, wait := exampleStories(t, net)
	defer wait()

	run("an outage states how long it tries, and is not taken for a missing account", func(d desk) {
		d = d.load().unlock()
		d.node.set(outage)
		d.submit("pay", "to", strings.ToLower(payee), "amount", "5")
		d.says("#pay .problem", "no node answered")
		d.submit("pay", "to", payee)
		d.says("#orders", "within 30 seconds")
	})

	run("a cancel that finds the account empty does not pass for done", func(d desk) {
		d = d.load().unlock()
		d.submit("pay", "to", payee, "amount", strconv.FormatUint(net.Manifest.Balance-net.Genesis.Fee, 10))
		d.says("#orders", "PAID")
		d.node.set(losingPosts)
		d.submit("pay", "to", payee, "amount", "50")
		d.says("#orders", "Sending")
		d.press("Cancel")
		d.says("#orders", "Cancelling")
		d.MustReload().MustWaitLoad() // or a post that was already on its way could win
		d.node.set(noFault)
		d.says("#orders .problem", "does not cover the cancel's fee")
		d.want(`orders.querySelector(".state").textContent`, "Cancelling")
	})

	run("a cancel of an order that was never sent shows its fee", func(d desk) {
		d = d.load().unlock()
		d.node.set(outage)
		d.submit("pay", "to", payee, "amount", "5")
		d.press("Cancel")
		d.says("#orders", "Nothing has been sent for it")
		d.node.set(noFault)
		d.lists("5 CANCELLED")
		d.spent(0, 1)
		d.says("#payments", "paid a fee of 1")
		d.picture("cancelled")
	})

	run("a row has its transaction's ID and time, and 0 is not paid", func(d desk) {
		d = d.load()
		d.submit("setup", "anchor", net.Manifest.Anchor.API, "nodes", " , ", "seed", seedOf(d.wallet))
		d.says("#setup .problem", "give at least one")
		d = d.unlock()
		d.submit("pay", "to", payee, "amount", "0")
		d.says("#pay .problem", "Amount: 0 would pay nothing")
		d.submit("pay", "amount", "5")
		d.lists("5 PAID")
		d.says("#payments", "paid 5")
		page := must.Get(net.Client(net.URLs[d.wallet%len(net.URLs)]).History(net.Context, client.Query{Account: devnettest.Wallet(d.wallet).Public()}))
		receipt := page.Outcomes[0].Receipt
		paid, _ := tx.ReadTransfer(page.Outcomes[0].Payment)
		d.says("#orders", paid.Transaction.String())
		d.await(fmt.Sprintf(`orders.textContent.includes(new Date(%d).toLocaleString())`, receipt.Time))
	})

	run("a cancel that came too late says so", func(d desk) {
		d = d.load().unlock()
		var posted atomic.Bool
		d.node.set(func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPost {
				r.URL.RawQuery = "" // so its answer has no proof
				posted.Store(true)
			}
			return posted.Load() && strings.HasSuffix(r.URL.Path, "/records") && outage(w, r)
		})
		d.submit("pay", "to", payee, "amount", "5")
		d.spent(5, 1)
		d.press("Cancel")
		d.lists("5 Cancelling")
		d.MustReload().MustWaitLoad()
		d.node.set(noFault)
		d.lists("5 PAID")
		d.says("#orders", "The cancel came too late")
	})
}

func TestTheExampleShowsWhatIsOnlyCommitted(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	run, wait := exampleStories(t, net)
	defer wait()
	run("a new key has both balances, and a reload finds its order committed", func(d desk) {
		net.Hold()
		key := keys.Generate()
		must.Get(net.Client().Wallet(devnettest.Wallet(5)).Pay(net.Context, client.Order{Key: client.NewID(), To: key.Public(), Amount: 100}, client.Committed))
		d = d.load()
		d.submit("setup", "anchor", net.Manifest.Anchor.API, "nodes", d.node.url, "seed", fmt.Sprintf("%x", key.Seed()))
		d.says("#committed", "100")
		d.await(`balance.textContent === "Balance (final): 0"`)
		net.Release()
		d.await(`balance.textContent === "Balance (final): 100"`)
		net.Hold()
		d.node.set(losingPosts)
		d.submit("pay", "to", payee, "amount", "5")
		d.lists("5 Sending")
		d.MustReload().MustWaitLoad()
		d.node.set(noFault)
		d.lists("5 Committed")
		d.says("#committed", "94")
	})
}

func TestTheExampleWhileNothingBecomesFinal(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, 2*time.Second)
	run, wait := exampleStories(t, net)
	defer wait()
	run("it waits, says whose status it shows, and tells of a reset", func(d desk) {
		d = d.load().unlock()
		net.Hold()
		d.submit("pay", "to", payee, "amount", "5")
		d.lists("5 Committed")
		d.says("#orders", "Still waiting")
		d.want(`orders.querySelector(".problem").textContent`, "")
		d.want(`orders.querySelector(".waiting").textContent`, "Still waiting for the anchor to make it final.")

		d.node.set(losingPosts)
		d.submit("pay", "to", payee, "amount", "6")
		d.lists("6 Sending, 5 Committed")
		d.press("Cancel")
		d.lists("6 Cancelling, 5 Committed")
		d.says("#orders", "costs the fee")
		d.says("#orders", "Still waiting for the cancel")

		d.node.set(outage)
		net.Register()
		d.lists("6 Cancelling, 5 Unconfirmed")
		d.MustReload().MustWaitLoad()
		d.lists("6 Cancelling, 5 Unconfirmed")
		d.says("#orders", "unless that was final by then") // which the page can't know while no node answers
		d.node.set(noFault)
		net.Release()
		d.lists("6 CANCELLED, 5 PAID")
		d.spent(5, 2)
	})
}

func TestTheExampleKeepsToItsNames(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	run, wait := exampleStories(t, net)
	defer wait()
	// A script's value passes any limit of the field, which typing does not.
	payNamed := func(d desk, amount, name string) {
		d.await(`!pay.querySelector("fieldset").disabled`)
		d.MustElement("[name=order]").MustSelectAllText().MustInput(name)
		d.submit("pay", "to", payee, "amount", amount)
	}

	run("a long name is taken whole, or refused", func(d desk) {
		name := strings.Repeat("invoice ", 7) + "no. 1"
		order := client.Order{Key: name, To: devnettest.Wallet(100).Public(), Amount: 40}
		must.Get(net.Client().Wallet(devnettest.Wallet(d.wallet)).Pay(net.Context, order, client.Final))
		d = d.load().unlock()
		payNamed(d, "40", name)
		d.lists("40 PAID EARLIER")
		payNamed(d, "40", name+"0")
		d.lists("40 PAID, 40 PAID EARLIER")
		d.spent(80, 2)
		d.says("#orders", `named "`+name+`0"`)
		payNamed(d, "40", strings.Repeat("é", 101))
		d.says("#pay .problem", "Name (optional): it must be a string of 1 to 200 bytes")
		d.picture("long-name")
	})

	run("a name that another browser has cancelled was used before", func(d desk) {
		must.Get(net.Client().Wallet(devnettest.Wallet(d.wallet)).CancelOrder(net.Context, client.Order{Key: "rent"}))
		d = d.load().unlock()
		payNamed(d, "41", "rent")
		d.lists("41 CANCELLED")
		d.says("#orders", "This name was cancelled elsewhere")
		d.want(`/\bfee\b/.test(orders.textContent)`, "false") // the cancel's ID is hex, and may spell the word
		d.picture("cancelled-elsewhere")
	})

	run("a cancel does not hide that its name has paid with a date", func(d desk) {
		d = d.load().unlock()
		d.node.set(losingPosts)
		payNamed(d, "9", "wage")
		d.lists("9 Sending")
		d.node.set(outage)
		order := client.Order{Key: "wage", Placed: time.Now(), To: devnettest.Wallet(100).Public(), Amount: 9}
		must.Get(net.Client().Wallet(devnettest.Wallet(d.wallet)).Pay(net.Context, order, client.Final))
		d.press("Cancel")
		d.lists("9 Cancelling")
		d.MustReload().MustWaitLoad() // or a post that was already on its way could win
		d.node.set(noFault)
		d.lists("9 REFUSED")
		d.says("#orders", "is already an order with a date")
	})

	run("an order that lacks money says that it stays open", func(d desk) {
		d = d.load().unlock()
		payNamed(d, "2000000000000", "car")
		d.lists("2,000,000,000,000 Needs money")
		d.says("#orders", "may pay as soon as")
		d.press("Cancel")
		d.lists("2,000,000,000,000 CANCELLED")
		payNamed(d, "2000000000000", "car")
		d.says("#pay .problem", "was cancelled. To pay it, give it a new name")
	})

	run("a wallet with no account answers a cancel, and notices its first funds", func(d desk) {
		funder := d.wallet
		d.wallet = 1001
		d = d.load().unlock()
		d.submit("pay", "to", payee, "amount", "11")
		d.says("#orders .problem", "no account")
		d.press("Cancel")
		d.await(`!orders.querySelector("button")?.disabled && orders.querySelector(".problem").textContent.includes("can't send or cancel")`)
		d.lists("11 Not sent")
		d.picture("no-account")
		must.Get(net.Client().Wallet(devnettest.Wallet(funder)).Pay(net.Context, client.Order{Key: client.NewID(), To: devnettest.Wallet(1001).Public(), Amount: 100}, client.Final))
		d.await(`balance.textContent.endsWith(" 100") && !orders.textContent.includes("no account")`)
		d.press("Send")
		d.lists("11 PAID")
		d.want(`orders.textContent.includes("too late")`, "false")
	})
}

func TestTheExampleWaitsForItsFirstFundsToBeFinal(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	run, wait := exampleStories(t, net)
	defer wait()
	run("and then pays a named order", func(d desk) {
		net.Hold()
		d.wallet = 1000
		must.Get(net.Client().Wallet(devnettest.Wallet(5)).Pay(net.Context, client.Order{Key: client.NewID(), To: devnettest.Wallet(d.wallet).Public(), Amount: 100}, client.Committed))
		d = d.load().unlock()
		d.says("#committed", "100")
		undo := d.hasten()
		d.submit("pay", "to", payee, "amount", "5", "order", "first")
		d.says("#orders", "first funds are not final yet")
		time.Sleep(3 * time.Second) // for calls to run out of time
		d.lists("5 Waiting")
		d.want(`orders.querySelector(".problem").textContent`, "")
		d.picture("first-funds")
		undo()
		net.Release()
		d.lists("5 PAID")
	})
}
