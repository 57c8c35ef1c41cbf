package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

// newOrderNode goes by its chain's clock, and its ledger remembers so many orders.
func newOrderNode(t testing.TB, table int) *testNode {
	c := historytest.New(40, chain.TimeOf(time.Now()), func(g *chain.Genesis) { g.OrderTable = table })
	return serveChain(t, c, func(cfg *Config) { cfg.Now = func() chain.Time { return c.Now } })
}

func (n *testNode) tick(d time.Duration) { n.Now = n.Now.Add(d) }

func (n *testNode) settle(payments ...chain.Payment) {
	n.t.Helper()
	if batch := n.Commit(payments...); batch.Len() != len(payments) {
		n.t.Fatalf("%d of %d payments entered", batch.Len(), len(payments))
	}
	n.Finalize(n.Head().Height)
}

// withAndWithoutArchive asks recent history, and then an archive that has taken its place.
func (n *testNode) withAndWithoutArchive(ask func()) {
	ask()
	n.keepArchive()
	n.Prune(n.Final)
	ask()
}

func orderPath(o chain.Order) string {
	return fmt.Sprintf("/v1/accounts/%s/orders/%d-%d?since=%d", o.Payer, o.Key().Series, o.Key().Number, o.Placed)
}

func (n *testNode) postOrder(p chain.Payment, query string) answer {
	n.t.Helper()
	return n.do(http.MethodPost, "/v1/orders"+query, must.Get(json.Marshal(p)))
}

// wantOutcome checks a report's word, and that its evidence bears that out. It returns the table's view, if there is one.
func (n *testNode) wantOutcome(o chain.Order, r receiptproof.OrderReport, want chain.Outcome, final bool) *chain.OrderView {
	n.t.Helper()
	if r.Outcome != want || r.Final != final {
		n.t.Fatalf("the order is %s and final=%t, want %s and %t", r.Outcome, r.Final, want, final)
	}
	if r.Proof != nil {
		verdict, err := n.verify(r.Proof, r.Receipt.ID, n.Anchor.Log())
		if err != nil || verdict.Receipt.Status != r.Receipt.Status || verdict.Receipt.Status.Settled() != final {
			n.t.Fatalf("the proof shows %+v, %v, and the receipt is %+v", verdict.Receipt, err, r.Receipt)
		}
	}
	if r.Table == nil {
		if own := r.Proof != nil && r.Proof.Payment.OrderKey() == o.Key() && r.Proof.Payment.Since() == o.Placed; (final || r.Lapsed) && !own {
			n.t.Fatalf("nothing proves %+v", r)
		}
		return nil
	}
	view, _, err := receiptproof.NewChecker(n.Genesis, keys.Verifier{}).VerifyOrders(r.Table, o.Payer)
	must.Pass(n.t, err)
	if record, err := view.Find(o.Key(), o.Placed); err != nil || record.Outcome != want {
		n.t.Fatalf("the table shows %+v, %v, want %s", record, err, want)
	}
	return view
}

func (n *testNode) wantOrder(o chain.Order, want chain.Outcome, final bool) receiptproof.OrderReport {
	n.t.Helper()
	r := get[receiptproof.OrderReport](n, orderPath(o))
	n.wantOutcome(o, r, want, final)
	return r
}

// An orderCase is an order, a payment for it that has been posted, and what the chain made of the two.
type orderCase struct {
	order   chain.Order
	payment chain.Payment
	outcome chain.Outcome
	reason  chain.Reason
}

