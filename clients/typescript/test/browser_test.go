package test

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/node/home"
)

const (
	payBob     = `wallet.pay({to: bob, amount: 5n}, "committed")`
	paid       = `.then((o) => ["committed", "final"].includes(o.status))`
	status     = `.then((o) => o.status)`
	chainNonce = `client.account(wallet.address).then((a) => a.committed.nonce)`
	// listen gathers events, and names each stream by its node's place in the config.
	listen = `void (async () => {
		window.heard = [];
		for await (const e of client.events(wallet.address)) heard.push(e.type === "gap" ? "gap " + config.nodes.indexOf(e.node) : e.type);
	})()`
)

func TestPaying(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.Start(t, time.Minute)
	opening := net.Manifest.Balance
	var stories together
	defer stories.Wait()
	run := func(name string, test func(*testing.T)) { stories.run(t, name, test) }

	run("two tabs never take one nonce", func(t *testing.T) {
		tabs := []tab{site.connect(t, net, 1, net.URLs...), site.connect(t, net, 1, net.URLs...)}
		for _, p := range tabs {
			p.get(`void (window.all = Promise.all(Array.from({length: 10}, () => wallet.pay({to: bob, amount: 1n, expirySeconds: 600}, "final"))))`)
		}
		for _, p := range tabs {
			p.want(`all.then((outcomes) => outcomes.every((o) => o.status === "final"))`, "true")
		}
		tabs[0].want(`client.balance(wallet.address).then((b) => [b.balance, b.nonce])`, fmt.Sprintf("%d,20", opening-20*(1+net.Genesis.Fee)))
		tabs[0].want(`wallet.unsettled().then((open) => open.length)`, "0")
	})

	run("each way not to pay is proven", func(t *testing.T) {
		p := site.connect(t, net, 2, net.URLs...)
		const outcome = `.then((o) => o.status + " " + o.reason + " " + o.payment.nonce)`
		p.get(`new kestrel.Wallet(client, signer, kestrel.memoryStore()).sign({to: bob, amount: 1n}).then((p) => window.rival = p)`)
		p.want(`wallet.pay({to: bob, amount: 2n ** 63n + 1n}, "final")`+outcome, "dropped insufficient_funds 0")
		p.want(`client.settle(rival, "final")`+outcome, "dropped replaced 0")
		p.get(`wallet.sign({to: bob, amount: 1n, expirySeconds: 1}).then((p) => window.late = p)`)
		p.await(`Date.now() / 1000 > Number(late.expires % 2n ** 32n) + 2`)
		p.want(`wallet.settle(late, "final")`+outcome, "dropped expired 1")
		p.want(payBob+`.then((o) => o.payment.nonce)`, "1")
	})

	run("bad input and refusals", func(t *testing.T) {
		dead := newLiar(t, net.URLs[0], hangingUp)
		p := site.connect(t, net, 77, dead.url, net.URLs[0], net.URLs[1])
		p.wantError(payBob, "Refusal", "unknown_sender")
		p.want(`wallet.unsettled().then((open) => open.length)`, "0")
		p.wantError(`client.balance(wallet.address)`, "Unknown", "has no final account")
		p.wantError(`wallet.pay({to: bob, amount: 5}, "final")`, "RangeError", "want a bigint")
		p.wantError(`wallet.pay({to: bob, amount: 2n ** 64n}, "final")`, "RangeError", "want a bigint")
		p.wantError(`wallet.pay({to: bob, amount: 5n}, "done")`, "TypeError", "want committed or final")
		p.wantError(`new kestrel.Client({...config, nodes: ["a", " a/"], witnesses: 2})`, "RangeError", "among 1 nodes")
		p.wantError(`new kestrel.Client({...config, nodes: config.nodes.slice(1), genesis: {...config.genesis, chainID: bob}}).account(bob)`, "Refusal", "wrong_chain")
	})

	run("a call ends with its own signal, and signs nothing afterwards", func(t *testing.T) {
		p := site.connect(t, net, 4, net.URLs...)
		p.get(`wallet = new kestrel.Wallet(client, {...signer, sign: (id) => new Promise((resolve) => window.allow = () => resolve(signer.sign(id)))})`)
		p.get(`void (window.slow = wallet.sign({to: bob, amount: 1n}))`)
		p.await(`"allow" in window`)
		p.wantError(`wallet.pay({to: bob, amount: 2n}, "final", {signal: AbortSignal.timeout(200)})`, "GaveUp", "gave up waiting")
		p.want(`(allow(), slow).then(() => wallet.orders()).then((all) => all.filter((o) => o.payment).map((o) => o.amount))`, "1")
		p.wantError(`wallet.pay({to: bob, amount: 2n}, "final", {signal: AbortSignal.timeout(200)})`, "GaveUp", "gave up")
	})

	run("a payment whose tab has closed is sent again, and no node can free its nonce early", func(t *testing.T) {
		swallowing := newLiar(t, net.URLs[0], showing("pending", "")).url
		p := site.connect(t, net, 5, swallowing)
		p.get(`wallet.sign({to: bob, amount: 1n}).then((p) => window.lost = p)`)
		p.wantError(`wallet.settle(lost, "final", {signal: AbortSignal.timeout(100)})`, "Unsettled", "may have paid")
		p.await(`wallet.settle(lost, "final", {signal: AbortSignal.timeout(500)}).catch(() => wallet.unsettled()).then((open) => open.length === 1)`)
		p = site.connect(t, net, 5, newLiar(t, net.URLs[0], callingExpired).url)
		p.givesUp(`wallet.resume("final", options)`, "expired")
		p = site.connect(t, net, 5, net.URLs...)
		p.want(payBob+`.then((o) => o.payment.nonce)`, "1")
		p.want(`wallet.resume("final").then(() => wallet.orders()).then((all) => all.map((o) => o.state))`, "paid,paid")
	})

	run("only a cancel or a proof takes the nonce of a payment that no node has", func(t *testing.T) {
		p := site.connect(t, net, 7, net.URLs...)
		p.get(`wallet.sign({key: "a", to: bob, amount: 9n}).then((p) => window.lost = p)`)
		p.want(`wallet.cancel("a").then((o) => o.state + " " + o.outcome.reason)`, "cancelled replaced")
		p.want(`client.settle(lost, "final")`+status, "dropped")
		p.want(`client.balance(wallet.address).then((b) => b.balance)`, fmt.Sprint(opening-net.Genesis.Fee))

		// One that has expired by the clock keeps its nonce until that is proven, whatever nodes say.
		p.get(`wallet.sign({key: "late", to: bob, amount: 1n, expirySeconds: 1}).then((p) => window.late = p)`)
		p.await(`Date.now() / 1000 > Number(late.expires % 2n ** 32n) + 2`)
		const settle = `wallet.order("late").then((o) => wallet.settle(o.payment, "final", options))`
		const nextNonce = `wallet.sign({to: bob, amount: 2n}).then((p) => p.nonce)`
		lied := site.connect(t, net, 7, newLiar(t, net.URLs[0], callingExpired).url, newLiar(t, net.URLs[1], callingExpired).url)
		lied.givesUp(settle, "expired")
		lied.want(nextNonce, "2")
		p.want(`wallet.settle(late, "final").then((o) => o.status + " " + o.reason)`, "dropped expired")
		p.want(nextNonce, "1")
	})

	run("a second device with a slow clock pays, but holds an order that the first has paid", func(t *testing.T) {
		p := site.connect(t, net, 8, net.URLs...)
		id := p.get(`wallet.pay(window.order = {key: "rent", to: bob, amount: 9n}, "committed").then((o) => o.id)`)
		p.get(`(wallet = new kestrel.Wallet(client, signer, kestrel.memoryStore()), Date.now = ((now) => () => now() - 25 * 60_000)(Date.now))`)
		p.wantError(`wallet.pay(order, "final")`, "Held", "nonce 0")
		p.want(`wallet.pay({...order, ifHeld: "skip"}, "final").then((o) => o.id)`, id)
		p.want(`wallet.pay({...order, key: "food", amount: 4n}, "final").then((o) => o.status + " " + o.payment.nonce)`, "final 1")
	})

	run("the browser is asked to keep the book", func(t *testing.T) {
		p := site.connect(t, net, 0, net.URLs...)
		p.want(`new Promise((resolve) => { navigator.storage.persist = async () => resolve("asked"); kestrel.browserStore(); resolve("not asked"); })`, "asked")
	})

	run("the store lists the names with a prefix", func(t *testing.T) {
		site.connect(t, net, 0, net.URLs...).want(`(async (store) => {
			for (const name of ["book", "book.1", "book.f", "book2.1"]) await store.update(name, () => "text");
			return store.names("book.");
		})(kestrel.browserStore())`, "book.1,book.f")
	})

	run("the store's steps that wait share a turn, and one that throws spoils no other", func(t *testing.T) {
		site.connect(t, net, 0, net.URLs...).want(`(async (store) => {
			for (const name of ["x", "y"]) await store.update(name, () => name);
			const {transaction} = IDBDatabase.prototype;
			const turns = [];
			IDBDatabase.prototype.transaction = function (...args) { turns.push(transaction.apply(this, args)); return turns.at(-1); };
			const add = (name, more) => store.update(name, (text) => text + more()).then(() => "saved", () => "failed");
			const said = await Promise.all([add("x", () => 1), add("x", () => { throw 1; }), add("y", () => 2), add("x", () => 3)]);
			said.push(turns.length, ...await Promise.all([add("x", () => 4), add("y", () => turns.at(-1).abort())]));
			for (const name of ["x", "y"]) await store.update(name, (text) => (said.push(text), text));
			return said;
		})(kestrel.browserStore())`, "saved,failed,saved,saved,1,failed,failed,x13,y2")
	})

	run("the record of version 0.1 opens whole", func(t *testing.T) {
		p := site.connect(t, net, 0, net.URLs...)
		p.get(`new kestrel.Wallet(client, signer, kestrel.memoryStore()).pay({to: bob, amount: 7n}, "committed")`)
		p.get(`(async () => {
			const lender = new kestrel.Wallet(client, signer, kestrel.memoryStore());
			window.claims = [{payment: await lender.sign({to: bob, amount: 2n}), sent: true}, {payment: await lender.sign({to: bob, amount: 3n}), sent: false}];
			const opening = indexedDB.open("kestrel");
			opening.onupgradeneeded = () => opening.result.createObjectStore("records")
				.put(kestrel.toJSON({floor: 1n, claims}), client.genesis.chainID + "/" + wallet.address);
			await new Promise((resolve) => opening.onsuccess = resolve);
			opening.result.close();
		})()`)
		const orders = `wallet.orders().then((all) => all.map((o) => o.amount + " " + o.state + " " + o.payment.nonce))`
		p.want(`wallet.resume("final").then(() => `+orders+`)`, "2 paid 1,3 signed 2")
		p.want(`Promise.all([wallet.settle(claims[1].payment, "final"), wallet.pay({key: "a", to: bob, amount: 1n}, "final")]).then(() => `+orders+`)`,
			"2 paid 1,3 paid 2,1 paid 3")
	})

	run("an anchor that has lost the start of its log is asked anew", func(t *testing.T) {
		anchor := newGate(t, net.Manifest.Anchor.API)
		p := site.connect(t, net, 9, net.URLs...)
		p.get(`client = new kestrel.Client({...config, anchor: "` + anchor.url + `"})`)
		const balance = `client.balance(bob).then((b) => b.balance > 0n)`
		p.want(balance, "true")
		var refusals atomic.Int32
		anchor.set(func(w http.ResponseWriter, r *http.Request) bool {
			if !r.URL.Query().Has("since") {
				return false
			}
			w.Header().Set("Access-Control-Allow-Origin", "*")
			if refusals.Add(1) == 1 {
				w.WriteHeader(http.StatusGone) // as a gateway would
			} else {
				api.Refuse(api.CodeGone, "a restore left a gap").Send(w, http.StatusGone)
			}
			return true
		})
		p.want(`client.fork().then(() => "asked anew")`, "asked anew")
		if refusals.Load() != 2 {
			t.Errorf("the client named the log that it had seen %d times; want once to the gateway, and once to the anchor", refusals.Load())
		}
		p.want(balance, "true")
	})

	run("what has no proof takes two nodes, and a refusal also that none has taken it", func(t *testing.T) {
		liar := func(tell lie) string { return newLiar(t, net.URLs[0], tell).url }
		site.connect(t, net, 6, liar(inflating), net.URLs[1]).givesUp(`client.account(wallet.address, options)`, "(?s)it says.*it says")
		signed := site.connect(t, net, 6, net.URLs...).get(`wallet.sign({to: bob, amount: 1n}).then(kestrel.toJSON)`)
		settle := fmt.Sprintf(`client.settle(kestrel.parsePayment(%q), "final", options)`, signed)
		site.connect(t, net, 6, liar(refusing), liar(hangingUp)).givesUp(settle, "(?s)bad_signature.*Failed to fetch")
		site.connect(t, net, 6, liar(refusing), liar(refusing), liar(showing("final", "{}"))).givesUp(settle, "after:\nbad_signature")
	})

	run("a lying node", func(t *testing.T) {
		honest := site.connect(t, net, 3, net.URLs...)
		address := honest.get(`wallet.address`)
		_, oldBalance := fetch(net.Context, net.URLs[0]+"/v1/accounts/"+address+"/proof")
		id := honest.get(`wallet.pay({to: bob, amount: 5n}, "final").then((o) => o.id)`)
		_, proof := fetch(net.Context, net.URLs[0]+"/v1/payments/"+id+"/proof")
		balance := fmt.Sprint(opening - 5 - net.Genesis.Fee)

		for _, c := range []struct {
			lie                lie
			call, caught, want string
		}{
			{showing("dropped", strings.Replace(proof, `"paid":true`, `"paid":false`, 1)), `wait("` + id + `", "final", options)` + status, "Merkle path", "final"},
			{showing("final", oldBalance), `balance(wallet.address, options).then((b) => b.balance)`, "it is behind", balance},
			{inflating, `balance(wallet.address, options).then((b) => b.balance)`, "ledger root", balance},
			{flooding, `receipt("` + id + `", options)` + status, "over 8 MiB", "final"},
			{redirecting(net.URLs[0]), `receipt("` + id + `", options)` + status, "it redirects", "final"},
		} {
			p := site.connect(t, net, 3, newLiar(t, net.URLs[0], c.lie).url, net.URLs[1])
			p.want(`((options) => client.`+c.call+`)({})`, c.want)
			p.givesUp(`new kestrel.Client({...config, nodes: [config.nodes[0]]}).`+c.call, c.caught)
		}
		for i, lie := range []lie{showing("final", proof), showing("pending", ""), inflating, refusing, hanging} {
			liar := newLiar(t, net.URLs[0], lie)
			p := site.connect(t, net, 3, liar.url, net.URLs[1], net.URLs[2])
			p.get(`wallet = new kestrel.Wallet(new kestrel.Client({...config, patienceMs: 1000}), signer)`)
			p.want(payBob+`.then((o) => o.payment.nonce + " " + o.reason)`, fmt.Sprintf("%d undefined", i+1))
			if liar.calls.Load() < 2 {
				t.Errorf("liar %d was hardly asked", i)
			}
		}
	})
}

