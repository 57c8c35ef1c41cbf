package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/proto"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// A job is one of the manual's, in a tab of its own.
type job struct {
	tab
	// examples are the blocks under its heading that have yet to run.
	examples []string
}

// startJob gives each name the signer of a test wallet, and its address with the checksum. WebAuthn takes no site that is a number.
func startJob(t *testing.T, s site, net *devnettest.Net, heading string, wallets map[string]int) *job {
	s.url = strings.Replace(s.url, "127.0.0.1", "localhost", 1)
	j := &job{tab: s.connect(t, net, 0, net.URLs...)}
	_, section, _ := strings.Cut(string(must.Get(os.ReadFile("../../../docs/typescript.md"))), "\n### "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	for _, block := range regexp.MustCompile("(?s)```ts\n(.*?)```").FindAllStringSubmatch(section, -1) {
		j.examples = append(j.examples, block[1])
	}
	j.get(`Object.assign(window, kestrel, {confirm: (words) => window.shown = words})`)
	for name, wallet := range wallets {
		j.get(fmt.Sprintf(`window.%sAddress = window.%[1]ssAddress = formatAddress((window.%[1]s = signerOf(%q)).address)`, name, seedOf(wallet)))
	}
	return j
}

// follow runs the next example, and leaves its constants in the window.
func (j *job) follow() {
	j.t.Helper()
	code := regexp.MustCompile(`(?m)^const (\w+ =)`).ReplaceAllString(j.examples[0], "window.$1")
	code = regexp.MustCompile(`(?m)^const (\{.*\}) = (.*);`).ReplaceAllString(code, "var $1 = $2; Object.assign(window, $1);")
	j.examples = j.examples[1:]
	j.want("(async () => {"+code+"})()", "undefined")
}

// want then waits until every node has all that is final, since one that lags could make the next call send where it would have refused.
func (j *job) want(expression, want string) {
	j.t.Helper()
	j.tab.want(expression, want)
	j.tab.want(`Promise.all(config.nodes.map((node) => new Client({...config, nodes: [node]}).holdings("`+addressOf(9)+`"))).then(() => true)`, "true")
}

func (j *job) has(account string, balance uint64) {
	j.t.Helper()
	j.tab.want(`client.balance(`+account+`).then((b) => b.balance)`, fmt.Sprint(balance))
}

// plugIn gives the tab a device with a fingerprint reader.
func (j *job) plugIn() proto.WebAuthnAuthenticatorID {
	must.Pass(j.t, proto.WebAuthnEnable{}.Call(j))
	return must.Get(proto.WebAuthnAddVirtualAuthenticator{Options: &proto.WebAuthnVirtualAuthenticatorOptions{
		Protocol: proto.WebAuthnAuthenticatorProtocolCtap2, Transport: proto.WebAuthnAuthenticatorTransportInternal,
		HasResidentKey: true, HasUserVerification: true, IsUserVerified: true, AutomaticPresenceSimulation: true,
	}}.Call(j)).AuthenticatorID
}

// sponsoring is a provider's server in Go. It pays for a payment only if that bounds its fee.
func sponsoring(t *testing.T, key chain.Signer) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		p, err := client.ReadProposal(must.Get(io.ReadAll(r.Body)))
		if err != nil {
			t.Errorf("Go does not take the browser's proposal: %v", err)
			return
		}
		if e := p.Envelope(); e.Total == 0 || e.MaxFee <= 100 {
			must.Pass(t, p.Approve(r.Context(), client.Held(key)))
		}
		_ = json.NewEncoder(w).Encode(p)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func addressOf(wallet int) string { return keys.FormatAddress(devnettest.Wallet(wallet).Public()) }

// The wallets from 100 on have no money. No check depends on which period a payment falls in.
func TestTheManualsJobs(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{1, 1}})
	c, opening, fee := net.Client(), net.Manifest.Balance, net.Genesis.Fee
	var stories together
	defer stories.Wait()

	stories.run(t, "a treasury", func(t *testing.T) {
		j := startJob(t, site.fresh(), net, "A treasury", map[string]int{"founder": 0, "ann": 100, "bob": 101, "cat": 102, "hot": 103, "dan": 104})
		j.get(`[window.treasury = founder.address, window.supplier = "` + addressOf(105) + `"]`)
		j.follow()
		j.has("supplier", 5600)
		j.want(`shown.includes("Pay 5,000 to " + supplier)`, "true")
		j.want(`client.sendProposal(proposal).then((o) => [o.state, o.earlier])`, "paid,true")
		j.wantError(`spender.pay({key: "big", to: supplier, amount: 1001n})`, "OverLimit", `the grant "hot" is a limit of 1,000 every day`)
		j.wantError(`new Wallet(client, founder).pay({key: "old key", to: supplier, amount: 1n})`, "Unsigned", "2 signatures for the account's controller")
		j.wantError(`spender.amend({controller: {need: 1, keys: [hotAddress]}})`, "TypeError", "only the account's controller")
		j.wantError(`spender.withdraw({key: "out", amount: 1n})`, "RangeError", "needs its to")
		j.wantError(`anns.amend({controller: {need: 1, keys: [ann.address]}})`, "TypeError", "no checksum")
		j.wantError(`anns.amend({controller: {need: 2, keys: [annsAddress]}})`, "RangeError", "2 of 1 keyholders")
		j.wantError(`client.holdings(ann.address)`, "Unknown", "no final account")

		// Each library sends what the other has proposed.
		j.get(`window.proposed = (call) => call.then(() => "sent", (error) => JSON.stringify(error.proposal))`)
		ours := must.Get(client.ReadProposal([]byte(j.get(`proposed(anns.pay({key: "to go", placed: new Date(), to: supplier, amount: 7n}))`))))
		must.Pass(t, ours.Approve(net.Context, client.Held(devnettest.Wallet(102))))
		must.Get(c.SendProposal(net.Context, ours, client.Final))
		_, err := c.WalletAt(client.Access{Account: devnettest.Wallet(0).Public()}, client.Held(devnettest.Wallet(102))).
			Pay(net.Context, client.Order{Key: "from go", To: devnettest.Wallet(105).Public(), Amount: 20}, client.Final)
		j.get(`Proposal.read(` + text(text(proposalIn(t, err))) + `).then((p) => window.theirs = p)`)
		j.wantError(`client.sendProposal(theirs)`, "Unsigned", "a signature for the account's controller")
		j.want(`theirs.approve(ann).then(() => client.sendProposal(theirs))`+status, "final")
		j.has("supplier", 5627)

		j.get(`window.approved = (key, options) => proposed(anns.pay({key, to: supplier, amount: 9n}, "final", options))
			.then(Proposal.read).then((p) => p.approve(bob).then(() => p))`)
		j.wantError(`approved("later", {at: new Date(Date.now() + 3_600_000)}).then((p) => client.sendProposal(p))`, "RangeError", "still to come")
		j.get(`Promise.all([approved("regretted"), approved("stale")]).then((both) => [window.regretted, window.stale] = both)`)
		j.get(`window.board = new Wallet(client, {account: treasury, keys: [{...bob, sign: () => Promise.reject(new Error("away"))}, ann, cat]})`)
		j.want(`board.cancelProposal(regretted).then((o) => o.state)`, "cancelled")
		j.wantError(`client.sendProposal(regretted)`, "Cancelled", "regretted")

		// Bob's key and the hot key have leaked.
		j.want(`board.amend({end: ["hot"], controller: {need: 2, keys: [annsAddress, catsAddress, dansAddress]}})`+status, "final")
		j.wantError(`client.sendProposal(stale)`, "Error", "propose it again")
		j.wantError(`spender.pay({key: "theft", to: supplier, amount: 1n})`, "NoGrant", `has no grant "hot"`)
		j.want(`spender.pay({key: "invoice 18", to: supplier, amount: 600n}).then((o) => [o.status, o.earlier])`, "final,true")
		j.want(`client.holdings(treasury).then(({controller: {need, keys}, grants}) => [need, keys.includes(dan.address), keys.includes(bob.address), grants.length])`, "2,true,false,0")
		j.has("supplier", 5627)
	})

	stories.run(t, "a hold", func(t *testing.T) {
		j := startJob(t, site.fresh(), net, "A hold", map[string]int{"guest": 1, "hotel": 110})
		j.follow()
		j.want(`[window.balance, reserved, hold.left]`, fmt.Sprint(opening-500-fee, ",500,500"))
		j.want(`desk.capture({key: "bill 7", to: hotelsAddress, amount: 320n}).then((o) => o.earlier)`, "true")
		j.want(`client.holdings(guest.address).then((h) => [h.balance, h.reserved])`, fmt.Sprint(opening-320-3*fee, ",0"))
		j.has("hotel.address", 320)
		j.wantError(`desk.capture({key: "bill 8", to: hotelsAddress, amount: 1n})`, "NoGrant", "room 12")
		j.get(`window.book = (name) => new Wallet(client, guest).amend({name, grant: {keyholders: {need: 1, keys: [hotelsAddress]}, payee: hotelsAddress, hold: 500n, until}})`)
		j.wantError(`book("room 12")`, "NoGrant", "a name serves once")

		j.want(`book("room 13")`+status, "final")
		granted, second := must.Get(c.Records(net.Context, devnettest.Wallet(1).Public())), uint64(time.Now().Unix())
		for key, g := range must.Get(granted.Grants()) {
			j.want(`client.holdings(guest.address).then(({grants}) => grants.map((g) => g.name + " " + describeGranted(g)))`,
				client.GrantName(key)+" "+client.DescribeGranted(g, second))
		}
		j.get(`window.front = (payee) => new Wallet(client, {account: guest.address, grant: "room 13", ...payee, keys: [hotel]})`)
		j.wantError(`front({}).capture({key: "bill 9", to: hotelsAddress, amount: 1n})`, "Error", "only for a wallet with the payee")
		j.wantError(`front({payee: hotelsAddress}).capture({key: "with its fee", to: hotelsAddress, amount: 500n})`, "OverLimit", "a hold of 500")
		j.wantError(`new Wallet(client, guest).endGrant("room 13")`, "Unsettled", tx.RefusedHold.Error())
		j.want(`front({}).endGrant("room 13").then((o) => [o.status, o.earlier])`, "final,false")
		j.want(`new Wallet(client, guest).endGrant("room 13").then((o) => [o.status, o.earlier])`, "final,true")
		j.wantError(`new Wallet(client, guest).endGrant("room 14")`, "NoGrant", "never made")
		j.want(`client.holdings(guest.address).then((h) => [h.balance, h.reserved])`, fmt.Sprint(opening-320-5*fee, ",0"))
	})

	stories.run(t, "a subscription", func(t *testing.T) {
		j := startJob(t, site.fresh(), net, "A subscription", map[string]int{"customer": 2, "gym": 120})
		j.follow()
		gym := devnettest.Wallet(120)
		again := must.Get(c.WalletAt(client.Access{Account: devnettest.Wallet(2).Public(), Grant: "gym", Payee: gym.Public()}, client.Held(gym)).
			Pay(net.Context, client.Order{Key: "2027-01", To: gym.Public(), Amount: 40}, client.Final))
		if !again.Earlier {
			t.Errorf("Go did not find the pull paid: %+v", again)
		}
		j.wantError(`billing.pay({key: "2027-02", to: gymsAddress, amount: 40n})`, "NoGrant", "gym")
		j.want(`customers.outcome({key: "2027-01"}).then((o) => o.state)`, "unpaid")
		j.has("gym.address", 40)
	})

	stories.run(t, "a passkey and a sponsor", func(t *testing.T) {
		j := startJob(t, site.fresh(), net, "A passkey and a sponsor", map[string]int{"sponsor": 3, "first": 130, "backup": 131, "recovery": 132})
		j.get(fmt.Sprintf(`[window.sponsorURL = %q, window.cafe = %q]`, sponsoring(t, devnettest.Wallet(3)), addressOf(133)))
		j.want(`new Wallet(client, sponsor).pay({key: "welcome", to: firstAddress, amount: 1000n})`+status, "final")
		device := j.plugIn()
		j.follow()
		j.has("first.address", 700)
		j.has("sponsor.address", opening-1000-(1+3+9)*fee) // a passkey weighs eight
		j.want(`client.history(cafe).then(async ({rows}) => client.feesOf([rows[0], await client.receipt(kestrel.transferIn(rows[0].payment).transaction)]))`, fmt.Sprint(9*fee, ",", 9*fee))
		const coffee = `.pay({key: "coffee 2", to: cafe, amount: 700n}, "final", {maxFee: 100n})`
		j.wantError(`everyday.pay({key: "coffee 2", to: cafe, amount: 700n}, "final", {maxFee: 101n})`, "Unsigned", "has not signed the copy")
		j.wantError(`new Wallet(client, {...sponsored, keys: [phone, provider]})`+coffee, "Unsigned", "a signature for the account's controller")
		for _, fault := range []proto.WebAuthnSetResponseOverrideBits{{IsBogusSignature: true}, {IsBadUV: true}, {IsBadUP: true}} {
			fault.AuthenticatorID = device
			must.Pass(t, fault.Call(j))
			j.wantError(`everyday`+coffee, "Unsigned", `a signature for the grant "phone 1"`)
		}

		// The finder of the phone can unlock it.
		must.Pass(t, proto.WebAuthnSetResponseOverrideBits{AuthenticatorID: device}.Call(j))
		j.get(`new Wallet(client, {...sponsored, grant: "phone 1", keys: [phone]})` + coffee + `.catch((error) => window.theft = error.proposal)`)
		j.want(`theft.approve(provider).then(() => theft.lacks().length)`, "0")
		must.Pass(t, proto.WebAuthnRemoveVirtualAuthenticator{AuthenticatorID: device}.Call(j))
		j.plugIn()
		j.follow()
		j.wantError(`client.sendProposal(theft)`, "NoGrant", "phone 1")
		j.want(`client.holdings(first.address).then(({controller: {keys}}) => [phone, newPhone].map((p) => keys.includes(p.keyholder)))`, "false,true")
		j.want(`new Wallet(client, {...sponsored, grant: "phone 2", keys: [newPhone, provider]})`+coffee+status, "final")
		j.has("first.address", 0)
		j.has("cafe", 1000)
	})

	stories.run(t, "a checkout", func(t *testing.T) {
		j := startJob(t, site.fresh(), net, "A checkout", map[string]int{"buyer": 4, "seller": 140, "market": 141})
		j.follow()
		request := must.Get(client.ParseRequest(j.get(`link`)))
		j.want(`paid.id`, must.Get(c.AwaitRequest(net.Context, request)).Transaction.ID().String())
		if again := must.Get(c.Wallet(devnettest.Wallet(4)).PayRequest(net.Context, request, client.Final)); !again.Earlier {
			t.Errorf("Go did not find the request paid: %+v", again)
		}
		j.has("seller.address", 1900)
		j.has("market.address", 100)

		// The first payment has another ID, and this one leaves the share out.
		j.get(`[window.next = {...request, id: "basket-42"}, window.buyers = new Wallet(client, buyer)]`)
		j.want(`buyers.payRequest({...next, shares: []})`+status, "final")
		j.want(`client.history(seller.address).then(({rows}) => Promise.all(rows.map((row) => client.pays(row, next)))).then((all) => all.map(Boolean))`, "false,false")
		j.wantError(`buyers.payRequest(next)`, "KeyReused", "other terms")
		j.want(`Promise.all([client.awaitRequest(next), new Wallet(client, signerOf("`+seedOf(5)+`")).payRequest(next)]).then(([a, b]) => a.id === b.id)`, "true")
		j.want(`new Wallet(client, signerOf("`+seedOf(5)+`")).payRequest(request).then(() => client.awaitRequest(request)).then((first) => first.id === paid.id)`, "true")
		j.wantError(`buyers.payRequest({...next, id: "old", made: new Date(1e12), expires: new Date(1e12)})`, "Expired", "is not paid")
		j.wantError(`buyers.payRequest({...next, chain: buyer.address})`, "RangeError", "is for the chain")
	})

	stories.run(t, "the example pays a request once", func(t *testing.T) {
		request := &client.Request{
			Chain: c.ChainID(), To: devnettest.Wallet(150).Public(), Amount: 1900, ID: "basket 7 & é", Reference: "INV-7", Made: time.Now(),
			Shares: []client.Share{{To: devnettest.Wallet(151).Public(), Amount: 100}},
		}
		link := must.Get(request.Link())
		var d desk
		for _, state := range []string{"PAID", "PAID EARLIER"} {
			d = desk{tab{t: t}, site.fresh(), net, newGate(t, net.URLs[0]), 6}
			d.tab = d.site.open(t, "/#"+link)
			d.choose(net.Genesis)
			d.unlock().says("#asked", request.Words())
			d.submit("request")
			d.lists("2,000 " + state)
		}
		must.Get(c.AwaitRequest(net.Context, request))
		d.submit("request", "link", link)
		d.says("#request .problem", "pays only once")
		d.says("#payments", `paid 1,900 with reference "INV-7"`)
		d.picture("request")
		d.submit("request", "link", link+"&tip=5")
		d.says("#request .problem", `does not know its field "tip"`)
		request.ID, request.Made, request.Expires = "old", time.Unix(1e9, 0), time.Unix(1e9, 0)
		d.submit("request", "link", must.Get(request.Link()))
		d.lists("2,000 EXPIRED, 2,000 PAID EARLIER")
		d.spent(2000, 2)
	})
}
