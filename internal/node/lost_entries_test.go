//go:build faults

package node

import (
	"net/http"
	"net/http/httputil"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/replica"
)

// Node 0 alone reads a registration, and signs for any resets that follow. It is down while the anchor is restored.
func TestANodeThatHoldsLostEntriesComesBackByItself(t *testing.T) {
	for lostResets, epoch := range []time.Duration{time.Minute, 2 * time.Second, 2 * time.Second} {
		t.Run(strconv.Itoa(lostResets), func(t *testing.T) {
			c := newClusterOf(t, 4, 0, epoch)
			var saved atomic.Uint64
			c.throughProxy(func(anchor *httputil.ReverseProxy) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if q := r.URL.Query(); q.Has("saved") && q.Get("reader") == c.homes[0].Key.Public().String() {
						saved.Store(must.Get(strconv.ParseUint(q.Get("saved"), 10, 64)))
					}
					anchor.ServeHTTP(w, r)
				})
			})
			stopAnchor, operator := c.startEmptyAnchor(anchor.Period{}), remote.NewClient(c.plan.AnchorURL(), chain.Key{})
			defer operator.Close()
			stops := []func(){c.start(0), c.start(1), c.start(2), c.start(3)}
			await(c, 0, "/v1/status", voting)
			first := c.pay(0, 0)
			await(c, 0, first, final)
			for _, stop := range stops[1:] {
				stop()
			}
			for i := range max(lostResets, 1) {
				stake := chain.Registration{Stake: 101, Nonce: uint64(i), Address: c.plan.Genesis.Validators[0].Address}
				stake.Sign(c.plan.Genesis.ChainID(), c.homes[0].Key)
				must.Get(operator.RegisterAll(t.Context(), []chain.Registration{stake}, c.plan.Token))
				await(c, 0, "/v1/overview", func(s replica.Status) bool { return int(s.Fork) == min(i+1, lostResets) })
			}
			entries := must.Get(operator.Status(t.Context())).Entries
			await(c, 0, "/v1/status", func(api.Status) bool { return saved.Load() >= entries })
			stops[0]()
			stopAnchor()

			c.startEmptyAnchor(anchor.Period{})
			stopOther := c.start(1)
			c.start(2)
			c.start(3)
			await(c, 1, "/v1/status", voting)
			second := c.pay(1, 1)
			await(c, 1, second, final)

			stopHolder := c.start(0)
			await(c, 0, "/v1/status", voting)
			stopHolder()
			c.start(0)
			await(c, 0, "/v1/status", voting)
			stopOther()
			for _, receipt := range []string{first, second, c.pay(0, 2)} {
				await(c, 0, receipt, final)
			}
			if fork := must.Get(operator.Status(t.Context())).Fork; int(fork) != lostResets+min(lostResets, 1) {
				t.Errorf("the fork is %d", fork)
			}
		})
	}
}
