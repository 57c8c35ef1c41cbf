package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/keys"
)

// A dripping link sends the answers of the node "a" without end.
type dripping struct{ http.RoundTripper }

func (d dripping) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := d.RoundTripper.RoundTrip(r)
	if err == nil && r.URL.Host == "a" {
		answer.Body = io.NopCloser(drip{r.Context()})
	}
	return answer, err
}

type drip struct{ context.Context }

func (d drip) Read(into []byte) (int, error) {
	nodes.Pause(d, 300*time.Millisecond)
	return copy(into, " "), d.Err()
}

func TestOneWorkingNodeServesShortCallsWithTheDefaultWitnesses(t *testing.T) {
	tell(t, "past two frozen nodes", func(w *world) {
		w.set(func(f *faults) { f.frozen = true }, "a", "b")
		w.with(func() { w.stalled = true })
		c, err := w.client(), errors.New("not asked yet")
		for calls := 0; calls < 20 && err != nil; calls++ {
			_, err = c.History(w.within(2*c.nodes.Patience-c.nodes.Patience/10), Query{})
		}
		must.Pass(w, err)
	})
	tell(t, "past one that drips", func(w *world) {
		w.with(func() { w.stalled = true })
		c := w.client("a", "b")
		c.nodes.HTTP.Transport = dripping{c.nodes.HTTP.Transport}
		_, err := c.History(w.within(9*c.nodes.Patience), Query{})
		must.Pass(w, err)
		w.with(func() { w.stalled = false })
		w.pays(c.Wallet(payer), invoice(1))
	})
}

func (w *world) believes(c *Client, id chain.Hash, want bool) {
	w.Helper()
	if _, err := c.Receipt(w.within(5*time.Second), id); (err == nil) != want {
		w.Errorf("the lookup gave %v; want it believed: %t", err, want)
	}
}

func TestOnlyAnAnswerRenewsTrustInTheAnchorsKey(t *testing.T) {
	// The honest nodes show a hand-over. Proofs and terms keep the old key, as a thief's would.
	rested := func(name string, honest []string, f func(*world, *Client, chain.Hash)) {
		tell(t, name, func(w *world) {
			c, id := w.client(), w.pays(w.device(), invoice(1)).Receipt.ID
			w.believes(c, id, true)
			handover := chain.HandOver(w.truth.ChainID, nil, keys.TestWallet("anchor", 0), keys.Generate())
			for _, node := range honest {
				w.nodes[node].contact.SetHandovers([]chain.Handover{handover})
			}
			time.Sleep(time.Minute)
			f(w, c, id)
		})
	}
	all := []string{"a", "b", "c"}
	rested("of calls at once", all, func(w *world, c *Client, id chain.Hash) {
		w.with(func() { w.anchorDown = true })
		var calls sync.WaitGroup
		for range 4 {
			calls.Go(func() { w.believes(c, id, false) })
		}
		calls.Wait()
	})
	rested("after a question that failed", all[1:], func(w *world, c *Client, id chain.Hash) {
		w.with(func() { w.anchorDown = true })
		w.set(func(f *faults) { f.frozen = true }, "b", "c")
		w.believes(c, id, false)
		w.believes(c, id, false)
	})
	rested("though a stolen member still answers", all, func(w *world, c *Client, id chain.Hash) {
		w.believes(c, id, false)
		w.fails(c.Wallet(payer), invoice(1), context.DeadlineExceeded)
	})
	rested("in a client of the thief's node alone", all[1:], func(w *world, c *Client, id chain.Hash) {
		w.with(func() { w.anchorDown = true })
		w.believes(c.Each()["http://a"], id, false)
	})
}

func TestAStatementShowsWhatTransactionsCostAndHold(t *testing.T) {
	tell(t, "and no node can hide any of it", func(w *world) {
		paid := w.pays(w.device(), w.made(7))
		w.cancels(w.device(), invoice(8), Cancelled)
		w.begins(wages("wages", 1001, 5), 1)
		must.Get(w.device().CancelPayroll(w.soon(), Payroll{Name: "wages"}))
		if fee, err := w.client().FeeOf(w.soon(), must.Get(w.client().Receipt(w.soon(), paid.Receipt.ID))); fee != 1 || err != nil {
			w.Errorf("the payment's fee is %d: %v", fee, err)
		}
		w.set(func(f *faults) {
			f.lie = func(_ *http.Request, answer *httptest.ResponseRecorder) {
				rewrite(answer, func(fields map[string]json.RawMessage) { delete(fields, "postings") })
			}
		}, "a")
		s := must.Get(w.client().Statement(w.soon(), payer.Public(), 0, math.MaxInt64))
		var got [][4]uint64
		for _, l := range append(s.Lines[:4:4], s.Lines[len(s.Lines)-2:]...) {
			got = append(got, [4]uint64{l.Sent, l.Fee, l.Held, l.Freed})
		}
		if want := [][4]uint64{{7, 1}, {0, 1}, {5, 1000, 5}, {5}, {0, 1, 0, 5}, {0, 1}}; !slices.Equal(got, want) || len(s.Lines) != 1004 || s.Opening != historytest.Balance {
			w.Errorf("it opens at %d, and has %d lines such as %v", s.Opening, len(s.Lines), got)
		}
		w.set(func(f *faults) { f.down = true }, "b")
		if s, err := w.client("a", "b").Statement(w.soon(), payer.Public(), 1, math.MaxInt64); err == nil {
			w.Errorf("the liar's opens at %d", s.Opening)
		}
	})
}
