package test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestAPayrollAfterOthers(t *testing.T) {
	t.Parallel()
	employ(t, employer.followsAPrunedNamesake, employer.doesWithoutANode, employer.needsTheNodeWithALikeOrder, employer.hasNoRows,
		employer.doubtsAPrunedOrderOfItsBook, employer.doubtsAnOpenOrderOfItsBook, employer.countsItsPayrolls, employer.losesItsBalanceBeforeTheSeal, employer.needsANodeThatItLeftOut)
}

func TestAPayrollAmongTheGoWalletsRecords(t *testing.T) {
	t.Parallel()
	employ(t, employer.followsOneThatNeverBegan, employer.countsAPaidTwin, employer.seesAResumedPayroll, employer.seesAResumedRow,
		employer.reportsAResumedRowThatBeatsItsStop, employer.goesOnAfterAnotherSheetsResume, employer.retriesInANewRoundAfterARenewal)
}

func TestAPayrollAfterTheGoWalletsCancels(t *testing.T) {
	t.Parallel()
	employ(t, employer.seesAResumedPayrollThatHasChanged, employer.keepsToTheCancelOfALaterTwin)
}

func TestAPaddedPayrollBlocksNoUndatedOrder(t *testing.T) {
	t.Parallel()
	employ(t, employer.countsAPaddedPayroll)
}

func (e employer) followsAPrunedNamesake()   { e.followsThePrunedCancelOf(e.paysANamesake()) }
func (e employer) followsOneThatNeverBegan() { e.followsThePrunedCancelOf(e.namesakes()) }

func (e employer) followsThePrunedCancelOf(other client.Payroll, naming string) {
	must.Get(e.net.Client().Wallet(e.key).CancelPayroll(e.net.Context, other.Name, e.placed))
	forgotten := fmt.Sprintf(`((real) => globalThis.fetch = async (url, how) => {
		const answer = await real(url, how);
		return url.includes("/orders/%d-") ? new Response("{}", {headers: {"kestrel-covers": answer.headers.get("kestrel-covers")}}) : answer;
	})(fetch)`, chain.Order{Payer: e.key.Public(), Series: other.Name, Placed: uint64(e.placed.Unix())}.Key().Series)
	e.want("("+forgotten+", "+e.call(naming, toBob("20"))+")", "paid")
}

func (e employer) thenPrunedAndSilent(first, second string) string {
	return first + ".then(() => (" + pruned + ", " + e.silent() + ", " + second + ")).catch((error) => error.name)"
}

func (e employer) doesWithoutANode() {
	e.want(e.thenPrunedAndSilent(`wallet.pay({to: bob, amount: 7n}, "final").then(() => `+e.call("", toBob("10"))+")", e.call(`name: "b"`, toBob("10"))), "paid")
}

func (e employer) needsTheNodeWithALikeOrder() {
	must.Get(e.net.Client().Wallet(e.key).Pay(e.net.Context, client.Order{To: devnettest.Wallet(9).Public(), Amount: 7}, client.Final))
	e.want(e.thenPrunedAndSilent(e.call("", toBob("10")), e.call(`name: "b"`, toBob("7"))), "NeedsArchive")
}

func (e employer) hasNoRows() {
	e.want(e.until(held, "10")+".catch(() => "+e.call("", "[]")+").finally(() => deliver()).then((all) => all.length)", "0")
	e.hasSpent(12)
}

func TestASealThatTheLedgerHasForgottenIsRenewed(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, 2*time.Minute)
	net.ChangeRules(chain.Settings{"order_table": "64"})
	employOn(t, net, func(e employer) {
		e.want(e.until(held, "10")+".catch((error) => error.name)", "Unsettled")
		e.crowdsOut(70)
		e.want(e.call("", toBob("10")), "paid")
		e.hasSpent(12)

		wallet, payroll, cut := net.Client().Wallet(e.key), e.sheet(20), errors.New("cut short")
		payroll.Name, payroll.Sending = "b", func([]client.PayrollOutcome) error { return cut }
		if _, err := wallet.PayMany(net.Context, payroll, client.Final); !errors.Is(err, cut) {
			e.Fatal(err)
		}
		e.crowdsOut(70)
		payroll.Sending = nil
		must.Get(wallet.PayMany(net.Context, payroll, client.Final))
		e.hasSpent(12 + 22)
	})
}

// crowdsOut has another key add records to the table, ten in a block.
func (e employer) crowdsOut(records int) {
	neighbour := e.net.Client().Wallet(devnettest.Wallet(8))
	for first := 0; first < records; first += 10 {
		var orders sync.WaitGroup
		for i := first; i < first+10; i++ {
			orders.Go(func() {
				order := client.Order{Key: fmt.Sprint(i), Placed: time.Now(), To: devnettest.Wallet(7).Public(), Amount: 1}
				if _, err := neighbour.Pay(e.net.Context, order, client.Final); err != nil {
					e.Error(err)
				}
			})
		}
		orders.Wait()
	}
}

