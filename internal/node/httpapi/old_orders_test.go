package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

// A watchedTable tells of each search of the ledger's table.
type watchedTable struct {
	history.Store
	searched func()
}

func (s watchedTable) FinalOrdersOf(payer chain.Key) (*chain.OrderView, error) {
	s.searched()
	return s.Store.FinalOrdersOf(payer)
}

// newPrunedNode has let go of the blocks from the date of an order, which is open.
func newPrunedNode(t *testing.T, searched func()) (*testNode, chain.Order) {
	c := historytest.New(8, chain.TimeOf(time.Now()))
	c.WrappedStore = watchedTable{c.Store, searched}
	c.Restart()
	n := serveChain(t, c, func(cfg *Config) { cfg.Now = func() chain.Time { return c.Now } })
	o := n.Order(0, "payroll", "open")
	n.settle(n.PayOrder(n.Order(0, "", "first"), 1))
	n.Prune(n.Final)
	return n, o
}

func TestTheRoomSearchesNoTableForTheOrdersThatWait(t *testing.T) {
	var searches atomic.Int64
	n, o := newPrunedNode(t, func() { searches.Add(1) })
	waiting := n.waitFor(orderPath(o) + "&wait=final&timeout=1m")
	for nonce := range uint64(5) {
		p := n.Pay(2, 1, 1, nonce)
		another := n.waitFor(n.path(p) + "?wait=final&timeout=1m")
		n.settle(p)
		<-another
	}
	if searches.Load() != 1 {
		t.Errorf("one wait searched the table %d times", searches.Load())
	}
	n.settle(n.Signed(o.Stop(n.Now.Seconds())))
	n.wantOutcome(o, decode[receiptproof.OrderReport](t, <-waiting), chain.OrderStopped, true)
}

func TestAWaitEndsWhenItsOrderLapses(t *testing.T) {
	n, o := newPrunedNode(t, func() {})
	asked, posted := n.waitFor(orderPath(o)+"&wait=final&timeout=5m"), make(chan answer, 1)
	p := n.PayOrder(o, 1)
	go func() { posted <- n.postOrder(p, "?wait=final&timeout=5m") }()
	waitUntil(t, "both wait", func() bool { return n.server.waiters.Used() == 2 })
	n.tick(chain.OrderLife + time.Second)
	n.settle()
	waitUntil(t, "both are answered", func() bool { return len(asked)+len(posted) == 2 })
	for _, got := range []answer{<-asked, <-posted} {
		if r := decode[receiptproof.OrderReport](t, got); !r.Lapsed {
			t.Errorf("got %+v", r)
		}
	}
}

func TestAPostOfExpiredOrdersHoldsUpNoBlock(t *testing.T) {
	var n *testNode
	var once sync.Once
	announced, inTime := make(chan struct{}), false
	n, o := newPrunedNode(t, func() {
		once.Do(func() { go func() { n.Idle(); close(announced) }() })
		select {
		case <-announced:
			inTime = true
		case <-time.After(20 * time.Millisecond):
		}
	})
	var rows []chain.Payment
	for i := range api.MaxPayments {
		o.ID = fmt.Sprint(i)
		rows = append(rows, n.PayOrder(o, 1))
	}
	n.tick(chain.OrderLife + time.Second)
	n.settle()
	for _, outcome := range decode[[]api.Outcome](t, n.post(rows)) {
		if outcome.Reason != chain.ReasonExpired {
			t.Fatalf("got %+v", outcome)
		}
	}
	if <-announced; !inTime {
		t.Error("the block waited for the whole post")
	}
}

func TestAnArchiveDropsWhatTheTableHasForgotten(t *testing.T) {
	n := newOrderNode(t, 0)
	cases := n.everyOutcome()
	late := n.Order(0, "", "never entered")
	cases = append(cases, orderCase{late, n.PayOrder(late, 5), chain.OrderOpen, chain.ReasonExpired})
	n.tick(25 * time.Hour)
	n.settle(n.PayOrder(n.Order(3, "", "a day later"), 1))
	plain := n.mux
	n.keepArchive()
	n.Prune(n.Final)
	for _, c := range cases {
		if got := decode[chain.Receipt](t, n.post(c.payment)); got.Status != c.status() || got.Reason != c.reason {
			t.Errorf("%s: got %+v", c.order.ID, got)
		}
		n.wantStatus(c.payment, c.status())
	}
	n.mux = plain
	for _, c := range cases {
		wantRefusal(t, n.post(c.payment), http.StatusConflict, api.CodeOrderClosed, "may have entered")
	}
}

