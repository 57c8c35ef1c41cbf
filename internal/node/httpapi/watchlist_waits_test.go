package httpapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/keys"
)

func pageOf(list api.Watchlist, query string) string {
	return "/v1/watchlists/" + list.ID + "/payments?" + query
}

func TestAWaitingPageDoesNotClaimWhatAnArchiveFillsInBehindIt(t *testing.T) {
	source := newTestNode(t)
	source.settle(source.Pay(0, 1, 1, 0))
	source.keepArchive()
	source.Prune(1)
	filling := must.Get(archive.Open(t.Context(), archive.Config{Genesis: source.Genesis, Verifier: keys.Verifier{}, Dir: disk.NewMemory()}))
	n := serveChain(t, source.Chain, func(cfg *Config) { cfg.Keeper = &archive.Keeper{Archive: filling} })
	waiting := n.waitFor(pageOf(n.watch("", 1), "timeout=1m"))
	must.Pass(t, filling.Writer.Take(t.Context(), source.server.Keeper.Archive, 0))
	n.settle(n.Pay(0, 1, 2, 1))
	got := <-waiting
	page, covers := decode[api.AccountHistory](t, got), must.Get(api.ParseCoverage(got.header.Get(api.CoverageHeader)))
	if len(page.Payments) != 1 || page.FromHeight != 2 || covers.FirstHeight != 2 {
		t.Errorf("it lists %d payments from height %d, and covers %+v", len(page.Payments), page.FromHeight, covers)
	}
	if next := get[api.AccountHistory](n, pageOf(n.watch("", 1), "timeout=0&cursor="+page.Next)); next.FromHeight != 1 {
		t.Errorf("the next page does not show the fill: %+v", next)
	}
}

func TestAListFromTheChainsStartIsWholeOrRefused(t *testing.T) {
	n := newTestNode(t)
	n.settle(n.Pay(0, 1, 1, 0))
	n.settle(n.Pay(0, 1, 2, 1))
	paths := func() []string {
		return []string{pageOf(n.watch("", 1), "cursor=start"), "/v1/accounts/" + n.Wallets[1].Public().String() + "/payments?status=final&cursor=start"}
	}
	wantRefusal(t, n.do(http.MethodGet, paths()[1]+"&order=newest", nil), http.StatusBadRequest, api.CodeBadRequest, "order=oldest")
	plain := n.mux
	n.withAndWithoutArchive(func() {
		for _, path := range paths() {
			if page := get[api.AccountHistory](n, path); len(page.Payments) != 2 {
				t.Errorf("%s gave %+v", path, page)
			}
		}
	})
	n.mux = plain
	for _, path := range paths() {
		wantRefusal(t, n.do(http.MethodGet, path, nil), http.StatusGone, api.CodeGone, "from height 3")
	}
}

func TestAWaitingPageHasThePaymentsToAnAddressThatIsAddedMeanwhile(t *testing.T) {
	n := newTestNode(t)
	list := n.watch("", 1)
	waiting := n.waitFor(pageOf(list, "timeout=1m"))
	n.watch("/"+list.ID, 2)
	n.settle(n.Pay(0, 2, 1, 0), n.Pay(0, 1, 1, 1))
	if page := decode[api.AccountHistory](t, <-waiting); len(page.Payments) != 2 {
		t.Errorf("got %+v", page)
	}
}

func TestAWatchlistsWaitEndsAtANodeThatIsCutOff(t *testing.T) {
	n := newTestNode(t)
	list := n.watch("", 1)
	waiting := n.waitFor(pageOf(list, "timeout=1m"))
	n.SetCutOff(true)
	wantRefusal(t, <-waiting, http.StatusServiceUnavailable, api.CodeCutOff, "")
	wantRefusal(t, n.do(http.MethodGet, pageOf(list, "timeout=1m"), nil), http.StatusServiceUnavailable, api.CodeCutOff, "")
	get[api.AccountHistory](n, pageOf(list, "timeout=0"))
}

type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (r *deadlineRecorder) SetWriteDeadline(at time.Time) error {
	r.deadline = at
	return nil
}

func TestAWatchlistsWaitHasTimeToBeAnswered(t *testing.T) {
	n := newTestNode(t)
	request := httptest.NewRequest(http.MethodGet, pageOf(n.watch("", 1), "timeout=5m"), nil)
	answer, began, ended := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}, time.Now(), make(chan struct{})
	go func() { n.mux.ServeHTTP(answer, request); close(ended) }()
	waitUntil(t, "the call waits", func() bool { return n.server.waiters.Used() > 0 })
	n.settle(n.Pay(0, 1, 1, 0))
	if <-ended; answer.deadline.Before(began.Add(maxWait + writeTimeout)) {
		t.Errorf("its answer had to be written by %v", answer.deadline)
	}
}

func TestAForgottenWatchlistKeepsNoAddressesForThePagesThatWait(t *testing.T) {
	for name, forget := range map[string]func(*testNode, api.Watchlist){
		"it outgrows the room": func(n *testNode, list api.Watchlist) {
			n.watch("", 2)
			var many api.Addresses
			for i := range uint64(1000) {
				many.Addresses = append(many.Addresses, chain.Key(chain.Digest("address", nil, i)))
			}
			n.do(http.MethodPost, "/v1/watchlists/"+list.ID, must.Get(json.Marshal(many)))
		},
		"another client needs the room": func(n *testNode, _ api.Watchlist) {
			must.Get(n.server.reader.watchlists.add(intake.Client{Source: "other", Weight: 1}, "", nil, 500))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNode(t, func(c *Config) { c.Limits.Watched = 1000 })
			list := n.watch("?size=600", 1)
			held, waiting := n.server.reader.watchlists.byID[list.ID], n.waitFor(pageOf(list, "timeout=1m"))
			forget(n, list)
			n.settle(n.Pay(0, 1, 1, 0))
			if wantRefusal(t, <-waiting, http.StatusNotFound, api.CodeNotFound, "post the addresses again"); held.tags != nil {
				t.Errorf("it keeps %d addresses", len(held.tags))
			}
		})
	}
}

func TestAListThatAPageWaitsOnIsInUse(t *testing.T) {
	n := newTestNode(t)
	list := n.watch("", 1)
	waiting := n.waitFor(pageOf(list, "timeout=1m"))
	n.server.reader.watchlists.byID[list.ID].used = time.Now().Add(-watchlistIdle)
	n.watch("", 2)
	n.settle(n.Pay(0, 1, 1, 0))
	decode[api.AccountHistory](t, <-waiting)
	get[api.AccountHistory](n, pageOf(list, "timeout=0"))
}

func TestAnArchiveGivesAWatchlistWhatItHoldsFromBeforeAGap(t *testing.T) {
	n := newTestNode(t)
	for nonce := range uint64(5) {
		if n.settle(n.Pay(0, 1, 1, nonce)); nonce == 2 {
			n.keepArchive()
		}
	}
	n.Prune(4)
	list := n.watch("", 1)
	page := get[api.AccountHistory](n, pageOf(list, "cursor="+api.EndOf(n.Blocks[1].Header.Tip).String()))
	if len(page.Payments) != 2 || !page.More {
		t.Errorf("up to the gap it listed %+v", page)
	}
	wantRefusal(t, n.do(http.MethodGet, pageOf(list, "cursor="+page.Next), nil), http.StatusGone, api.CodeGone, "from height 5")
}
