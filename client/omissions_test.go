package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

func changingPages(t *testing.T, node string, change func(*api.AccountHistory)) string {
	return through(t, node, func(path string, body []byte) []byte {
		var page api.AccountHistory
		if !strings.HasSuffix(path, "/payments") || json.Unmarshal(body, &page) != nil || page.Next == "" {
			return body
		}
		change(&page)
		return must.Get(json.Marshal(page))
	})
}

// prunedThrough stands for a node that has let go of the blocks up to a height.
func prunedThrough(t *testing.T, node string, height chain.Height) string {
	return changingPages(t, node, func(page *api.AccountHistory) {
		page.FromHeight = height + 1
		page.Payments = slices.DeleteFunc(page.Payments, func(row api.AccountPayment) bool { return row.Receipt.Height <= height })
	})
}

func TestANodeUnderTwoURLsIsOneWitness(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	ctx, bob := net.Context, keys.Generate().Public()
	must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(ctx, client.Order{Key: client.NewID(), To: bob, Amount: 5000}, client.Final))
	inflating := func() string {
		return through(t, net.URLs[0], func(_ string, body []byte) []byte {
			return []byte(strings.ReplaceAll(string(body), `"5000"`, `"9000"`))
		})
	}
	disbelieves(t, "fewer than 2 nodes", func(ctx context.Context) (any, error) {
		return net.Client(inflating(), inflating(), downNode()).Account(ctx, bob)
	})
	for _, urls := range [][]string{{inflating(), inflating(), net.URLs[1], net.URLs[2]}, {net.URLs[0], prunedThrough(t, net.URLs[0], 0)}} {
		if got, err := net.Client(urls...).Account(ctx, bob); err != nil || got.Final.Balance != 5000 {
			t.Errorf("%d URLs gave %+v, %v", len(urls), got, err)
		}
	}
	disbelieves(t, "fewer than 2 nodes", func(ctx context.Context) (any, error) {
		two := client.Config{Genesis: net.Genesis, Anchor: net.Manifest.Anchor.API, Nodes: []string{inflating(), inflating()}, Witnesses: 2}
		return must.Get(client.New(two)).Account(ctx, bob)
	})
	hiding := func() string {
		return changingPages(t, net.URLs[0], func(page *api.AccountHistory) { page.Payments = nil })
	}
	disbelieves(t, "has left a payment out", func(ctx context.Context) (any, error) {
		return net.Client(hiding(), hiding()).Statement(ctx, bob, 0, math.MaxInt64)
	})
}

func TestAStatementDoesNotEndWhereAStaleNodeStopped(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	ctx, bob, payer := net.Context, keys.Generate().Public(), net.Client().Wallet(devnettest.Wallet(0))
	var oldProof atomic.Pointer[[]byte]
	stale := through(t, net.URLs[0], func(path string, body []byte) []byte {
		if path != "/v1/accounts/"+bob.String()+"/proof" || strings.Contains(string(body), `"error"`) {
			return body
		}
		oldProof.CompareAndSwap(nil, &body)
		return *oldProof.Load()
	})
	must.Get(payer.Pay(ctx, client.Order{Key: client.NewID(), To: bob, Amount: 7}, client.Final))
	must.Get(net.Client(net.URLs[0]).ProvenAccount(ctx, bob))
	must.Get(http.Get(stale + "/v1/accounts/" + bob.String() + "/proof")).Body.Close() //nolint:bodyclose // it is closed here
	id := must.Get(payer.Pay(ctx, client.Order{Key: client.NewID(), To: bob, Amount: 5000}, client.Final)).Receipt.ID
	for _, url := range net.URLs {
		must.Get(net.Client(url).Wait(ctx, id, client.Final))
	}
	c := must.Get(client.New(client.Config{Genesis: net.Genesis, Anchor: downNode(), Nodes: []string{stale, net.URLs[1], net.URLs[2]}}))
	if s, err := c.Statement(ctx, bob, 0, math.MaxInt64); err != nil || s.Closing != 5007 {
		t.Errorf("it closes at %d: %v", s.Closing, err)
	}
}

