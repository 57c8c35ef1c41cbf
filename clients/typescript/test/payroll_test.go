package test

import (
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

// An employer runs one payroll from either wallet. Its rows differ in their amounts.
type employer struct {
	worker
	net    *devnettest.Net
	key    *keys.Private
	placed time.Time
	number int
}

// call returns a script that gives each row's state, with a star if that is from an earlier run.
func (e employer) call(more, rows string) string {
	return fmt.Sprintf(`wallet.payMany({name: "a", placed: new Date(%d), rows: %s, %s}).then((all) => all.map((r) => r.state + (r.earlier ? "*" : "")))`,
		e.placed.UnixMilli(), rows, more)
}

func toBob(amounts string) string {
	return "[" + amounts + "].map((n) => ({to: bob, amount: BigInt(n)}))"
}

func (e employer) want(script, want string) {
	e.Helper()
	// Only a phrase may be part of an error, since many errors have the word "paid".
	if got := e.get(script); got != want && (!strings.Contains(got, "Error: ") || !strings.Contains(want, " ") || !strings.Contains(got, want)) {
		e.Errorf("%.200s\ngave %.600s, want %s", script, got, want)
	}
}

func (e employer) sheet(amounts ...uint64) client.Payroll {
	payroll := client.Payroll{Name: "a", Placed: e.placed}
	for _, amount := range amounts {
		payroll.Orders = append(payroll.Orders, client.Order{To: devnettest.Wallet(9).Public(), Amount: amount})
	}
	return payroll
}

func (e employer) inGo(ifCancelled client.Choice, amounts ...uint64) []client.PayrollOutcome {
	payroll := e.sheet(amounts...)
	payroll.IfCancelled = ifCancelled
	outcomes, err := e.net.Client().Wallet(e.key).PayMany(e.net.Context, payroll, client.Final)
	must.Pass(e, err)
	return outcomes
}

// hasSpent includes the fees, of 1 for each row, seal and stop.
func (e employer) hasSpent(want uint64) {
	e.Helper()
	if got := e.net.Manifest.Balance - must.Get(e.net.Client().Account(e.net.Context, e.key.Public())).Committed.Balance; got != want {
		e.Errorf("the employer has spent %d, want %d", got, want)
	}
}

// behind puts a gate before the first node.
func (e *employer) behind(f fault) {
	g := newGate(e.T, e.net.URLs[0])
	g.set(f)
	e.setup = strings.Replace(e.setup, text(e.net.URLs[0]), text(g.url), 1)
}

func (e employer) asNode(w http.ResponseWriter) {
	header, _ := fetch(e.net.Context, e.net.URLs[0]+"/v1/status")
	header.Del("Content-Length")
	maps.Copy(w.Header(), header)
}

func TestPayrolls(t *testing.T) {
	t.Parallel()
	employ(t, employer.takesTurnsWithGo, employer.followsAStop, employer.passesANodeThatLosesPosts,
		employer.triesADroppedRowAgain, employer.refusesMistakes, employer.isCutShort, employer.refusesRowsWithOneKey)
}

// employ tells each story with its own test wallet, on one chain.
func employ(t *testing.T, all ...func(employer)) {
	employOn(t, devnettest.Start(t, 2*time.Minute), all...)
}

func employOn(t *testing.T, net *devnettest.Net, all ...func(employer)) {
	var stories together
	for wallet, story := range all {
		stories.Go(func() {
			t.Run(fmt.Sprint(wallet), func(t *testing.T) {
				story(employer{newWorker(t, net, wallet), net, devnettest.Wallet(wallet), time.Now(), wallet})
			})
		})
	}
	stories.Wait()
}

func (e employer) takesTurnsWithGo() {
	both := e.call("", toBob("10, 20"))
	e.want(`Promise.all([`+both+`, `+both+`]).then((said) => String(said).replaceAll("*", ""))`, "paid,paid,paid,paid")
	outcomes := e.inGo("", 30, 20, 10)
	if outcomes[0].Earlier || !outcomes[1].Earlier || !outcomes[2].Earlier {
		e.Errorf("Go then has %+v", outcomes)
	}
	e.want(e.call("", toBob("40, 30, 20, 10")), "paid,paid*,paid*,paid*")
	e.want(e.call("", toBob("50, 30")), "lost or changed 3 rows")
	e.want(strings.Replace(e.call("corrected: true", toBob("30")), "r.state", "r.id", 1), outcomes[0].Receipt.ID.String()+"*")
	e.hasSpent(111)
}

func (e employer) followsAStop() {
	e.inGo("", 10)
	must.Get(e.net.Client().Wallet(e.key).CancelPayroll(e.net.Context, "a", e.placed))
	e.want(e.call("", toBob("10, 20")), "paid*,cancelled*")
	e.inGo(client.PayAnyway, 10, 20)
	e.want(e.call("", toBob("10, 20")), "paid*,paid*")
	e.hasSpent(35)
}

// That node also gives its proofs only in parts.
func (e employer) passesANodeThatLosesPosts() {
	var lost, split atomic.Bool
	e.behind(func(w http.ResponseWriter, r *http.Request) bool {
		switch query := r.URL.Query(); {
		case r.URL.Path == "/v1/payments":
			lost.Store(true)
			e.asNode(w)
			say(w, "[]")
		case strings.HasSuffix(query.Get("first"), "-0") && strings.HasSuffix(query.Get("last"), fmt.Sprint(chain.AllOrders.Last.Number)):
			split.Store(true)
			e.asNode(w)
			api.Refuse(api.CodeTooLarge, "split it").Send(w, http.StatusRequestEntityTooLarge)
		default:
			return false
		}
		return true
	})
	e.setup = strings.Replace(e.setup, "anchor:", "patienceMs: 60000, anchor:", 1) // so that it is not passed over as slow
	e.want(e.call("", "Array.from({length: 1200}, (_, i) => ({to: bob, amount: 2n, reference: BigInt(i + 1)}))")+".then((all) => [all.length, ...new Set(all)])", "1200,paid")
	if e.hasSpent(3601); !lost.Load() || !split.Load() {
		e.Error("the first node was not asked")
	}
}

func (e employer) triesADroppedRowAgain() {
	pay := func(from, to *keys.Private, amount uint64) {
		if _, err := e.net.Client().Wallet(from).Pay(e.net.Context, client.Order{Key: "k", Placed: e.placed, To: to.Public(), Amount: amount}, client.Final); err != nil {
			e.Error(err)
		}
	}
	direct, bank := e, devnettest.Wallet(8)
	e.behind(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/payments" {
			pay(e.key, bank, e.net.Manifest.Balance-2)
		}
		return false
	})
	e.setup = strings.Replace(e.setup, "anchor:", "patienceMs: 60000, anchor:", 1)
	e.want(e.call("", toBob("10")), "dropped")
	direct.want(e.call("", toBob("10")), "need 11 with their fees, but the wallet has 0")
	pay(bank, e.key, 100)
	direct.want(e.call("", toBob("10")), "paid")
	e.inGo("", 10)
	e.hasSpent(e.net.Manifest.Balance - 89)
}

