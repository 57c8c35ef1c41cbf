package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
)

func (n *testNode) watch(path string, wallets ...int) api.Watchlist {
	var body api.Addresses
	for _, i := range wallets {
		body.Addresses = append(body.Addresses, n.Wallets[i].Public())
	}
	return decode[api.Watchlist](n.t, n.do(http.MethodPost, "/v1/watchlists"+path, must.Get(json.Marshal(body))))
}

func TestAWatchlistGivesEachFinalDepositOnceHoweverMuchIsPruned(t *testing.T) {
	n := newTestNode(t)
	var want []api.AccountPayment
	for _, p := range n.varyHistory() {
		if row := get[api.AccountPayment](n, n.path(p)+"/details"); row.Receipt.Status == chain.StatusFinal && p.To != n.Wallets[0].Public() {
			want = append(want, row)
		}
	}
	n.keepArchive()
	list := n.watch("", 1)
	if grown := n.watch("/"+list.ID, 1, 2); grown.Size != 2 || len(want) < 8 {
		t.Fatalf("the list is %+v, with %d deposits", grown, len(want))
	}
	for base := range n.Final + 1 {
		n.Prune(base)
		for _, limit := range []int{1, 2, 3, 100} {
			var got []api.AccountPayment
			for page := (api.AccountHistory{More: true}); page.More; got = append(got, page.Payments...) {
				page = get[api.AccountHistory](n, fmt.Sprintf("/v1/watchlists/%s/payments?timeout=0&limit=%d&cursor=%s", list.ID, limit, page.Next))
			}
			if !slices.Equal(got, want) {
				t.Fatalf("pruned through %d, pages of %d gave %d deposits, want %d", base, limit, len(got), len(want))
			}
		}
	}
}

func TestASubscriberWaitsForWhatIsFinal(t *testing.T) {
	n := newTestNode(t)
	n.Commit(n.Pay(0, 1, 1, 0))
	n.Finalize(1)
	list := n.watch("", 1)
	path := "/v1/watchlists/" + list.ID + "/payments?cursor="
	answered := n.waitFor(path + list.Cursor + "&timeout=1m")
	n.Commit(n.Pay(0, 1, 2, 1))
	n.Reset()
	n.Commit(n.Pay(0, 1, 3, 1))
	n.Finalize(n.Head().Height)
	page := decode[api.AccountHistory](t, <-answered)
	if len(page.Payments) != 1 || page.Payments[0].Payment.Amount != 3 {
		t.Errorf("got %+v", page)
	}
	ahead := api.Cursor{Seq: 99}.String()
	if page := get[api.AccountHistory](n, path+ahead+"&timeout=0"); page.Next != ahead || page.More {
		t.Errorf("a cursor from a node that is further on gave %+v", page)
	}
	n.Prune(n.Final)
	wantRefusal(t, n.do(http.MethodGet, path+list.Cursor, nil), http.StatusGone, api.CodeGone, "older")
	wantRefusal(t, n.do(http.MethodGet, path+"x", nil), http.StatusBadRequest, api.CodeBadRequest, "cursor")
	wantRefusal(t, n.do(http.MethodGet, "/v1/watchlists/other/payments", nil), http.StatusNotFound, api.CodeNotFound, "post the addresses again")
	for _, body := range []string{``, `["ab"]`, `{"addresses": ["ab"]}`, `{"addresses": [null]}`, `{"addresses": ["` + strings.Repeat("aB", 32) + `"]}`, `{"address": []}`, `{} {}`} {
		wantRefusal(t, n.do(http.MethodPost, "/v1/watchlists", []byte(body)), http.StatusBadRequest, api.CodeBadRequest, "addresses")
	}
}

func TestAListIsWholeOrForgotten(t *testing.T) {
	all := &newTestNode(t, func(c *Config) { c.Limits.Watched = 1000 }).server.reader.watchlists
	add := func(source intake.Source, id string, from, to uint64) (api.Watchlist, error) {
		var addresses []chain.Key
		for ; from < to; from++ {
			addresses = append(addresses, chain.Key(chain.Digest("address", nil, from)))
		}
		return all.add(intake.Client{Source: source, Weight: 1}, id, addresses, 0)
	}
	greedy, modest := must.Get(add("a", "", 0, 900)), must.Get(add("b", "", 0, 300))
	growing := must.Get(add("a", "", 0, 600))
	if _, err := add("a", growing.ID, 600, 800); err == nil {
		t.Error("a list grew past the limit")
	}
	for id, kept := range map[string]bool{greedy.ID: false, growing.ID: false, modest.ID: true} {
		if _, err := all.findLocked(id); (err == nil) != kept {
			t.Errorf("a list that should be kept (%t) gave %v", kept, err)
		}
	}
	must.Get(all.findLocked(modest.ID)).used = time.Now().Add(-crowdedIdle)
	if _, err := add("b", "", 0, 900); err != nil {
		t.Errorf("an abandoned list kept its room: %v", err)
	}
}