// everyOutcome commits one block in which each order meets another end.
func (n *testNode) everyOutcome() (cases []orderCase) {
	n.settle(n.Pay(2, 1, 5, 0))
	n.tick(time.Second)
	var entering []chain.Payment
	add := func(o chain.Order, amount uint64, outcome chain.Outcome, reason chain.Reason, decide ...chain.Payment) {
		p := n.PayOrder(o, amount)
		if n.post(p); len(decide) == 0 {
			decide = append(decide, p)
		}
		cases, entering = append(cases, orderCase{o, p, outcome, reason}), append(entering, decide...)
	}
	now, to := n.Now.Seconds(), n.Wallets[1].Public()
	add(n.Order(0, "", "paid"), 5, chain.OrderPaid, "")
	add(n.Order(0, "", "failed"), 2*historytest.Balance, chain.OrderFailed, chain.ReasonInsufficientFunds)
	o := n.Order(0, "", "other terms")
	add(o, 5, chain.OrderPaid, chain.ReasonAlreadyPaid, n.PayOrder(o, 6))
	o = n.Order(0, "", "signed again")
	add(o, 5, chain.OrderPaid, chain.ReasonAlreadyPaid, n.Signed(o.Pay(to, 5, 42, now+1)))
	o = n.Order(0, "", "another failed")
	add(o, 5, chain.OrderFailed, chain.ReasonReplaced, n.PayOrder(o, 2*historytest.Balance))
	o = n.Order(0, "", "voided")
	add(o, 5, chain.OrderVoided, chain.ReasonCancelled, n.Signed(o.Void(now)))
	add(n.Order(0, "payroll", "before the stop"), 5, chain.OrderPaid, "")
	o = n.Order(0, "payroll", "stopped")
	add(o, 5, chain.OrderStopped, chain.ReasonStopped, n.Signed(o.Stop(now)))
	o = n.Order(2, "", "barred")
	add(o, 5, chain.OrderBarred, chain.ReasonConverted, n.Signed(chain.Conversion(o.Payer, 1, now)))
	for _, c := range cases {
		n.wantOrder(c.order, chain.OrderOpen, false)
	}
	n.tick(time.Second)
	if n.Commit(entering...).Len() != len(entering) {
		n.t.Fatal("some did not enter")
	}
	return cases
}

func (c orderCase) status() chain.Status {
	if c.reason == "" {
		return chain.StatusFinal
	}
	return chain.StatusDropped
}

func TestEveryOutcomeOfAnOrderIsToldAndProved(t *testing.T) {
	n := newOrderNode(t, 0)
	cases := n.everyOutcome()
	for _, c := range cases {
		n.wantOrder(c.order, c.outcome, false)
		if got := decode[receiptproof.OrderReport](t, n.postOrder(cases[0].payment, "")); got.Posted.Status != chain.StatusCommitted {
			t.Errorf("posting again gave %+v", got.Posted)
		}
	}
	n.Reset()
	for _, c := range cases {
		n.wantOrder(c.order, chain.OrderOpen, false)
	}
	n.Carry(1)
	n.Finalize(n.Head().Height)
	for _, c := range cases {
		r := decode[receiptproof.OrderReport](t, n.postOrder(c.payment, "?wait=final"))
		if n.wantOutcome(c.order, r, c.outcome, true); r.Posted.Status != c.status() || r.Posted.Reason != c.reason {
			t.Errorf("%s: the posted payment is %+v", c.order.ID, r.Posted)
		}
		n.wantProof(c.payment, c.status(), c.reason)
	}
	if n.History.Pending() != 0 {
		t.Errorf("%d payments are still pending", n.History.Pending())
	}
}

// The ledger refuses a payment that has paid just as it refuses one that lost.
func TestANodeThatHasPrunedNeverCallsAPaidOrderDropped(t *testing.T) {
	for _, archived := range []bool{false, true} {
		n := newOrderNode(t, 0)
		cases := n.everyOutcome()
		n.tick(time.Second)
		n.settle()
		if archived {
			n.keepArchive()
		}
		n.Prune(n.Final)
		for _, wait := range []time.Duration{0, time.Hour} {
			n.tick(wait)
			n.settle()
			for _, c := range cases {
				r := decode[receiptproof.OrderReport](t, n.postOrder(c.payment, ""))
				if n.wantOutcome(c.order, r, c.outcome, true); archived != (r.Proof != nil) {
					t.Errorf("%s: archived=%t, and the proof is %v", c.order.ID, archived, r.Proof)
				}
				// The table has no terms, so it can't tell two payments with one since apart.
				told := archived || slices.Contains([]string{"signed again", "voided", "stopped", "barred"}, c.order.ID)
				if !told {
					wantRefusal(t, n.post(c.payment), http.StatusConflict, api.CodeOrderClosed, "may have entered")
					continue
				}
				if got := decode[chain.Receipt](t, n.post(c.payment)); got.Status != c.status() || got.Reason != c.reason {
					t.Errorf("%s: got %+v", c.order.ID, got)
				}
				n.wantProof(c.payment, c.status(), c.reason)
			}
		}
	}
}

