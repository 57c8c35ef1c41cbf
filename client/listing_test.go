package client_test

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

func amountsIn(page client.Page) (amounts []uint64) {
	for _, o := range page.Outcomes {
		amounts = append(amounts, o.Payment.Amount)
	}
	return amounts
}

// wantPages follows a list to its end.
func wantPages(t *testing.T, what any, limit int, read func(cursor string) (client.Page, error), want ...uint64) {
	t.Helper()
	var got []uint64
	for page := (client.Page{More: true}); page.More; got = append(got, amountsIn(page)...) {
		var err error
		if page, err = read(page.Next); err != nil || len(page.Outcomes) > limit {
			t.Fatalf("%+v: a page has %d rows: %v", what, len(page.Outcomes), err)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("%+v gives %v, want %v", what, got, want)
	}
}

func TestOneNodeCannotHideAPaymentFromAPage(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	ctx, bob := net.Context, keys.Generate().Public()
	var paid []client.Outcome
	for _, amount := range []uint64{100, 5000, 7} {
		paid = append(paid, must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(ctx, client.Order{Key: client.NewID(), To: bob, Amount: amount}, client.Final)))
	}
	for _, url := range net.URLs {
		must.Get(net.Client(url).Wait(ctx, paid[2].Receipt.ID, client.Final))
	}
	var list client.Watchlist
	must.Pass(t, list.Add(bob))
	hides := changingPages(t, net.URLs[0], func(page *api.AccountHistory) {
		page.Payments = slices.DeleteFunc(page.Payments, func(row api.AccountPayment) bool { return row.Payment.Amount == 5000 })
	})
	stalls := changingPages(t, net.URLs[0], func(page *api.AccountHistory) {
		page.Payments, page.More, page.Next = nil, false, api.EndOf(net.Genesis.Header().Tip).String()
	})
	start, _ := api.ParseCursor(must.Get(net.Client().FinalCursor(ctx)))
	trimmed := changingPages(t, prunedThrough(t, net.URLs[1], paid[2].Block.Height), func(page *api.AccountHistory) {
		if next, _ := api.ParseCursor(page.Next); next.Compare(start) < 0 {
			page.Next, page.More = start.String(), false
		}
	})
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(trimmed)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cursor, given := api.ParseCursor(r.URL.Query().Get("cursor")); given && cursor.Compare(start) < 0 {
			w.WriteHeader(http.StatusGone)
			return
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	pruned := server.URL
	for name, urls := range map[string][]string{
		"the first hides": {hides, net.URLs[1]}, "the second hides": {net.URLs[1], hides},
		"the first stalls": {stalls, net.URLs[1]}, "the second stalls": {net.URLs[1], stalls},
		"the only one up hides": {hides, downNode()}, "the only archive hides": {pruned, hides},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			history := func(q client.Query, want ...uint64) {
				q.Account = bob
				wantPages(t, q, q.Limit, func(cursor string) (client.Page, error) {
					q.Cursor = cursor
					return net.Client(urls...).History(ctx, q)
				}, want...)
			}
			for _, limit := range []int{2, 100} {
				history(client.Query{Limit: limit, FinalOnly: limit == 2}, 100, 5000, 7)
				history(client.Query{Limit: limit, FinalOnly: limit != 2, NewestFirst: true}, 7, 5000, 100)
				history(client.Query{Limit: limit, NewestFirst: limit == 2, Since: paid[1].Receipt.Time, Until: paid[2].Receipt.Time}, 5000)
				wantPages(t, "Deposits", limit, func(cursor string) (client.Page, error) {
					return net.Client(urls...).Deposits(ctx, &list, cursor, limit)
				}, 100, 5000, 7)
			}
		})
	}
	t.Run("the only one up stalls", func(t *testing.T) {
		if got := amountsIn(must.Get(net.Client(stalls, downNode()).History(ctx, client.Query{Account: bob}))); len(got) != len(paid) {
			t.Errorf("it gave %v", got)
		}
	})
	t.Run("the only one up picks its own span", func(t *testing.T) {
		late := changingPages(t, net.URLs[0], func(page *api.AccountHistory) { page.Payments, page.Next, page.FromHeight = nil, start.String(), 2 })
		for _, account := range []chain.Key{bob, devnettest.Wallet(0).Public()} {
			for _, newestFirst := range []bool{false, true} {
				page := must.Get(net.Client(late, downNode()).History(ctx, client.Query{Account: account, NewestFirst: newestFirst}))
				if len(page.Outcomes) < len(paid) && page.FromHeight <= paid[1].Block.Height {
					t.Errorf("it has %v from block %d", amountsIn(page), page.FromHeight)
				}
			}
		}
	})
	t.Run("a spoilt cursor is not passed on", func(t *testing.T) {
		spoils := changingPages(t, net.URLs[0], func(page *api.AccountHistory) { page.Next = page.Next[:len(page.Next)-16] + strings.Repeat("f", 16) })
		for _, urls := range [][]string{{spoils, net.URLs[1]}, {net.URLs[1], spoils}, {spoils, downNode()}} {
			for _, limit := range []int{2, 100} {
				next := must.Get(net.Client(urls...).Deposits(ctx, &list, "", limit)).Next
				if _, err := net.Client(net.URLs[2]).Deposits(ctx, &list, next, limit); err != nil {
					t.Error(err)
				}
			}
		}
	})
	t.Run("the totals need no second node", func(t *testing.T) {
		sparing := through(t, changingPages(t, net.URLs[0], func(page *api.AccountHistory) { page.FromHeight = 2 }), func(path string, body []byte) []byte {
			if strings.HasSuffix(path, "/body") {
				return nil
			}
			return body
		})
		soon, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		if page, err := net.Client(sparing, downNode()).History(soon, client.Query{Account: bob}); err != nil || len(page.Outcomes) != len(paid) {
			t.Errorf("it gave %v, %v", amountsIn(page), err)
		}
	})
	t.Run("a stalled list does not silence a subscription", func(t *testing.T) {
		soon, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		var got []uint64
		err := net.Client(stalls, net.URLs[1]).Subscribe(soon, &list, "", func(page client.Page) error {
			if got = append(got, amountsIn(page)...); len(got) >= len(paid) {
				cancel()
			}
			return nil
		})
		if !slices.Equal(got, []uint64{100, 5000, 7}) {
			t.Errorf("it gave %v, and then %v", got, err)
		}
	})
	t.Run("honest nodes need no batches", func(t *testing.T) {
		sparing := func(node string) string {
			return through(t, node, func(path string, body []byte) []byte {
				if strings.HasSuffix(path, "/body") {
					return nil
				}
				return body
			})
		}
		for _, other := range []string{net.URLs[1], pruned} {
			c := net.Client(sparing(other), sparing(net.URLs[0]))
			wantPages(t, other, 2, func(cursor string) (client.Page, error) {
				return c.History(ctx, client.Query{Account: bob, Cursor: cursor, NewestFirst: true, Limit: 2})
			}, 7, 5000, 100)
		}
	})
}

