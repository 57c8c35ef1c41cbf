package load

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

func TestABusySendersStopIsSignedAgainOnlyAfterAnotherSeriesStop(t *testing.T) {
	record := &Record{Plan: Plan{Family: "test", Wallets: 2000, Orders: 100, Phases: []Phase{{Rate: 100_000, For: time.Second}}}, Start: time.Now()}
	var entered atomic.Uint64
	at := chain.TimeOf(record.Start.Add(5 * time.Second))
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = api.NewBulkAnswer([]api.Outcome{{Receipt: chain.Receipt{Status: chain.StatusPending}}})
		if r.Method == http.MethodGet {
			answer = receiptproof.OrderReport{Outcome: chain.OrderStopped, Final: true, Receipt: &chain.Receipt{Status: chain.StatusFinal, Time: at},
				Proof: &receiptproof.Proof{Payment: chain.Payment{Reference: entered.Load()}}}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer node.Close()
	r := &run{Config: Config{Plan: record.Plan, Nodes: []string{node.URL}}, client: NewClient(), roster: newRoster([]string{node.URL}, false),
		purse: newPurse(record), tracker: newTracker(record, api.Status{}), agenda: newAgenda(Habits{}, someNodes()), requests: make([]atomic.Int32, 1)}
	defer r.tasks.Wait()
	stop := r.signAgain([]uint32{stopAt})[0]
	for i, number := range []uint32{stopAt, stopAt | Respent, stopAt + cycle} {
		entered.Store(record.reference(0, number))
		r.with(func() { r.noteClosed(&stop, &api.Outcome{Receipt: chain.Receipt{Status: chain.StatusDropped}}) })
		r.passStops(t.Context())
		if now := r.signAgain([]uint32{stopAt})[0].payment; now.Kind() != chain.KindStop || (now.Since() == at.Seconds()+1) != (i == 2) {
			t.Errorf("after the stop %d it is a %s from %d", number, now.Kind(), now.Since())
		}
	}
}
