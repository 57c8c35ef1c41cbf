package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

func (n *testNode) to(payee int, amount uint64) tx.Transfer {
	return tx.Transfer{To: n.Wallets[payee].Public(), Amount: amount}
}

// transaction signs a lasting order from the present second.
func (n *testNode) transaction(payer int, id string, transfers ...tx.Transfer) *tx.Signed {
	return n.Payer(payer).Pay(id, n.Now.Seconds(), transfers...)
}

func (n *testNode) postBytes(transaction []byte) answer {
	n.t.Helper()
	return n.do(http.MethodPost, "/v1/transactions", must.Get(json.Marshal(api.Transaction{Bytes: transaction})))
}

func (n *testNode) enter(all ...*tx.Signed) *chain.Batch {
	n.t.Helper()
	var handles []chain.Payment
	for _, t := range all {
		handles = append(handles, t.Handle())
	}
	batch := n.Commit(handles...)
	if entered := len(slices.Collect(batch.Leads())); entered != len(all) {
		n.t.Fatalf("%d of %d transactions entered", entered, len(all))
	}
	return batch
}

func (n *testNode) enterForGood(all ...*tx.Signed) *chain.Batch {
	n.t.Helper()
	batch := n.enter(all...)
	n.Finalize(n.Head().Height)
	return batch
}

func (n *testNode) wantTransaction(t *tx.Signed, status chain.Status, reason chain.Reason) chain.Receipt {
	n.t.Helper()
	r := get[chain.Receipt](n, fmt.Sprint("/v1/transactions/", t.ID()))
	if r.ID != t.ID() || r.Status != status || r.Reason != reason {
		n.t.Fatalf("got %+v, want %s %s", r, status, reason)
	}
	return r
}

func (n *testNode) wantProven(t *tx.Signed, status chain.Status) {
	n.t.Helper()
	p := get[receiptproof.Transaction](n, fmt.Sprintf("/v1/transactions/%s/proof", t.ID()))
	if verdict, err := n.verify(&p.Proof, t.ID(), n.Anchor.Log()); err != nil || verdict.Receipt.Status != status || !bytes.Equal(p.Bytes, t.Bytes()) {
		n.t.Fatalf("the proof shows %+v, %v, want %s", verdict.Receipt, err, status)
	}
}

func (n *testNode) accountPath(wallet int, rest string) string {
	return fmt.Sprintf("/v1/accounts/%s/%s", n.Wallets[wallet].Public(), rest)
}

func TestATransactionGoesFromItsPostToAProvenReceiptThroughAReset(t *testing.T) {
	n := newOrderNode(t, 0)
	paying := n.transaction(0, "rent", n.to(1, 10), n.to(2, 20))
	if r := decode[chain.Receipt](t, n.postBytes(paying.Bytes())); r.ID != paying.ID() || r.Status != chain.StatusPending || n.server.Pool.Stats().Posted != paying.Room() {
		t.Fatalf("got %+v, and the pool has %+v", r, n.server.Pool.Stats())
	}
	if details := get[api.AccountPayment](n, fmt.Sprintf("/v1/payments/%s/details", paying.ID())); details.Payment != paying.Lead() {
		t.Errorf("its details are %+v", details)
	}
	proof := fmt.Sprintf("/v1/transactions/%s/proof", paying.ID())
	wantRefusal(t, n.do(http.MethodGet, proof, nil), http.StatusConflict, api.CodeNoProof, "pending")
	n.enter(n.transaction(3, "other", n.to(4, 1)), paying)
	if r := n.wantTransaction(paying, chain.StatusCommitted, ""); r.Fee != 2 {
		t.Errorf("its fee is %d", r.Fee)
	}
	n.wantProven(paying, chain.StatusCommitted)
	n.Reset()
	n.wantTransaction(paying, chain.StatusReverted, "")
	n.Restart()
	n = serveChain(t, n.Chain, func(cfg *Config) { cfg.Now = n.server.Now })
	n.wantTransaction(paying, chain.StatusReverted, "")
	n.Carry(1)
	n.Finalize(n.Head().Height)
	n.withAndWithoutArchive(func() {
		if r := n.wantTransaction(paying, chain.StatusFinal, ""); r.Fee != 2 || decode[chain.Receipt](t, n.postBytes(paying.Bytes())) != r {
			t.Errorf("its receipt is %+v, and posting it again gives %s", r, n.postBytes(paying.Bytes()).body)
		}
		n.wantProven(paying, chain.StatusFinal)
	})
}

