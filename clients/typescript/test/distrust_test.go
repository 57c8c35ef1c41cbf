package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/tx"
)

func TestAMerchantBelievesNothingThatOnlyItsCustomerWrote(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{1}})
	c, customer, shop := net.Client(), devnettest.Wallet(0), devnettest.Wallet(1).Public()
	hold := tx.Grant{Keyholders: tx.OneKey(shop), Payee: shop, Amount: 500, End: uint64(time.Now().Add(time.Hour).Unix())}
	must.Get(c.Wallet(customer).Amend(net.Context, client.Change{Name: "room", Grant: &hold}))
	imported := tx.Envelope{Payer: tx.Authority{Account: customer.Public()}, Space: shop, ID: tx.HashID("imported")}
	must.Get(c.Wallet(customer).Do(net.Context, "trick", tx.Step{Imports: []tx.Import{{Key: imported.Key(), Terms: tx.TermsOf(tx.Transfer{To: shop, Amount: 7})}}}))
	must.Get(c.WalletAt(client.Access{Account: customer.Public(), Payee: shop}, client.Held(customer)).
		Pay(net.Context, client.Order{Key: "strayed", To: devnettest.Wallet(2).Public(), Amount: 1}, client.Final))

	w := newWorker(t, net, 1)
	w.setup += fmt.Sprintf(`const bill = (key, amount = 7n) => ({key, to: %q, amount}), state = (o) => o.state;
		const desk = new kestrel.Wallet(client, {account: %q, grant: "room", payee: %[1]q, keys: [kestrel.signerOf(%[3]q)]});`, addressOf(1), addressOf(0), seedOf(1))
	w.want(`desk.pay(bill("imported"))`, "KeyReused")
	for _, call := range []string{"outcome", "cancel"} {
		w.want(`desk.`+call+`(bill("strayed"))`, "KeyReused")
		w.want(`desk.`+call+`({key: "strayed"})`, "NeedsTerms")
	}
	w.want(`desk.cancel(bill("too much", 501n)).then(state)`, "cancelled")
	w.want(`desk.capture(bill("true")).then(() => desk.outcome(bill("true"))).then(state)`, "paid")
	w.want(`desk.outcome(bill("true", 8n))`, "KeyReused")

	// An order from before the chain's present second is approved blind only if the ledger will look back to its date.
	w.setup += fmt.Sprintf(`const key = kestrel.signerOf(%q), proposed = (name, ago) => new kestrel.Wallet(client, {account: key.address})
		.pay({...bill(name), placed: new Date(Date.now() - ago)}).catch((error) => error.proposal);`, seedOf(3))
	w.want(`proposed("fresh", 300_000).then((p) => p.approve(key).then(() => p.envelope.since === p.envelope.date))`, "true")
	w.want(`proposed("old", 3_600_000).then((p) => p.approve(key)).catch((e) => e.message.includes("would pay again"))`, "true")
	w.want(`proposed("old", 3_600_000).then(async (p) => {
		const copy = await kestrel.Proposal.read(JSON.stringify(p));
		await client.checkProposal(p).then(() => p.approve(key)).then(() => client.sendProposal(p));
		return client.checkProposal(copy).catch((e) => e.message.includes("it is paid"));
	})`, "true")
}

// With an archive, rows that only it keeps would be checked against every batch since.
func TestAShopReadsNothingFromBeforeItsRequest(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{1, 1}})
	buyer, shop := net.Client().Wallet(devnettest.Wallet(0)), devnettest.Wallet(1).Public()
	old := must.Get(buyer.Pay(net.Context, client.Order{Key: "old", To: shop, Amount: 1}, client.Final))
	since := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(since.Add(time.Second))) // a batch may be dated a little early
	request := client.Request{Chain: net.Genesis.ChainID(), To: shop, Amount: 7, ID: "basket", Made: since.Add(10 * time.Minute)}
	must.Get(buyer.Pay(net.Context, client.Order{Key: "other", To: shop, Amount: 2}, client.Final))
	paid := must.Get(buyer.PayRequest(net.Context, &request, client.Final))
	newWorker(t, net, 1).want(fmt.Sprintf(`{
		const [unpatched, said] = [fetch, []];
		globalThis.fetch = (...call) => unpatched(...call).then(async (answer) => (/\/payments\?/.test(answer.url) && said.push(await answer.clone().text()), answer));
		const { id } = await client.awaitRequest(kestrel.parseRequest(%q));
		return [id, said.length > 0, said.join().includes(%q)];
	}`, must.Get(request.Link()), old.Receipt.ID), paid.Receipt.ID.String()+",true,false")
}

func TestAWaitForADroppedTransactionEnds(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{1}})
	c, order := net.Client(), client.Order{Key: "late", To: devnettest.Wallet(1).Public(), Amount: 1}
	wallet := c.Wallet(devnettest.Wallet(0))
	beaten, _, err := wallet.Sign(net.Context, order)
	must.Pass(t, err)
	net.Hold()
	must.Get(wallet.Pay(net.Context, client.Order{Key: order.Key, To: order.To, Amount: 2}, client.Committed))
	answer, err := http.Post(net.URLs[0]+"/v1/transactions", "application/json", strings.NewReader(text(api.Transaction{Bytes: beaten.Bytes()})))
	must.Pass(t, err)
	must.Pass(t, answer.Body.Close())
	net.Release()
	ctx, cancel := context.WithTimeout(net.Context, time.Minute)
	defer cancel()
	_, err = c.Wait(ctx, beaten.ID(), client.Final)
	_, again := c.Receipt(ctx, beaten.ID())
	for _, err := range []error{err, again} {
		if refusal, refused := errors.AsType[*client.Refusal](err); !refused || refusal.Code != api.CodeDropped || ctx.Err() != nil {
			t.Errorf("Go says %v", err)
		}
	}
	newWorker(t, net, 0).want(fmt.Sprintf(`client.wait(%q, "final")`, beaten.ID()), "Refusal: dropped")
}
