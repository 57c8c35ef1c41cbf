package httpapi

import (
	"net/http"
	"sync"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

func TestOnlyAnswersThatAResetWouldChangeWaitForItToLast(t *testing.T) {
	slow.Test(t)
	n := newTestNode(t)
	order := n.Order(4, "", "doubted")
	final, doubted := n.Pay(0, 1, 5, 0), n.Pay(2, 3, 5, 0)
	n.Commit(final)
	n.Finalize(1)
	n.Commit(doubted, n.PayOrder(order, 5))
	parked := n.waitFor(n.path(doubted) + "?wait=final&timeout=1m")
	n.History.Writer.Doubted(n.Blocks[1].Header)
	must.Pass(t, n.History.Writer.Drain())

	untouched, touched := "/v1/accounts/"+final.From.String(), "/v1/accounts/"+doubted.From.String()
	var calls sync.WaitGroup
	for want, paths := range map[int][]string{
		http.StatusOK: {n.path(final), untouched, untouched + "/payments", touched + "/proof", touched + "/payments?status=final", "/v1/blocks/1"},
		http.StatusServiceUnavailable: {
			n.path(doubted), n.path(doubted) + "/proof", n.path(doubted) + "/details", orderPath(order),
			touched, touched + "/payments", touched + "/nonces/0", touched + "/unanchored", "/v1/blocks/2",
		},
	} {
		for _, path := range paths {
			calls.Go(func() {
				if got := n.do(http.MethodGet, path, nil); got.status != want {
					t.Errorf("%s: got %d %s", path, got.status, got.body)
				}
			})
		}
	}
	repost := n.post(doubted)
	calls.Wait()
	wantRefusal(t, repost, http.StatusServiceUnavailable, api.CodeNotReady, "a reset will change")
	if got := decode[chain.Receipt](t, n.post(n.Pay(2, 3, 5, 1))); got.Status != chain.StatusPending {
		t.Errorf("a new payment is %+v", got)
	}
	if got := get[api.Status](n, "/v1/status"); !got.Ready || got.Fork != 0 {
		t.Errorf("the status is %+v", got)
	}

	n.Reset()
	n.wantStatus(doubted, chain.StatusReverted)
	get[api.Block](n, "/v1/blocks/2")
	n.Commit(doubted)
	n.Finalize(3)
	if got := decode[chain.Receipt](t, <-parked); got.Status != chain.StatusFinal {
		t.Errorf("a call that waited throughout got %+v", got)
	}
}