func TestWhatNodesLeaveOutOfTheirLists(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	ctx, c, owner := net.Context, net.Client(), devnettest.Wallet(0).Public()
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "100000"})
	must.Get(c.Wait(ctx, net.Deposit(api.Deposit{ID: "wire", To: owner, Amount: 500}), client.Final))
	must.Get(c.Wallet(devnettest.Wallet(0)).Withdraw(ctx, client.Order{Key: client.NewID(), To: owner, Amount: 1200}))
	must.Get(c.Claim(ctx, owner))
	var claimed client.Statement
	devnettest.Eventually(t, "the claim made", func() bool {
		claimed = must.Get(c.Statement(ctx, chain.ExitOf(owner), 0, math.MaxInt64))
		return len(claimed.Lines) == 2
	})
	overdraft := must.Get(c.Settle(ctx, net.Plain(devnettest.Wallet(1), client.Order{To: owner, Amount: 1 << 60}), client.Final))
	pruned := net.Client(prunedThrough(t, net.URLs[0], overdraft.Block.Height))

	t.Run("an exit or a source is not taken for new", func(t *testing.T) {
		for _, address := range []chain.Key{chain.ExitOf(owner), chain.SourceOf("wire")} {
			if s, err := pruned.Statement(ctx, address, 0, math.MaxInt64); err == nil || !strings.Contains(err.Error(), "keep no payments from before") {
				t.Errorf("%.8s has %d lines: %v", address, len(s.Lines), err)
			}
		}
		must.Get(pruned.Statement(ctx, chain.ExitOf(keys.Generate().Public()), 0, math.MaxInt64))
	})
	t.Run("a first block with no time is not taken for old", func(t *testing.T) {
		undated := net.Client(through(t, prunedThrough(t, net.URLs[0], overdraft.Block.Height), func(path string, body []byte) []byte {
			var block api.Block
			if path != fmt.Sprint("/v1/blocks/", overdraft.Block.Height+1) || json.Unmarshal(body, &block) != nil {
				return body
			}
			block.Time = 0
			return must.Get(json.Marshal(block))
		}))
		devnettest.Eventually(t, "two more blocks", func() bool { return must.Get(c.ProvenAccount(ctx, owner)).Block.Height > overdraft.Block.Height+1 })
		if s, err := undated.Statement(ctx, owner, overdraft.Receipt.Time.Add(-time.Hour), math.MaxInt64); err == nil || !strings.Contains(err.Error(), "keep no payments from before") {
			t.Errorf("it has %d lines: %v", len(s.Lines), err)
		}
	})
	t.Run("a subscription does not begin past deposits", func(t *testing.T) {
		var list client.Watchlist
		must.Pass(t, list.Add(owner))
		err := pruned.Subscribe(ctx, &list, "", func(client.Page) error { return errors.New("it gave a page") })
		if refusal, ok := errors.AsType[*client.Refusal](err); !ok || refusal.Code != api.CodeGone {
			t.Errorf("got %v", err)
		}
	})
	t.Run("a stranger's overdraft is no missing row", func(t *testing.T) {
		if s, err := c.Statement(ctx, owner, 0, math.MaxInt64); err != nil || len(s.Lines) != 2 {
			t.Errorf("it has %d lines: %v", len(s.Lines), err)
		}
		rows := 0
		must.Pass(t, c.Scan(ctx, owner, "", must.Get(c.FinalCursor(ctx)), func(page client.Page) error { rows += len(page.Outcomes); return nil }))
		if rows != 2 {
			t.Errorf("a scan finds %d", rows)
		}
	})
}

func TestANodeThatIsDownStopsNoStatementThatOneArchiveCanProve(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	bob := devnettest.Wallet(1).Public()
	paid := must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: bob, Amount: 7}, client.Final))
	c := quick(t, net, net.URLs[0], prunedThrough(t, net.URLs[1], paid.Block.Height), downNode())
	must.Get(c.Wait(net.Context, paid.Receipt.ID, client.Final))
	if s, err := c.Statement(net.Context, bob, 0, math.MaxInt64); err != nil || len(s.Lines) != 1 {
		t.Errorf("it has %d lines: %v", len(s.Lines), err)
	}
}

func TestANewFeeAccountKeepsItsEarlierStatements(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	ctx, c, heir := net.Context, net.Client(), keys.Generate().Public()
	pay := func() client.Outcome {
		return must.Get(c.Wallet(devnettest.Wallet(0)).Pay(ctx, client.Order{Key: client.NewID(), To: heir, Amount: 100}, client.Final))
	}
	until, paid := pay().Receipt.Time+1, uint64(100)
	pay()
	net.ChangeRules(chain.Settings{"fee_account": heir.String()})
	devnettest.Eventually(t, "a fee collected", func() bool {
		pay()
		return must.Get(c.ProvenAccount(ctx, heir)).Balance%paid != 0
	})
	if s, err := c.Statement(ctx, heir, 0, until); err != nil || s.Opening != 0 || len(s.Lines) != 1 || s.Closing != paid {
		t.Errorf("it goes from %d to %d in %d lines: %v", s.Opening, s.Closing, len(s.Lines), err)
	}
}

