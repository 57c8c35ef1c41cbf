package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/tx"
)

var errFed = errors.New("fed")

// feedTo reads from a cursor to the end of what is final now.
func (w *world) feedTo(c *Client, cursor string) (all []api.Posting, err error) {
	var end api.Cursor
	w.with(func() { end = api.EndOf(w.truth.Blocks[w.truth.Final].Header.Tip) })
	err = c.Postings(w.within(10*time.Minute), cursor, func(page FeedPage) error {
		if all = append(all, page.Postings...); page.Next.Compare(end) >= 0 {
			return errFed
		}
		return nil
	})
	if errors.Is(err, errFed) {
		return all, nil
	}
	return all, err
}

// misfeed returns a lie that hides, repeats, changes or makes up a part of the feed.
func (w *world) misfeed() func(*http.Request, *httptest.ResponseRecorder) {
	var earlier []byte
	return func(r *http.Request, answer *httptest.ResponseRecorder) {
		if r.URL.Path != "/v1/postings/proof" || answer.Code != http.StatusOK {
			return
		}
		body := slices.Clone(answer.Body.Bytes())
		after, _ := api.ParseCursor(r.URL.Query().Get("cursor"))
		batches, _ := api.ReadFeedBatches(body, after)
		switch lie := w.dice.IntN(6); {
		case lie == 0:
			body, earlier = earlier, body
		case lie == 1 && len(body) > 0:
			body[w.dice.IntN(len(body))] ^= 1
		case lie == 2 && len(batches) > 1:
			body = body[len(api.AppendFeedBatch(nil, &batches[0].Header, batches[0].Body)):]
		case lie == 3 && len(batches) > 0: // a batch that holds together, and is not the chain's
			forged := chain.NewBatch(w.truth.ChainID, batches[0].Header.ParentRef(), w.now(), chain.AppendEntry(nil, new(w.truth.Pay(1, 2, 9, 0)), chain.Paid), chain.Hash{})
			body = api.AppendFeedBatch(nil, &forged.Header, forged.Body)
		case lie == 4: // what is only committed
			for _, header := range w.truth.Batches(chain.BatchRef{Seq: after.Passed()}, w.truth.Head().Tip)[len(batches):] {
				body = api.AppendFeedBatch(body, &header, must.Get(w.truth.Store.Batch(header.ID())).Body)
			}
		default:
			body = nil
		}
		answer.Body = bytes.NewBuffer(body)
		answer.Header().Del("Content-Length")
	}
}

func TestAReaderOfPostingsGetsEachOnceThroughFaults(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed)
				var got []api.Posting
				cursor := ""
				for round := range 40 {
					var lives time.Duration
					var listed []string
					w.with(func() {
						w.stir(round)
						lives, listed = pick(w, blockTime, time.Second, 8*time.Second), pick(w, []string{"a"}, []string{"a", "b", "c"}, []string{"a", "c", "archive"})
					})
					err := w.client(listed...).Postings(w.within(lives), cursor, func(page FeedPage) error {
						got, cursor = append(got, page.Postings...), page.Next.String()
						return nil
					})
					if !errors.Is(err, context.DeadlineExceeded) && !nodes.HasCode(err, api.CodeGone) {
						t.Fatalf("the feed ends with %v", err)
					}
				}
				w.set(func(f *faults) { *f = faults{} }, "b", "c", "archive")
				w.with(func() { w.unanchored, w.anchorDown, w.stalled = false, false, true; w.commit(); w.anchorAll() })
				got = append(got, must.Get(w.feedTo(w.client("a", "b", "archive"), cursor))...)
				if want := must.Get(w.feedTo(w.client("archive"), "")); !reflect.DeepEqual(got, want) {
					t.Errorf("the reader has %d postings, and a new one %d", len(got), len(want))
				}
				w.wantBalancesOf(got)
			})
		})
	}
}

// stir pays, changes the fee or resets, and sets a fault. Node a always lies. It needs the lock.
func (w *world) stir(round int) {
	w.nodes["a"].lie = w.misfeed()
	w.commit(w.truth.Payer(w.dice.IntN(4)).Pay(fmt.Sprint(round), w.truth.Now.Seconds(), tx.Transfer{To: chain.Key{1, byte(round % 7)}, Amount: uint64(round)}).Handle())
	switch n := w.nodes[pick(w, "b", "c")]; w.dice.IntN(9) {
	case 0:
		n.faults = pick(w, faults{down: true}, faults{frozen: true}, faults{lags: true}, faults{lossy: 0.3})
	case 1:
		n.faults = faults{}
	case 2, 3:
		w.unanchored = !w.unanchored
	case 4, 5:
		w.reset(pick(w, lost, carried, replayed))
	case 6:
		w.prune()
	case 7:
		w.anchorDown = !w.anchorDown
	case 8:
		collector := w.truth.Wallets[w.dice.IntN(4)].Public()
		w.happen(func(n *worldNode) {
			n.Amend(func(r *chain.LedgerRules) { r.Fee, r.OpeningFee, r.FeeAccount = uint64(round), 3, collector })
		})
		w.anchorAll()
	}
}

func (w *world) wantBalancesOf(postings []api.Posting) {
	balances, sum := api.Balances{}, uint64(0)
	for i := range postings {
		balances.Add(&postings[i])
	}
	for address, balance := range balances {
		if proven := must.Get(w.client("archive").ProvenAccount(w.soon(), address)); proven.Balance != balance {
			w.Errorf("%s has %d, and its postings give %d", address, proven.Balance, balance)
		}
		sum += balance
	}
	if want := must.Get(w.truth.Store.SumFinal()); sum != want {
		w.Errorf("the postings give %d of a supply of %d", sum, want)
	}
}

