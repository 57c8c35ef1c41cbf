//go:build faults

package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
)

// Every node prunes within seconds. Node 0 is an archive from the start, node 1 becomes one late,
// node 2 is ordinary, and node 3 retains an hour.
func TestArchivesServeWhatNodesHavePruned(t *testing.T) {
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: 2 * time.Second, Configure: func(c *home.Config) {
		c.Storage.SnapshotEvery, c.Storage.Retain, c.Storage.RetainFor.Duration = 4, 0, time.Hour
	}})
	ctx, exchange := net.Context, devnettest.Wallet(9).Public()
	restart := func(node int, change func(*home.Config)) {
		net.Process(node).Kill()
		h := must.Get(home.LoadNode(testnet.NodeHome(net.Dir, node)))
		h.Config.Storage.RetainFor.Duration = 0
		change(&h.Config)
		must.Pass(t, home.WriteConfig(h.Dir, &h.Config), net.Start(node))
		devnettest.Eventually(t, "a restarted node ready", func() bool { s, err := net.Status(ctx, node); return err == nil && s.Ready })
	}
	overview := func(node int) (o httpapi.Overview) {
		response, err := http.Get(net.URLs[node] + "/v1/overview")
		must.Pass(t, err)
		defer response.Body.Close()
		must.Pass(t, json.NewDecoder(response.Body).Decode(&o))
		return o
	}
	payer := net.Client()
	deposit := func(customer uint64, want client.Firmness) client.Outcome {
		outcome := must.Get(payer.Settle(ctx, net.Plain(devnettest.Wallet(0), client.Order{To: exchange, Amount: 10, Reference: customer}), want))
		if !outcome.Receipt.Status.Paid() {
			t.Fatalf("deposit %d is %+v", customer, outcome.Receipt)
		}
		return outcome
	}
	restart(0, func(c *home.Config) { c.Archive.Keep = true })
	restart(1, func(*home.Config) {})
	restart(2, func(*home.Config) {})

	// The exchange reads the ordinary node once, and is then down through a reset and a pruning.
	book := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), net.Genesis.ChainID(), exchange))
	ordinary := net.Client(net.URLs[2])
	must.Pass(t, begin(ctx, ordinary, book, nil, time.Second))
	first := deposit(1, client.Final)
	devnettest.Eventually(t, "the first deposit credited", func() bool {
		must.Pass(t, catchUp(ctx, net.URLs[2], ordinary, ordinary, book))
		return len(book.Balances) == 1
	})
	net.Hold()
	carried := deposit(2, client.Committed)
	net.Register()
	net.AwaitFork(devnet.Anchor, 1)
	net.Release()
	last := deposit(3, client.Final)
	devnettest.Eventually(t, "the deposits pruned", func() bool {
		return min(overview(1).FirstHeight, overview(2).FirstHeight) > last.Block.Height
	})
	if _, err := ordinary.Receipt(ctx, first.Receipt.ID); !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("a pruned node gave %v", err)
	}
	if o := overview(3); o.FirstHeight != 1 {
		t.Errorf("the node that retains an hour starts at block %d", o.FirstHeight)
	}
	stuck := book.cursor(net.URLs[2])
	if must.Pass(t, catchUp(ctx, net.URLs[2], ordinary, ordinary, book), bridge(ctx, net.URLs[2], ordinary, book)); len(book.Gaps) != 1 || book.Gaps[0].From != stuck {
		t.Fatalf("with no archive, the exchange forgot what was pruned: its gaps are %v", book.Gaps)
	}

	// Another exchange first reads node 1 while that still lacks its past.
	newcomer, late := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), net.Genesis.ChainID(), exchange)), net.Client(net.URLs[1])
	must.Pass(t, catchUp(ctx, net.URLs[1], late, late, newcomer))

	// The first archive is killed. The second starts with an empty disk, and its first source changes an amount in each batch.
	restart(0, func(*home.Config) {})
	restart(3, func(*home.Config) {})
	restarted := overview(3).Height
	devnettest.Eventually(t, "no node left to replay the chain from", func() bool { return overview(3).FirstHeight > restarted })
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0])))
	forward.ModifyResponse = func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		if strings.HasSuffix(r.Request.URL.Path, "/body") && len(body) >= chain.EntrySize {
			body[71]++
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	liar := httptest.NewServer(forward)
	defer liar.Close()
	restart(1, func(c *home.Config) {
		must.Pass(t, os.RemoveAll(filepath.Join(testnet.NodeHome(net.Dir, 1), home.DataDir)))
		c.Archive = home.ArchiveConfig{Keep: true, Sources: []string{liar.URL, net.URLs[2], net.URLs[0]}}
	})
	devnettest.Eventually(t, "the second archive whole", func() bool { o := overview(1); return o.Archive.Through > 0 && o.FirstHeight == 1 })
	if log := string(must.Get(os.ReadFile(filepath.Join(net.Dir, devnet.Name(1)+".log")))); !strings.Contains(log, chain.ErrWrongBody.Error()) {
		t.Errorf("the liar is not in the log:\n%s", log)
	}

	if must.Pass(t, catchUp(ctx, net.URLs[1], late, late, newcomer)); len(newcomer.Balances) != 3 {
		t.Errorf("once its archive was whole, the new exchange credited %v", newcomer.Balances)
	}
	all := net.Client(net.URLs[2], net.URLs[1])
	if must.Pass(t, catchUp(ctx, net.URLs[2], ordinary, all, book), bridge(ctx, net.URLs[2], all, book)); !maps.Equal(book.Balances, map[uint64]uint64{1: 10, 2: 10, 3: 10}) || len(book.Gaps) > 0 {
		t.Errorf("the exchange credited %v, and has the gaps %v", book.Balances, book.Gaps)
	}
	if must.Pass(t, book.doubtUpTo(must.Get(all.FinalCursor(ctx)))); len(book.Doubts) == 0 {
		t.Error("what one archive alone gave is not in doubt")
	}
	if checkDoubts(ctx, all, book); len(book.Doubts) > 0 || len(book.Balances) != 3 {
		t.Errorf("one archive's batches left the doubts %v, and the credits %v", book.Doubts, book.Balances)
	}
	// A payer that was down as long learns the fate of what it had stored, and of a rival.
	rival := *first.Payment
	rival.Amount++
	rival.Sign(net.Genesis.ChainID(), devnettest.Wallet(0))
	for p, want := range map[*chain.Payment]chain.Status{first.Payment: chain.StatusFinal, &rival: chain.StatusDropped} {
		if outcome, err := all.Settle(ctx, p, client.Final); err != nil || outcome.Receipt.Status != want {
			t.Errorf("a stored payment that is %s settled as %+v, %v", want, outcome.Receipt, err)
		}
	}
	wallet := func(args ...string) string {
		out, err := devnettest.Command(t, append(append([]string{"wallet"}, args...), "--devnet", net.Dir, "--node", net.URLs[2], "--node", net.URLs[1])...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
		return string(out)
	}
	if out := wallet("receipt", carried.Receipt.ID.String(), "--json"); !strings.Contains(out, `"final"`) {
		t.Errorf("the carried deposit's receipt is %s", out)
	}
	since := time.UnixMilli(int64(last.Receipt.Time)).UTC().Format(time.RFC3339Nano)
	whole, early := wallet("history", exchange.String()), wallet("history", exchange.String(), "--oldest", "--to", since)
	if strings.Count(whole, "+10") != 3 || strings.Contains(whole, "incomplete") || strings.Count(early, "+10") != 2 {
		t.Errorf("the histories are\n%s\n%s", whole, early)
	}
	if out := wallet("history", exchange.String(), "--csv"); strings.Count(out, ",final,") != 3 {
		t.Errorf("the statement is\n%s", out)
	}

	// One URL leads in turn to the archive and to two nodes that have pruned.
	var turn atomic.Uint64
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(must.Get(url.Parse(net.URLs[1+turn.Add(1)%3])))
	}})
	defer balancer.Close()
	for range 6 {
		if statement, err := net.Client(balancer.URL).Statement(ctx, exchange, 0, math.MaxInt64); err != nil || len(statement.Lines) != 3 {
			t.Fatalf("through a balancer, the statement is %+v, %v", statement, err)
		}
	}
}
