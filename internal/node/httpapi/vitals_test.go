package httpapi

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
)

func TestDamageToTheIndexIsFoundBeforeAnyClientReadsIt(t *testing.T) {
	n := newTestNode(t)
	for nonce := range uint64(5) {
		n.Commit(n.Pay(0, 1, 1, nonce))
	}
	n.stop()
	n.Restart()
	must.Pass(t, n.History.Scrub(func() error { return nil }))
	run := must.Get(n.IndexDir.Open("run-0000000000"))
	must.Get(run.WriteAt([]byte("rotten"), must.Get(run.Size())-6))

	cfg := n.server.Config
	cfg.History = n.History
	n.mux = newServer(t.Context(), cfg).handler()
	for deadline := time.Now().Add(20 * time.Second); n.do(http.MethodGet, "/readyz", nil).status == http.StatusOK && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	wantRefusal(t, n.do(http.MethodGet, "/readyz", nil), 503, api.CodeNotReady, "index_damaged")
}

func TestALookThatAFreezeInterruptsIsNotUsedAgain(t *testing.T) {
	n := newTestNode(t)
	onLoop := n.server.OnLoop
	n.server.OnLoop = func(ctx context.Context, f func(Replica)) error {
		defer time.Sleep(overviewAge)
		return onLoop(ctx, f)
	}
	if o := must.Get(n.server.console.overview(t.Context())); !o.Ready {
		t.Fatal("it is not ready before the freeze")
	}
	n.History.Writer.SetState(history.State{})
	if o := must.Get(n.server.console.overview(t.Context())); o.Ready {
		t.Error("it says that it is ready, as it was before the freeze")
	}
}

// The count of uptimes takes a look as the process wakes, which later calls share.
func TestALookGoesByTheStepThatFollowsIt(t *testing.T) {
	n := newTestNode(t)
	onLoop := n.server.OnLoop
	n.server.OnLoop = func(ctx context.Context, f func(Replica)) error {
		defer n.History.Writer.SetState(history.State{})
		return onLoop(ctx, f)
	}
	if o := must.Get(n.server.console.overview(t.Context())); o.Ready {
		t.Error("it says that it is ready, as it was before its loop found that it had slept")
	}
}

func TestANodeWarnsOfALedgerThatOutgrowsItsMemory(t *testing.T) {
	for times, want := range map[uint64]bool{0: false, 1: true, 2: false} {
		n := newTestNode(t, func(c *Config) { c.MemoryLimit = times * c.Store.MemoryBytes() })
		o := must.Get(n.server.console.overview(t.Context()))
		if got := slices.ContainsFunc(o.Warnings, func(w Warning) bool { return w.Code == "memory_low" }); got != want {
			t.Errorf("with %+v, the warnings are %v", o.Memory, o.Warnings)
		}
	}
}

func TestTheDocumentedMemoryIsEnoughForTheLargestLedger(t *testing.T) {
	const accounts, orders = 200e6 * 70, 25e6 * 30
	if m := (MemoryStatus{Ledger: accounts + orders, Limit: 16 << 30}); m.low() {
		t.Errorf("%+v is called low", m)
	}
}

func TestNewAccountsStopAfterTheWarningAndBeforeTheMemoryEnds(t *testing.T) {
	for limit := uint64(256 << 20); limit <= 1<<40; limit *= 2 {
		warned, ending := MemoryStatus{Limit: limit}, MemoryStatus{Ledger: limit / 100 * 92, Limit: limit}
		for !warned.low() {
			warned.Ledger += limit / 100
		}
		if warned.Full() || !ending.Full() {
			t.Errorf("in %d bytes, it is full at the warning: %t, and near the end: %t", limit, warned.Full(), ending.Full())
		}
	}
	if (MemoryStatus{Ledger: 1}).Full() {
		t.Error("an unknown limit counts as full")
	}
}