func TestTheDoorSaysWhyItRefusesATransaction(t *testing.T) {
	n := newOrderNode(t, 0)
	now, good := n.Now.Seconds(), n.transaction(0, "good", n.to(1, 1))
	forged := slices.Clone(good.Bytes())
	forged[len(forged)-1] ^= 1
	stolen := n.Payer(1).Envelope("good", now)
	stolen.Payer = tx.Authority{Account: good.Payer(), Keyholders: tx.OneKey(n.Wallets[1].Public())}
	for cause, c := range map[string]struct {
		bytes []byte
		code  api.Code
	}{
		"keyholder's over":  {forged, api.CodeBadSignature},
		"malformed":         {good.Bytes()[:100], api.CodeMalformedPayment},
		"for the chain":     {txtest.Payer{Signer: n.Wallets[0]}.Pay("x", now, n.to(1, 1)).Bytes(), api.CodeMalformedPayment},
		`"refusal":"funds"`: {n.transaction(0, "x", n.to(1, historytest.Balance)).Bytes(), api.CodeRefused},
		"controller":        {n.Payer(1).One(stolen, tx.Step{Cancel: true}).Bytes(), api.CodeRefused},
		"small order":       {n.transaction(0, "x", n.to(1, 1), tx.Transfer{Amount: 1}).Bytes(), api.CodeBadPayee},
		"may enter from":    {n.Payer(0).Pay("x", now+60, n.to(1, 1)).Bytes(), api.CodeDatedAhead},
	} {
		got := n.postBytes(c.bytes)
		if wantRefusal(t, got, api.StatusOf[c.code], c.code, ""); !strings.Contains(string(got.body), cause) {
			t.Errorf("%s lacks %q", got.body, cause)
		}
	}
	for body, cause := range map[string]string{
		`{}`: "missing", `{"transaction":"00","memo":1}`: "memo", `"00"`: "JSON object",
		`{"transaction":"0g"}`: "two hex digits", `{"transaction":"0x01"}`: "no 0x", `{"transaction":"012"}`: "two hex digits", `{"transaction":1}`: "a string",
	} {
		wantRefusal(t, n.do(http.MethodPost, "/v1/transactions", []byte(body)), http.StatusBadRequest, api.CodeMalformedPayment, cause)
	}
	if waiting := n.server.Pool.Stats().Waiting; waiting != 0 {
		t.Errorf("%d refused transactions wait", waiting)
	}
	n.Store.AllowTransactions(false)
	wantRefusal(t, n.postBytes(good.Bytes()), http.StatusUnprocessableEntity, api.CodeNotSwitchedOn, "protocol 8")
}

func TestABinaryPostOfTransactions(t *testing.T) {
	n := newOrderNode(t, 0)
	done := n.transaction(0, "done", n.to(1, 1))
	n.enterForGood(done)
	var body []byte
	for _, one := range [][]byte{n.transaction(0, "new", n.to(1, 1)).Bytes(), done.Bytes(), {1}, n.transaction(2, "much", n.to(1, 1<<40)).Bytes()} {
		body = api.AppendTransaction(body, one)
	}
	outcomes := must.Get(new(decode[api.BulkAnswer](t, n.do(http.MethodPost, "/v1/transactions", body, "Content-Type", api.TransactionsType))).Outcomes(4))
	if outcomes[0].Status != chain.StatusPending || outcomes[1].Status != chain.StatusFinal || outcomes[2].Error.Code != api.CodeMalformedPayment || outcomes[3].Error.Refusal != tx.RefusedFunds {
		t.Errorf("got %+v", outcomes)
	}
	wantRefusal(t, n.do(http.MethodPost, "/v1/transactions", body[:len(body)-1], "Content-Type", api.TransactionsType), http.StatusBadRequest, api.CodeMalformedPayment, "transaction 3")
}