// badAddresses are off the curve, of small order, and sound but for a part of order 2 or 4.
func badAddresses() []string {
	bad := []string{chain.Key{2}.String(), chain.Key{1}.String(), chain.Key{}.String()}
	for _, torsion := range []int{2, 4} {
		var text curve.CompressedEdwardsY
		text.SetEdwardsPoint(curve.NewEdwardsPoint().Add(curve.ED25519_BASEPOINT_POINT, curve.EIGHT_TORSION[torsion]))
		bad = append(bad, chain.Key(text).String())
	}
	return bad
}

func (e employer) refusesMistakes() {
	const offGroup = "0300000000000000000000000000000000000000000000000000000000000000" // a point of the curve, outside its main subgroup
	strangers := `Array.from({length: 520}, () => ({to: kestrel.formatAddress(kestrel.signerOf(kestrel.newSeed()).address), amount: 1n << 60n}))`
	e.want(e.call("", strangers), "with their fees")
	e.want(e.call("", strangers+`.concat({to: "`+offGroup+`", amount: 1n})`), offGroup+" is no wallet's address")
	for _, bad := range badAddresses() {
		e.want(e.call("", `[{to: "`+bad+`", amount: 1n}]`), bad+" is no wallet's address")
	}
	e.want(e.call("", `[{to: bob, amount: 1n, reference: 7n}, {to: bob, amount: 1n}]`), "rows[1] may be the same debt")
	e.want(e.call("", `[{to: bob, amount: 1}]`), "rows[0]: the amount is 1")
	e.want(e.call("placed: undefined", toBob("1")), "want a Date")
	e.want(e.call("placed: new Date(Date.now() + 3e6)", toBob("1")), "still to come")
	byNonce := chain.Payment{To: devnettest.Wallet(9).Public(), Amount: 1, Expires: uint64(time.Now().Unix()) + 600}
	byNonce.Sign(e.net.Genesis.ChainID(), e.key)
	must.Get(e.net.Client().Settle(e.net.Context, &byNonce, client.Final))
	e.want(e.call("", toBob("1")), "has paid by nonce")
	e.want(`wallet.pay({to: bob, amount: 5n}, "final").then(() => `+e.call(fmt.Sprintf("placed: new Date(%d)", e.placed.Add(-time.Hour).UnixMilli()), toBob("1"))+`)`, "has paid by nonce")
	e.hasSpent(9)
}

