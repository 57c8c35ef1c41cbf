package test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
)

const escrowIsOn = `client.escrow().then((e) => e.on)`

// share gives wallet 1's account to a passkey and wallet 2 together, as `shared`, and counts the signatures of the latter in `asked`.
func share(t *testing.T, net *devnettest.Net) *job {
	j := startJob(t, openSite(t), net, "", map[string]int{"first": 1, "backup": 2})
	j.plugIn()
	j.want(`(async () => {
		window.phone = await createPasskey("phone");
		await new Wallet(client, {account: first.address, keys: [first, phone, backup]}).amend({controller: {need: 2, keys: [phone.keyholder, backupAddress]}});
		window.asked = 0;
		const counted = {address: backup.address, sign: (hash) => (asked++, backup.sign(hash))};
		window.shared = new Wallet(client, {account: first.address, keys: [counted, phone]});
	})()`, "undefined")
	return j
}

func TestAForcedWithdrawalPaysOnce(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	j := share(t, net)
	j.wantError(`wallet.force({key: "out", amount: 70n})`, "Refusal", "escrow_closed")
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "1000"})
	j.await(escrowIsOn)
	const told = `.then((r) => [r.status, r.earlier])`
	j.want(`wallet.force({key: "out", amount: 70n, reference: 2n ** 64n - 1n})`+told, "final,false")
	for _, call := range []string{"force", "withdraw"} {
		j.want(`wallet.`+call+`({key: "out", amount: 70n, reference: 2n ** 64n - 1n})`+told, "final,true")
	}
	j.want(`wallet.withdraw({key: "plain", amount: 5n})`+told, "final,false")
	j.want(`wallet.force({key: "plain", amount: 5n})`+told, "final,true")
	j.want(`wallet.outcome({key: "plain", to: wallet.address, amount: 5n}).then((o) => o.state)`, "paid")
	j.want(`client.claim(wallet.address).then((c) => c.paid)`, "75")
	j.has(`wallet.address`, net.Manifest.Balance-77)

	j.want(`wallet.cancel({key: "off"}).then((o) => o.state)`, "cancelled")
	j.want(`wallet.pay({key: "dated", placed: new Date(), to: bob, amount: 1n})`+status, "final")
	for _, mistake := range [][3]string{
		{`wallet.force({key: "out", amount: 71n})`, "KeyReused", "other terms"},
		{`wallet.force({key: "dated", amount: 1n})`, "KeyReused", "with a date"},
		{`wallet.force({key: "off", amount: 1n})`, "Cancelled", "off"},
		{`wallet.force({key: "much", amount: 2n ** 60n})`, "Refusal", "does not cover"},
		{`wallet.force({key: "dear", amount: 1n}, {maxFee: 0n})`, "Refusal", "its fees are 1"},
		{`wallet.force({key: wallet.newId(), amount: 1n})`, "RangeError", "a key of your own"},
		{`wallet.force({key: "k", placed: new Date(), amount: 1n})`, "RangeError", "no date"},
		{`wallet.force({key: "k", amount: 1n, reference: 2n ** 64n})`, "RangeError", "2^64"},
		{`wallet.force({key: "k", amount: 1n, to: signerOf(newSeed()).address})`, "RangeError", "checksum"},
		{`wallet.claimAccount(backupAddress)`, "Refusal", "chain_open"},
		{`shared.force({key: "k", amount: 1n})`, "RangeError", "needs its to"},
		{`shared.force({key: "much", amount: 2n ** 60n, to: backupAddress})`, "Refusal", "does not cover"},
		{`new Wallet(client, first).force({key: "k", amount: 1n, to: backupAddress})`, "Error", "0 of them have signed"},
		{`new Wallet(client, {account: first.address, grant: "g", keys: [backup]}).force({key: "k", amount: 1n})`, "TypeError", "controller"},
	} {
		j.wantError(mistake[0], mistake[1], mistake[2])
	}
	j.want(`shared.force({key: "k", amount: 9n, to: backupAddress})`+told, "final,false")
	j.want(`client.claim(backup.address).then((c) => c.paid)`, "9")
	j.want(`asked <= 3`, "true") // once for each call, and the expiry may step on meanwhile
}