func TestATransactionIsDroppedOnlyIfItNeverEntered(t *testing.T) {
	n := newOrderNode(t, 0)
	winner, loser, late := n.transaction(0, "rent", n.to(1, 1)), n.transaction(0, "rent", n.to(1, 2)), n.transaction(0, "late", n.to(1, 3))
	for _, each := range []*tx.Signed{loser, late} {
		decode[chain.Receipt](t, n.postBytes(each.Bytes()))
	}
	n.enter(winner)
	n.wantTransaction(loser, chain.StatusPending, "")
	n.Finalize(n.Head().Height)
	n.wantTransaction(loser, chain.StatusDropped, chain.ReasonReplaced)
	wantRefusal(t, n.do(http.MethodGet, fmt.Sprintf("/v1/transactions/%s/proof", loser.ID()), nil), http.StatusConflict, api.CodeDropped, "its order")
	n.tick(chain.OrderLife + time.Second)
	n.settle()
	n.wantTransaction(late, chain.StatusDropped, chain.ReasonExpired)

	// With its batch pruned, nothing tells the winner from the loser, though both have expired.
	n.Prune(n.Final)
	for _, each := range []*tx.Signed{winner, loser} {
		if got := n.postBytes(each.Bytes()); got.status != http.StatusConflict && got.status != http.StatusGone {
			t.Errorf("got %d %s", got.status, got.body)
		}
	}
	n.wantTransaction(late, chain.StatusDropped, chain.ReasonExpired)
}

func TestAnArchiveTellsATransactionFromItsRival(t *testing.T) {
	n := newOrderNode(t, 0)
	winner, loser := n.transaction(0, "rent", n.to(1, 1)), n.transaction(0, "rent", n.to(1, 2))
	n.enterForGood(winner)
	n.keepArchive()
	n.Prune(n.Final)
	if won, lost := decode[chain.Receipt](t, n.postBytes(winner.Bytes())), decode[chain.Receipt](t, n.postBytes(loser.Bytes())); won.Status != chain.StatusFinal || lost.Status != chain.StatusDropped {
		t.Errorf("got %+v and %+v", won, lost)
	}
}

// A later order has taken the money of one that was revoked, and the replay has ended without it.
func TestATransactionThatTheReplayHasLeftOutSaysSo(t *testing.T) {
	n := newOrderNode(t, 0)
	first := n.transaction(0, "shop", n.to(9, historytest.Balance/2))
	n.enter(first)
	n.Reset()
	n.enterForGood(n.transaction(0, "rent", n.to(8, historytest.Balance/2)))
	n.wantTransaction(first, chain.StatusReverted, "")

	n.server.Pool.NoteReviewed(true)
	n.wantTransaction(first, chain.StatusReverted, chain.ReasonGivenUp)
	wantRefusal(t, n.postBytes(first.Bytes()), http.StatusUnprocessableEntity, api.CodeRefused, "")
	n.enter(n.transaction(1, "loan", n.to(0, 100)))
	if r := decode[chain.Receipt](t, n.postBytes(first.Bytes())); r.Status != chain.StatusReverted {
		t.Errorf("once it is covered, a post gets %+v", r)
	}
	n.wantTransaction(first, chain.StatusReverted, "")
}

func TestARevokedTransferFollowsItsTransaction(t *testing.T) {
	n := newOrderNode(t, 0)
	moved, same, cancelled := n.transaction(0, "moved", n.to(9, 1)), n.transaction(1, "same", n.to(9, 2)), n.transaction(2, "cancelled", n.to(9, 3))
	ids := n.enter(moved, same, cancelled).IDs(n.ChainID)
	n.Reset()
	want := func(entry int, of *tx.Signed, status chain.Status) {
		t.Helper()
		got := get[map[string]any](n, fmt.Sprint("/v1/payments/", ids[entry]))
		if got["status"] != string(status) || got["transaction"] != of.ID().String() {
			t.Errorf("entry %d is %v, want %s", entry, got, status)
		}
	}
	if page := get[api.AccountHistory](n, n.accountPath(9, "payments")); len(page.Reverted) != 3 || len(page.Payments) != 0 {
		t.Errorf("the payee sees %+v", page)
	}
	if page := get[api.Postings](n, n.accountPath(0, "postings")); len(page.Reverted) != 1 || len(page.Postings) != 0 {
		t.Errorf("the payer sees %+v", page)
	}
	// The payer's count is in a transfer's ID, so another transfer ahead of it gives it a new one.
	n.enter(n.transaction(0, "ahead", n.to(8, 1)), moved, same, n.Payer(2).Cancel("cancelled", n.Now.Seconds()))
	want(2, moved, chain.StatusReverted)
	want(5, same, chain.StatusCommitted)
	want(8, cancelled, chain.StatusReverted)
	n.Finalize(n.Head().Height)
	want(2, moved, chain.StatusDropped)
	want(5, same, chain.StatusFinal)
	want(8, cancelled, chain.StatusDropped)
	n.wantTransaction(moved, chain.StatusFinal, "")
	n.wantTransaction(cancelled, chain.StatusDropped, chain.ReasonReplaced)
	if page := get[api.AccountHistory](n, n.accountPath(9, "payments?status=final")); len(page.Payments) != 2 {
		t.Errorf("the payee is credited %+v", page.Payments)
	}
}

