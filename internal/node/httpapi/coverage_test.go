package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/replica"
)

func TestAWaitSaysWhatTheNodeKnewAtItsEnd(t *testing.T) {
	n := newTestNode(t)
	p := n.Pay(0, 1, 1, 0)
	answered, path := make(chan http.Header), n.path(p)+"?wait=final&timeout=5m"
	go func() { answered <- n.do(http.MethodGet, path, nil).header }()
	for len(n.server.room.appendSeats(nil)) == 0 {
		time.Sleep(time.Millisecond)
	}
	n.Commit(p)
	n.Finalize(1)
	if covers := must.Get(api.ParseCoverage((<-answered).Get(api.CoverageHeader))); covers.FinalHeight != 1 || covers.Height != 1 {
		t.Errorf("a receipt that is final in block 1 covers %+v", covers)
	}
}

func TestAnAnswerDoesNotCoverWhatWasPrunedOrCommittedDuringItsLookup(t *testing.T) {
	n := newTestNode(t)
	n.Commit()
	n.Finalize(1)
	answer := httptest.NewRecorder()
	n.server.serve(route{http.MethodGet, "/", n.server.lookups, false, func(*call) error {
		n.Prune(1)
		n.Commit()
		return history.ErrUnknown
	}}, answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
	if covers := must.Get(api.ParseCoverage(answer.Header().Get(api.CoverageHeader))); covers.FirstHeight != 2 || covers.Height != 1 {
		t.Errorf("it covers %+v", covers)
	}
}

func TestABadTimeoutIsRefusedWithoutAWaitToo(t *testing.T) {
	n := newTestNode(t)
	wantRefusal(t, n.do(http.MethodGet, n.path(chain.Payment{})+"?timeout=banana", nil), http.StatusBadRequest, api.CodeBadRequest, "timeout must be")
}

// A hastyReplica has announced blocks that history has yet to take in.
type hastyReplica struct {
	testReplica
	fork chain.Fork
}

func (r hastyReplica) Status() replica.Status {
	return replica.Status{Fork: r.fork, HeadHeight: 3, Height: 3, FinalHeight: 2, StakeByFork: map[chain.Fork]chain.Stake{}}
}

func TestTheOverviewIsNeverAheadOfTheReceipts(t *testing.T) {
	// After a reset, history's unanchored block is not the new fork's.
	for fork, height := range map[chain.Fork]chain.Height{0: 2, 1: 1} {
		var n *testNode
		n = newTestNode(t, func(cfg *Config) {
			cfg.OnLoop = func(_ context.Context, f func(Replica)) error {
				f(hastyReplica{testReplica{n.Chain}, fork})
				return nil
			}
		})
		n.Commit()
		n.Commit()
		n.Finalize(1)
		if o := get[Overview](n, "/v1/overview"); o.FinalHeight != 1 || o.Height != height || o.HeadHeight != 3 {
			t.Errorf("on fork %d the overview is final to %d, committed to %d and knows of %d", fork, o.FinalHeight, o.Height, o.HeadHeight)
		}
	}
}
