//go:build faults

package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/keys"
)

// falsePast serves a first block of the old key's making as an archive would, and counts the calls for it.
func (c *cluster) falsePast() (url string, calls *atomic.Int64) {
	g, calls := c.plan.Genesis, new(atomic.Int64)
	var o archive.Outline
	_, body := c.call(0, http.MethodGet, "/v1/outlines/0", nil)
	must.Do(json.Unmarshal(body, &o))
	block := o.Blocks[0]
	block.Height, block.Parent, block.CursorHash = 1, block.Hash(), chain.Hash{1}
	entry := anchor.Entry{Index: 2, Prev: chain.Hash{1}, Proof: &block}
	entry.Signature = c.plan.AnchorKey.Sign(entry.Digest(g.ChainID()))
	o = archive.Outline{Blocks: []chain.Header{o.Blocks[0], block}, Batches: o.Batches[:1], Anchored: []anchor.Entry{entry}}
	thief := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/outlines/0") {
			c.Errorf("the archive took the false block, and asked for %s", r.URL.Path)
		}
		calls.Add(1)
		w.Header().Set(api.CoverageHeader, api.Coverage{ChainID: g.ChainID()}.String())
		_ = json.NewEncoder(w).Encode(o) // the caller may have gone
	}))
	c.Cleanup(thief.Close)
	return thief.URL, calls
}

func TestReturnersJoinersArchivesAndARestoreFollowAHandover(t *testing.T) {
	const returner, joiner = 3, 4
	c, next := newCluster(t, 4, 1), keys.Generate()
	var urls []string
	for i, h := range c.homes {
		h.Config.Storage.SnapshotEvery, h.Config.Storage.Retain, h.Config.Archive.Keep = 4, 0, i == 0 || i == joiner
		urls = append(urls, "http://"+h.Config.API.Listen)
	}
	startAnchor := func() (stop func()) {
		listener := must.Get(net.Listen("tcp", c.plan.Anchor.Listen))
		return c.background(func(ctx context.Context) error {
			return server.Serve(ctx, listener, server.Config{
				Genesis: c.plan.Genesis, Key: c.plan.AnchorKey, Keys: keyring.New(c.plan.AnchorKey, next), Token: c.plan.Token,
				Dir: disk.NewMemory(), Period: anchor.Period{Batches: 4}, Log: slog.New(slog.DiscardHandler),
			})
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	clientOf := func(i int) *client.Client {
		await(c, i, "/v1/status", ready)
		light := must.Get(client.New(client.Config{Genesis: c.plan.Genesis, Anchor: c.plan.AnchorURL(), Nodes: urls[i : i+1]}))
		t.Cleanup(light.Close)
		return light
	}
	paid := 0
	payAt := func(i, times int) (last chain.Hash) {
		for range times {
			paid++
			outcome, err := clientOf(i).Wallet(keys.TestWallet(keys.DevnetFamily, paid%10)).Pay(ctx, client.Order{To: c.plan.Genesis.FeeAccount, Amount: 1}, client.Final)
			must.Pass(t, err)
			last = outcome.Receipt.ID
		}
		return last
	}

	stopAnchor, stopReturner := startAnchor(), c.start(returner)
	for i := range returner {
		c.start(i)
	}
	oldest := payAt(0, 1)
	wantOldestAt := func(i int) {
		await(c, i, "/v1/payments/"+oldest.String(), final)
		if outcome, err := clientOf(i).Receipt(ctx, oldest); err != nil || !final(outcome.Receipt) {
			t.Fatalf("node %d proves %+v, %v", i, outcome.Receipt, err)
		}
	}
	stopReturner()
	operator := remote.NewClient(c.plan.AnchorURL(), chain.Key{})
	defer operator.Close()
	change := must.Get(operator.ProposeRules(ctx, c.plan.Token, chain.Settings{"anchor_key": next.Public().String()}, 0)).Proposal.ID
	for _, h := range c.homes[:returner] {
		must.Get(operator.ApproveRules(ctx, change, h.Key))
	}
	await(c, 0, "/v1/handovers", func(h api.Handovers) bool { return len(h.Handovers) == 1 })
	payAt(0, 10)

	thief, calls := c.falsePast()
	c.homes[joiner].Config.Archive.Sources = []string{thief, urls[0]}
	c.start(returner)
	c.start(joiner)
	payAt(returner, 1)
	payAt(joiner, 1)
	if wantOldestAt(joiner); calls.Load() == 0 {
		t.Error("the archive never tried the thief")
	}

	stopAnchor()
	startAnchor() // with an empty disk
	payAt(0, 2)
	wantOldestAt(0)
}
