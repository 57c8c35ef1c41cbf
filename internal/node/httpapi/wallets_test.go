package httpapi

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

func TestAPostCanWaitForItsReceipt(t *testing.T) {
	n := newTestNode(t)
	p := n.Pay(0, 1, 5, 0)
	post := func(query string, body []byte) answer { return n.do(http.MethodPost, "/v1/payments?"+query, body) }
	wantRefusal(t, post("wait=soon", p.AppendJSON(nil)), 400, api.CodeBadRequest, "wait must be")
	wantRefusal(t, post("wiat=final", p.AppendJSON(nil)), 400, api.CodeBadRequest, "no parameter")
	wantRefusal(t, post("wait=final", []byte("["+string(p.AppendJSON(nil))+"]")), 400, api.CodeBadRequest, "one payment")
	forged := p
	forged.Amount++
	wantRefusal(t, post("wait=final", forged.AppendJSON(nil)), 400, api.CodeBadSignature, "")
	if n.pooled() != 0 {
		t.Fatal("a refused call left its payment in the pool")
	}
	if got := decode[chain.Receipt](t, post("wait=committed&timeout=1ms", p.AppendJSON(nil))); got.Status != chain.StatusPending {
		t.Errorf("at the timeout: %+v", got)
	}
	answered := make(chan answer, 2)
	for _, status := range []string{"committed", "final"} {
		go func() { answered <- post("timeout=1m&wait="+status, p.AppendJSON(nil)) }()
	}
	waitUntil(t, "both wait", func() bool { return n.server.waiters.Used() == 2 })
	n.Commit(p)
	committed := decode[chain.Receipt](t, <-answered)
	n.Finalize(1)
	if final := decode[chain.Receipt](t, <-answered); committed.Status != chain.StatusCommitted || final.Status != chain.StatusFinal {
		t.Errorf("got %+v, then %+v", committed, final)
	}
}

// seatMany makes so many calls wait for one payment. The function waits for them, and counts those that were told that it committed.
func (n *testNode) seatMany(count int, p chain.Payment) (committed func() int64) {
	var calls sync.WaitGroup
	var told atomic.Int64
	before, path := n.server.waiters.Used(), n.path(p)+"?wait=committed&timeout=5m"
	for i := range int64(count) {
		calls.Go(func() {
			got := httptest.NewRecorder()
			n.mux.ServeHTTP(got, httptest.NewRequest(http.MethodGet, path, nil))
			if strings.Contains(got.Body.String(), `"committed"`) {
				told.Add(1)
			}
		})
		if i%1000 == 999 || i == int64(count)-1 {
			waitUntil(n.t, "they wait", func() bool { return n.server.waiters.Used() == before+i+1 })
		}
	}
	return func() int64 { calls.Wait(); return told.Load() }
}

func TestFiftyThousandWalletsWait(t *testing.T) {
	slow.NeedsFaultsTag(t)
	n := newTestNode(t, func(cfg *Config) { cfg.Limits.LookupsPerSecond = 1 << 30 })
	soon, late := n.Pay(0, 1, 5, 0), n.Pay(1, 2, 5, 0)
	lingering, quick := n.seatMany(49_990, late), n.seatMany(10, soon)
	wantRefusal(t, n.do(http.MethodGet, n.path(late)+"?wait=final", nil), 429, api.CodeOverloaded, "50000 calls that wait")
	n.Commit(soon)
	if got := quick(); got != 10 || n.server.waiters.Used() != 49_990 {
		t.Errorf("%d were answered, and %d wait on", got, n.server.waiters.Used())
	}
	n.Commit(late)
	if got := lingering(); got != 49_990 {
		t.Errorf("%d were answered", got)
	}
}

func TestSmallPostsWaitForCompanyOnlyWhileTheyOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 100 * time.Microsecond
		var sizes []int
		c := &company{lane: newLane("posts", 1, 1), submit: func(payments []chain.Payment, outcomes []api.Outcome) {
			sizes = append(sizes, len(payments))
			time.Sleep(cost)
			for i, p := range payments {
				outcomes[i].Index = uint32(p.Nonce)
			}
		}}
		post := func(i uint32, limit time.Duration) {
			began, got := time.Now(), make([]api.Outcome, 2)
			err := c.post(t.Context(), "wallet", []chain.Payment{{Nonce: uint64(i)}, {Nonce: uint64(i + 1000)}}, got)
			if err != nil || got[0].Index != i || got[1].Index != i+1000 || time.Since(began) > limit {
				t.Errorf("post %d got %v, %v after %s", i, got, err, time.Since(began))
			}
		}
		var crowd sync.WaitGroup
		for i := range uint32(100) {
			crowd.Go(func() { post(i, partyWait+2*cost) })
			time.Sleep(cost / 3)
		}
		crowd.Wait()
		if len(sizes) > 2+200/fullParty || slices.Max(sizes) > fullParty {
			t.Errorf("the crowd was submitted in %v", sizes)
		}
		post(0, partyWait+cost)
		for i := range uint32(10) {
			post(i, cost)
		}
	})
}

func TestAWalletThatWasJustPaidLosesNoBlock(t *testing.T) {
	n := newTestNode(t)
	n.server.Genesis.BlockInterval = time.Hour // so that only the account can end the hold
	justPaid := len(n.Wallets)
	n.Wallets = append(n.Wallets, keys.TestWallet("just paid", 0))
	answered := make(chan answer, 1)
	p := n.Pay(justPaid, 0, 5, 0)
	go func() { answered <- n.post(p) }()
	waitUntil(t, "the call waits", func() bool { return n.server.waiters.Used() > 0 })
	n.Commit(n.Pay(0, justPaid, 100, 0)) // it is dated before the call
	waitUntil(t, "the call is answered", func() bool { return len(answered) > 0 })
	if got := decode[chain.Receipt](t, <-answered); got.Status != chain.StatusPending {
		t.Errorf("got %+v", got)
	}
}

func TestAnEventSourceComesAgainAfterTheLimitOfConnections(t *testing.T) {
	n := newTestNode(t)
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- NewLoop(1, intake.Door{}, n.server.Log).Serve(ctx, listener, n.mux) }()
	ask := func(accept string) *http.Response {
		request := must.Get(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+listener.Addr().String()+"/v1/events", nil))
		request.Header.Set("Accept", accept)
		return must.Get(http.DefaultClient.Do(request)) //nolint:bodyclose // the caller closes it
	}
	holder, browser, program := ask("*/*"), ask(eventsType), ask("*/*")
	defer holder.Body.Close()
	defer browser.Body.Close()
	defer program.Body.Close()
	told := string(must.Get(io.ReadAll(browser.Body)))
	if browser.StatusCode != http.StatusOK || browser.Header.Get("Content-Type") != eventsType || browser.Header.Get("Access-Control-Allow-Origin") != "*" ||
		!strings.Contains(told, "retry: 1000\nevent: unavailable") || program.StatusCode != http.StatusTooManyRequests {
		t.Errorf("a browser got %d %v %q, and a program %d", browser.StatusCode, browser.Header, told, program.StatusCode)
	}
	stop()
	must.Do(<-served)
}
