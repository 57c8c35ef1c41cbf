package main

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

// A treasury pays orders over HTTP, with no book and no nonce.
type treasury struct {
	*devnettest.Net
	t     *testing.T
	key   *keys.Private
	payee chain.Key
}

const orderAmount = 1000

func (w treasury) sign(p chain.Payment) chain.Payment {
	p.Sign(w.Genesis.ChainID(), w.key)
	return p
}

func (w treasury) pay(o chain.Order, since uint64) chain.Payment {
	return w.sign(o.Pay(w.payee, orderAmount, 0, since))
}

// post sends a payment to one node after another, until its order's outcome is firm enough.
func (w treasury) post(node int, o chain.Order, p chain.Payment, wait chain.Status) (r receiptproof.OrderReport) {
	for ; w.Context.Err() == nil; node++ {
		url := fmt.Sprintf("%s/v1/orders?since=%d&wait=%s", w.URLs[node%len(w.URLs)], o.Placed, wait)
		if r = call[receiptproof.OrderReport](url, p); r.Proof != nil && (r.Final || wait != chain.StatusFinal) {
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	return r
}

// wantFinal believes only what the anchor has signed.
func (w treasury) wantFinal(node int, o chain.Order, want chain.Outcome) {
	r, checker := w.post(node, o, w.pay(o, o.Placed), chain.StatusFinal), receiptproof.NewChecker(w.Genesis, keys.Verifier{})
	got := chain.OrderOpen
	if r.Table != nil {
		view, _, err := checker.VerifyOrders(r.Table, o.Payer)
		must.Pass(w.t, err)
		got = must.Get(view.Find(o.Key(), o.Placed)).Outcome
	} else if r.Proof != nil && o.Relate(&r.Proof.Payment, w.payee, orderAmount, 0) != chain.Conflicts {
		verdict, err := checker.Verify(r.Proof, r.Receipt.ID, nil)
		must.Pass(w.t, err)
		got = r.Proof.Payment.Outcome(verdict.Receipt.Status.Paid())
	}
	if got != want || r.Outcome != want {
		w.t.Errorf("order %q is said to be %s and proved %s, want %s", o.ID, r.Outcome, got, want)
	}
}

func TestOrdersPayOnceAndStayCancelledThroughAReset(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	net := devnettest.Start(t, 3*time.Second)
	w := treasury{net, t, devnettest.Wallet(0), devnettest.Wallet(1).Public()}
	balance := func() uint64 {
		return call[api.Account](net.URLs[0]+"/v1/accounts/"+w.payee.String(), nil).Final.Balance
	}
	before := balance()

	// The key has paid by nonce, so it converts first.
	byNonce := chain.Payment{To: w.payee, Amount: orderAmount, Expires: uint64(time.Now().Add(time.Minute).Unix())}
	byNonce.Sign(net.Genesis.ChainID(), w.key)
	_, err := net.Client().Settle(net.Context, &byNonce, client.Committed)
	must.Pass(t, err)
	date := uint64(time.Now().Unix()) - 1
	if r := w.post(0, chain.Order{Placed: date - 1}, w.sign(chain.Conversion(w.key.Public(), 1, date-1)), chain.StatusFinal); !r.Final {
		t.Fatalf("the conversion gave %+v", r)
	}
	order := func(series string, id any) chain.Order {
		return chain.Order{Payer: w.key.Public(), Series: series, ID: fmt.Sprint(id), Placed: date}
	}

	// Twenty workers each post every order, half of them under another signing.
	const paid = 5
	everyWorkerPays := func() {
		var workers sync.WaitGroup
		for worker := range 20 * paid {
			o := order("payroll", worker%paid)
			workers.Go(func() { w.post(worker/paid, o, w.pay(o, date+uint64(worker%2)), chain.StatusCommitted) })
		}
		workers.Wait()
	}
	net.Hold()
	everyWorkerPays()
	voided, stopped := order("", "voided"), order("payroll", paid)
	w.post(1, voided, w.sign(voided.Void(date)), chain.StatusCommitted)
	w.post(2, stopped, w.sign(stopped.Stop(date)), chain.StatusCommitted)

	net.Register()
	for status(net.URLs[0]).Fork == 0 && net.Context.Err() == nil {
		for _, url := range net.URLs {
			call[[]api.Outcome](url+"/v1/payments", []chain.Payment{w.pay(voided, date), w.pay(stopped, date), w.pay(order("payroll", 0), date)})
		}
		time.Sleep(50 * time.Millisecond)
	}
	net.Release()
	everyWorkerPays()

	for node := range net.URLs {
		for row := range paid {
			w.wantFinal(node, order("payroll", row), chain.OrderPaid)
		}
		w.wantFinal(node, voided, chain.OrderVoided)
		w.wantFinal(node, stopped, chain.OrderStopped)
		w.wantFinal(node, order("", "after the reset"), chain.OrderPaid)
	}
	if got, want := balance()-before, uint64((1+paid+1)*orderAmount); got != want {
		t.Errorf("the payee got %d, want %d", got, want)
	}
	page, err := net.Client().History(net.Context, client.Query{Account: w.payee, FinalOnly: true})
	if must.Pass(t, err); len(page.Outcomes) != 1+paid+1 {
		t.Errorf("the payee's page has %d proven rows", len(page.Outcomes))
	}
}
