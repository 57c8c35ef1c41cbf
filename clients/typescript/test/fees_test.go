package test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestAChangeOfFees(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.Start(t, time.Minute)
	p := site.connect(t, net, 1, net.URLs...)
	p.want(`wallet.pay({key: wallet.newId(), to: bob, amount: 1n}, "final")`+status, "final")
	net.ChangeRules(chain.Settings{"fee": "5", "opening_fee": "100", "order_table": "5000", "new_accounts": "7"})
	devnettest.Eventually(t, "the change to be anchored", func() bool { return p.get(`client.rules().then((r) => r.inForce.fee)`) == "5" })
	p.want(`client.rules().then((r) => [r.toCome.length, kestrel.mostFee(r, new Date(), true)])`, "0,105")
	p.want(`client.rules().then(({inForce}) => [1999, 2000].map((by) =>
		kestrel.mostFee({inForce, toCome: [{date: 2000n, rules: {...inForce, fee: 9n}}]}, new Date(by))))`, "5,9")
	p.want(`client.rules().then(({inForce}) =>
		kestrel.mostFee({inForce, toCome: [99n, 6n].map((fee) => ({date: 2000n, rules: {...inForce, fee}}))}, new Date()))`, "6")
	p.want(`wallet.pay({key: wallet.newId(), to: bob, amount: 2n}, "final")`+status, "final")
	p.want(`wallet.pay({key: wallet.newId(), to: kestrel.formatAddress("`+devnettest.Wallet(1000).Public().String()+`"), amount: 3n}, "final")`+status, "final")
	p.want(`client.history(wallet.address).then(({rows}) => client.feesOf(rows))`, "1,5,105")
}

func TestAWalletSignsForTheFeesInForce(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{1}})
	p := openSite(t).connect(t, net, 1, net.URLs...)
	const signsFor = `wallet.draft({key: "a", to: bob, amount: 1n}).then(({draft}) => draft.envelope.maxFee)`
	p.want(signsFor, "1")
	p.get(`void (window.paying = wallet.pay({key: "b", to: bob, amount: 1n}, "final", {onSending: () => window.risen ?? new Promise((go) => window.risen = go)}))`)
	p.await(`"risen" in window`)
	net.ChangeRules(chain.Settings{"fee": "5", "opening_fee": "100"})
	p.await(`client.rules().then((r) => r.inForce.fee === 5n)`)
	p.want(signsFor, "205")
	// A node that took a signing before the rise says of it only that it waits.
	p.get(`window.unpatched = fetch, window.fetch = (...call) => unpatched(...call).then((answer) =>
		answer.status === 422 ? new Response('{"status": "pending", "reason": "not_yet"}', {headers: answer.headers}) : answer)`)
	p.want(`(risen(), paying)`+status, "final")
	net.EnactRules(chain.Settings{"fee": "9"}, 2*time.Hour)
	p.await(`client.rules().then((r) => r.toCome.length > 0)`)
	p.want(`wallet.draft({key: "a", to: bob, amount: 1n}, {at: new Date(Date.now() + 3 * 3_600_000)}).then(({draft}) => draft.envelope.maxFee)`, "209")
}