func TestAResumedStreamTellsOfADropOnlyAfterThePaymentsLastBlock(t *testing.T) {
	n := newOrderNode(t, 8)
	o := n.Order(0, "", "late")
	p, query := n.PayOrder(o, 5), "?account="+o.Payer.String()
	feed := n.events(query, "")
	n.settle()
	first := feed().id
	for range 2 {
		n.Commit(p)
		n.Reset()
		n.settle()
	}
	for i := 0; n.Store.FinalFloor() < o.Placed; i++ {
		n.tick(time.Second)
		n.settle(n.PayOrder(n.Order(3, "", fmt.Sprint(i)), 1))
	}
	var told []chain.Status
	for feed = n.events(query, first); !slices.Contains(told, chain.StatusDropped); {
		var receipt chain.Receipt
		if e := feed(); e.name == "" {
			t.Fatal("the stream never told of the drop")
		} else if e.name == api.EventPayment {
			must.Pass(t, json.Unmarshal([]byte(e.data), &receipt))
			told = append(told, receipt.Status)
		}
	}
	if got := fmt.Sprint(told); got != "[committed reverted committed reverted dropped]" {
		t.Errorf("it told of %s", got)
	}
}

func TestAnOwedOrderThatTheFloorPassesIsDroppedAndSignedAgain(t *testing.T) {
	n := newOrderNode(t, 8)
	o := n.Order(0, "", "late")
	p := n.PayOrder(o, 5)
	feed := n.events("?account="+o.Payer.String(), "")
	n.Commit(p)
	n.Reset()
	for i := 0; n.Store.FinalFloor() < o.Placed; i++ {
		n.wantStatus(p, chain.StatusReverted)
		n.tick(time.Second)
		n.settle(n.PayOrder(n.Order(3, "", fmt.Sprint(i)), 1))
	}
	n.wantProof(p, chain.StatusDropped, chain.ReasonTooOld)
	for e := feed(); !strings.Contains(e.data, "too_old"); e = feed() {
		if e.name == "" {
			t.Fatal("the stream never told of the drop")
		}
	}
	if got := get[api.Status](n, "/v1/status").OrderFloor; got != n.Store.HeadFloor() {
		t.Errorf("the floor is given as %d", got)
	}

	r := decode[receiptproof.OrderReport](t, n.postOrder(p, "?wait=final"))
	since := must.Get(n.wantOutcome(o, r, chain.OrderOpen, false).Renew(o))
	again, query := n.Signed(o.Pay(p.To, 5, 42, since)), fmt.Sprint("?since=", o.Placed)
	if r := decode[receiptproof.OrderReport](t, n.postOrder(again, query)); r.Lapsed || r.Posted.Status != chain.StatusPending {
		t.Fatalf("signing again gave %+v", r)
	}
	n.settle(again)
	n.wantOutcome(o, decode[receiptproof.OrderReport](t, n.postOrder(again, query)), chain.OrderPaid, true)
	n.wantStatus(p, chain.StatusDropped)
}

func TestAnExpiredOrderLapsesWithAProof(t *testing.T) {
	n := newOrderNode(t, 0)
	o := n.Order(0, "", "slow")
	p := n.PayOrder(o, 5)
	n.tick(chain.OrderLife + time.Second)
	wantRefusal(t, n.post(p), http.StatusUnprocessableEntity, api.CodeExpired, "sign it again")
	if r := decode[receiptproof.OrderReport](t, n.postOrder(p, "")); r.Lapsed {
		t.Error("the clock alone made it lapse")
	}
	n.settle()
	r := decode[receiptproof.OrderReport](t, n.postOrder(p, "?wait=final"))
	if view := n.wantOutcome(o, r, chain.OrderOpen, false); !r.Lapsed || must.Get(view.Renew(o)) != n.Now.Seconds() {
		t.Errorf("got %+v", r)
	}
	n.wantProof(p, chain.StatusDropped, chain.ReasonExpired)
}

func TestAWaitEndsWithWhicheverSigningPays(t *testing.T) {
	n := newTestNode(t)
	o := n.Order(0, "", "shared")
	committed := n.waitFor(orderPath(o) + "&wait=committed&timeout=1m")
	n.Commit(n.PayOrder(o, 5))
	if r := decode[receiptproof.OrderReport](t, <-committed); r.Outcome != chain.OrderPaid || r.Final || r.Proof == nil {
		t.Errorf("got %+v", r)
	}
	final := n.waitFor(orderPath(o) + "&wait=final&timeout=1m")
	n.Finalize(1)
	n.wantOutcome(o, decode[receiptproof.OrderReport](t, <-final), chain.OrderPaid, true)
}

