//go:build faults

package node

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// newOrder signs a plain payment of 1, which every protocol takes.
func (c *cluster) newOrder(wallet int, to chain.Key) *chain.Payment {
	payer, now := keys.TestWallet(keys.DevnetFamily, wallet), uint64(time.Now().Unix())
	p := chain.Order{Payer: payer.Public(), ID: client.NewID(), Placed: now}.Pay(to, 1, 0, now)
	p.Sign(c.plan.Genesis.ChainID(), payer)
	return &p
}

func TestNodesAndTheAnchorGoOnFromSummaries(t *testing.T) {
	const returner, joiner = 3, 4
	c := newCluster(t, 4, 1)
	var urls []string
	for _, h := range c.homes {
		h.Config.Storage.SnapshotEvery, h.Config.Storage.Retain = 4, 0
		urls = append(urls, "http://"+h.Config.API.Listen)
	}
	startAnchor := func(alone bool) (stop func()) {
		listener := must.Get(net.Listen("tcp", c.plan.Anchor.Listen))
		return c.background(func(ctx context.Context) error {
			return server.Serve(ctx, listener, server.Config{
				Genesis: c.plan.Genesis, Key: c.plan.AnchorKey, Token: c.plan.Token, Dir: disk.NewMemory(),
				Alone: alone, Period: anchor.Period{Batches: 4}, Log: slog.New(slog.DiscardHandler),
			})
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var paid uint64
	payee := keys.Generate().Public()
	payAt := func(i, times int) {
		wallet := must.Get(client.New(client.Config{Genesis: c.plan.Genesis, Anchor: c.plan.AnchorURL(), Nodes: urls[i : i+1]}))
		defer wallet.Close()
		await(c, i, "/v1/status", ready)
		for range times {
			paid++
			_, err := wallet.Settle(ctx, c.newOrder(int(paid%10), payee), client.Final)
			must.Pass(t, err)
		}
		if proven, err := wallet.ProvenAccount(ctx, payee); err != nil || proven.Balance != paid {
			t.Fatalf("node %d proves %+v, %v; want a balance of %d", i, proven, err, paid)
		}
	}

	stopAnchor, stopFirst := startAnchor(true), c.start(0)
	c.start(1)
	c.start(2)
	stopReturner := c.start(returner)
	payAt(0, 1)
	stopReturner()
	payAt(0, 8)
	c.awaitPruning(0)
	c.start(returner)
	c.start(joiner)
	payAt(returner, 1)
	payAt(joiner, 1)
	stopFirst()
	c.start(0)
	payAt(0, 1)

	for i := range urls {
		c.awaitPruning(i)
	}
	stopAnchor()
	startAnchor(false) // with an empty disk
	await(c, 0, "/v1/status", func(s api.Status) bool { return s.Voting })
	payAt(0, 2)
	if _, err := remote.NewClient(c.plan.AnchorURL(), chain.Key{}).Entries(ctx, 0); err == nil {
		t.Error("the anchor got its whole log back, so no node had forgotten any")
	}
}