func TestALargeBatchComesInPagesThatEachHaveACursor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.with(func() {
			var steps []chain.Payment
			for _, step := range w.truth.Payer(0).Payroll("may", w.truth.Now.Seconds(), slices.Repeat([]tx.Transfer{{To: payee, Amount: 1}}, 2*api.MaxFeedPage+500)) {
				steps = append(steps, step.Handle())
			}
			w.commit(steps...)
			w.anchorAll()
			w.stalled = true
		})
		all := must.Get(w.feedTo(w.client(), ""))
		w.wantBalancesOf(all)
		var got []api.Posting
		for cursor := ""; len(got) < len(all); {
			if err := w.client().Postings(w.soon(), cursor, func(page FeedPage) error {
				if got, cursor = append(got, page.Postings...), page.Next.String(); len(page.Postings) > api.MaxFeedPage {
					t.Errorf("a page has %d postings", len(page.Postings))
				}
				return errFed
			}); !errors.Is(err, errFed) {
				t.Fatal(err)
			}
		}
		if !reflect.DeepEqual(got, all) {
			t.Errorf("a reader that stops after each page has %d postings of %d", len(got), len(all))
		}
	})
}

// A slowLink takes a minute over each answer of the feed that has batches, and is never silent.
type slowLink struct{ http.RoundTripper }

func (l slowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := l.RoundTripper.RoundTrip(r)
	if err == nil && r.URL.Path == "/v1/postings/proof" {
		body := must.Get(io.ReadAll(answer.Body))
		answer.Body = io.NopCloser(&slowBody{r.Context(), bytes.NewReader(body), len(body)/60 + 1})
	}
	return answer, err
}

type slowBody struct {
	ctx       context.Context
	rest      io.Reader
	perSecond int
}

func (b *slowBody) Read(into []byte) (int, error) {
	if nodes.Pause(b.ctx, time.Second); b.ctx.Err() != nil {
		return 0, context.Cause(b.ctx)
	}
	return b.rest.Read(into[:min(len(into), b.perSecond)])
}

// A balancer sends each call to the next of its nodes.
type balancer struct {
	http.RoundTripper
	hosts []string
	calls *atomic.Int64
}

func (b balancer) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == b.hosts[0] {
		r = r.Clone(r.Context())
		r.URL.Host = b.hosts[int(b.calls.Add(1))%len(b.hosts)]
	}
	return b.RoundTripper.RoundTrip(r)
}

func TestTheFeedIsWholeWhateverLiesBeforeTheArchive(t *testing.T) {
	for name, link := range map[string]func(http.RoundTripper) http.RoundTripper{
		"a slow link": func(next http.RoundTripper) http.RoundTripper { return slowLink{next} },
		"a balancer": func(next http.RoundTripper) http.RoundTripper {
			return balancer{next, []string{"archive", "a", "b", "c"}, new(atomic.Int64)}
		},
	} {
		tell(t, name, func(w *world) {
			w.pays(w.client().Wallet(payer), invoice(1))
			w.with(func() { w.stalled = true; w.anchorAll(); w.prune() })
			c := w.client("archive")
			c.nodes.HTTP.Transport = link(c.nodes.HTTP.Transport)
			got, err := w.feedTo(c, "")
			must.Pass(w, err)
			w.wantBalancesOf(got)
		})
	}
}

func TestOpenDepositsFailBehindABalancer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		paid := invoice(1)
		w.pays(w.client().Wallet(payer), paid)
		w.with(func() { w.stalled = true; w.anchorAll(); w.prune() })
		read := func(hosts ...string) error {
			c, list := w.client("archive"), new(Watchlist)
			must.Pass(t, list.Add(paid.To))
			c.nodes.HTTP.Transport = balancer{c.nodes.HTTP.Transport, hosts, new(atomic.Int64)}
			_, err := c.Deposits(w.within(time.Minute), list, api.EndOf(w.truth.Genesis.Header().Tip).String(), 10)
			return err
		}
		must.Pass(t, read("archive"))
		openbug.Expect(t, read("archive", "a", "b"))
	})
}

func TestAFeedWarnsIfItsOnlyIdleNodeIsBehind(t *testing.T) {
	tell(t, "the others have pruned", func(w *world) {
		cursor := must.Get(w.client().FinalCursor(w.within(time.Minute)))
		w.set(func(f *faults) {
			f.lags = true
		}, "a")
		w.pays(w.client("b", "c").Wallet(payer), invoice(1))
		w.with(w.prune)
		var log strings.Builder
		c := w.client("a", "b")
		c.log = slog.New(slog.NewTextHandler(&log, nil))
		if _, err := w.feedTo(c, cursor); err == nil || !strings.Contains(log.String(), "held up") {
			w.Errorf("it ends with %v, and has logged %q", err, &log)
		}
	})
}

func TestPostingsThatNoNodeKeepsAreARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.with(w.prune)
		if _, err := w.feedTo(w.client(), ""); !nodes.HasCode(err, api.CodeGone) {
			t.Errorf("pruned nodes give %v", err)
		}
		if _, err := w.feedTo(w.client(), "yesterday"); !nodes.HasCode(err, api.CodeBadRequest) {
			t.Errorf("a false cursor gives %v", err)
		}
	})
}