func TestAWaitGoesOnIfAResetComesBeforeTheProof(t *testing.T) {
	var n *testNode
	var reset sync.Once
	n = newTestNode(t, func(cfg *Config) {
		cfg.OnLoop = func(_ context.Context, f func(Replica)) error {
			reset.Do(func() {
				n.Reset()
				n.Blocks = n.Blocks[:1] // so that the proof finds no certificate
			})
			f(testReplica{n.Chain})
			return nil
		}
	})
	o := n.Order(0, "", "reverted")
	n.Commit(n.PayOrder(o, 5))
	began := time.Now()
	r := get[receiptproof.OrderReport](n, orderPath(o)+"&wait=committed&timeout=300ms")
	if r.Outcome != chain.OrderOpen || time.Since(began) < 300*time.Millisecond {
		t.Errorf("after %s the order is %s", time.Since(began), r.Outcome)
	}
}

func TestAConvertedKeyRefusesNoncesByName(t *testing.T) {
	n := newOrderNode(t, 0)
	payer := n.Wallets[0].Public()
	account := "/v1/accounts/" + payer.String()
	first, second, replaced, stranded := n.Pay(0, 1, 5, 0), n.Pay(0, 1, 5, 1), n.Pay(0, 2, 5, 1), n.Pay(0, 1, 5, 3)
	early := n.Signed(chain.Conversion(payer, 1, n.Now.Seconds()))
	n.post([]chain.Payment{replaced, stranded, early})
	n.settle(first, second)
	n.wantProof(early, chain.StatusDropped, chain.ReasonReplaced)
	wantRefusal(t, n.post(n.PayOrder(n.Order(0, "", "too soon"), 5)), http.StatusUnprocessableEntity, api.CodeNeedsConversion, "next nonce, 2")
	conversion := n.Signed(chain.Conversion(payer, 2, n.Now.Seconds()))
	beaten := n.Signed(chain.Conversion(payer, 2, n.Now.Seconds()-1))
	n.post(beaten)
	n.tick(time.Second)
	n.Commit(conversion, n.PayOrder(n.Order(0, "", "a"), 5), n.PayOrder(n.Order(0, "", "b"), 5))
	wantRefusal(t, n.post(n.Pay(0, 1, 5, 2)), http.StatusConflict, api.CodeKeyConverted, "converted to orders")
	wantRefusal(t, n.post(n.Pay(0, 1, 5, get[api.Account](n, account).Committed.Nonce)), http.StatusConflict, api.CodeKeyConverted, "converted to orders")
	wantRefusal(t, n.do(http.MethodGet, account+"/unanchored", nil), http.StatusConflict, api.CodeKeyConverted, "converted to orders")
	n.wantStatus(stranded, chain.StatusPending)
	n.Finalize(n.Head().Height)
	n.wantProof(beaten, chain.StatusDropped, chain.ReasonReplaced)

	n.withAndWithoutArchive(func() {
		n.wantProof(second, chain.StatusFinal, "")
		n.wantProof(replaced, chain.StatusDropped, chain.ReasonReplaced)
		n.wantProof(stranded, chain.StatusDropped, chain.ReasonConverted)
		if got := get[api.AccountPayment](n, account+"/nonces/0"); got.Payment != first {
			t.Errorf("nonce 0 gave %+v", got)
		}
		if got := n.do(http.MethodGet, account+"/nonces/2", nil); got.status == http.StatusOK {
			t.Errorf("the unused nonce gave %s", got.body)
		}
	})

	n.settle(n.PayOrder(n.Order(4, "", "first"), 5))
	n.post(n.Pay(4, 1, 5, 0))
	n.wantProof(n.Pay(4, 1, 5, 0), chain.StatusDropped, chain.ReasonConverted)
}

func TestAPaidNonceIsStillUsedOnceItsKeyHasConverted(t *testing.T) {
	n := newOrderNode(t, 0)
	paid := n.Pay(0, 1, 5, 0)
	n.settle(paid, n.PayOrder(n.Order(4, "", "first"), 5))
	n.Prune(n.Final)
	n.tick(time.Second)
	n.Commit(n.Signed(chain.Conversion(paid.From, 1, n.Now.Seconds())))
	wantRefusal(t, n.post(paid), http.StatusConflict, api.CodeNonceUsed, "perhaps by this very payment")

	n.Finalize(n.Head().Height)
	n.Prune(n.Final)
	wantRefusal(t, n.post(paid), http.StatusConflict, api.CodeNonceUsed, "perhaps by this very payment")
	if got := n.post(n.Pay(4, 1, 5, 0)); strings.Contains(string(got.body), string(api.CodeNonceUsed)) {
		t.Errorf("a key that never used a nonce got %s", got.body)
	}
}

