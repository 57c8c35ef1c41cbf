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
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/node/home"
)

const (
	payBob = `wallet.pay({key: wallet.newId(), to: bob, amount: 5n}, "committed")`
	paid   = `.then((o) => ["committed", "final"].includes(o.status))`
	status = `.then((o) => o.status)`
	// signed has the wallet's key sign an order apart from it.
	signed = `((order) => wallet.draft(order).then(async ({draft}) =>
		draft.signedWith(await signer.sign(Uint8Array.from(draft.hash.match(/../g), (byte) => parseInt(byte, 16))))[0]))`
	// listen gathers events, and names each stream by its node's place in the config.
	listen = `void (async () => {
		window.heard = [];
		for await (const e of client.events(wallet.address)) heard.push(e.type === "gap" ? "gap " + config.nodes.indexOf(e.node) : e.type);
	})()`
)

// hasSpent holds the tab's wallet to its committed balance.
func (p tab) hasSpent(net *devnettest.Net, sum uint64) {
	p.t.Helper()
	p.await(fmt.Sprintf(`client.account(wallet.address).then((a) => a.committed.balance === %dn)`, net.Manifest.Balance-sum))
}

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
				wallet.pay({key: "k" + i, ...(i %% 2 && {placed: new Date(%d)}), to: bob, amount: BigInt(i + 1)}, "final"))))`, placed))
		}
		for _, p := range tabs {
			p.want(`all.then((outcomes) => outcomes.every((o) => o.status === "final"))`, "true")
		}
		tabs[0].want(`client.balance(wallet.address).then((b) => b.balance)`, fmt.Sprint(opening-55-10*net.Genesis.Fee))
		tabs[0].await(`client.postings(wallet.address).then(({rows}) => rows.length === 10)`)
		for _, newestFirst := range []bool{false, true} {
			list := fmt.Sprintf(`(async (call, rows = []) => {
				for (let page = {more: true}; page.more; rows.push(...page.rows))
					page = await client[call](wallet.address, {cursor: page.next, limit: 3, newestFirst: %t});
				return rows;
			})`, newestFirst)
			tabs[0].want(list+`("history").then((rows) => rows.map((row) => Number(row.payment.amount)).sort((a, b) => a - b))`, "1,2,3,4,5,6,7,8,9,10")
			tabs[0].want(list+`("postings").then((rows) => rows.map((row) => row.fee).join(""))`, "1111111111")
		}
	})

	run("a split payment shows its whole references, and its fee once", func(t *testing.T) {
		p := site.connect(t, net, 2, net.URLs...)
		p.want(`wallet.pay({key: "split", transfers: [2n ** 200n, 7n].map((reference) => ({to: bob, amount: 3n, reference}))}).then((o) => window.done = o)`+status, "final")
		p.await(`client.history(wallet.address).then(({rows}) => (window.rows = rows).length === 2)`)
		p.want(`rows.map(({payment: p}) => [kestrel.kindOf(p), p.reference, kestrel.transferIn(p).reference.toString(2).length, kestrel.transferIn(p).transaction === done.id])`,
			"transfer,7,3,true,transfer,0,201,true")
		p.want(`client.feesOf([...rows, done])`, "2,0,2")
		p.want(`client.feesOf(rows.slice(1))`, "0")
		p.wantError(`wallet.pay({key: "car", to: bob, amount: 2n ** 63n})`, "NoFunds", `"car" needs more money`)
		p.hasSpent(net, 8)
	})

	run("bad input and refusals", func(t *testing.T) {
		dead := newLiar(t, net.URLs[0], hangingUp)
		p := site.connect(t, net, 77, dead.url, net.URLs[0], net.URLs[1])
		p.wantError(payBob, "Refusal", "unknown_sender")
		p.wantError(`client.balance(wallet.address)`, "Unknown", "has no final account")
		p.wantError(`wallet.pay({key: wallet.newId(), to: bob, amount: 5}, "final")`, "RangeError", "want a bigint")
		p.wantError(`wallet.pay({key: wallet.newId(), to: bob, amount: 2n ** 64n}, "final")`, "RangeError", "want a bigint")
		p.wantError(`wallet.pay({key: wallet.newId(), to: bob, amount: 5n, reference: 2n ** 256n})`, "RangeError", "the reference is")
		p.wantError(`wallet.pay({key: wallet.newId(), transfers: Array(1001).fill({to: bob, amount: 5n})})`, "RangeError", "up to 1000")
		p.wantError(`wallet.pay({key: "a", placed: "today", to: bob, amount: 5n}, "final")`, "RangeError", "want a Date")
		p.wantError(`client.history(bob, {cursor: "a&b"})`, "TypeError", "cursor")
		p.wantError(`wallet.pay({key: wallet.newId(), to: bob, amount: 5n}, "done")`, "TypeError", "want committed or final")
		p.wantError(`new kestrel.Client({...config, nodes: ["a", " a/"], witnesses: 2})`, "RangeError", "among 1 nodes")
		p.wantError(`new kestrel.Client({...config, nodes: config.nodes.slice(1), genesis: {...config.genesis, chainID: bob}}).account(bob)`, "Refusal", "wrong_chain")
	})

	run("a call ends with its own signal, and sends nothing afterwards", func(t *testing.T) {
		p := site.connect(t, net, 4, net.URLs...)
		p.wantError(`((stop) => new kestrel.Wallet(client, {...signer, sign: (hash) => new Promise((resolve) => {
			window.allow = () => resolve(signer.sign(hash));
			stop.abort();
		})}).pay({key: "a", to: bob, amount: 2n}, "final", {signal: stop.signal}))(new AbortController())`, "GaveUp", "gave up")
		p.want(`(allow(), wallet.pay({key: "b", to: bob, amount: 7n}))`+status, "final")
		p.want(`wallet.outcome({key: "a"}).then((o) => o.state)`, "unpaid")
	})

	run("a key that only WebCrypto holds pays, and no node's word ends its order", func(t *testing.T) {
		p := site.connect(t, net, 5, newLiar(t, net.URLs[0], callingExpired).url, newLiar(t, net.URLs[1], callingExpired).url)
		p.givesUp(`wallet.pay({key: "a", to: bob, amount: 1n}, "final", options)`, "(?s)^Unsettled.*expired")
		p = site.connect(t, net, 5, net.URLs...)
		p.get(`crypto.subtle.generateKey("Ed25519", false, ["sign"]).then(async ({privateKey, publicKey}) => {
			const address = Array.from(new Uint8Array(await crypto.subtle.exportKey("raw", publicKey)), (byte) => byte.toString(16).padStart(2, 0)).join("");
			window.held = new kestrel.Wallet(client, {address, sign: async (hash) => new Uint8Array(await crypto.subtle.sign("Ed25519", privateKey, hash))});
		})`)
		p.want(`wallet.pay({key: wallet.newId(), to: kestrel.formatAddress(held.address), amount: 9n}).then(() => held.pay({key: "a", to: bob, amount: 8n}))`+status, "final")
	})

	run("a cancel ends an order that no node has, for every device", func(t *testing.T) {
		p := site.connect(t, net, 7, net.URLs...)
		p.get(signed + `({key: "a", to: bob, amount: 9n}).then((t) => window.lost = t)`)
		p.want(`wallet.cancel({key: "a"}).then((o) => o.state + " " + o.status)`, "cancelled final")
		p.wantError(`client.submit(lost, "final")`, "Unknown", "order_closed")
		site.fresh().connect(t, net, 7, net.URLs...).wantError(`wallet.pay({key: "a", to: bob, amount: 9n}, "final")`, "Cancelled", "")
		p.want(signed+`({key: "b", to: bob, amount: 4n}).then((t) => client.submit(t, "final"))`+status, "final")
		p.hasSpent(net, 4+2*net.Genesis.Fee)
	})

	run("a second device with a slow clock pays, and finds an order that the first has paid", func(t *testing.T) {
		p := site.connect(t, net, 8, net.URLs...)
		p.want(`wallet.pay(window.order = {key: "rent", to: bob, amount: 9n}, "committed")`+paid, "true")
		p.get(`(wallet = new kestrel.Wallet(client = new kestrel.Client(config), signer), Date.now = ((now) => () => now() - 25 * 60_000)(Date.now))`)
		p.want(`wallet.pay(order, "final")`+status, "final")
		p.want(`wallet.pay({key: wallet.newId(), to: bob, amount: 9n}, "final")`+status, "final")
		p.want(`wallet.pay({key: "old", placed: new Date(1000), to: bob, amount: 9n}, "final")`+status, "final")
		p.hasSpent(net, 30)
	})

	run("the browser is asked to keep its store, whose steps no other enters", func(t *testing.T) {
		p := site.connect(t, net, 0, net.URLs...)
		p.want(`new Promise((resolve) => { navigator.storage.persist = async () => resolve("asked"); kestrel.browserStore(); resolve("not asked"); })`, "asked")
		p.want(`(async (store) => {
			const add = (more) => store.update("x", (text = "") => text + more()).then(() => "saved", () => "failed");
			const said = await Promise.all([add(() => 1), add(() => { throw 1; }), add(() => 1)]);
			await store.update("x", (text) => (said.push(text), text));
			return said;
		})(kestrel.browserStore())`, "saved,failed,saved,11")
	})

	run("the record of version 0.1 is exported", func(t *testing.T) {
		p := site.connect(t, net, 0, net.URLs...)
		p.get(`(async () => {
			const claims = [{payment: ` + text(byNonce(net, 0, 1, 2)) + `, sent: true}];
			const opening = indexedDB.open("kestrel");
			opening.onupgradeneeded = () => opening.result.createObjectStore("records")
				.put(kestrel.toJSON({floor: 1n, claims}), client.genesis.chainID + "/" + wallet.address);
			await new Promise((resolve) => opening.onsuccess = resolve);
			opening.result.close();
		})()`)
		p.want(`kestrel.exportBook(client, wallet.address).then((file) => JSON.parse(file).orders.map((o) => [o.amount, o.state, o.payment.nonce]))`, "2,open,1")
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

	run("what has no proof takes two nodes, and no refusal says that an order is unpaid", func(t *testing.T) {
		liar := func(tell lie) string { return newLiar(t, net.URLs[0], tell).url }
		site.connect(t, net, 6, liar(inflating), net.URLs[1]).givesUp(`client.account(wallet.address, options)`, "(?s)it says.*it says")
		const pay = `wallet.pay({key: "a", to: bob, amount: 1n}, "final", options)`
		site.connect(t, net, 6, liar(refusing), liar(hangingUp)).givesUp(pay, "(?s)bad_signature.*Failed to fetch")
		site.connect(t, net, 6, liar(refusing), newLiar(t, net.URLs[1], refusing).url).wantError(`((options) => `+pay+`)({})`, "Unsettled", "bad_signature")
		other := newLiar(t, net.URLs[1], refusingAs("bad_request")).url
		for _, code := range []string{"bad_signature", "bad_request"} {
			site.connect(t, net, 6, liar(refusing), other).wantError(`((options) => `+pay+`)({})`, "Unsettled", code)
		}
	})

	run("a lying node", func(t *testing.T) {
		honest := site.connect(t, net, 3, net.URLs...)
		address := honest.get(`wallet.address`)
		_, oldBalance := fetch(net.Context, net.URLs[0]+"/v1/accounts/"+address+"/proof")
		id := honest.get(`wallet.pay({key: wallet.newId(), to: bob, amount: 5n}, "final").then((o) => o.id)`)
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
			honest.hasSpent(net, uint64(i+2)*(5+net.Genesis.Fee))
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
	p.hasSpent(net, 6)
	alone.givesUp(`client.account(wallet.address, options)`, "cut off|not_ready")
	heal()

	// A node forgets its pending payments when it restarts. This one waits for its date.
	alone.get(listen)
	alone.get(`void (window.waiting = wallet.pay({key: "k", placed: new Date(Date.now() + 4000), to: bob, amount: 2n}, "final", {onSending: () => window.taken = true}))`)
	alone.await(`window.taken && heard.includes("block")`)
	net.Process(0).Kill()
	must.Pass(t, net.Start(0))
	alone.want(`waiting.then((o) => window.done = o)`+status, "final")
	alone.await(`heard.lastIndexOf("gap 0") > 0 && heard.lastIndexOf("block") > heard.lastIndexOf("gap 0")`)
	alone.hasSpent(net, 9)

	// The anchor's signature outlives the anchor.
	net.Process(devnet.Anchor).Kill()
	alone.want(`client.receipt(done.id)`+status, "final")

	// Its last anchored set still commits, if the witnesses have the block.
	alone.want(`wallet.pay({key: "last", placed: new Date(), to: bob, amount: 3n}, "committed").then((o) => window.last = o)`+status, "committed")
	alone.hasSpent(net, 13)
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
	guest := site.connect(t, net, 1, net.URLs...)
	guest.get(`void (window.hotel = kestrel.signerOf("` + seedOf(100) + `"), window.to = kestrel.formatAddress(hotel.address),
		window.capture = (want) => new kestrel.Wallet(client, {account: wallet.address, grant: "room", payee: to, keys: [hotel]}).capture({key: "bill", to, amount: 30n}, want))`)
	guest.want(`wallet.amend({name: "room", grant: {keyholders: {need: 1, keys: [to]}, payee: to, hold: 50n, until: new Date(4e12)}})`+status, "final")
	net.Hold()
	guest.want(`capture("committed")`+paid, "true")
	p.get(`void (window.seen = [], window.paying = wallet.pay({key: "a", to: bob, amount: 5n}, "final", {onSending: (_, [id]) => {
		window.id = id;
		client.wait(id, "final", {onChange: (o) => o.block && seen.push(o.status + " " + o.block.fork)}).catch(() => {});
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

	// The order may be in no block now, and another wallet must still not pay it again.
	p.get(`void (window.second = new kestrel.Wallet(client, signer, kestrel.memoryStore()).pay({key: "a", to: bob, amount: 5n}, "final"))`)
	net.Release()
	p.want(`paying`+status, "final")
	p.want(`second`+status, "final")
	p.await(`seen.at(-1).startsWith("final") && seen.at(-1) !== "final 0"`)
	p.await(`heard.includes("reset")`)
	guest.want(`capture("final")`+status, "final")
	guest.want(`client.holdings(wallet.address).then((h) => [h.balance, h.reserved])`, fmt.Sprint(net.Manifest.Balance-30-3*net.Genesis.Fee, ",0"))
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
	p.want(`wallet.pay(window.dated = {key: "a", placed: new Date(), to: bob, amount: 5n}).then((o) => window.old = o)`+status, "final")
	p.want(`wallet.pay(window.lasting = {key: "b", to: bob, amount: 7n})`+status, "final")
	anchored := p.get(`client.balance(wallet.address).then((b) => b.block.height)`)
	for _, node := range net.URLs {
		devnettest.Eventually(t, "pruning", func() bool {
			header, _ := fetch(net.Context, node+"/v1/status")
			covers, err := api.ParseCoverage(header.Get(api.CoverageHeader))
			return err == nil && covers.FirstHeight > *read[chain.Height](anchored)
		})
	}
	// It paid, so nothing may read as if it had not.
	p.wantError(`client.receipt(old.id)`, "Unknown", "they keep nothing older")
	p.wantError(`wallet.pay(dated)`, "NeedsArchive", "has paid this order")
	p.want(`wallet.pay(lasting).then((o) => [o.status, o.earlier])`, "final,true")
	// The ledger's table still shows that this one is new.
	p.want(`wallet.pay({...dated, key: "c"})`+status, "final")
	p.want(`client.balance(bob).then((b) => b.balance)`, fmt.Sprint(net.Manifest.Balance+17))
}

// byNonce is a payment to bob, as a released wallet would sign it.
func byNonce(net *devnettest.Net, wallet int, nonce, amount uint64) *chain.Payment {
	p := chain.Payment{To: devnettest.Wallet(9).Public(), Amount: amount, Nonce: nonce, Expires: uint64(time.Now().Unix()) + 600}
	p.Sign(net.Genesis.ChainID(), devnettest.Wallet(wallet))
	return &p
}