// postsRows is true of a call to fetch that carries rows, and not a seal or a stop.
const postsRows = `(url.endsWith("/v1/payments") && how.body.startsWith("["))`

func (e employer) until(signal, amounts string) string {
	return strings.Replace(e.call("", toBob(amounts)), "}).then", "}, {signal: "+signal+"}).then", 1)
}

// held ends a call at its first post of rows, which arrives only at deliver().
const held = `(() => { const [real, stop] = [fetch, new AbortController()];
	globalThis.fetch = (url, how) => {
		if (!` + postsRows + `) return real(url, how);
		globalThis.fetch = real;
		globalThis.deliver = async () => {
			const answers = await (await real(url, {...how, signal: undefined})).json();
			await Promise.all(answers.filter(({error}) => !error).map(({id}) => real(url + "/" + id + "?wait=final")));
		};
		return Promise.reject(stop.abort());
	};
	return stop.signal })()`

func (e employer) isCutShort() {
	giveUp := `(() => { const [real, stop] = [fetch, new AbortController()];
		globalThis.fetch = (url, how) => real(url, how).finally(() => ` + postsRows + ` && stop.abort());
		return stop.signal })()`
	e.want(e.until(giveUp, "10, 20")+".catch((error) => error.name)", "Unsettled")
	e.want(e.call("", toBob("10, 20"))+`.then((said) => String(said).replaceAll("*", ""))`, "paid,paid")
	e.hasSpent(33)
}

func TestAPayrollPaysOneSheet(t *testing.T) {
	t.Parallel()
	employ(t, employer.changesARowOnItsWay, employer.isOvertakenByTheOldRow, employer.racesAnotherSheet,
		employer.sharesASealWithGo, employer.doubtsAPaymentByHand, employer.sharesItsSeries,
		employer.isTakenOverWhileNodesFail, employer.meetsAPrunedRow, employer.takesOutARowOnItsWay)
}

// elsewhere runs a script on a device with another store.
func (e employer) elsewhere(script string) string {
	return `((wallet) => ` + script + `)(new kestrel.Wallet(client, kestrel.signerOf("` + seedOf(e.number) + `")))`
}

func (e employer) changesARowOnItsWay() {
	e.want(e.until(held, "10, 30")+".catch(() => "+e.elsewhere(e.call("", toBob("10, 31")))+").finally(() => deliver())", "paid,paid")
	e.hasSpent(46)
}