func TestAForcedWithdrawalThatFailsIsPostedAgainThroughAReset(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, 3*time.Second)
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "1000"})
	p := openSite(t).connect(t, net, 0, net.URLs...)
	p.await(escrowIsOn)
	p.want(`wallet.withdraw({key: "first", amount: 5n})`+status, "final")
	net.Hold()
	// The final balance covers it, and the ledger's does not until the money has come back.
	lent := net.Manifest.Balance - 10
	p.want(fmt.Sprintf(`wallet.pay({key: "loan", to: bob, amount: %dn}, "committed")`, lent)+status, "committed")
	p.get(`void (window.forcing = wallet.force({key: "out", amount: 70n}, {signal: AbortSignal.timeout(300_000)}))`)
	p.await(`client.escrow().then((e) => e.supply.movements === 2n)`)
	p.wantError(`wallet.force({key: "out", amount: 70n}, {signal: AbortSignal.timeout(5000)})`, "Unsettled", "may yet")
	p.want(fmt.Sprintf(`new kestrel.Wallet(client, kestrel.signerOf(%q)).pay({key: wallet.newId(), to: wallet.address, amount: %dn}, "committed")`, seedOf(9), lent)+status, "committed")
	net.Register()
	net.AwaitFork(devnet.Anchor, 1)
	net.Release()
	p.want(`forcing`+status, "final")
	p.want(`client.claim(wallet.address).then((c) => c.paid)`, "75")
	p.want(`client.balance(wallet.address).then((b) => b.balance)`, fmt.Sprint(net.Manifest.Balance-78))
	p.want(`client.escrow().then((e) => e.supply.movements > 3n)`, "true") // the opening, the claim, and more than one post
}

func TestAClosedChainPaysEachAccountOnce(t *testing.T) {
	slow.NeedsFaultsTag(t) // the anchor gives the chain a last chance of 30 s
	t.Parallel()
	net := devnettest.Start(t, 3*time.Second)
	j := share(t, net)
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "10", "close_after": "10s"})
	j.await(escrowIsOn)
	j.want(`wallet.withdraw({key: "out", amount: 70n})`+status, "final")
	j.want(`wallet.amend({name: "room", grant: {keyholders: {need: 1, keys: [backupAddress]}, hold: 500n, until: new Date(Date.now() + 1e9)}})`+status, "final")
	worth := j.get(`client.holdings(wallet.address).then((h) => h.balance + h.reserved)`)
	net.Hold()
	j.get(`void (window.ended = wallet.force({key: "late", amount: 9n}, {signal: AbortSignal.timeout(300_000)}).catch(String).then((e) => window.said = e))`)
	j.await(`"said" in window`)
	j.wantError(`said`, "Unsettled", "chain_closed")

	const told = `.then((p) => [p.amount, p.earlier, formatAddress(p.to)])`
	j.wantError(`wallet.claimAccount(bob)`, "TypeError", "checksum")
	j.tab.want(`wallet.claimAccount(backupAddress)`+told, worth+",false,"+addressOf(2))
	j.tab.want(`wallet.claimAccount(firstAddress)`+told, worth+",true,"+addressOf(2))
	for _, paid := range []string{"70", "0"} {
		j.tab.want(`client.claim(wallet.address).then((c) => c.paid)`, paid)
	}
	j.wantError(`new Wallet(client, signerOf(newSeed())).claimAccount(backupAddress)`, "Refusal", "not_found")
	j.get(`window.unpatched = window.fetch, window.fetch = (...call) => unpatched(...call).then((answer) => {
		const headers = new Headers(answer.headers), covers = headers.get("Kestrel-Covers");
		if (covers) headers.set("Kestrel-Covers", covers.replace(/final=\d+/, "final=1"));
		return new Response(answer.body, {status: answer.status, headers});
	})`)
	j.wantError(`new Wallet(client, signerOf(newSeed())).claimAccount(backupAddress, {signal: AbortSignal.timeout(5000)})`, "GaveUp", "")
	j.get(`window.fetch = unpatched`)
	j.wantError(`new Wallet(client, first).claimAccount(firstAddress)`, "Error", "0 of them have signed")

	for node := range net.URLs {
		net.Process(node).Kill()
	}
	proofs := must.Get(exec.CommandContext(t.Context(), net.Binary, "escrow", "proofs", "--home", net.Home(0), "--anchor", net.Manifest.Anchor.API).Output())
	j.MustEval(`(text) => { window.proofs = text }`, string(proofs))
	j.wantError(`new Wallet(client, signerOf(newSeed())).claimAccount(backupAddress, {proofs})`, "Refusal", "not_found")
	if got := j.get(`shared.claimAccount(backupAddress, {proofs})` + told); !strings.HasSuffix(got, ",false,"+addressOf(2)) {
		t.Fatal(got)
	}
}
