//go:build faults

package node

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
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
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/keys"
)

// falsePast is the archive at a URL, with a first block of the old key's making.
func (c *cluster) falsePast(url string) archive.Source {
	g := c.plan.Genesis
	var o archive.Outline
	_, body := c.call(0, http.MethodGet, "/v1/outlines/0", nil)
	must.Do(json.Unmarshal(body, &o))
	block := o.Blocks[0]
	block.Height, block.Parent, block.CursorHash = 1, block.Hash(), chain.Hash{1}
	entry := anchor.Entry{Index: 2, Prev: chain.Hash{1}, Proof: &block}
	entry.Signature = c.plan.AnchorKey.Sign(entry.Digest(g.ChainID()))
	o = archive.Outline{Blocks: []chain.Header{o.Blocks[0], block}, Batches: o.Batches[:1], Anchored: []anchor.Entry{entry}}
	return fixedSource{archive.NewRemote(url, g.ChainID()), &o}
}

type fixedSource struct {
	archive.Source
	outline *archive.Outline
}

func (s fixedSource) Outline(context.Context, chain.Height) (*archive.Outline, error) {
	return s.outline, nil
}

// A tap gives a test the insides of a running node.
type tap struct {
	alone
	wiring chan replica.Config
}

func (t tap) Wrap(cfg *replica.Config) { t.wiring <- *cfg }

// archiveBeside opens one for a running node, which only the test fills.
func (c *cluster) archiveBeside(wiring replica.Config, h home.Node) *archive.Archive {
	running := wiring.Env.(*env)
	h.Config.Archive.Keep = true
	n := &node{home: &h, chainID: h.Genesis.ChainID(), env: running, loop: running.loop, store: wiring.Store, log: slog.New(slog.DiscardHandler)}
	must.Pass(c, n.openArchive(c.Context()))
	return n.keeper.Archive
}

func TestReturnersJoinersArchivesAndARestoreFollowAHandover(t *testing.T) {
	const returner, joiner = 3, 4
	c, next := newCluster(t, 4, 1), keys.Generate()
	var urls []string
	for i, h := range c.homes {
		h.Config.Storage.SnapshotEvery, h.Config.Storage.Retain, h.Config.Archive.Keep = 4, 0, i == 0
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
			outcome, err := clientOf(i).Settle(ctx, c.newOrder(paid%10, c.plan.Genesis.FeeAccount), client.Final)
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
	var old archive.Outline
	await(c, 0, "/v1/outlines/0", func(o archive.Outline) bool { old = o; return true })
	stopReturner()
	operator := remote.NewClient(c.plan.AnchorURL(), chain.Key{})
	defer operator.Close()
	change := must.Get(operator.ProposeRules(ctx, c.plan.Token, chain.Settings{"anchor_key": next.Public().String()}, 0)).Proposal.ID
	for _, h := range c.homes[:returner] {
		must.Get(operator.ApproveRules(ctx, change, h.Key))
	}
	await(c, 0, "/v1/handovers", func(h api.Handovers) bool { return len(h.Handovers) == 1 })
	payAt(0, 10)

	tapped := tap{wiring: make(chan replica.Config, 1)}
	c.start(returner)
	c.background(func(ctx context.Context) error { return RunIn(ctx, c.homes[joiner], tapped) })
	payAt(returner, 1)
	payAt(joiner, 1)
	past := c.archiveBeside(<-tapped.wiring, *c.homes[joiner])
	if err := past.Writer.Take(ctx, c.falsePast(urls[0]), 0); !errors.Is(err, anchor.ErrRetired) {
		t.Errorf("the archive met a false past with %v", err)
	}
	must.Pass(t, past.Writer.Take(ctx, fixedSource{archive.NewRemote(urls[0], c.plan.Genesis.ChainID()), &old}, 0))

	stopAnchor()
	startAnchor() // with an empty disk
	payAt(0, 2)
	if outcome, err := clientOf(0).Receipt(ctx, oldest); err != nil || !final(outcome.Receipt) {
		t.Fatalf("the oldest receipt is %+v, %v", outcome.Receipt, err)
	}
}