func TestACutOffNodeAndARestart(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("needs many loopback addresses")
	}
	site, net := openSite(t), devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Proxied: true})
	p, alone := site.connect(t, net, 0, net.URLs[:3]...), site.connect(t, net, 0, net.URLs[0])
	p.get(listen)
	p.await(`heard[0] === "gap 0" && heard.includes("block")`)

	heal := net.CutOff(0)
	p.await(`heard.includes("gap 1")`)
	p.want(payBob+paid, "true")
	p.await(`heard.includes("payment")`)
	p.want(chainNonce, "1")
	alone.givesUp(`client.account(wallet.address, options)`, "cut off|not_ready")
	heal()

	// A node forgets its pending payments when it restarts. This one is held up by the nonce before it.
	alone.get(listen)
	alone.get(`(async () => {
		window.first = await wallet.sign({to: bob, amount: 1n});
		window.began = performance.now();
		window.waiting = wallet.pay({to: bob, amount: 2n}, "final", {onChange: (o) => window.gap = o.waitsForNonce});
	})()`)
	alone.await(`window.gap === 1n && heard.includes("block")`)
	net.Process(0).Kill()
	must.Pass(t, net.Start(0))
	// Only a restart that takes over 10 s may get its nonce voided.
	alone.want(`wallet.settle(first, "committed").then((o) =>
		["committed", "final"].includes(o.status) || (o.rival?.amount === 0n && performance.now() - began >= 10_000))`, "true")
	alone.want(`waiting.then((o) => window.done = o)`+status, "final")
	alone.await(`heard.lastIndexOf("gap 0") > 0 && heard.lastIndexOf("block") > heard.lastIndexOf("gap 0")`)
	alone.want(chainNonce, "3")

	// The anchor's signature outlives the anchor.
	net.Process(devnet.Anchor).Kill()
	alone.want(`client.receipt(done.id)`+status, "final")
	alone.get(`void wallet.pay(window.last = {key: "last", to: bob, amount: 3n}, "committed").catch(() => {}).then(() => window.ended = true)`)
	alone.await(chainNonce + `.then((nonce) => nonce === 4n)`)
	alone.givesUp(`wallet.pay(last, "committed", options)`, "(?s)^Unsettled.*the anchor")
	alone.want(`window.ended === undefined`, "true")
}

