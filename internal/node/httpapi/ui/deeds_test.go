package ui_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

func post(t *testing.T, node string, signed *tx.Signed) string {
	t.Helper()
	answer, err := http.Post(node+"/v1/transactions", "", strings.NewReader(fmt.Sprintf(`{"transaction": "%x"}`, signed.Bytes())))
	must.Pass(t, err)
	defer answer.Body.Close()
	if answer.StatusCode >= http.StatusBadRequest {
		t.Fatalf("the node answers %s", must.Get(io.ReadAll(answer.Body)))
	}
	return signed.ID().String()
}

func TestThePageAndAReceiptSayWhatATransactionDid(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	browser, c, now := openTab(t, chromium, net.URLs[0]), net.Client(), uint64(time.Now().Unix())
	key, merchant, sponsor := devnettest.Wallet(0), devnettest.Wallet(1), devnettest.Wallet(2)
	payer, shop, from := txtest.Payer{Chain: c.ChainID(), Signer: key}, keys.FormatAddress(merchant.Public()), "From"+keys.FormatAddress(key.Public())
	settle := func(signed *tx.Signed) string {
		id := post(t, net.URLs[0], signed)
		must.Get(c.Wait(net.Context, signed.ID(), client.Final))
		return id
	}
	toShop := func(amount uint64) tx.Transfer { return tx.Transfer{To: merchant.Public(), Amount: amount} }

	e := payer.Envelope("room", now)
	e.Space = tx.ControllersSpace
	grant := tx.Grant{Keyholders: tx.OneKey(merchant.Public()), End: now + 24*60*60, Payee: merchant.Public(), Amount: 700}
	hold := payer.One(e, tx.Step{Grant: &grant})
	settle(hold)
	e = payer.Envelope("night", now)
	e.Space, e.Payer.Keyholders, e.Payer.Grant = merchant.Public(), grant.Keyholders, hold.Key()
	capture := settle(txtest.Sign(e, []tx.Step{{Transfers: []tx.Transfer{toShop(320)}}}, merchant)[0])
	e = payer.Envelope("gift", now)
	e.Sponsor = &tx.Authority{Account: sponsor.Public()}
	worded := tx.Transfer{To: merchant.Public(), Amount: 9, Reference: must.Get(tx.TextReference("Invoice 7"))}
	sponsored := settle(txtest.Sign(e, []tx.Step{{Transfers: []tx.Transfer{worded}}}, key, sponsor)[0])
	split := settle(payer.Pay("split", now, toShop(95), tx.Transfer{To: sponsor.Public(), Amount: 5}))
	// A node takes a transaction that only an unanchored cancel keeps out.
	net.Hold()
	e = payer.Envelope("fine", now)
	e.Date = now
	cancels := []*tx.Signed{payer.Cancel("rent", now), payer.One(e, tx.Step{Cancel: true})}
	for _, signed := range cancels {
		post(t, net.URLs[0], signed)
		must.Get(c.Wait(net.Context, signed.ID(), client.Committed))
	}
	lasting, dated := post(t, net.URLs[0], payer.Pay("rent", now, toShop(1))), post(t, net.URLs[0], payer.PayDated("fine", now, now, toShop(1)))
	cancel := cancels[0].ID().String()
	net.Release()
	void := chain.Order{Payer: devnettest.Wallet(3).Public(), ID: "plain", Placed: now}.Void(now)
	void.Sign(c.ChainID(), devnettest.Wallet(3))
	plainCancel := must.Get(c.Settle(net.Context, &void, client.Final)).Receipt.ID.String()

	for name, want := range map[string]struct{ id, page, receipt string }{
		"a cancel":       {cancel, "^(?!.*Paid)FINAL Cancel of an order. It pays nobody.*" + from + "DoesCancel this order", "No payment.*cancel of an order"},
		"a plain cancel": {plainCancel, "^(?!.*Paid)FINAL Cancel of an order", "No payment.*cancel of an order"},
		"a hold":         {hold.ID().String(), "^(?!.*Paid)FINAL Hold. It pays nobody.*a hold of 700.*may pay only " + shop, "No payment.*a hold of 700"},
		"a capture":      {capture, "^FINAL Payment under a grant. Paid.*Pay 320 to " + shop, "Paid and anchored.*payment under a grant.*amount 320"},
		"a split":        {split, "^FINAL 2 payments together. Paid.*Pay 95 to " + shop + ".*Pay 5 to", "Paid and anchored.*amount 95.*amount 5"},
		"a sponsored payment": {
			sponsored, `^FINAL Paid.*Pay 9 to .*"Invoice 7".*Fee\d+Fee's payerThe sponsor ` + keys.FormatAddress(sponsor.Public()),
			"Paid and anchored.*fee paid by " + sponsor.Public().String(),
		},
	} {
		t.Run(name, func(t *testing.T) {
			tab{browser.Page, t}.finds(want.id, want.page)
			said, err := devnettest.Command(t, "wallet", "receipt", want.id, "--wait", "final", "--devnet", net.Dir).Output()
			if flat := strings.Join(strings.Fields(string(said)), " "); !regexp.MustCompile(want.receipt).MatchString(flat) || (err == nil) != strings.HasPrefix(want.receipt, "Paid") {
				t.Errorf("wallet receipt ends with %v, and says: %s", err, flat)
			}
		})
	}
	t.Run("a cancelled order says so", func(t *testing.T) {
		for _, id := range []string{lasting, dated} {
			tab{browser.Page, t}.finds(id, "^DROPPED Did not pay.*The payer cancelled its order.*Pay 1 to")
		}
	})
	t.Run("an account shows what is on hold", func(t *testing.T) {
		page := tab{browser.Page, t}
		page.finds(key.Public().String(), fmt.Sprintf("On hold%d, besides the final balance", 700-320-net.Genesis.Fee))
		page.finds(merchant.Public().String(), "^(?!.*On hold).*Final balance")
	})
	t.Run("a reference that is text is shown as text", func(t *testing.T) {
		page := tab{browser.Page, t}
		page.finds(merchant.Public().String(), `\+9from.{14,16}ref "Invoice 7"`)
		page.click("#found tr:nth-child(3) td:last-child a", ".")
		page.see("#found", `Amount9Reference"Invoice 7"`)
	})
}