// payroll has two steps, whose rows go to wallets 1 to 3.
func (n *testNode) payroll(name string) []*tx.Signed {
	var rows []tx.Transfer
	for i := range tx.MaxOperations + 1 {
		rows = append(rows, tx.Transfer{To: n.Wallets[1+i%3].Public(), Amount: 2, Reference: tx.Reference{0: 1, 30: byte(i >> 8), 31: byte(i)}})
	}
	return n.Payer(0).Payroll(name, n.Now.Seconds(), rows)
}

func TestAStreamAndAWatchlistTellEachTransferOnce(t *testing.T) {
	n := newOrderNode(t, 0)
	list, next := n.watch("", 9), n.events("?account="+n.Wallets[9].Public().String(), "")
	split := n.transaction(0, "split", n.to(9, 1), n.to(8, 2), n.to(9, 1))
	revoked := n.enter(split).IDs(n.ChainID)
	n.Reset()
	paid := n.enterForGood(n.transaction(0, "ahead", n.to(8, 1)), split).IDs(n.ChainID)[3:]
	n.Reset()

	told := map[chain.Hash][]chain.Status{}
	for resets := 0; resets < 2; {
		switch e := next(); e.name {
		case "":
			t.Fatal("the stream has ended")
		case "reset":
			resets++
		case "payment":
			var r chain.Receipt
			must.Pass(t, json.Unmarshal([]byte(e.data), &r))
			told[r.ID] = append(told[r.ID], r.Status)
		}
	}
	lost, final := []chain.Status{chain.StatusCommitted, chain.StatusReverted, chain.StatusDropped}, []chain.Status{chain.StatusCommitted, chain.StatusFinal}
	if want := (map[chain.Hash][]chain.Status{revoked[2]: lost, revoked[4]: lost, paid[2]: final, paid[4]: final}); !maps.EqualFunc(told, want, slices.Equal) {
		t.Errorf("the stream told %v", told)
	}
	rows := get[api.AccountHistory](n, fmt.Sprintf("/v1/watchlists/%s/payments?timeout=0", list.ID)).Payments
	if len(rows) != 2 || rows[0].Receipt.ID != paid[2] || rows[1].Receipt.ID != paid[4] {
		t.Errorf("the watchlist has %+v", rows)
	}
}

func TestPaymentsAndPostingsExplainEveryBalance(t *testing.T) {
	n := newOrderNode(t, 0)
	whole, half := n.payroll("whole"), n.payroll("half")
	sponsored := n.Payer(1).Envelope("sponsored", n.Now.Seconds())
	sponsored.Sponsor = &tx.Authority{Account: n.Wallets[4].Public()}
	paidFor := txtest.Sign(sponsored, []tx.Step{{Transfers: []tx.Transfer{n.to(0, 7)}}}, n.Wallets[1], n.Wallets[4])[0]
	n.enter(whole[1], half[1], paidFor)
	n.Commit(n.Pay(2, 0, 5, 0))
	n.enterForGood(whole[0], n.Payer(0).Cancel("half", n.Now.Seconds()), n.payroll("open")[1])
	n.withAndWithoutArchive(func() {
		if r := n.wantTransaction(paidFor, chain.StatusFinal, ""); r.Fee != 2 {
			t.Errorf("the sponsor paid %d", r.Fee)
		}
		for wallet := range 5 {
			address, balance := n.Wallets[wallet].Public(), uint64(historytest.Balance)
			for page := (api.AccountHistory{More: true}); page.More; {
				page = get[api.AccountHistory](n, n.accountPath(wallet, "payments?version=3&limit=400&cursor="+page.Next))
				for _, row := range page.Payments {
					if row.Payment.From == address {
						balance -= row.Payment.Amount + row.Receipt.Fee
					} else {
						balance += row.Payment.Amount
					}
				}
			}
			for page := (api.Postings{More: true}); page.More; {
				page = get[api.Postings](n, n.accountPath(wallet, "postings?limit=2&order=newest&cursor="+page.Next))
				for _, row := range page.Postings {
					balance += row.Posting.Freed - row.Posting.Held - row.Posting.Fee
				}
			}
			if account, _, _ := n.Store.Final(address); account.Balance != balance {
				t.Errorf("wallet %d has %d, and its lists give %d", wallet, account.Balance, balance)
			}
		}
	})
}