func TestAReset(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.Start(t, 4*time.Second)
	p := site.connect(t, net, 0, net.URLs...)
	p.get(listen)
	net.Hold()
	p.get(`void (window.seen = [], window.paying = wallet.pay({to: bob, amount: 5n}, "final", {onChange: (o) => {
		window.id = o.id;
		if (o.block) seen.push(o.status + " " + o.block.fork);
	}}))`)
	p.await(`seen.includes("committed 0")`)
	id := p.get(`id`)
	var abandoned string
	devnettest.Eventually(t, "a certificate", func() bool {
		_, abandoned = fetch(net.Context, net.URLs[0]+"/v1/payments/"+id+"/proof")
		return strings.Contains(abandoned, `"certificate"`)
	})
	var word atomic.Value
	word.Store("committed")
	liar := newLiar(t, net.URLs[0], func(w http.ResponseWriter, r *http.Request, truth func(string) string) {
		showing(word.Load().(string), abandoned)(w, r, truth)
	})
	replay := site.connect(t, net, 0, liar.url)
	replay.get(`void client.wait("` + id + `", "final", {onChange: (o) => (window.seen ??= []).push(o.status)}).catch(() => {})`)
	replay.await(`window.seen == "committed"`)
	word.Store("final")
	replay.givesUp(`client.wait("`+id+`", "final", options)`, "proves only committed")
	// A node's word can't take a certificate back. The anchor's new fork does.
	word.Store("reverted")
	asked := liar.calls.Load()
	devnettest.Eventually(t, "more polls", func() bool { return liar.calls.Load() > asked+2 })
	replay.want(`seen`, "committed")
	net.Register()
	net.AwaitFork(devnet.Anchor, 1)
	replay.await(`seen == "committed,reverted"`)
	word.Store("committed")
	replay.givesUp(`client.wait("`+id+`", "committed", options)`, "not of the fork")

	// The chain's nonce may have fallen back, and then only the record tells a new wallet that nonce 0 is taken.
	p.get(`void (window.second = new kestrel.Wallet(client, signer).pay({to: bob, amount: 5n}, "final"))`)
	net.Release()
	p.want(`paying`+status, "final")
	p.want(`second.then((o) => o.status + " " + o.payment.nonce)`, "final 1")
	p.want(`seen.at(-1).startsWith("final") && seen.at(-1) !== "final 0"`, "true")
	p.await(`heard.includes("reset")`)
	p.want(`client.balance(bob).then((b) => b.balance)`, fmt.Sprint(net.Manifest.Balance+10))
}