func (e employer) isOvertakenByTheOldRow() {
	const atNextPost = `((real) => globalThis.fetch = async (url, how) => {
		if (url.endsWith("/v1/payments")) await (globalThis.fetch = real, deliver());
		return real(url, how);
	})(fetch)`
	e.want(e.until(held, "30")+".catch(() => ("+atNextPost+", "+e.elsewhere(e.call("corrected: true", toBob("31")))+"))", "has just paid a row that this one lacks")
	if preview := must.Get(e.net.Client().Wallet(e.key).Preview(e.net.Context, e.sheet(30))); preview.PaidEarlier != 1 || preview.MissingElsewhere != 0 {
		e.Errorf("Go then has %+v", preview)
	}
}

// The look that finds its rows moved to the other sheet's round fails half way.
func (e employer) isTakenOverWhileNodesFail() {
	takenOver := `((real) => globalThis.fetch = async (url, how) => {
		if (!` + postsRows + `) return real(url, how);
		globalThis.fetch = real;
		await ` + e.elsewhere(e.call("", toBob("10, 31"))) + `;
		let [failed, looked] = [false, false];
		globalThis.fetch = (url, how) => {
			looked ||= failed && url.includes("/orders?");
			return url.includes("/payments?") && !looked ? (failed = true, Promise.reject(new Error("lost"))) : real(url, how);
		};
		return real(url, how);
	})(fetch)`
	e.want("("+takenOver+", "+e.call("", toBob("10, 30"))+").catch((unsettled) => unsettled.cause)", "another run has a different sheet")
	must.Get(e.net.Client().Wallet(e.key).Pay(e.net.Context, client.Order{To: e.key.Public()}, client.Final)) // which any stray row precedes
	e.hasSpent(47)
}

// pruned has the nodes list none of an account's payments.
const pruned = `((real) => globalThis.fetch = async (url, how) => {
	const answer = await real(url, how);
	if (!url.includes("/payments?")) return answer;
	return new Response(JSON.stringify({payments: [], next: "", more: false}), {headers: {"kestrel-covers": answer.headers.get("kestrel-covers")}});
})(fetch)`

func (e employer) silent() string {
	return `((real) => globalThis.fetch = (url, how) => url.startsWith(` + text(e.net.URLs[1]+"/") + `) ? Promise.reject(new Error("down")) : real(url, how))(fetch)`
}

func (e employer) meetsAPrunedRow() {
	e.inGo("", 10)
	e.want("("+pruned+", "+e.call("", toBob("10"))+")", "paid*") // its seal shows that it is this sheet's
	e.want("("+pruned+", "+e.silent()+", "+e.call(`name: "b"`, toBob("5"))+").catch((error) => error.name)", "NeedsArchive")
	e.want("("+pruned+", "+e.call("", toBob("10, 20"))+")", "unverified*,paid")
}

func (e employer) takesOutARowOnItsWay() {
	e.inGo("", 10)
	e.want(e.until(held, "10, 30")+".catch(() => "+e.call("", toBob("10"))+").finally(() => deliver())", "paid*")
	e.hasSpent(16)
}

func (e employer) racesAnotherSheet() {
	e.want(`Promise.allSettled([`+e.call("", toBob("10, 40"))+`, `+e.call("", toBob("20, 30"))+`]).then((all) => all.filter(({value}) => value).length <= 1)`, "true")
	wallet := e.net.Client().Wallet(e.key)
	if one, other := must.Get(wallet.Preview(e.net.Context, e.sheet(10, 40))), must.Get(wallet.Preview(e.net.Context, e.sheet(20, 30))); one.PaidEarlier+other.PaidEarlier != 2 {
		e.Errorf("the sheets have paid %d and %d rows", one.PaidEarlier, other.PaidEarlier)
	}
}

func (e employer) sharesASealWithGo() {
	e.want(e.until(held, "9, 10, 200")+".catch((error) => error.name)", "Unsettled")
	e.inGo("", 200, 10, 9)
	e.hasSpent(223)
}

