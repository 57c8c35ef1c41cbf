package httpapi

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/tx"
)

// A watchedStore calls reads whenever entries are read from the disk.
type watchedStore struct {
	history.Store
	reads func()
}

func (s *watchedStore) Entries(id chain.Hash, first, count int) ([]byte, error) {
	s.reads()
	return s.Store.Entries(id, first, count)
}

// newNarrowNode has one worker for posts, as on two cores.
func newNarrowNode(t *testing.T) (*testNode, *watchedStore) {
	c := historytest.New(4, chain.TimeOf(time.Now()))
	store := &watchedStore{Store: c.Store, reads: func() {}}
	c.WrappedStore = store
	c.Restart()
	return serveChain(t, c, func(cfg *Config) { cfg.Limits.Workers = 1 }), store
}

func TestANewPaymentIsTakenWhileAResendIsLookedUp(t *testing.T) {
	for kind, sign := range map[string]func(n *testNode) chain.Payment{
		"plain":       func(n *testNode) chain.Payment { return n.Pay(0, 1, 5, 0) },
		"order":       func(n *testNode) chain.Payment { return n.PayOrder(n.Order(0, "", "rent"), 5) },
		"transaction": func(n *testNode) chain.Payment { return n.transaction(0, "rent", n.to(1, 5)).Handle() },
	} {
		for _, want := range []chain.Status{chain.StatusCommitted, chain.StatusReverted} {
			n, store := newNarrowNode(t)
			resent := sign(n)
			if n.Commit(resent); want == chain.StatusReverted {
				n.Reset()
				n.Commit(n.Pay(3, 1, 5, 0))
			}
			var first sync.Once
			var got, meanwhile answer
			store.reads = func() { first.Do(func() { meanwhile = n.post(n.Pay(2, 1, 5, 0)) }) }
			if resent.Attached != nil {
				got = n.postBytes(tx.Of(&resent).Bytes())
			} else {
				got = n.post(resent)
			}
			if receipt := decode[chain.Receipt](t, got); receipt.Status != want || meanwhile.status != http.StatusOK {
				t.Errorf("%s, %s: the resend got %+v, and the new payment %s", kind, want, receipt, meanwhile.body)
			}
		}
	}
}

func TestAPostsNewPaymentsAreInThePoolBeforeItsResendsAreLookedUp(t *testing.T) {
	n, store := newNarrowNode(t)
	var post []chain.Payment
	for nonce := range uint64(20) {
		post = append(post, n.Pay(0, 1, 5, nonce))
	}
	n.Commit(post...)
	fresh := n.Pay(2, 1, 5, 0)
	store.reads = func() {
		if !n.server.Pool.Holds(&fresh, fresh.ID(n.ChainID)) {
			t.Error("the new payment waits for the disk")
		}
	}
	forged := post[3]
	forged.Signature[0]++
	got := decode[[]api.Outcome](t, n.post(append(post, fresh, forged)))
	for i := range post {
		if got[i].Status != chain.StatusCommitted || got[i].Index != uint32(i) {
			t.Errorf("resend %d got %+v", i, got[i])
		}
	}
	if got[20].Status != chain.StatusPending || got[21].Error == nil || got[21].Error.Code != api.CodeBadSignature {
		t.Errorf("the new payment got %+v, and the forged one %+v", got[20], got[21])
	}
}

func TestABacklogOfResendsRefusesOnlyResends(t *testing.T) {
	n, _ := newNarrowNode(t)
	resent := n.Pay(0, 1, 5, 0)
	n.Commit(resent)
	n.server.resends.workers.TryEnter()
	got := decode[[]api.Outcome](t, n.post([]chain.Payment{resent, n.Pay(2, 1, 5, 0)}))
	if got[0].Error == nil || got[0].Error.Code != api.CodeOverloaded || got[1].Status != chain.StatusPending {
		t.Errorf("got %+v", got)
	}
	n.wantStatus(resent, chain.StatusCommitted)
}