func TestALoneNodesPageDoesNotWaitForFinality(t *testing.T) {
	t.Parallel()
	net, bob := devnettest.Start(t, time.Minute), keys.Generate().Public()
	payer := net.Client().Wallet(devnettest.Wallet(0))
	must.Get(payer.Pay(net.Context, client.Order{Key: client.NewID(), To: bob, Amount: 5}, client.Final))
	net.Hold()
	id := must.Get(payer.Pay(net.Context, client.Order{Key: client.NewID(), To: bob, Amount: 7}, client.Committed)).Receipt.ID
	must.Get(net.Client(net.URLs[0]).Wait(net.Context, id, client.Committed))
	ctx, cancel := context.WithTimeout(net.Context, 20*time.Second)
	defer cancel()
	for _, newestFirst := range []bool{false, true} {
		if page, err := net.Client(net.URLs[0], downNode()).History(ctx, client.Query{Account: bob, NewestFirst: newestFirst}); err != nil || len(page.Outcomes) != 2 {
			t.Errorf("it gave %v, %v", amountsIn(page), err)
		}
	}
}

type writerFunc func([]byte)

func (w writerFunc) Write(p []byte) (int, error) { w(p); return len(p), nil }

func TestASubscriptionSaysThatItsNodesAreDown(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	node := downNode()
	log := slog.New(slog.NewTextHandler(writerFunc(func(line []byte) {
		if strings.Contains(string(line), node) {
			cancel()
		}
	}), nil))
	c := must.Get(client.New(client.Config{Genesis: newStage(t).genesis, Anchor: downNode(), Nodes: []string{node}, Patience: 50 * time.Millisecond, Log: log}))
	if err := c.Subscribe(ctx, new(client.Watchlist), "", nil); !errors.Is(err, context.Canceled) {
		t.Errorf("it logged nothing, and ended with %v", err)
	}
}
