package test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestAStoreKnowsThePayrollThatTheLastReleasePaidWithPadding(t *testing.T) {
	t.Parallel()
	employ(t, func(e employer) {
		bob, chainID := devnettest.Wallet(9).Public(), e.net.Genesis.ChainID()
		row := chain.Order{Payer: e.key.Public(), Series: "a ", ID: bob.String() + "/10/0/0/0", Placed: uint64(e.placed.Unix())}
		p := row.Pay(bob, 10, 0, row.Placed)
		p.Sign(chainID, e.key)
		must.Get(e.net.Client().Settle(e.net.Context, &p, client.Final))
		note := fmt.Sprintf("%s/%s-payroll.%s", chainID, row.Payer, chain.Digest(row.Series, nil, row.Placed))
		e.want(fmt.Sprintf(`(async (store) => {
			await store.update(%q, () => '{"keys":"","since":0}');
			const wallet = new kestrel.Wallet(client, kestrel.signerOf(%q), store);
			return %s })(kestrel.memoryStore())`, note, seedOf(e.number), e.call("", toBob("10"))), "paid*")
	})
}

func TestAPaddedPayrollBesideTheLastRelease(t *testing.T) {
	t.Parallel()
	employ(t, employer.forwardsItsSpelling, employer.takesGosForwardForNoRow, employer.keepsToALaterCancelInItsSpelling, employer.seesThatItsCancelWasUndone)
}

// The fees are those of a seal, a stop, a forward and the rows.
func (e employer) forwardsItsSpelling() {
	e.want(e.call(`name: "a "`, toBob("10")), "paid")
	e.hasSpent(14)
	payroll := e.sheet(10)
	payroll.Name = "a "
	must.Get(e.net.Client().Wallet(e.key).PayMany(e.net.Context, payroll, client.Final))
	e.hasSpent(14)
}

func (e employer) takesGosForwardForNoRow() {
	payroll := e.sheet(10)
	payroll.Name = "a "
	must.Get(e.net.Client().Wallet(e.key).PayMany(e.net.Context, payroll, client.Final))
	e.want("("+pruned+", "+e.call(`name: "a "`, toBob("10, 20"))+").then((states) => states[1])", "paid")
	e.hasSpent(14 + 23)
}

func (e employer) keepsToALaterCancelInItsSpelling() {
	e.want(strings.Replace(e.until(held, "10"), `name: "a"`, `name: "a "`, 1)+".catch((error) => error.name)", "Unsettled")
	e.stops("a \x001")
	e.want(e.call(`name: "a "`, toBob("10")), "an earlier release has cancelled the payroll")
	e.hasSpent(4)
}

// stops ends one series, as the last release's cancel does.
func (e employer) stops(series string) {
	stop := chain.Order{Payer: e.key.Public(), Series: series, Placed: uint64(e.placed.Unix())}.Stop(0)
	stop.Sign(e.net.Genesis.ChainID(), e.key)
	must.Get(e.net.Client().Settle(e.net.Context, &stop, client.Final))
}

func (e employer) seesThatItsCancelWasUndone() {
	e.stops("a ")
	e.want(e.call(`name: "a "`, toBob("10")), "cancelled*")
	payroll := e.sheet(10)
	payroll.Name, payroll.IfCancelled, payroll.Sending = "a ", client.PayAnyway, func([]client.PayrollOutcome) error { return errors.New("cut short") }
	_, _ = e.net.Client().Wallet(e.key).PayMany(e.net.Context, payroll, client.Final)
	e.want(e.call(`name: "a "`, toBob("10")), "has resumed the payroll")
}
