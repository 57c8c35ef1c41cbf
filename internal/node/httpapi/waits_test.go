package httpapi

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

func TestOnlyWaitsThatAreNotThePayersFaultAreCounted(t *testing.T) {
	n := newTestNode(t)
	seen, began := waiting{}, n.server.Now()
	post := func(p chain.Payment) chain.Payment {
		must.Get(n.History.Admit(&p, p.ID(n.ChainID), func() error { return n.server.Pool.Submit(began, &p, p.ID(n.ChainID)) }))
		return p
	}
	want := func(after, payment, newAccount time.Duration) {
		t.Helper()
		n.server.console.sampleWaits(seen, began.Add(after))
		if o := get[Overview](n, "/v1/overview"); o.PaymentWait != payment.Milliseconds() || o.NewAccountWait != newAccount.Milliseconds() {
			t.Errorf("after %s the waits are %d and %d ms", after, o.PaymentWait, o.NewAccountWait)
		}
	}
	post(n.Pay(0, 1, 1, 5))
	post(n.Pay(1, 0, 1<<62, 0))
	want(0, 0, 0)
	want(10*time.Second, 0, 0)

	opening := n.Pay(1, 0, 1, 0)
	opening.To = keys.TestWallet("new", 0).Public()
	plain := post(n.Pay(0, 1, 1, 0))
	post(opening)
	want(10*time.Second, 0, 0)
	want(30*time.Second, 20*time.Second, 20*time.Second)
	n.Commit(plain)
	want(40*time.Second, 0, 30*time.Second)
}
