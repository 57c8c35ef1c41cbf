package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/pool"
)

// BenchmarkCalls times each handler without the network, on a batch of 3,000 payments.
func BenchmarkCalls(b *testing.B) {
	const unlimited = 1 << 30
	n := newTestNode(b, func(cfg *Config) {
		cfg.Limits = Limits{LookupsPerSecond: unlimited, PostsPerSecond: unlimited, BlocksPerSecond: unlimited, ReportsPerSecond: unlimited, ProofsPerSecond: unlimited}
	})
	var payments []chain.Payment
	for i := range 4000 {
		payments = append(payments, n.Pay(i%40, (i+1)%40, 1, uint64(i/40)))
	}
	batch := "/v1/batches/" + n.Commit(payments[:3000]...).Header.ID().String()
	account := "/v1/accounts/" + payments[0].From.String()
	run := func(name, method, path string, body []byte) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				recorder := httptest.NewRecorder()
				if n.mux.ServeHTTP(recorder, httptest.NewRequest(method, path, bytes.NewReader(body))); recorder.Code != http.StatusOK {
					b.Fatal(recorder.Body)
				}
			}
		})
	}
	run("post 1", http.MethodPost, "/v1/payments", payments[3000].AppendJSON(nil))
	run("post 1000", http.MethodPost, "/v1/payments", must.Get(json.Marshal(payments[3000:])))
	for _, call := range [][2]string{
		{"status", "/v1/status"}, {"receipt", n.path(payments[7])}, {"proof", n.path(payments[7]) + "/proof"}, {"account", account},
		{"page of 100", account + "/payments"}, {"batch", batch}, {"batch IDs", batch + "/ids"},
	} {
		run(call[0], http.MethodGet, call[1], nil)
	}
}

// trusting leaves the signatures out of a benchmark, since package keys has its own.
type trusting struct{ chain.Verifier }

func (trusting) Forged([]chain.Claim) []int { return nil }

// BenchmarkNewPayments posts 100,000 new payments, 160 at a time, as a crowded node gets them.
func BenchmarkNewPayments(b *testing.B) {
	c := historytest.New(100_000, chain.TimeOf(time.Now()))
	var payments []chain.Payment
	for i := range c.Wallets {
		payments = append(payments, c.Pay(i*7919%len(c.Wallets), i, 1, 0))
	}
	bodies := map[string][][]byte{}
	for some := range slices.Chunk(payments, 160) {
		bodies[jsonType] = append(bodies[jsonType], must.Get(json.Marshal(some)))
		bodies[api.BulkType] = append(bodies[api.BulkType], inBinary(some...))
	}
	for name, contentType := range map[string]string{"JSON": jsonType, "binary": api.BulkType} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c.History.ForgetPending(func(*chain.Payment, chain.Hash) bool { return false })
				n := newTestNode(b, func(cfg *Config) {
					cfg.Genesis, cfg.Store, cfg.History, cfg.Verifier, cfg.Limits.PostsPerSecond = c.Genesis, c.Store, c.History, trusting{}, 1<<30
					cfg.Pool = pool.New(c.ChainID, c.Store, 1<<19, time.Second)
				})
				b.StartTimer()
				for _, body := range bodies[contentType] {
					n.postAs(contentType, body)
				}
				if n.pooled() != len(payments) {
					b.Fatalf("the pool has %d payments", n.pooled())
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(payments)), "ns/payment")
		})
	}
}