func (e employer) doubtsAPaymentByHand() {
	must.Get(e.net.Client().Wallet(e.key).Pay(e.net.Context, client.Order{Key: "invoice", To: devnettest.Wallet(9).Public(), Amount: 10}, client.Final))
	e.want(e.call("", toBob("10, 20")), "may have been paid by hand")
	e.want(e.call(`besides: ["invoice"]`, toBob("10, 20")), "paid,paid")
	e.want(e.call(`name: "next month"`, toBob("10, 20")), "paid,paid")
}

// paysANamesake pays a payroll from Go, and returns another name whose series has the same 20 bits.
func (e employer) paysANamesake() (paid client.Payroll, naming string) {
	paid, naming = e.namesakes()
	must.Get(e.net.Client().Wallet(e.key).PayMany(e.net.Context, paid, client.Final))
	return paid, naming
}

func (e employer) namesakes() (paid client.Payroll, naming string) {
	named, paid := map[uint32]string{}, e.sheet(10)
	var series uint32
	for paid.Name = ""; paid.Name == ""; {
		name := fmt.Sprint(len(named))
		series = chain.Order{Payer: e.key.Public(), Series: name, Placed: uint64(e.placed.Unix())}.Key().Series
		paid.Name, named[series] = named[series], name
	}
	return paid, "name: " + text(named[series])
}

func (e employer) sharesItsSeries() {
	other, naming := e.paysANamesake()
	must.Get(e.net.Client().Wallet(e.key).CancelPayroll(e.net.Context, other.Name, e.placed))
	e.want(e.call(naming, toBob("20")), "paid")
	e.want(e.call(naming, toBob("21")), "lost or changed")
}

func TestAPayrollGoesByTheCommittedBalance(t *testing.T) {
	t.Parallel()
	employ(t, func(e employer) {
		e.net.Hold()
		supplier := client.Order{Key: "supplier", Placed: e.placed, To: devnettest.Wallet(8).Public(), Amount: e.net.Manifest.Balance - 26}
		must.Get(e.net.Client().Wallet(e.key).Pay(e.net.Context, supplier, client.Committed))
		var read atomic.Int32
		release := sync.OnceFunc(e.net.Release)
		e.behind(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPost || (strings.HasSuffix(r.URL.Path, "/orders") && read.Add(1) > 1) {
				release()
			}
			return false
		})
		e.setup = strings.Replace(e.setup, "anchor:", "patienceMs: 60000, anchor:", 1)
		e.want(e.call("", toBob("10, 20")), "need 33 with their fees, but the wallet has 25")
	})
}

// A search found these two rows for the test wallet 6.
func (e employer) refusesRowsWithOneKey() {
	const one, other = `{to: bob, amount: 790n, reference: 12672789n}`, `{to: bob, amount: 490n, reference: 18887489n}`
	e.placed = time.Unix(1, 0)
	both := e.call("", "["+one+", "+other+"]")
	e.want(both, "takes rows[0] and rows[1] for one order")
	// A wallet from before seals pays the first row just before this one's post of the second arrives.
	rival := chain.Order{Payer: e.key.Public(), Series: "a", ID: devnettest.Wallet(9).Public().String() + "/790/12672789/0/0", Placed: 1}.
		Pay(devnettest.Wallet(9).Public(), 790, 12672789, uint64(time.Now().Unix()))
	rival.Sign(e.net.Genesis.ChainID(), e.key)
	overtaken := `(() => { const real = fetch;
		globalThis.fetch = async (url, how) => {
			if (!` + postsRows + `) return real(url, how);
			globalThis.fetch = real;
			await client.settle(kestrel.parsePayment(` + text(text(rival)) + `), "final");
			return real(url, how);
		} })()`
	e.want("("+overtaken+", "+e.call("", "["+other+"]")+").catch((unsettled) => unsettled.cause)", "has paid another row in the place of rows[0]")
	e.want(both, "takes rows[0] and rows[1] for one order")
	e.want(e.call("", "["+other+"]"), "has paid another row in the place of rows[0]")
	e.want(e.call("", "["+one+"]"), "paid*")
	e.hasSpent(794)
}
