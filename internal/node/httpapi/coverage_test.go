package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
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
