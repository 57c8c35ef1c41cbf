package test

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestMoneyComesInAndGoesOut(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.Start(t, time.Minute)
	const unfunded, withdraw = 1000, `wallet.withdraw({key: "out", amount: 70n})`
	p, owner := site.connect(t, net, unfunded, net.URLs...), devnettest.Wallet(unfunded).Public()
	site.connect(t, net, 0, net.URLs...).wantError(withdraw, "Refusal", "escrow_closed")
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "100"})
	id := net.Deposit(api.Deposit{ID: "wire", To: owner, Amount: 500})

	p.want(fmt.Sprintf(`client.wait("%s", "final").then((o) => [o.status, kestrel.kindOf(o.payment)])`, id), "final,deposit")
	p.want(`kestrel.exitOf(wallet.address)`, chain.ExitOf(owner).String())
	p.wantError(fmt.Sprintf(`wallet.pay({key: wallet.newId(), to: "%s", amount: 1n}, "final")`, chain.SourceOf("wire")), "TypeError", "a deposit's source")
	const claim = `client.claim(wallet.address).then((c) => [c.paid, c.left])`
	p.wantError(claim, "Refusal", "no final withdrawal")
	for _, claimed := range []string{"70,0", "0,0"} {
		p.want(withdraw+status, "final")
		p.want(claim, claimed)
	}
	p.want(`wallet.withdraw({key: wallet.newId(), amount: 50n})`+status, "final")
	p.want(claim, "30,20")
	p.want(`client.escrow().then((e) => [e.deposited, e.claimed, e.supply.total - e.opening])`, "500,100,400")
	p.want(`client.history(wallet.address).then(({rows}) => client.feesOf(rows))`, "0,1,1")
	p.want(`client.balance(wallet.address).then((b) => b.balance)`, "378")

	net.ChangeRules(chain.Settings{"opening_fee": "50"})
	p.await(`client.rules().then((r) => r.inForce.opening_fee === 50n)`)
	// Its record and the exit's account each cost that.
	p.wantError(`wallet.withdraw({key: "all", to: bob, amount: 278n})`, "NoFunds", "stays open")
	p.want(`wallet.withdraw({key: "all", to: bob, amount: 277n})`+status, "final")

	net.ChangeRules(chain.Settings{"max_outflow": "0"})
	other := site.fresh().connect(t, net, unfunded, net.URLs...)
	other.want(withdraw+status, "final")
	other.wantError(`wallet.withdraw({key: "more", amount: 70n})`, "Refusal", "escrow_closed")
}

// A slow call is also sent to a second member, so even a lone claim may be answered as a repeat.
func TestARepeatedClaimTellsWhatTheFirstHadPaid(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "100"})
	p := openSite(t).connect(t, net, 0, net.URLs...)
	p.await(escrowIsOn)
	p.want(`wallet.withdraw({key: "out", amount: 70n})`+status, "final")
	net.Hold()
	for _, claimed := range []string{"70,0,0", "0,70,0"} {
		p.want(`client.claim(wallet.address).then((c) => [c.paid, c.earlier, c.left])`, claimed)
	}
}
