package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

// through returns the URL of a proxy that passes each of a node's answers through change.
func through(t *testing.T, node string, change func(path string, body []byte) []byte) string {
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
	forward.ModifyResponse = func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		body = change(r.Request.URL.Path, body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		r.Header.Set("Content-Length", strconv.Itoa(len(body)))
		return err
	}
	server := httptest.NewServer(forward)
	t.Cleanup(server.Close)
	return server.URL
}

func TestAStatementIsWholeOrRefused(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	ctx, c, bob := net.Context, net.Client(), keys.Generate().Public()
	payer := c.Wallet(devnettest.Wallet(0))
	for _, amount := range []uint64{100, 5000, 7} {
		must.Get(payer.Pay(ctx, client.Order{Key: client.NewID(), To: bob, Amount: amount}, client.Final))
	}

	t.Run("one node hides a deposit", func(t *testing.T) {
		liar := through(t, net.URLs[0], func(path string, body []byte) []byte {
			var page api.AccountHistory
			if !strings.HasSuffix(path, "/payments") || json.Unmarshal(body, &page) != nil {
				return body
			}
			page.Payments = slices.DeleteFunc(page.Payments, func(row api.AccountPayment) bool { return row.Payment.Amount == 5000 })
			return must.Get(json.Marshal(page))
		})
		s, err := net.Client(liar, net.URLs[1], net.URLs[2]).Statement(ctx, bob, 0, math.MaxInt64)
		if err != nil || s.Opening != 0 || len(s.Lines) != 3 || s.Closing != 5107 {
			t.Errorf("it opens at %d, with %d lines: %v", s.Opening, len(s.Lines), err)
		}
		disbelieves(t, "has left a payment out", func(ctx context.Context) (any, error) {
			return net.Client(liar).Statement(ctx, bob, 0, math.MaxInt64)
		})
		disbelieves(t, "too few", func(ctx context.Context) (any, error) {
			return net.Client(liar, downNode()).Statement(ctx, bob, 0, math.MaxInt64)
		})
	})

	t.Run("only one node keeps the span", func(t *testing.T) {
		whole := must.Get(c.Statement(ctx, bob, 0, math.MaxInt64))
		from := whole.Lines[1].Receipt.Time
		if s, err := net.Client(net.URLs[0]).Statement(ctx, bob, from, math.MaxInt64); err != nil || s.Opening != 100 || len(s.Lines) != 2 {
			t.Errorf("it opens at %d, with %d lines: %v", s.Opening, len(s.Lines), err)
		}
		forger := through(t, net.URLs[0], func(path string, body []byte) []byte {
			if strings.HasSuffix(path, "/body") {
				clear(body)
			}
			return body
		})
		disbelieves(t, "does not match", func(ctx context.Context) (any, error) {
			return net.Client(forger).Statement(ctx, bob, from, math.MaxInt64)
		})
	})

	t.Run("a deposit before the span is not anchored yet", func(t *testing.T) {
		net.Hold()
		carol := keys.Generate().Public() // who has no final account
		must.Get(payer.Pay(ctx, client.Order{Key: client.NewID(), To: carol, Amount: 20}, client.Committed))
		from := must.Get(payer.Pay(ctx, client.Order{Key: client.NewID(), To: bob, Amount: 20}, client.Committed)).Receipt.Time + 1
		devnettest.Eventually(t, "the span to end", func() bool { return chain.TimeOf(time.Now()) > from+1 })
		for _, until := range []chain.Time{from + 1, math.MaxInt64} {
			for _, account := range []chain.Key{bob, carol} {
				disbelieves(t, "not anchored yet", func(ctx context.Context) (any, error) { return c.Statement(ctx, account, from, until) })
			}
		}
		net.Release()
		for account, want := range map[chain.Key]uint64{bob: 5127, carol: 20, keys.Generate().Public(): 0} {
			if s, err := c.Statement(ctx, account, from, from+1); err != nil || s.Opening != want || s.Closing != want {
				t.Errorf("got %+v, %v; want it to open at %d", s, err, want)
			}
		}
	})
}