func TestTheStatusGivesNoFloorThatAResetHasTakenBack(t *testing.T) {
	n := newOrderNode(t, 8)
	for i := 0; n.Store.HeadFloor() == 0; i++ {
		n.tick(time.Second)
		n.Commit(n.PayOrder(n.Order(3, "", fmt.Sprint(i)), 1))
	}
	n.Reset()
	if got := get[api.Status](n, "/v1/status"); got.OrderFloor != 0 {
		t.Errorf("got %+v", got)
	}
}

func TestAnOrderThatIsSignedAgainAfterItsEndIsOpenUntilThatEnters(t *testing.T) {
	for _, ending := range []chain.Outcome{chain.OrderBarred, chain.OrderStopped} {
		for _, pruned := range []bool{false, true} {
			n := newOrderNode(t, 0)
			cases := n.everyOutcome()
			o := cases[slices.IndexFunc(cases, func(c orderCase) bool { return c.outcome == ending })].order
			n.tick(2 * time.Second)
			if n.settle(); pruned {
				n.Prune(n.Final)
			}
			n.wantOrder(o, ending, true)
			again, query := n.PayOrder(o, 5), fmt.Sprint("?since=", o.Placed)
			n.wantOutcome(o, decode[receiptproof.OrderReport](t, n.postOrder(again, query)), chain.OrderOpen, false)
			waiting := make(chan answer, 1)
			go func() { waiting <- n.postOrder(again, query+"&wait=final&timeout=1m") }()
			waitUntil(t, "the call waits", func() bool { return n.server.waiters.Used() > 0 })
			n.settle(again)
			n.wantOutcome(o, decode[receiptproof.OrderReport](t, <-waiting), chain.OrderPaid, true)
		}
	}
}

func TestAnExpiredPaymentIsDroppedThoughAResetUndidItsSender(t *testing.T) {
	n := newOrderNode(t, 0)
	rent := n.Pay(0, 1, 5, 0)
	rent.Sign(n.ChainID, keys.Generate())
	n.tick(2 * time.Minute)
	n.settle()
	if got := decode[chain.Receipt](t, n.post(rent)); got.Status != chain.StatusDropped || got.Reason != chain.ReasonExpired {
		t.Errorf("got %+v", got)
	}
	if _, kept := n.History.Remembered(rent.ID(n.ChainID)); kept {
		t.Error("the node remembers a payment that anyone could make up")
	}
}

func TestOpenAnOrderThatTheTableHasForgottenHasNoProofThatItLapsed(t *testing.T) {
	n := newOrderNode(t, 0)
	o := n.Order(0, "", "never entered")
	n.settle(n.PayOrder(n.Order(0, "", "paid"), 1))
	n.tick(25 * time.Hour)
	n.settle(n.PayOrder(n.Order(3, "", "a day later"), 1))
	var wrong error
	if r := get[receiptproof.OrderReport](n, orderPath(o)); !r.Lapsed {
		t.Fatalf("got %+v", r)
	} else if r.Table == nil {
		wrong = errors.New("a node with every block calls it lapsed, and has nothing to renew it from")
	}
	openbug.Expect(t, wrong)
}

func TestARenewedRowIsOnlyAsStoppedAsTheStopThatReachesIt(t *testing.T) {
	n := newOrderNode(t, 0)
	o := n.Order(0, "payroll", "row")
	n.settle(n.Signed(o.Stop(n.Now.Seconds())))
	n.tick(2 * time.Second)
	again := n.PayOrder(o, 5)
	n.Commit(n.Signed(o.Stop(n.Now.Seconds())))
	n.wantOutcome(o, decode[receiptproof.OrderReport](t, n.postOrder(again, fmt.Sprint("?since=", o.Placed))), chain.OrderStopped, false)
}

func TestADiscardedChangeOfRulesIsNotCalledDropped(t *testing.T) {
	n := newOrderNode(t, 0)
	entry := n.Amend(func(rules *chain.LedgerRules) { rules.Fee++ }).Payment(0)
	n.Reset()
	n.settle()
	wantRefusal(t, n.do(http.MethodGet, n.path(entry), nil), http.StatusNotFound, api.CodeNotFound, "")
}