func TestPrunedHistory(t *testing.T) {
	t.Parallel()
	site := openSite(t)
	net := devnettest.StartWith(t, devnettest.Setup{
		Epoch: time.Minute, Stakes: []chain.Stake{1, 1},
		Configure: func(config *home.Config) { config.Storage.SnapshotEvery, config.Storage.Retain = 2, 0 },
	})
	p := site.connect(t, net, 0, net.URLs...)
	p.want(`wallet.sign({to: bob, amount: 5n}).then((p) => client.settle(window.old = p, "final"))`+status, "final")
	anchored := p.get(`client.balance(wallet.address).then((b) => b.block.height)`)
	for _, node := range net.URLs {
		devnettest.Eventually(t, "pruning", func() bool {
			header, _ := fetch(net.Context, node+"/v1/status")
			covers, err := api.ParseCoverage(header.Get(api.CoverageHeader))
			return err == nil && covers.FirstHeight > *read[chain.Height](anchored)
		})
	}
	// It paid, so nothing may read as if it had not.
	p.wantError(`client.receipt(client.idOf(old))`, "Unknown", "they keep nothing older")
	p.wantError(`wallet.settle(old, "final")`, "Unsettled", "only an archive can tell")
	p.wantError(`new kestrel.Wallet(client, signer, kestrel.memoryStore()).pay({key: "a", to: bob, amount: 5n}, "final")`, "Held", "can't be compared")
	p.want(`client.balance(bob).then((b) => b.balance)`, fmt.Sprint(net.Manifest.Balance+5))
	p.want(`wallet.sign({to: bob, amount: 5n}).then((p) => p.nonce)`, "1")
}