func TestACarrysHeadersAreFetchedOnce(t *testing.T) {
	slow.NeedsFaultsTag(t)
	const deposits, depth = 20, 24
	net := devnettest.Start(t, 2*time.Second)
	ctx, c, bob := net.Context, net.Client(), keys.Generate().Public()
	net.Hold()
	var last *chain.Payment
	for range deposits {
		last = net.Plain(devnettest.Wallet(0), client.Order{To: bob, Amount: 1})
		must.Pass(t, c.Send(ctx, last))
	}
	height := must.Get(c.Settle(ctx, last, client.Committed)).Block.Height
	must.Pass(t, net.Await(ctx, []int{0}, func(s api.Status) bool { return s.Height >= height+depth }))
	net.Register()
	net.AwaitFork(0, 1)
	net.Release()
	must.Get(c.Settle(ctx, last, client.Final))

	var longest, walked, proofs atomic.Int64
	var forge atomic.Bool
	node := through(t, net.URLs[0], func(path string, body []byte) []byte {
		headers := int64(bytes.Count(body, []byte(`"body_hash"`)))
		if strings.HasSuffix(path, "/proof") {
			proofs.Add(1)
			longest.Store(max(longest.Load(), headers))
		} else if walked.Add(headers); forge.Load() {
			return bytes.Replace(body, []byte(`"count":0`), []byte(`"count":1`), 1)
		}
		return body
	})
	reader, q := net.Client(node), client.Query{Account: bob, FinalOnly: true}
	if page, err := reader.History(ctx, q); err != nil || len(page.Outcomes) != deposits {
		t.Fatalf("got %d rows, %v", len(page.Outcomes), err)
	}
	carry := must.Get(net.Status(ctx, 0)).Height + 2*depth // more than the chain has batches
	if longest.Load() >= depth || walked.Load() == 0 || walked.Load() > int64(carry)+depth {
		t.Errorf("the longest proof has %d headers, and %d were fetched apart", longest.Load(), walked.Load())
	}
	before := proofs.Load()
	if must.Get(reader.History(ctx, q)); proofs.Load() != before {
		t.Error("it fetched again what it had proved")
	}
	forge.Store(true)
	disbelieves(t, "does not lead", func(ctx context.Context) (any, error) { return net.Client(node).History(ctx, q) })
}

func TestACallTimesOutOnSilence(t *testing.T) {
	const patience = 500 * time.Millisecond
	s := newStage(t)
	account := func(write func(http.ResponseWriter, []byte)) func(context.Context) (any, error) {
		_, balance := balanceAt(5, 7)
		node := mock(t, map[string]any{"": func(w http.ResponseWriter, _ *http.Request) { write(w, must.Get(json.Marshal(balance))) }})
		c := must.Get(client.New(client.Config{Genesis: s.genesis, Anchor: downNode(), Nodes: []string{node}, Patience: patience}))
		return func(ctx context.Context) (any, error) { return c.Account(ctx, chain.Key{1}) }
	}
	ctx, cancel := context.WithTimeout(t.Context(), 40*patience)
	defer cancel()
	if _, err := account(func(w http.ResponseWriter, text []byte) {
		for piece := range slices.Chunk(text, len(text)/20+1) {
			_, _ = w.Write(piece)
			_ = http.NewResponseController(w).Flush()
			time.Sleep(patience / 8)
		}
	})(ctx); err != nil {
		t.Errorf("an answer that kept coming failed: %v", err)
	}
	disbelieves(t, "over 8 MiB", account(func(w http.ResponseWriter, _ []byte) { _, _ = w.Write(bytes.Repeat([]byte(" "), 9<<20)) }))
}

func TestANodeThatDripsDoesNotUseUpAShortCall(t *testing.T) {
	slow.Test(t)
	const patience = 500 * time.Millisecond
	dripping := mock(t, map[string]any{"": func(w http.ResponseWriter, r *http.Request) {
		for ; r.Context().Err() == nil; time.Sleep(patience / 10) {
			_, _ = w.Write([]byte(" "))
			_ = http.NewResponseController(w).Flush()
		}
	}})
	working := map[string]any{"": api.AccountHistory{Next: api.Cursor{}.String(), FromHeight: 1}}
	c := must.Get(client.New(client.Config{Genesis: newStage(t).genesis, Anchor: downNode(), Nodes: []string{dripping, mock(t, working), mock(t, working)}, Patience: patience}))
	ctx, cancel := context.WithTimeout(t.Context(), 9*patience)
	defer cancel()
	if _, err := c.History(ctx, client.Query{}); err != nil {
		t.Error(err)
	}
}
