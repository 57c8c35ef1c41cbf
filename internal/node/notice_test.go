package node

import (
	"net/http"
	"net/http/httputil"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
)

// The node never hears that its proof is final. Then it restarts, the anchor loses its disk, and no proof gets through.
func TestANodeHandsBackTheNoticeOfAFinalBlockThatItNeverRead(t *testing.T) {
	c := newCluster(t, 1, 0)
	var restored atomic.Bool
	c.throughProxy(func(anchor *httputil.ReverseProxy) http.Handler {
		anchor.ModifyResponse = func(r *http.Response) error {
			if noted, _ := strconv.Atoi(r.Request.URL.Query().Get("noted")); noted > 0 && !restored.Load() {
				r.StatusCode = http.StatusBadGateway
			}
			return nil
		}
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/proofs" && restored.Load() {
				http.NotFound(w, r)
				return
			}
			anchor.ServeHTTP(w, r)
		})
	})
	operator := remote.NewClient(c.plan.AnchorURL(), chain.Key{})
	defer operator.Close()
	awaitCheckpoint := func() remote.Checkpoint {
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
			if status, _ := operator.Status(t.Context()); status.Checkpoint.Height > 0 {
				return status.Checkpoint
			}
		}
		t.Fatal("the anchor has no final block")
		return remote.Checkpoint{}
	}
	stopAnchor, stopNode := c.startEmptyAnchor(anchor.Period{}), c.start(0)
	was := awaitCheckpoint()
	stopNode()
	stopAnchor()

	restored.Store(true)
	c.startEmptyAnchor(anchor.Period{})
	c.start(0)
	if now := awaitCheckpoint(); now != was {
		t.Errorf("the checkpoint is %+v, and was %+v", now, was)
	}
}
