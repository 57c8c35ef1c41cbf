//go:build faults

package node

import (
	"cmp"
	"net/http"
	"net/http/httputil"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
)

// awaitPruning returns once a node that retains nothing has pruned the blocks so far, and forgotten the anchor's oldest entries with them.
func (c *cluster) awaitPruning(i int) {
	c.Helper()
	var through chain.Height
	await(c, i, "/v1/overview", func(o httpapi.Overview) bool {
		through = cmp.Or(through, max(o.Height, anchor.DrawSpan))
		return o.FirstHeight > through
	})
}

// The validator has forgotten the start of the log. Two followers are down during the restore: one holds it all, and one only its start.
func TestANodeCrossesTheGapOfARestoreAndAnotherRefillsIt(t *testing.T) {
	const validator, keeper, early = 0, 1, 2
	c, period := newClusterOf(t, 1, 2, 2*time.Second), anchor.Period{Batches: 4}
	c.homes[validator].Config.Storage.SnapshotEvery, c.homes[validator].Config.Storage.Retain = 4, 0
	operator := remote.NewClient(c.plan.AnchorURL(), chain.Key{})
	defer operator.Close()
	stopAnchor, stopKeeper, stopEarly := c.startEmptyAnchor(period), c.start(keeper), c.start(early)
	c.start(validator)
	await(c, validator, "/v1/status", voting)
	await(c, early, c.pay(validator, 0), final)
	stopEarly()
	for nonce := range uint64(24) {
		await(c, keeper, c.pay(validator, 1+nonce), final)
	}
	c.awaitPruning(validator)
	stopKeeper()
	await(c, validator, c.pay(validator, 25), final)
	stopAnchor()

	c.startEmptyAnchor(period)
	await(c, validator, c.pay(validator, 26), final)
	if _, err := operator.Entries(t.Context(), 0); err == nil {
		t.Fatal("the restore left no gap")
	}
	c.homes[early].Config.Anchor.Relay = false
	c.start(early)
	await(c, early, "/v1/status", ready)
	await(c, early, c.pay(validator, 27), final)

	c.start(keeper)
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		entries, err := operator.AllEntries(t.Context())
		if err == nil && entries[len(entries)-1].Index == uint64(len(entries)-1) {
			return
		}
		if time.Since(began) > time.Minute {
			t.Fatalf("the gap is still there: %v", err)
		}
	}
}

// A follower goes down with blocks that a reset then discards, and the restore loses the entry of that reset.
func TestANodeWithDiscardedBlocksCrossesAGapThatHoldsTheReset(t *testing.T) {
	const validator, follower, keeper = 0, 1, 2
	c, period := newClusterOf(t, 1, 2, 2*time.Second), anchor.Period{Batches: 4}
	// The keeper serves every batch, so that the follower can replay them. It passes on no entry.
	c.throughProxy(func(anchor *httputil.ReverseProxy) http.Handler {
		calls := http.NewServeMux()
		calls.Handle("/", anchor)
		calls.Handle("POST /v1/log", http.NotFoundHandler())
		return calls
	})
	c.homes[validator].Config.Anchor.URL, c.homes[keeper].Config.Anchor.Relay = c.plan.AnchorURL(), false
	c.homes[follower].Config.Peers.Extra = []home.Peer{{Key: c.homes[keeper].Key.Public(), Address: c.homes[keeper].Config.Peers.Listen}}
	c.start(keeper)
	c.homes[validator].Config.Storage.SnapshotEvery, c.homes[validator].Config.Storage.Retain = 4, 0
	operator := remote.NewClient(c.plan.AnchorURL(), chain.Key{})
	defer operator.Close()
	stopAnchor, stopFollower := c.startEmptyAnchor(period), c.start(follower)
	c.start(validator)
	await(c, validator, "/v1/status", voting)
	await(c, follower, c.pay(validator, 0), final)
	must.Pass(t, operator.SetFaults(t.Context(), c.plan.Token, remote.Faults{HoldProofs: true}))
	stake := chain.Registration{Stake: 200, Address: c.plan.Genesis.Validators[0].Address}
	stake.Sign(c.plan.Genesis.ChainID(), c.homes[validator].Key)
	orphan := c.pay(validator, 1)
	await(c, follower, orphan, func(r chain.Receipt) bool { return r.Status == chain.StatusCommitted })
	stopFollower()
	must.Get(operator.Register(t.Context(), stake, c.plan.Token))
	await(c, validator, "/v1/status", func(s api.Status) bool { return s.Fork == 1 })
	must.Pass(t, operator.SetFaults(t.Context(), c.plan.Token, remote.Faults{}))
	for nonce := range uint64(24) {
		await(c, validator, c.pay(validator, 2+nonce), final)
	}
	c.awaitPruning(validator)
	stopAnchor()

	c.startEmptyAnchor(period)
	await(c, validator, c.pay(validator, 26), final)
	c.start(follower)
	await(c, follower, "/v1/status", func(s api.Status) bool { return s.Ready && s.Fork == 1 })
	await(c, follower, c.pay(validator, 27), final)
	if status, _ := c.call(follower, http.MethodGet, orphan, nil); status != http.StatusGone { // it takes a snapshot if the keeper links late
		await(c, follower, orphan, final)
	}
}
