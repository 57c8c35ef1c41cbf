package load

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// The worker's first signing entered a block that it never heard of, expired, and came back by a replay.
func TestAJobEndsThoughNoWorkerSawItsTransactionBecomeFinal(t *testing.T) {
	refused := func(code api.Code, why tx.Refusal) any {
		return map[string]any{"error": &api.Error{Code: code, Message: "no", Refusal: why}}
	}
	for name, second := range map[string]any{
		"its second is refused": refused(api.CodeOrderClosed, tx.RefusedTaken),
		"its second is dropped": chain.Receipt{Status: chain.StatusDropped, Reason: chain.ReasonReplaced},
	} {
		t.Run(name, func(t *testing.T) {
			var answer atomic.Pointer[any]
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if _, isReceipt := (*answer.Load()).(chain.Receipt); !isReceipt {
					w.WriteHeader(http.StatusConflict)
				}
				_ = json.NewEncoder(w).Encode(*answer.Load())
			}))
			defer node.Close()
			record := &Record{Start: time.Now(), Jobs: make([]Job, 1)}
			o := &office{run: &run{client: NewClient(), roster: newRoster([]string{node.URL}, false), tracker: newTracker(record, api.Status{})}}
			payer := keys.TestWallet("test", 0)
			job := &sheet{script: script{workers: []worker{{dating: dated}, {dating: misdated}}}, payer: payer, begun: o.second()}
			steps := []tx.Step{{Transfers: []tx.Transfer{{To: payer.Public(), Amount: 1}}}}
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			for number, told := range []any{second, refused(api.CodeRefused, tx.RefusedIDTaken)} {
				answer.Store(&told)
				if o.press(ctx, job, o.sign(job, number, steps, 0)) || ctx.Err() != nil {
					t.Fatalf("worker %d does not end", number)
				}
			}
		})
	}
}

// The worker's transaction was in a block, and then its node died. The last node is the only one that may have kept that history.
func TestAJobEndsOnceEveryNodeHasPrunedItsTransactionsBlock(t *testing.T) {
	for _, lastKeepsIt := range []bool{true, false} {
		var posts atomic.Int32
		var urls []string
		for i := range 3 {
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.Method != http.MethodPost:
					w.WriteHeader(http.StatusBadGateway)
				case posts.Add(1) == 1:
					_ = json.NewEncoder(w).Encode(chain.Receipt{Status: chain.StatusCommitted, Height: 7})
				case i == 2 && lastKeepsIt:
					_ = json.NewEncoder(w).Encode(chain.Receipt{Status: chain.StatusDropped, Reason: chain.ReasonReplaced})
				default:
					w.WriteHeader(http.StatusConflict)
					_ = json.NewEncoder(w).Encode(map[string]any{"error": &api.Error{Code: api.CodeOrderClosed, Message: "no", Refusal: tx.RefusedTaken}})
				}
			}))
			defer node.Close()
			urls = append(urls, node.URL)
		}
		record := &Record{Start: time.Now(), Jobs: make([]Job, 1)}
		o := &office{run: &run{client: NewClient(), roster: newRoster(urls, false), tracker: newTracker(record, api.Status{})}}
		job := &sheet{script: script{workers: []worker{{dating: dated}}}, payer: keys.TestWallet("test", 0), begun: o.second()}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if o.press(ctx, job, o.sign(job, 0, []tx.Step{{Cancel: true}}, 0)) || ctx.Err() != nil {
			t.Fatal("the worker does not end")
		}
		if try := record.Jobs[0].Tries[0]; try.Forgotten == lastKeepsIt || (try.Last().Status == chain.StatusDropped) != lastKeepsIt {
			t.Errorf("with a node that keeps the history: %t, it ends as %+v", lastKeepsIt, try)
		}
	}
}