func TestAListThatWillNotFitIsRefusedAtItsFirstPost(t *testing.T) {
	n := newTestNode(t, func(c *Config) { c.Limits.Watched = 2000 })
	lists := []api.Watchlist{n.watch("?size=800", 0), n.watch("?size=800", 0)}
	for _, list := range lists {
		if grown := n.watch("/"+list.ID, 1, 2); grown.Size != 3 {
			t.Errorf("a list with room has grown to %+v", grown)
		}
	}
	wantRefusal(t, n.do(http.MethodPost, "/v1/watchlists?size=800", []byte(`{}`)), http.StatusTooManyRequests, api.CodeOverloaded, "watched addresses")
	wantRefusal(t, n.do(http.MethodPost, "/v1/watchlists?size=2000000", []byte(`{}`)), http.StatusBadRequest, api.CodeBadRequest, "size")
	n.watch("?size=400")
}

func TestAddressesWithNoAccountAreFoundInBulk(t *testing.T) {
	n := newTestNode(t)
	body := must.Get(json.Marshal(api.Addresses{Addresses: []chain.Key{{1}, n.Wallets[0].Public(), {2}}}))
	if got := decode[api.Unopened](t, n.do(http.MethodPost, "/v1/unopened", body)); got.Addresses != 3 || !slices.Equal(got.Places, []int{0, 2}) {
		t.Errorf("got %+v", got)
	}
}

func TestPaymentsAreFoundByTheirReference(t *testing.T) {
	n := newTestNode(t)
	for nonce := range uint64(12) {
		p := n.Pay(1, 0, nonce+1, nonce)
		p.Reference = nonce % 3
		p.Sign(n.ChainID, n.Wallets[1])
		n.Commit(p)
	}
	for query, want := range map[string][]uint64{"reference=1": {2, 5, 8, 11}, "reference=0&limit=1&order=newest": {10, 7, 4, 1}, "reference=3": nil} {
		var got []uint64
		for page := (api.AccountHistory{More: true}); page.More; {
			page = get[api.AccountHistory](n, fmt.Sprintf("/v1/accounts/%s/payments?%s&cursor=%s", n.Wallets[0].Public(), query, page.Next))
			for _, row := range page.Payments {
				got = append(got, row.Payment.Amount)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s lists %v", query, got)
		}
	}
	wantRefusal(t, n.do(http.MethodGet, fmt.Sprintf("/v1/accounts/%s/payments?reference=", n.Wallets[0].Public()), nil), http.StatusBadRequest, api.CodeBadRequest, "reference")
}

func BenchmarkAFullWatchlist(b *testing.B) {
	n, body := newTestNode(b), api.Addresses{}
	id := n.watch("").ID
	b.Run("add 10,000", func(b *testing.B) {
		for i := uint64(0); b.Loop(); i = (i + 1) % 100 {
			b.StopTimer()
			for body.Addresses = nil; len(body.Addresses) < api.MaxWatchedAtOnce; {
				body.Addresses = append(body.Addresses, chain.Key(chain.Digest("address", nil, i, uint64(len(body.Addresses)))))
			}
			text := must.Get(json.Marshal(body))
			b.StartTimer()
			decode[api.Watchlist](b, n.do(http.MethodPost, "/v1/watchlists/"+id, text))
		}
	})
	b.Run("scan 100,000", func(b *testing.B) {
		list, payees := must.Get(n.server.reader.watchlists.findLocked(id)), make([]tag, 100_000)
		for i := range payees {
			payees[i] = tagOf(chain.Key(chain.Digest("payee", nil, uint64(i))))
		}
		for b.Loop() {
			must.Get(list.matches(payees, 0, maxPage))
		}
		b.ReportMetric(float64(len(list.tags)), "watched")
	})
}