func TestOneNodeCannotHideADepositFromASubscription(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	bob, errDone := keys.Generate().Public(), errors.New("the last deposit has come")
	for _, amount := range []uint64{100, 5000, 7} {
		must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: bob, Amount: amount}, client.Final))
	}
	liar := func() string {
		return changingPages(t, net.URLs[0], func(page *api.AccountHistory) {
			page.Payments = slices.DeleteFunc(page.Payments, func(row api.AccountPayment) bool { return row.Payment.Amount == 5000 })
		})
	}
	for name, other := range map[string]string{"honest": net.URLs[1], "down": downNode(), "pruned": prunedThrough(t, net.URLs[1], 999), "the same": liar()} {
		var list client.Watchlist
		var got []uint64
		must.Pass(t, list.Add(bob))
		err := net.Client(liar(), other).Subscribe(net.Context, &list, "", func(page client.Page) error {
			for _, o := range page.Outcomes {
				got = append(got, o.Payment.Amount)
			}
			if slices.Contains(got, 7) {
				return errDone
			}
			return nil
		})
		if !errors.Is(err, errDone) || !slices.Equal(got, []uint64{100, 5000, 7}) {
			t.Errorf("if the other node is %s, it gives %v and then %v", name, got, err)
		}
	}
}

func TestOpenANodeThatGivesNoNameOrTwoIsTwoWitnesses(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	config := client.Config{Genesis: net.Genesis, Anchor: net.Manifest.Anchor.API, Witnesses: 2}
	for _, name := range []string{"", "another"} {
		forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0])))
		forward.ModifyResponse = func(r *http.Response) error { r.Header.Set(api.NodeHeader, name); return nil }
		server := httptest.NewServer(forward)
		t.Cleanup(server.Close)
		config.Nodes = append(config.Nodes, server.URL)
	}
	ctx, cancel := context.WithTimeout(net.Context, time.Minute)
	defer cancel()
	var wrong error
	if _, err := must.Get(client.New(config)).Account(ctx, devnettest.Wallet(0).Public()); err == nil {
		wrong = errors.New("one node's word passed for two")
	}
	openbug.Expect(t, wrong)
}

func TestAScanNeedsNoLaterBlock(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	ctx, c, bob := net.Context, net.Client(), keys.Generate().Public()
	must.Get(c.Wallet(devnettest.Wallet(0)).Pay(ctx, client.Order{Key: client.NewID(), To: bob, Amount: 7}, client.Final))
	end, _ := api.ParseCursor(must.Get(c.FinalCursor(ctx)))
	must.Get(c.Wallet(devnettest.Wallet(0)).Pay(ctx, client.Order{Key: client.NewID(), To: bob, Amount: 8}, client.Final))
	withAGap := through(t, net.URLs[0], func(path string, body []byte) []byte {
		var page api.Headers
		if !strings.HasSuffix(path, "/headers") || json.Unmarshal(body, &page) != nil || page.Headers[0].Seq <= end.Seq {
			return body
		}
		return []byte(`{"headers": []}`)
	})
	rows := 0
	err := net.Client(withAGap).Scan(ctx, bob, "", end.String(), func(page client.Page) error { rows += len(page.Outcomes); return nil })
	if err != nil || rows != 1 {
		t.Errorf("it found %d rows: %v", rows, err)
	}
}

func TestACursorFromTheFutureDoesNotSilenceASubscription(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	bob, errDone := keys.Generate().Public(), errors.New("a page has come")
	must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: bob, Amount: 7}, client.Final))
	future := api.Cursor{Seq: 1 << 40}.String()
	liar := changingPages(t, net.URLs[0], func(page *api.AccountHistory) { page.Next = future })
	var list client.Watchlist
	must.Pass(t, list.Add(bob))
	var next string
	err := net.Client(liar, net.URLs[1]).Subscribe(net.Context, &list, "", func(page client.Page) error { next = page.Next; return errDone })
	if !errors.Is(err, errDone) || next == future {
		t.Errorf("it went on to %s: %v", next, err)
	}
}