func (e employer) doubtsAPrunedOrderOfItsBook() {
	others := `Promise.all(Array.from({length: 51}, (_, i) => wallet.pay({to: bob, amount: 100n + BigInt(i)}, "final")))`
	e.want(`(async () => { await wallet.pay({key: "wage", to: bob, amount: 10n}, "final"); await `+others+`; `+pruned+`; return [
		await `+e.call("", toBob("10"))+`.catch(({message}) => message.includes("by hand")),
		await `+e.call(`besides: ["wage"]`, toBob("10"))+`, await `+e.call(`name: "next month"`, toBob("10"))+`] })()`, "true,paid,paid")
}

func (e employer) doubtsAnOpenOrderOfItsBook() {
	e.want(`wallet.sign({key: "wage", to: bob, amount: 10n}).then(() => `+e.call("", toBob("10"))+")", "may have been paid by hand")
}

func (e employer) countsItsPayrolls() {
	e.paysAnUndatedOrderAfter(`wallet.pay({key: "one", to: bob, amount: 5n}, "final"); await ` + e.call("", toBob("10, 20")))
}

func (e employer) countsAPaddedPayroll() {
	e.paysAnUndatedOrderAfter(e.call(`name: "a "`, toBob("10, 20")))
}

// Only the second of two equal rows has paid, and the sheet now has one.
func (e employer) countsAPaidTwin() {
	bob := devnettest.Wallet(9).Public()
	twin := chain.Order{Payer: e.key.Public(), Series: "a", ID: bob.String() + "/10/0/1/0", Placed: uint64(e.placed.Unix())}
	p := twin.Pay(bob, 10, 0, twin.Placed)
	p.Sign(e.net.Client().ChainID(), e.key)
	must.Get(e.net.Client().Settle(e.net.Context, &p, client.Final))
	e.want(e.call("corrected: true", toBob("10")), "paid*")
}

func (e employer) seesAResumedPayroll() {
	wallet, payroll := e.net.Client().Wallet(e.key), e.sheet(10)
	must.Get(wallet.CancelPayroll(e.net.Context, "a", e.placed))
	payroll.IfCancelled, payroll.Sending = client.PayAnyway, func([]client.PayrollOutcome) error { return errors.New("cut short") }
	_, _ = wallet.PayMany(e.net.Context, payroll, client.Final)
	e.want(e.call("", toBob("10")), "has resumed the payroll")
}

func (e employer) seesAResumedRow() {
	wallet, payroll := e.net.Client().Wallet(e.key), e.sheet(10)
	payroll.Sending = func([]client.PayrollOutcome) error { return errors.New("cut short") }
	outcomes, _ := wallet.PayMany(e.net.Context, payroll, client.Final)
	payroll.IfCancelled = client.PayAnyway
	for range 2 {
		must.Get(wallet.Cancel(e.net.Context, outcomes[0].Key))
		e.want(e.call("", toBob("10")), "cancelled*")
		_, _ = wallet.PayMany(e.net.Context, payroll, client.Final)
		e.want(e.call("", toBob("10")), "has resumed the payroll")
	}
}

// cancelsRows leaves a sealed sheet whose rows are all voided.
func (e employer) cancelsRows(amounts ...uint64) {
	wallet, payroll := e.net.Client().Wallet(e.key), e.sheet(amounts...)
	payroll.Sending = func([]client.PayrollOutcome) error { return errors.New("cut short") }
	outcomes, _ := wallet.PayMany(e.net.Context, payroll, client.Final)
	for _, row := range outcomes {
		must.Get(wallet.Cancel(e.net.Context, row.Key))
	}
}

func (e employer) reportsAResumedRowThatBeatsItsStop() {
	e.cancelsRows(10)
	bob, placed := devnettest.Wallet(9).Public(), uint64(e.placed.Unix())
	resumed := chain.Order{Payer: e.key.Public(), Series: "a", ID: bob.String() + "/10/0/0/1", Placed: placed}.Pay(bob, 10, 0, placed)
	resumed.Sign(e.net.Genesis.ChainID(), e.key)
	beforeTheSeal := fmt.Sprintf(`((real) => globalThis.fetch = async (url, how) => {
		if (url.endsWith("/v1/payments")) await (globalThis.fetch = real, client.settle(kestrel.parsePayment(%q), "final"));
		return real(url, how);
	})(fetch)`, text(resumed))
	e.want("("+beforeTheSeal+", "+e.call("", toBob("10, 20"))+")", "paid*,paid")
}

func (e employer) goesOnAfterAnotherSheetsResume() {
	e.cancelsRows(10, 20)
	e.inGo(client.PayAnyway, 20)
	e.want(e.until(held, "10, 20, 30")+".catch(() => "+e.call("", toBob("10, 20, 30"))+")", "cancelled*,paid*,paid")
}