// The last release's payees credit a row that has paid if its kind Credits, and prove it as any other.
func TestEveryTransferIsListedOnceAsAPaymentThatHasPaid(t *testing.T) {
	n := newOrderNode(t, 0)
	long := n.to(1, 5)
	long.Reference = tx.Reference{0: 9, 31: 9}
	short := n.to(1, 6)
	short.Reference = tx.ShortReference(42)
	paying := n.transaction(0, "two", long, short, short)
	batch := n.enterForGood(paying)
	list := decode[api.Watchlist](t, n.do(http.MethodPost, "/v1/watchlists", fmt.Appendf(nil, `{"addresses":["%s"]}`, long.To)))
	for _, path := range []string{n.accountPath(1, "payments?version=2&order=newest"), n.accountPath(1, "payments"), "/v1/watchlists/" + list.ID + "/payments?cursor=start"} {
		rows, seen := get[api.AccountHistory](n, path).Payments, map[chain.Hash]uint64{}
		for _, row := range rows {
			seen[row.Receipt.ID] = row.Payment.Reference
			p := get[*receiptproof.Proof](n, n.path(row.Payment)+"/proof")
			if verdict, err := n.verify(p, row.Receipt.ID, nil); err != nil || verdict.Receipt.Status != chain.StatusFinal || !row.Payment.Kind().Credits() {
				t.Errorf("%s has %+v, whose proof shows %+v, %v", path, row, verdict, err)
			}
		}
		if ids := batch.IDs(n.ChainID); len(rows) != 3 || len(seen) != 3 || seen[ids[2]] != 0 || seen[ids[4]] != 42 {
			t.Errorf("%s has %+v", path, rows)
		}
	}
	for reference, count := range map[string]int{"0": 0, "42": 2, chain.Hash(long.Reference).String(): 1} {
		if rows := get[api.AccountHistory](n, n.accountPath(0, "payments?reference="+reference)).Payments; len(rows) != count {
			t.Errorf("the reference %s finds %+v", reference, rows)
		}
	}
	var kinds []any
	rows := get[struct{ Payments []map[string]any }](n, fmt.Sprint("/v1/batches/", batch.Header.ID())).Payments
	for _, row := range rows {
		kinds = append(kinds, row["kind"])
	}
	if fmt.Sprint(kinds) != "[transaction posting transfer transfer transfer]" || rows[2]["whole_reference"] != chain.Hash(long.Reference).String() || rows[2]["transaction"] != paying.ID().String() {
		t.Errorf("the batch has %v", rows)
	}
}

func TestAStatementThatKnowsNoPostingsIsRefused(t *testing.T) {
	n := newOrderNode(t, 0)
	fees := fmt.Sprintf("/v1/accounts/%s/payments?version=2&order=newest", n.Genesis.FeeAccount)
	n.settle(n.Pay(5, 0, 1, 0))
	get[api.AccountHistory](n, fees)
	n.tick(time.Second)
	n.enter(n.Payer(0).Cancel("nothing", n.Now.Seconds()))
	n.tick(time.Second)
	n.settle(n.Pay(5, 0, 1, 1), n.Pay(5, 0, 1, 2))
	n.withAndWithoutArchive(func() {
		newest := get[api.AccountHistory](n, n.accountPath(0, "payments?version=2&order=newest&limit=2"))
		for _, path := range []string{fees, n.accountPath(0, "payments?order=newest"), n.accountPath(0, "payments?version=2&order=newest&cursor="+newest.Next)} {
			wantRefusal(t, n.do(http.MethodGet, path, nil), http.StatusUnprocessableEntity, api.CodeVersionNeeded, "version=3")
		}
		for _, query := range []string{"version=3&order=newest", "version=2&order=newest&sent=true", "version=2"} {
			get[api.AccountHistory](n, n.accountPath(0, "payments?"+query))
		}
		get[api.AccountHistory](n, n.accountPath(5, "payments?version=2&order=newest"))
	})
}

