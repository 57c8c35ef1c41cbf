package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// BenchmarkCalls times each handler without the network, on a batch of 3,000 payments.
func BenchmarkCalls(b *testing.B) {
	const unlimited = 1 << 30
	n := newTestNode(b, func(cfg *Config) {
		cfg.Limits = Limits{LookupsPerSecond: unlimited, PostsPerSecond: unlimited, BlocksPerSecond: unlimited, ReportsPerSecond: unlimited}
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
