package test

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

func TestTheExampleSaysWhatHappened(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Wallets: 30})
	run, wait := exampleStories(t, net)
	defer wait()
	linkOf := func(id string, amount uint64, expires time.Time) string {
		request := client.Request{Chain: net.Genesis.ChainID(), To: devnettest.Wallet(100).Public(), Amount: amount, ID: id, Made: time.Now().Add(-time.Hour), Expires: expires}
		return must.Get(request.Link())
	}

	run("a hold, its capture and a sponsor's fee", func(d desk) {
		d = d.load().unlock()
		p := d.site.connect(d.t, net, d.wallet, net.URLs...)
		p.get(fmt.Sprintf(`[window.other = kestrel.signerOf(%q), window.shop = %q]`, seedOf(20), keys.FormatAddress(devnettest.Wallet(20).Public())))
		p.want(`wallet.amend({name: "room", grant: {keyholders: {need: 1, keys: [shop]}, payee: shop, hold: 700n, until: new Date(Date.now() + 864e5)}})`+status, "final")
		d.MustActivate()
		d.says("#reserved", "On hold, besides that: 700")
		d.says("#payments", "put 700 on hold")
		d.get(`getSelection().selectAllChildren(payments.firstChild)`)
		p.want(`new kestrel.Wallet(client, {account: wallet.address, grant: "room", payee: shop, keys: [other]}).capture({key: "bill", to: shop, amount: 320n})`+status, "final")
		fee := 2 * net.Genesis.Fee
		d.says("#payments", fmt.Sprintf("paid a fee of %d, and spent %d from a hold in all, and got %d back from a hold", fee, 320+fee, 380-fee))
		d.await(`reserved.textContent === ""`)
		d.want(`getSelection().toString().includes("put 700 on hold")`, "true")
		p.want(`new kestrel.Wallet(client, {account: wallet.address, keys: [signer, other], sponsor: {account: shop}}).pay({key: "gift", to: shop, amount: 9n}, "final", {maxFee: 100n})`+status, "final")
		d.says("#payments", "had a sponsor pay the fee")
	})

	run("a name that no wallet can sign ends its order, and is spelled out", func(d desk) {
		d = d.load().unlock()
		d.submit("pay", "to", payee, "amount", "11", "order", "auto-2027-01")
		d.lists("11 NOT SENT")
		d.says("#orders .detail", "looks made by a wallet")
		d.submit("pay", "to", payee, "amount", "11", "order", "rent\u202e1")
		d.lists("11 PAID, 11 NOT SENT")
		d.says("#orders .reference", `named "rent\u202e1"`)
	})

	run("an expired request ends, and keeps nothing from being paid", func(d desk) {
		d = d.load().unlock()
		d.get(fmt.Sprintf(`location.hash = %q`, linkOf("late", 13, time.Now().Add(-time.Minute))))
		d.says("#asked", fmt.Sprintf("That is 13 in all, and a fee of %d on top. It has expired at", net.Genesis.Fee))
		d.get(fmt.Sprintf(`location.hash = %q`, linkOf("swapped", 999, time.Time{})))
		d.says("#request .problem", "Another link was opened")
		d.submit("request")
		d.lists("13 EXPIRED")
		d.MustReload().MustWaitLoad()
		d.submit("pay", "to", payee, "amount", "13")
		d.lists("13 PAID, 13 EXPIRED")
		d.submit("request", "link", linkOf("late", 14, time.Time{}))
		d.lists("14 PAID, 13 PAID")
		d.submit("request", "link", linkOf("late", 15, time.Time{}))
		d.says("#request .problem", "this ID and other terms is listed below, for 14")
	})

	run("a phone shows what came of an order", func(d desk) {
		d = d.load().unlock()
		d.MustSetViewport(390, 720, 1, true)
		d.submit("pay", "to", payee, "amount", fmt.Sprint(net.Manifest.Balance+1))
		d.says("#orders", "Needs money")
		d.want(`((box) => box.top >= 0 && box.bottom <= innerHeight)(orders.querySelector(".detail").getBoundingClientRect())`, "true")
	})
}