func TestAnOrderThatATransactionDecidedIsNotCalledOpen(t *testing.T) {
	n := newOrderNode(t, 0)
	dated, undated := n.Order(0, "", "rent"), n.Order(0, "", "rent")
	undated.Placed = 0
	rivals := []chain.Payment{n.PayOrder(dated, 1), n.PayOrder(undated, 1)}
	decode[[]api.Outcome](t, n.post(rivals))
	paying := n.Payer(0).PayDated("rent", dated.Placed, dated.Placed, n.to(1, 1))
	n.enter(paying)
	n.wantOrder(dated, chain.OrderPaid, false)
	n.Finalize(n.Head().Height)
	for i, reason := range []chain.Reason{chain.ReasonAlreadyPaid, chain.ReasonReplaced} {
		if r := get[chain.Receipt](n, n.path(rivals[i])); r.Status != chain.StatusDropped || r.Reason != reason {
			t.Errorf("plain rival %d has %+v", i, r)
		}
	}
	n.withAndWithoutArchive(func() {
		if r := n.wantOrder(dated, chain.OrderPaid, true); r.Receipt.ID != paying.ID() || r.Table == nil {
			t.Errorf("the dated order has %+v", r)
		}
		n.wantOrder(undated, chain.OrderPaid, true)
	})
}

func TestAPlainOrderOfAKeyThatPaysOnlyByTransactionsIsRefusedUnlessItHasPaid(t *testing.T) {
	n := newOrderNode(t, 0)
	known, unknown := n.PayOrder(n.Order(0, "", "known"), 1), n.PayOrder(n.Order(0, "", "unknown"), 1)
	decode[[]api.Outcome](t, n.post([]chain.Payment{known}))
	paid := n.Order(0, "", "paid")
	n.enter(n.Payer(0).PayMade("paid", paid.Placed, n.to(1, 1)), n.transaction(0, "lasting", n.to(1, 1)))
	n.Finalize(n.Head().Height)
	for _, p := range []chain.Payment{known, unknown} {
		wantRefusal(t, n.postOrder(p, "?wait=final"), api.StatusOf[api.CodeKeyConverted], api.CodeKeyConverted, "only by transactions")
	}
	wantRefusal(t, n.do(http.MethodGet, n.path(known)+"/proof", nil), http.StatusConflict, api.CodeNoProof, "only by transactions")
	if r := decode[receiptproof.OrderReport](t, n.postOrder(n.PayOrder(paid, 1), "")); r.Outcome != chain.OrderPaid {
		t.Errorf("the order that has paid is %s", r.Outcome)
	}
}

func TestRecordsAndGrantsAreProven(t *testing.T) {
	n := newOrderNode(t, 0)
	steps, paid := n.payroll("june"), n.transaction(0, "rent", n.to(1, 1))
	grant := tx.Grant{Keyholders: tx.OneKey(n.Wallets[7].Public()), End: tx.Never, Amount: 50}
	granting := n.Payer(0).One(n.Payer(0).Envelope("shop", n.Now.Seconds()), tx.Step{Grant: &grant})
	n.enterForGood(steps[1], paid, granting)
	text := func(key chain.OrderKey) string { return fmt.Sprint(key.Series, "-", key.Number) }
	proven := func(path string) (receiptproof.Records, *tx.View) {
		r := get[receiptproof.Records](n, n.accountPath(0, path))
		view, _, err := receiptproof.NewChecker(n.Genesis, keys.Verifier{}).VerifyRecords(&r, n.Wallets[0].Public())
		must.Pass(t, err)
		return r, view
	}
	r, view := proven(fmt.Sprintf("records?orders=%s,%s,1-1&grants=%s,1-1", text(steps[0].Key()), text(paid.Key()), text(granting.Key())))
	if got := fmt.Sprint(r.Orders[0].State, r.Orders[0].Steps, r.Orders[1].State, r.Orders[2].State); got != "open[1]paidunknown" || len(r.Grants) != 1 || r.Since != n.Now.Seconds() {
		t.Errorf("the listing is %+v", r.Records)
	}
	if order, err := view.Order(paid.Key()); err != nil || order.State != tx.Done || order.Terms != paid.Envelope().Terms() {
		t.Errorf("the proof shows %+v, %v", order, err)
	}
	r, view = proven("grants")
	if reserved, err := view.Reserved(); err != nil || reserved != 50+2*tx.MaxOperations || len(r.Grants) != 1 || r.Grants[0].Amount != 50 {
		t.Errorf("%d is reserved, %v, and the listing is %+v", reserved, err, r.Records)
	}
	wantRefusal(t, n.do(http.MethodGet, n.accountPath(0, "records?orders=0-0"), nil), http.StatusBadRequest, api.CodeBadRequest, "number 0")
	wantRefusal(t, n.do(http.MethodGet, n.accountPath(0, "records?orders="+strings.Repeat("1-1,", api.MaxRecordKeys)+"1-1"), nil), http.StatusRequestEntityTooLarge, api.CodeTooLarge, "100")
}