// A Go book with a waiver could see the renewal, and not the row's failure.
func (e employer) retriesInANewRoundAfterARenewal() {
	c, payer := e.net.Client(), e.key.Public()
	fails := func(key chain.OrderKey, reference uint64, after client.Outcome) client.Outcome {
		memo := chain.Memo(payer, key, reference, after.Receipt.Time.Seconds()+1)
		memo.Sign(c.ChainID(), e.key)
		return must.Get(c.Settle(e.net.Context, &memo, client.Final))
	}
	e.want(e.until(held, "10")+".catch((error) => error.name)", "Unsettled")
	seal := must.Get(c.History(e.net.Context, client.Query{Account: payer, NewestFirst: true})).Outcomes[0]
	row := chain.Order{Payer: payer, Series: "a", ID: devnettest.Wallet(9).Public().String() + "/10/0/0/0", Placed: uint64(e.placed.Unix())}
	fails(seal.Payment.OrderKey(), seal.Payment.Reference, fails(row.Key(), 0, seal))
	e.want(e.call("", toBob("10")), "paid")
	e.hasSpent(14) // two seals and a stop
}

func (e employer) seesAResumedPayrollThatHasChanged() {
	wallet := e.net.Client().Wallet(e.key)
	must.Get(wallet.CancelPayroll(e.net.Context, "a", e.placed))
	for _, payroll := range []client.Payroll{e.sheet(10), e.sheet(10, 20)} {
		payroll.IfCancelled, payroll.Sending = client.PayAnyway, func([]client.PayrollOutcome) error { return errors.New("cut short") }
		_, _ = wallet.PayMany(e.net.Context, payroll, client.Final)
	}
	e.want(e.call("", toBob("10, 20")), "has resumed the payroll")
}

// The first of two equal rows is dropped, so the second is the one that the Go wallet keeps.
func (e employer) keepsToTheCancelOfALaterTwin() {
	c, wallet := e.net.Client(), e.net.Client().Wallet(e.key)
	cutShort := func(payroll client.Payroll) client.PayrollOutcome {
		payroll.PayDuplicates, payroll.Sending = true, func([]client.PayrollOutcome) error { return errors.New("cut short") }
		outcomes, _ := wallet.PayMany(e.net.Context, payroll, client.Final)
		return outcomes[0]
	}
	first := cutShort(e.sheet(10, 10)).Payment
	overdraft := chain.Memo(first.From, first.OrderKey(), 0, first.Since())
	overdraft.Sign(c.ChainID(), e.key)
	must.Get(c.Settle(e.net.Context, &overdraft, client.Final))
	must.Get(wallet.Cancel(e.net.Context, cutShort(e.sheet(10)).Key))
	e.want(e.call("", toBob("10")), "cancelled*")
}

func (e employer) paysAnUndatedOrderAfter(script string) {
	const forgotten = `((real) => globalThis.fetch = async (url, how) => {
		const answer = await real(url, how);
		if (!url.includes("/accounts/") || !url.includes("/orders")) return answer;
		return new Response(JSON.stringify({error: {code: "gone", message: "forgotten"}}), {status: 410, headers: {"kestrel-covers": answer.headers.get("kestrel-covers")}});
	})(fetch)`
	e.want(`(async () => { await `+script+`; `+pruned+`; `+forgotten+`;
		return (await wallet.pay({key: "two", to: bob, amount: 6n}, "final")).status })()`, "final")
}

func (e employer) losesItsBalanceBeforeTheSeal() {
	spends := fmt.Sprintf(`((real) => globalThis.fetch = async (url, how) => {
		if (url.endsWith("/v1/payments")) await (globalThis.fetch = real, %s);
		return real(url, how);
	})(fetch)`, e.elsewhere(fmt.Sprintf(`wallet.pay({to: bob, amount: %dn}, "committed")`, e.net.Manifest.Balance-27)))
	e.want("("+spends+", "+e.call("", toBob("10, 20"))+")", "need 32 with their fees, but the wallet has 25")
}

func (e employer) needsANodeThatItLeftOut() {
	must.Get(e.net.Client().Wallet(e.key).Pay(e.net.Context, client.Order{To: devnettest.Wallet(9).Public(), Amount: 7}, client.Final))
	among := func(nodes, script string) string {
		return fmt.Sprintf(`((wallet) => %s)(new kestrel.Wallet(new kestrel.Client({genesis: client.genesis, anchor: %s, nodes: %s}), kestrel.signerOf(%q), globalThis.kept ??= kestrel.memoryStore()))`,
			script, text(e.net.Manifest.Anchor.API), nodes, seedOf(e.number))
	}
	e.want("("+pruned+", "+e.thenPrunedAndSilent(among(text(e.net.URLs[2:]), e.call("", toBob("10"))), among(text(e.net.URLs), e.call(`name: "b"`, toBob("7"))))+")", "NeedsArchive")
}