func TestAnAccountsOrdersAreListedWhole(t *testing.T) {
	n := newOrderNode(t, 0)
	row := n.Order(0, "payroll", "")
	payments := []chain.Payment{n.PayOrder(n.Order(0, "", "single"), 5), n.PayOrder(n.Order(2, "", "another's"), 5), n.Pay(3, 0, 5, 0)}
	for i := range 40 {
		payments = append(payments, n.PayOrder(n.Order(0, "payroll", fmt.Sprint(i)), 5))
	}
	n.settle(append(payments, n.Signed(row.Stop(0)))...)
	account := fmt.Sprint("/v1/accounts/", row.Payer)
	for query, want := range map[string]int{"": 42, fmt.Sprint("series=", row.Key().Series): 41, "first=0-0&last=0-5": 0, "records=false": 0} {
		list := get[receiptproof.OrderList](n, account+"/orders?"+query)
		view, _, err := receiptproof.NewChecker(n.Genesis, keys.Verifier{}).VerifyOrders(list.Table, row.Payer)
		if must.Pass(t, err); len(list.Records) != want || view.Account.Sent() != 42 {
			t.Errorf("%q lists %d records of %d, want %d", query, len(list.Records), view.Account.Sent(), want)
		}
		if record, err := view.Find(row.Key(), row.Placed); want > 0 && (err != nil || record.Outcome != chain.OrderStopped) {
			t.Errorf("%q shows an unpaid row as %+v, %v", query, record, err)
		}
	}
	n.withAndWithoutArchive(func() {
		if got := n.amountsListed(0, "sent=true&status=final"); len(got) != 42 {
			t.Errorf("the payer sent %d payments", len(got))
		}
	})
}

func TestOrdersOfDaysAgoAreProvedOnRequest(t *testing.T) {
	n := newOrderNode(t, 0)
	first := n.Order(0, "", "first")
	n.settle(n.PayOrder(first, 5))
	for day := range 3 {
		n.tick(30 * time.Hour)
		n.settle()
		n.settle(n.PayOrder(n.Order(0, "", fmt.Sprint(day)), 5))
	}
	path := fmt.Sprint("/v1/accounts/", first.Payer, "/orders?since=", first.Placed)
	wantRefusal(t, n.do(http.MethodGet, path, nil), http.StatusGone, api.CodeGone, "no longer")
	list := get[receiptproof.OrderList](n, path+"&old=true")
	view, _, err := receiptproof.NewChecker(n.Genesis, keys.Verifier{}).VerifyOrders(list.Table, first.Payer)
	must.Pass(t, err)
	if record, err := view.Find(first.Key(), first.Placed); err != nil || record.Outcome != chain.OrderPaid || len(list.Records) != 4 {
		t.Errorf("the first order is %+v among %d: %v", record, len(list.Records), err)
	}
}

func TestBadOrdersAndQuestionsAreRefusedByName(t *testing.T) {
	n := newOrderNode(t, 0)
	o := n.Order(0, "", "x")
	void := o.Void(o.Placed)
	void.Amount = 1
	wantRefusal(t, n.post(n.Signed(void)), http.StatusBadRequest, api.CodeMalformedPayment, "payment of 0")
	wantRefusal(t, n.post(n.Pay(0, 1, 5, 1<<50)), http.StatusBadRequest, api.CodeMalformedPayment, "kind")
	wantRefusal(t, n.postOrder(n.Signed(o.Void(o.Placed+60)), ""), http.StatusUnprocessableEntity, api.CodeDatedAhead, "dated")
	wantRefusal(t, n.postOrder(n.Pay(0, 1, 5, 0), ""), http.StatusBadRequest, api.CodeBadRequest, "one order")
	wantRefusal(t, n.postOrder(n.PayOrder(o, 5), "?since=x"), http.StatusBadRequest, api.CodeBadRequest, "Unix seconds")
	for path, cause := range map[string]string{
		"/1": "series and number", "/1-2x": "series and number", "/9999999-1": "series and number", "/1-2?since=1800000000000": "Unix seconds",
		"?series=1&first=1-1": "takes the place", "?first=2-0&last=1-0": "after last", "?series=x": "series must",
	} {
		wantRefusal(t, n.do(http.MethodGet, fmt.Sprint("/v1/accounts/", o.Payer, "/orders", path), nil), http.StatusBadRequest, api.CodeBadRequest, cause)
	}
	wantRefusal(t, n.do(http.MethodGet, fmt.Sprint("/v1/accounts/", chain.Key{7}, "/orders"), nil), http.StatusConflict, api.CodeNoProof, "no account")
	if n.pooled() != 0 {
		t.Error("a refused payment was kept")
	}
}