func TestAPaymentCountsOnceInEveryFigure(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: 3 * time.Second, Stakes: []chain.Stake{100}})
	page, c, home := openTab(t, chromium, net.URLs[0]), net.Client(), net.Manifest.Nodes[0].Home
	says := func(what string, read func() []byte, words string) {
		t.Helper()
		devnettest.Eventually(t, what+" to say "+words, func() bool { return strings.Contains(string(read()), words) })
	}
	status := func() []byte {
		said, _ := devnettest.Command(t, "status", "--home", home).Output() // the words are checked
		return said
	}
	metrics := func() []byte {
		answer, err := http.Get(net.URLs[0] + "/metrics")
		must.Pass(t, err)
		defer answer.Body.Close()
		return must.Get(io.ReadAll(answer.Body))
	}
	net.Hold()
	payer := txtest.Payer{Chain: c.ChainID(), Signer: devnettest.Wallet(0)}
	var last string
	for _, id := range []string{"one", "two"} {
		signed := payer.Pay(id, uint64(time.Now().Unix()), tx.Transfer{To: devnettest.Wallet(1).Public(), Amount: 5})
		last = post(t, net.URLs[0], signed)
		must.Get(c.Wait(net.Context, signed.ID(), client.Committed))
	}
	page.see("#deadline-facts", "Unanchored payments2$")
	page.lookUp(last)
	page.click("#found a", "of fork 0")
	page.see("#found p", "with 1 payment$")
	says("status", status, "and 2 payments")
	says("the metrics", metrics, "kestrel_unanchored_payments 2\n")
	says("the metrics", metrics, "kestrel_payments_total 2\n")

	net.Register()
	page.see("#carry-note", "rolled back 2 payments")
	says("status", status, "2 payments")
}
