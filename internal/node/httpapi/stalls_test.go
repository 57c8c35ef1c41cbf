package httpapi

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/store"
)

// settleUnread announces a final block, as to a history whose disk is stuck.
func (n *testNode) settleUnread(payments ...chain.Payment) {
	parent := n.Head()
	n.Silent = true
	n.settle(payments...)
	n.Silent = false
	n.History.Writer.Committed(n.Head(), n.Batches(parent.Tip, n.Head().Tip))
	n.History.Writer.Finalized(n.Head())
}

func TestANodeWhoseIndexHasStalledSaysSo(t *testing.T) {
	for name, c := range map[string]struct{ currentFor, limit time.Duration }{
		"a validator":                     {time.Hour, history.MaxLag},
		"a follower whose lease runs out": {time.Second / 2, time.Second / 2},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNode(t)
			p := n.Pay(0, 1, 1, 0)
			waiting, next := n.waitFor(n.path(p)+"?wait=final&timeout=5m"), n.events("", "")
			n.History.Writer.CheckPace(c.currentFor)
			n.settleUnread(p)
			n.tick(c.limit - time.Millisecond)
			if left := n.History.Writer.CheckPace(time.Hour); left != time.Millisecond || !get[api.Status](n, "/v1/status").Ready {
				t.Fatalf("just before the limit it is unready, or has %s left", left)
			}
			n.tick(time.Millisecond)
			n.History.Writer.CheckPace(time.Hour)
			for _, got := range []answer{n.do(http.MethodGet, n.path(p), nil), n.do(http.MethodGet, "/readyz", nil)} {
				wantRefusal(t, got, http.StatusServiceUnavailable, api.CodeNotReady, "")
			}
			wantRefusal(t, <-waiting, http.StatusServiceUnavailable, api.CodeNotReady, "")
			waitUntil(t, "the stream has ended", func() bool { return n.server.reader.streams.Used() == 0 })
			if e := next(); e.name != "" {
				t.Errorf("the stream gave %+v", e)
			}
			must.Pass(t, n.History.Writer.Drain())
			n.wantStatus(p, chain.StatusFinal)
		})
	}
}

func TestAStalledIndexDoesNotHideThatTheNodeIsCutOff(t *testing.T) {
	n := newTestNode(t)
	waiting := n.waitFor(n.path(n.Pay(0, 1, 1, 0)) + "?wait=final&timeout=1m")
	n.History.Writer.SetState(history.State{Ready: true, CutOff: true})
	wantRefusal(t, <-waiting, http.StatusServiceUnavailable, api.CodeCutOff, "")
}

func TestWhatHistoryHasYetToReadIsKeptFromPruning(t *testing.T) {
	n := newTestNode(t)
	n.settle()
	n.settleUnread(n.Pay(0, 1, 1, 0))
	waiting := n.History.Writer.FirstNeeded()
	must.Pass(t, n.History.Writer.Drain())
	if idle := n.History.Writer.FirstNeeded(); waiting != n.Head().Tip.Seq || idle != math.MaxUint64 {
		t.Errorf("it needs the batches from %d, and then from %d", waiting, idle)
	}
}

// A storeWithout has deleted a batch.
type storeWithout struct {
	history.Store
	deleted chain.Hash
}

func (s *storeWithout) Batch(id chain.Hash) (*chain.Batch, error) {
	if id == s.deleted {
		return nil, store.ErrNotFound
	}
	return s.Store.Batch(id)
}

func (s *storeWithout) BatchHeader(id chain.Hash) (chain.BatchHeader, bool) {
	header, kept := s.Store.BatchHeader(id)
	return header, kept && id != s.deleted
}

