package httpapi

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/keys"
)

// whileNoWorkerIsFree makes a call whose client soon leaves, and returns what it was sent.
func (n *testNode) whileNoWorkerIsFree(l *lane, method, path string, body []byte) string {
	for l.workers.TryEnter() {
		defer l.workers.Leave()
	}
	ctx, cancel := context.WithTimeout(n.t.Context(), 100*time.Millisecond)
	defer cancel()
	got := httptest.NewRecorder()
	n.mux.ServeHTTP(got, httptest.NewRequestWithContext(ctx, method, path, bytes.NewReader(body)))
	return got.Body.String()
}

func TestNoBodyIsParsedWithoutAWorker(t *testing.T) {
	n := newTestNode(t)
	if got := n.whileNoWorkerIsFree(n.server.payments, http.MethodPost, "/v1/payments", []byte("[{},{}")); !strings.Contains(got, string(api.CodeNotReady)) {
		t.Errorf("got %s", got)
	}
}

func TestNoEventIsReplayedWithoutAWorker(t *testing.T) {
	n := newTestNode(t)
	follower, err := n.History.Follow("", nil)
	if err != nil {
		t.Fatal(err)
	}
	n.Commit(n.Pay(0, 1, 5, 0))
	n.Commit(n.Pay(0, 1, 5, 1))
	events, _, _ := follower.Next()
	if got := n.whileNoWorkerIsFree(n.server.feeds, http.MethodGet, "/v1/events?last_event_id="+events[0].ID, nil); !strings.HasPrefix(got, ": connected") || strings.Contains(got, "event:") {
		t.Errorf("got %q", got)
	}
}

// Its body is small, but it holds a thousand outcomes until the next block.
func TestAPostThatWaitsForItsSenderIsChargedForWhatItHolds(t *testing.T) {
	n := newTestNode(t)
	n.server.Pool.SetBlockInterval(time.Hour)
	justPaid := len(n.Wallets)
	n.Wallets = append(n.Wallets, keys.TestWallet("just paid", 0))
	p, answered := n.Pay(justPaid, 0, 5, 0), make(chan answer, 1)
	body := append(p.AppendJSON([]byte("["+strings.Repeat("{},", api.MaxPayments-1))), ']')
	go func() { answered <- n.do(http.MethodPost, "/v1/payments", body) }()
	waitUntil(t, "the call waits", func() bool { return n.server.waiters.Used() > 0 })
	if used := n.server.uploads.Used(); used < api.MaxPayments*chain.PaymentSize {
		t.Errorf("it is charged %d bytes", used)
	}
	n.Commit(n.Pay(0, justPaid, 100, 0))
	if got := decode[[]api.Outcome](t, <-answered); got[api.MaxPayments-1].Status != chain.StatusPending {
		t.Errorf("got %+v", got[api.MaxPayments-1])
	}
}

func (c *company) post(ctx context.Context, source intake.Source, payments []chain.Payment, outcomes []api.Outcome) error {
	var wait func() error
	if err := c.lane.work(ctx, intake.Client{Source: source, Weight: 1}, func() error { wait = c.join(payments, outcomes); return nil }); err != nil {
		return err
	}
	return wait()
}

func TestAFloodOfSmallPostsDelaysAnotherSourceByAFewParties(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = time.Millisecond
		c := &company{lane: newLane("posts", 1, 1), submit: func([]chain.Payment, []api.Outcome) { time.Sleep(cost) }}
		var flood sync.WaitGroup
		for range 5000 {
			flood.Go(func() {
				_ = c.post(t.Context(), "flood", make([]chain.Payment, smallPost-1), make([]api.Outcome, smallPost-1))
			})
		}
		synctest.Wait()
		began := time.Now()
		if err := c.post(t.Context(), "wallet", make([]chain.Payment, 1), make([]api.Outcome, 1)); err != nil || time.Since(began) > partyWait+4*cost {
			t.Errorf("after %s: %v", time.Since(began), err)
		}
		flood.Wait()
	})
}
