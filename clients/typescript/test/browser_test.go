package test

import (
	"fmt"
	"net/http"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/node/home"
)

const (
	payBob  = `wallet.pay({to: bob, amount: 5n}, "committed")`
	paid    = `.then((o) => ["committed", "final"].includes(o.status))`
	status  = `.then((o) => o.status)`
	entered = `client.account(wallet.address).then((a) => kestrel.sentBy(a.committed))`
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

	run("tabs and devices that ask for the same orders at once pay each once", func(t *testing.T) {
		tabs := []tab{site.connect(t, net, 1, net.URLs...), site.connect(t, net, 1, net.URLs...), site.fresh().connect(t, net, 1, net.URLs[2:]...)}
		placed := time.Now().UnixMilli()
		for _, p := range tabs {
			p.get(fmt.Sprintf(`void (window.all = Promise.all(Array.from({length: 10}, (_, i) =>
				wallet.pay({key: "k" + i, ...(i %% 2 && {placed: new Date(%d)}), to: bob, amount: 1n}, "final"))))`, placed))
		}
		for _, p := range tabs {
			p.want(`all.then((outcomes) => outcomes.map((o) => o.status + o.id))`, tabs[0].get(`all.then((outcomes) => outcomes.map((o) => "final" + o.id))`))
		}
		tabs[0].want(`client.balance(wallet.address).then((b) => [b.balance, kestrel.sentBy(b)])`, fmt.Sprintf("%d,10", opening-10*(1+net.Genesis.Fee)))
		tabs[0].want(`wallet.unsettled().then((open) => open.length)`, "0")
		for _, newestFirst := range []bool{false, true} {
			tabs[0].want(fmt.Sprintf(`(async (ids) => {
				for (let page = {more: true}; page.more; ids.push(...page.rows.map((row) => row.id)))
					page = await client.history(wallet.address, {cursor: page.next, limit: 3, newestFirst: %t});
				return ids.sort();
			})([])`, newestFirst), tabs[0].get(`all.then((outcomes) => outcomes.map((o) => o.id).sort())`))
		}
	})

	run("each way not to pay is proven", func(t *testing.T) {
		p := site.connect(t, net, 2, net.URLs...)
		const outcome = `.then((o) => o.status + " " + o.reason)`
		p.get(`window.signElsewhere = (order) => new kestrel.Wallet(client, signer, kestrel.memoryStore()).sign({...order, to: bob, amount: 1n})`)
		p.get(`Promise.all(["a", "b", "c"].map((key) => signElsewhere({key, placed: window.placed ??= new Date()}))).then((all) => window.rivals = all)`)
		p.want(`wallet.pay({key: "a", placed, to: bob, amount: 2n ** 63n + 1n}, "final")`+outcome, "dropped insufficient_funds")
		p.want(`wallet.pay({key: "b", placed, to: bob, amount: 2n}, "final")`+status, "final")
		p.want(`wallet.cancel({key: "c", placed, to: bob, amount: 1n}).then((o) => o.state)`, "cancelled")
		p.want(`Promise.all(rivals.map((p) => client.settle(p, "final")`+outcome+`))`, "dropped replaced,dropped already_paid,dropped cancelled")
		p.wantError(`signElsewhere({key: "b"}).then(() => new kestrel.Wallet(client, signer, kestrel.memoryStore()).pay({key: "b", placed, to: bob, amount: 1n}, "final"))`, "KeyReused", "order of 2")
		p.want(`client.balance(wallet.address).then((b) => b.balance)`, fmt.Sprint(opening-2-2*net.Genesis.Fee))
	})

	run("bad input and refusals", func(t *testing.T) {
		dead := newLiar(t, net.URLs[0], hangingUp)
		p := site.connect(t, net, 77, dead.url, net.URLs[0], net.URLs[1])
		p.wantError(payBob, "Refusal", "unknown_sender")
		p.want(`wallet.unsettled().then((open) => open.length)`, "0")
		p.wantError(`client.balance(wallet.address)`, "Unknown", "has no final account")
		p.wantError(`wallet.pay({to: bob, amount: 5}, "final")`, "RangeError", "want a bigint")
		p.wantError(`wallet.pay({to: bob, amount: 2n ** 64n}, "final")`, "RangeError", "want a bigint")
		p.wantError(`wallet.pay({to: bob, amount: 5n, expirySeconds: 60}, "final")`, "RangeError", "lasts 20 minutes")
		p.wantError(`wallet.pay({key: "a", placed: "today", to: bob, amount: 5n}, "final")`, "RangeError", "want a Date")
		p.wantError(`client.history(bob, {cursor: "a&b"})`, "TypeError", "cursor")
		p.wantError(`wallet.pay({to: bob, amount: 5n}, "done")`, "TypeError", "want committed or final")
		p.wantError(`new kestrel.Client({...config, nodes: ["a", " a/"], witnesses: 2})`, "RangeError", "among 1 nodes")
		p.wantError(`new kestrel.Client({...config, nodes: config.nodes.slice(1), genesis: {...config.genesis, chainID: bob}}).account(bob)`, "Refusal", "wrong_chain")
	})

	run("a call ends with its own signal, and signs nothing afterwards", func(t *testing.T) {
		p := site.connect(t, net, 4, net.URLs...)
		p.get(`wallet = new kestrel.Wallet(client, {...signer, sign: (id) => new Promise((resolve) => window.allow = () => resolve(signer.sign(id)))})`)
		p.givesUp(`wallet.pay({key: "a", to: bob, amount: 2n}, "final", options)`, "waiting for the signer")
		p.want(`(allow(), wallet.resume("final")).then(() => wallet.orders()).then((all) => all.map((o) => o.state + " " + o.payment))`, "recorded undefined")
	})

	run("a payment whose tab has closed is sent again, and no node's word ends it", func(t *testing.T) {
		p := site.connect(t, net, 5, newLiar(t, net.URLs[0], showing("pending", "")).url)
		p.get(`wallet.sign({to: bob, amount: 1n}).then((p) => window.lost = p)`)
		p.await(`wallet.settle(lost, "final", {signal: AbortSignal.timeout(500)}).catch(() => wallet.unsettled()).then((open) => open.length === 1)`)
		p.wantError(`wallet.settle(lost, "final", {signal: AbortSignal.timeout(500)})`, "Unsettled", "may have paid")
		p = site.connect(t, net, 5, newLiar(t, net.URLs[0], callingExpired).url, newLiar(t, net.URLs[1], callingExpired).url)
		p.givesUp(`wallet.resume("final", options)`, "expired")
		p = site.connect(t, net, 5, net.URLs...)
		p.want(payBob+paid, "true")
		p.want(`wallet.resume("final").then(() => wallet.orders()).then((all) => all.map((o) => o.state))`, "paid,paid")
	})

	run("a cancel ends an order that no node has, for every device", func(t *testing.T) {
		p := site.connect(t, net, 7, net.URLs...)
		p.get(`wallet.sign({key: "a", to: bob, amount: 9n}).then((p) => window.lost = p)`)
		p.want(`wallet.cancel("a").then((o) => o.state + " " + o.outcome.status)`, "cancelled final")
		p.want(`client.settle(lost, "final")`+status, "dropped")
		site.fresh().connect(t, net, 7, net.URLs...).wantError(`wallet.pay({key: "a", to: bob, amount: 9n}, "final")`, "Cancelled", "")
		p.want(`client.balance(wallet.address).then((b) => b.balance)`, fmt.Sprint(opening-net.Genesis.Fee))
	})

	run("a second device with a slow clock pays, and finds an order that the first has paid", func(t *testing.T) {
		p := site.connect(t, net, 8, net.URLs...)
		id := p.get(`wallet.pay(window.order = {key: "rent", to: bob, amount: 9n}, "committed").then((o) => o.id)`)
		p.get(`(wallet = new kestrel.Wallet(client, signer, kestrel.memoryStore()), Date.now = ((now) => () => now() - 25 * 60_000)(Date.now))`)
		p.want(`wallet.pay(order, "final").then((o) => o.id)`, id)
		p.want(`wallet.pay({to: bob, amount: 9n}, "final")`+status, "final")
		p.want(`wallet.pay({key: "old", placed: new Date(1000), to: bob, amount: 9n}, "final")`+status, "final")
		p.want(entered, "3")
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
		must.Get(net.Client().Settle(net.Context, byNonce(net, 0, 0, 7), client.Final))
		p.get(`(async () => {
			window.claims = [{payment: kestrel.parsePayment(` + "`" + text(byNonce(net, 0, 1, 2)) + "`" + `), sent: true},
				{payment: kestrel.parsePayment(` + "`" + text(byNonce(net, 0, 2, 3)) + "`" + `), sent: false}];
			const opening = indexedDB.open("kestrel");
			opening.onupgradeneeded = () => opening.result.createObjectStore("records")
				.put(kestrel.toJSON({floor: 1n, claims}), client.genesis.chainID + "/" + wallet.address);
			await new Promise((resolve) => opening.onsuccess = resolve);
			opening.result.close();
		})()`)
		const orders = `wallet.orders().then((all) => all.map((o) => o.amount + " " + o.state))`
		p.want(`wallet.resume("final").then(() => `+orders+`)`, "2 paid,3 signed")
		p.want(`Promise.all([wallet.settle(claims[1].payment, "final"), wallet.pay({key: "a", to: bob, amount: 1n}, "final")]).then(() => `+orders+`)`,
			"2 paid,3 paid,1 paid")
		p.want(`client.balance(wallet.address).then((b) => b.balance)`, fmt.Sprint(opening-13-5*net.Genesis.Fee)) // with the conversion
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
		site.connect(t, net, 6, liar(refusing), newLiar(t, net.URLs[1], refusing).url, liar(showing("final", "{}"))).givesUp(settle, "after:\nbad_signature")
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
			p.want(payBob+paid, "true")
			p.want(`client.wait(`+"`${(await wallet.orders()).at(-1).outcome.id}`"+`, "final").then(() => client.balance(wallet.address)).then(kestrel.sentBy)`, fmt.Sprint(i+2))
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
	p.want(entered, "1")
	alone.givesUp(`client.account(wallet.address, options)`, "cut off|not_ready")
	heal()

	// A node forgets its pending payments when it restarts. This one waits for its date.
	alone.get(listen)
	alone.get(`void (window.waiting = wallet.pay({key: "k", placed: new Date(Date.now() + 4000), to: bob, amount: 2n}, "final", {onChange: () => window.taken = true}))`)
	alone.await(`window.taken && heard.includes("block")`)
	net.Process(0).Kill()
	must.Pass(t, net.Start(0))
	alone.want(`waiting.then((o) => window.done = o)`+status, "final")
	alone.await(`heard.lastIndexOf("gap 0") > 0 && heard.lastIndexOf("block") > heard.lastIndexOf("gap 0")`)
	alone.want(entered, "2")

	// The anchor's signature outlives the anchor.
	net.Process(devnet.Anchor).Kill()
	alone.want(`client.receipt(done.id)`+status, "final")

	// Its last anchored set still commits, if the witnesses have the block.
	alone.want(`wallet.pay({key: "last", placed: new Date(), to: bob, amount: 3n}, "committed").then((o) => window.last = o)`+status, "committed")
	alone.want(entered, "3")
	id := alone.get(`last.id`)
	site.connect(t, net, 5, net.URLs...).want(`client.receipt("`+id+`")`+status, "committed")
	rewriting := func(node int, path, field string) string {
		return newLiar(t, net.URLs[node], func(w http.ResponseWriter, r *http.Request, truth func(string) string) {
			said := truth(r.URL.RequestURI())
			if strings.Contains(r.URL.Path, path) {
				said = regexp.MustCompile(`"`+field+`":"[0-9a-f]{8}`).ReplaceAllString(said, `"`+field+`":"00000000`)
			}
			say(w, said)
		}).url
	}
	for cause, nodes := range map[string][]string{
		"too few nodes":             {net.URLs[0], rewriting(1, "/v1/blocks/", "hash")},
		"that were last anchored":   {rewriting(0, id, "set_hash"), rewriting(1, id, "set_hash")},
		"lists another set of keys": {rewriting(0, "/v1/validators", "key"), rewriting(1, "/v1/validators", "key")},
	} {
		site.connect(t, net, 5, nodes...).givesUp(`client.receipt("`+id+`", options)`, "(?s)"+cause)
	}

	// The nodes' clocks, which are an hour behind the device's, have no say in the age of a set.
	later := site.connect(t, net, 5, net.URLs...)
	later.get(`Date.now = ((now) => () => now() + 61 * 60_000)(Date.now)`)
	later.givesUp(`client.receipt("`+id+`", options)`, "(?s)over an hour old")
}

func TestAReset(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.Start(t, 4*time.Second)
	p := site.connect(t, net, 0, net.URLs...)
	p.get(listen)
	net.Hold()
	p.get(`void (window.seen = [], window.paying = wallet.pay({key: "a", to: bob, amount: 5n}, "final", {onChange: (o) => {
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

	// The order may be in no block now, and a wallet with no book must still not pay it again.
	p.get(`void (window.second = new kestrel.Wallet(client, signer, kestrel.memoryStore()).pay({key: "a", to: bob, amount: 5n}, "final"))`)
	net.Release()
	p.want(`paying`+status, "final")
	p.want(`second.then((o) => o.status + " " + o.id)`, "final "+id)
	p.want(`seen.at(-1).startsWith("final") && seen.at(-1) !== "final 0"`, "true")
	p.await(`heard.includes("reset")`)
	p.want(`client.balance(bob).then((b) => b.balance)`, fmt.Sprint(net.Manifest.Balance+5))
}

func TestPrunedHistory(t *testing.T) {
	t.Parallel()
	site := openSite(t)
	net := devnettest.StartWith(t, devnettest.Setup{
		Epoch: time.Minute, Stakes: []chain.Stake{1, 1},
		Configure: func(config *home.Config) { config.Storage.SnapshotEvery, config.Storage.Retain = 2, 0 },
	})
	p := site.connect(t, net, 0, net.URLs...)
	p.want(`wallet.sign({key: "a", to: bob, amount: 5n}).then((p) => client.settle(window.old = p, "final"))`+status, "final")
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
	p.wantError(`wallet.settle(old, "final")`, "Unsettled", "has paid this order")
	p.get(`wallet = new kestrel.Wallet(client, signer, kestrel.memoryStore())`)
	p.wantError(`wallet.pay({key: "a", to: bob, amount: 5n}, "final")`, "NeedsArchive", "has paid this order")
	p.want(`client.balance(bob).then((b) => b.balance)`, fmt.Sprint(net.Manifest.Balance+5))
	// The ledger's table still shows that this one is new.
	p.want(`wallet.pay({key: "b", to: bob, amount: 5n}, "final")`+status, "final")
}

// byNonce is a payment to bob, as a released wallet would sign it.
func byNonce(net *devnettest.Net, wallet int, nonce, amount uint64) *chain.Payment {
	p := chain.Payment{To: devnettest.Wallet(9).Public(), Amount: amount, Nonce: nonce, Expires: uint64(time.Now().Unix()) + 600}
	p.Sign(net.Genesis.ChainID(), devnettest.Wallet(wallet))
	return &p
}