func TestNoAnswerCoversABatchThatWasDeletedUnread(t *testing.T) {
	c := newTestNode(t).Chain
	lossy := &storeWithout{Store: c.Store}
	c.WrappedStore = lossy
	c.Restart()
	n := serveChain(t, c)
	n.settle(n.Pay(0, 1, 1, 0))
	list, lost := n.watch("", 1), n.Pay(0, 1, 2, 1)
	n.settleUnread(lost)
	lossy.deleted = n.Head().Tip.ID
	n.settle(n.Pay(0, 1, 3, 2))

	account := fmt.Sprintf("/v1/accounts/%s/payments?status=final", n.Wallets[1].Public())
	for _, path := range []string{account, "/v1/watchlists/" + list.ID + "/payments?timeout=0"} {
		wantRefusal(t, n.do(http.MethodGet, path+"&cursor="+list.Cursor, nil), http.StatusGone, api.CodeGone, "from height 3")
		if page := get[api.AccountHistory](n, path); page.FromHeight != 3 || len(page.Payments) != 1 {
			t.Errorf("with no cursor %s gave %+v", path, page)
		}
	}
	if covers := must.Get(api.ParseCoverage(n.do(http.MethodGet, n.path(lost), nil).header.Get(api.CoverageHeader))); covers.FirstHeight != 3 {
		t.Errorf("a lookup covers %+v", covers)
	}
}

func TestAMovementThatAResetMadeAgainNeverTurnsReverted(t *testing.T) {
	n := newTestNode(t)
	to := n.Wallets[1].Public()
	var escrow anchor.Escrow
	var entries []chain.Payment
	for i, m := range []chain.Movement{
		{Kind: chain.MovementOpening, Amount: must.Get(n.Store.SumFinal())},
		{Kind: chain.MovementDeposit, To: to, Amount: 5000, ID: "wire-1"},
		{Kind: chain.MovementClaim, To: to, Amount: 7},
	} {
		entries = append(entries, m.Entry(uint64(i)))
		escrow.Held = append(escrow.Held, anchor.HeldMovement{Movement: m, After: must.Get(escrow.Supply().After(&entries[i]))})
		escrow.Confirmed++
	}
	withdrawal := n.Pay(0, 1, 7, 0)
	withdrawal.To = chain.ExitOf(to)
	n.settle(n.Signed(withdrawal))
	n.Move(escrow)
	n.Reset()
	n.settle()
	n.Prune(n.Final)
	for _, entry := range entries {
		n.wantStatus(entry, chain.StatusReverted)
	}
	n.Move(escrow)
	n.settle()
	get[api.AccountHistory](n, "/v1/accounts/"+chain.ExitOf(to).String()+"/payments") // a claim pays no fee, and that is no change of fees
	plain := n.mux
	n.withAndWithoutArchive(func() {
		for _, entry := range entries {
			n.wantStatus(entry, chain.StatusFinal)
		}
	})
	n.mux = plain
	for _, entry := range entries {
		wantRefusal(t, n.do(http.MethodGet, n.path(entry), nil), http.StatusGone, api.CodeGone, "the ledger made it")
	}
	if listed := n.amountsListed(1, ""); listed != nil {
		t.Errorf("the page lists %v", listed)
	}
}

func TestAStuckLoopEndsWaitsAndStreamsThatAreOpen(t *testing.T) {
	t.Parallel()
	var stuck atomic.Bool
	n := serveChain(t, newTestNode(t).Chain, func(cfg *Config) { cfg.Leased = func(context.Context) bool { return !stuck.Load() } })
	path := n.path(n.Pay(0, 1, 1, 0)) + "?wait=final&timeout="
	waiting := n.waitFor(path + "5m")
	n.events("", "")
	stuck.Store(true)
	wantRefusal(t, n.do(http.MethodGet, path+"10ms", nil), http.StatusServiceUnavailable, api.CodeNotReady, "")
	waitUntil(t, "the wait has ended", func() bool { return n.server.waiters.Used() == 0 })
	wantRefusal(t, <-waiting, http.StatusServiceUnavailable, api.CodeNotReady, "")
	waitUntil(t, "the stream has ended", func() bool { return n.server.reader.streams.Used() == 0 })
}

func TestAStreamEndsAtANodeThatStaysUnready(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	n := newTestNode(t)
	n.events("", "")
	n.History.Writer.SetState(history.State{})
	waitUntil(t, "the stream has ended", func() bool { return n.server.reader.streams.Used() == 0 })
}
