package httpapi

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

func TestOpenAPIListsEveryRouteAndCode(t *testing.T) {
	if err := spec().Validate(context.Background()); err != nil {
		t.Fatal(err)
	}
	var served, listed []string
	for _, route := range newTestNode(t).server.routes() {
		served = append(served, route.method+" "+route.path)
	}
	for path, item := range spec().Paths.Map() {
		for method := range item.Operations() {
			listed = append(listed, method+" "+path)
		}
	}
	for code := range maps.Keys(api.StatusOf) {
		served = append(served, string(code))
	}
	for _, code := range spec().Components.Schemas["Failure"].Value.Properties["error"].Value.Properties["code"].Value.Enum {
		listed = append(listed, code.(string))
	}
	slices.Sort(served)
	slices.Sort(listed)
	if !slices.Equal(served, listed) {
		t.Errorf("served %q\nlisted %q", served, listed)
	}
}

func TestBlocksBatchesAndAccountsThroughAReset(t *testing.T) {
	n := newTestNode(t)
	paid, overdraft := n.Pay(0, 1, 5, 0), n.Pay(0, 1, 2*historytest.Balance, 1)
	n.Commit()
	n.Finalize(1)
	id := n.Commit(paid, overdraft).Header.ID()
	account := "/v1/accounts/" + paid.From.String()
	wantAccount := func(height chain.Height, committed chain.Account) {
		t.Helper()
		want := api.Account{
			Committed: api.AccountState{Account: committed, Exists: true, Height: height},
			Final:     api.AccountState{Account: chain.Account{Balance: historytest.Balance}, Exists: true, Height: 1},
		}
		if got := get[api.Account](n, account); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	spent, _, _ := n.Store.Head(paid.From)
	wantAccount(2, spent)

	n.Reset() // the head state is still at the orphan
	wantAccount(2, chain.Account{Balance: historytest.Balance})
	n.wantStatus(paid, chain.StatusReverted)
	if got := get[api.Status](n, "/v1/status"); got != (api.Status{Release: release.Version(), ChainID: n.ChainID, Fee: 1, Ready: true, Voting: true, Fork: 1, Height: 2, FinalHeight: 1}) {
		t.Errorf("status is %+v", got)
	}
	n.Carry(1)
	wantAccount(3, spent)
	n.wantStatus(overdraft, chain.StatusFailed)
	if got := get[api.Block](n, "/v1/blocks/3"); got.Fork != 1 || got.Hash != n.Blocks[3].Header.Hash() || got.Parent != n.Blocks[2].Header.Hash() ||
		got.Status != chain.StatusCommitted || !slices.Equal(got.Batches, []chain.Hash{id}) {
		t.Errorf("the carrying block is %+v", got)
	}
	if got := get[api.Block](n, "/v1/blocks/2"); len(got.Batches) != 0 || get[api.Block](n, "/v1/blocks/1").Status != chain.StatusFinal {
		t.Errorf("the fork block is %+v", got)
	}

	results := []api.Result{{ID: paid.ID(n.ChainID), Paid: true}, {ID: overdraft.ID(n.ChainID)}}
	at := get[chain.Receipt](n, n.path(paid)).Time
	for range 2 { // the second is from the cache
		batch := get[api.Batch](n, "/v1/batches/"+id.String())
		if batch.ID != id || batch.Parent != n.Blocks[1].Header.Tip.ID ||
			!slices.Equal(batch.Payments, []api.Entry{{Payment: paid, Result: results[0], Time: at, Fee: 1}, {Payment: overdraft, Result: results[1], Time: at}}) {
			t.Errorf("the batch is %+v", batch)
		}
		if got, err := api.DecodeResults(n.do(http.MethodGet, "/v1/batches/"+id.String()+"/ids", nil).body); err != nil || !slices.Equal(got, results) {
			t.Errorf("its IDs are %v, %v", got, err)
		}
	}
	if got := get[api.Account](n, "/v1/accounts/"+chain.Key{1}.String()); got.Committed.Exists || got.Final.Balance != 0 {
		t.Errorf("an address that nobody paid has %+v", got)
	}

	first := get[api.AccountHistory](n, account+"/payments?limit=1&order=newest")
	second := get[api.AccountHistory](n, account+"/payments?limit=1&order=newest&cursor="+first.Next)
	if !first.More || second.More || first.Payments[0].Payment != overdraft || second.Payments[0].Receipt.Status != chain.StatusCommitted {
		t.Errorf("the pages are %+v and %+v", first, second)
	}
	if got := get[api.AccountHistory](n, account+"/payments?status=final"); len(got.Payments) != 0 {
		t.Errorf("nothing is final, but got %+v", got)
	}

	want := api.Reset{Fork: 1, FirstDiscarded: 2, LastDiscarded: 2, Payments: 2}
	if got := get[api.Resets](n, "/v1/resets").Resets; len(got) != 1 || got[0].Reset != want || get[Overview](n, "/v1/overview").LastReset.Reset != want {
		t.Errorf("the resets are %+v", got)
	}
	vote := chain.Vote{Ballot: chain.Ballot{Position: chain.Position{Step: chain.Prevote}}}
	n.History.Writer.Equivocated(chain.Equivocation{First: vote, Second: vote})
	if got := get[api.Evidence](n, "/v1/evidence"); len(got.Evidence) != 1 {
		t.Errorf("the evidence is %+v", got)
	}

	n.Finalize(3)
	n.Prune(3)
	wantRefusal(t, n.do(http.MethodGet, "/v1/blocks/3", nil), 410, api.CodeGone, "no longer")
	wantRefusal(t, n.do(http.MethodGet, n.path(paid), nil), 410, api.CodeGone, "no longer")
	wantRefusal(t, n.do(http.MethodGet, account+"/payments?cursor="+first.Next, nil), 410, api.CodeGone, "from height 4")
}

func TestAnAccountIsNeverReadFromAStateThatIsNotAnnounced(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := newTestNode(t)
	n.Commit(n.Pay(0, 1, 5, 0))
	n.Silent = true
	n.Commit(n.Pay(0, 1, 5, 1))
	wantRefusal(t, n.do(http.MethodGet, "/v1/accounts/"+n.Wallets[0].Public().String(), nil), 503, api.CodeNotReady, "catching up")
}

func TestBadRequests(t *testing.T) {
	n := newTestNode(t)
	id := chain.Hash{1}.String()
	for path, cause := range map[string]string{
		"/v1/payments/abc":                              "id: want 64 hex digits, got 3",
		"/v1/payments/" + id + "?wait=soon":             "committed or final",
		"/v1/payments/" + id + "?wait=final&timeout=1h": "at most 5m",
		"/v1/accounts/" + strings.Repeat("z", 64):       "address: want hex",
		"/v1/accounts/" + id + "/payments?limit=0":      "1 to 1000",
		"/v1/accounts/" + id + "/payments?cursor=1-2":   "cursor",
		"/v1/blocks/-1":                                 "whole number",
		"/v1/events?account=":                           "account: want 64",
	} {
		wantRefusal(t, n.do(http.MethodGet, path, nil), 400, api.CodeBadRequest, cause)
	}
	for _, path := range []string{"/v1/blocks/0", "/v1/blocks/1", "/v1/batches/" + id, "/v1/payments/" + id + "/proof", "/v2/status", "/debug/pprof/"} {
		wantRefusal(t, n.do(http.MethodGet, path, nil), 404, api.CodeNotFound, "")
	}
	wantRefusal(t, n.do(http.MethodGet, "/v1/payments", nil), 405, api.CodeMethodNotAllowed, "takes POST")
}

func TestANodeThatIsNotReadyAnswersOnlyAboutItself(t *testing.T) {
	n := newTestNode(t, func(cfg *Config) {
		cfg.AnchorGroup = func(context.Context) (*api.AnchorGroup, error) {
			return &api.AnchorGroup{Members: []api.AnchorMember{}}, nil
		}
	})
	n.History.Writer.SetState(history.State{})
	if err := n.History.Writer.Drain(); err != nil {
		t.Fatal(err)
	}
	loading := Loading(n.Genesis, n.server.Metrics, nil)
	always := []string{"/v1/status", "/v1/genesis", "/healthz", "/metrics", "/openapi.yaml"}
	for _, route := range n.server.routes() {
		got := n.do(route.method, route.path, nil)
		if slices.Contains(append(always, "/v1/overview", "/v1/validators", "/v1/resets", "/v1/evidence", "/v1/anchor", "/v1/concerns"), route.path) != (got.status == 200) {
			t.Errorf("%s answered %d", route.path, got.status)
		} else if strings.HasSuffix(route.path, "/worth") { // a closed chain's node is never ready
			wantRefusal(t, got, 400, api.CodeBadRequest, "address")
		} else if got.status != 200 {
			wantRefusal(t, got, 503, api.CodeNotReady, "caught up")
		}
		recorder := httptest.NewRecorder()
		loading.ServeHTTP(recorder, httptest.NewRequest(route.method, route.path, nil))
		if want := map[bool]int{true: 200, false: 503}[slices.Contains(always, route.path)]; recorder.Code != want {
			t.Errorf("while loading, %s answered %d", route.path, recorder.Code)
		}
	}
	if page := n.do(http.MethodGet, "/", nil); page.status != http.StatusOK || !strings.HasPrefix(page.header.Get("Content-Type"), "text/html") {
		t.Errorf("the live page answered %d", page.status)
	}
	if get[api.Status](n, "/v1/status").Ready {
		t.Error("the status says ready")
	}
}

func (n *testNode) waitFor(path string) <-chan answer {
	before, answered := n.server.waiters.Used(), make(chan answer, 1)
	go func() { answered <- n.do(http.MethodGet, path, nil) }()
	waitUntil(n.t, "the call waits", func() bool { return n.server.waiters.Used() > before })
	return answered
}

func TestWaits(t *testing.T) {
	n := newTestNode(t)
	p := n.Pay(0, 1, 5, 0)
	wantRefusal(t, n.do(http.MethodGet, n.path(p)+"?wait=committed&timeout=0.01", nil), 404, api.CodeNotFound, "")
	final, committed := n.waitFor(n.path(p)+"?wait=final&timeout=1m"), n.waitFor(n.path(p)+"?wait=committed&timeout=1m")
	n.Commit(p)
	if got := decode[chain.Receipt](t, <-committed); got.Status != chain.StatusCommitted {
		t.Errorf("got %+v", got)
	}
	if got := get[chain.Receipt](n, n.path(p)+"?wait=final&timeout=10ms"); got.Status != chain.StatusCommitted {
		t.Errorf("at the timeout, got %+v", got)
	}
	n.Reset()
	n.Carry(1)
	n.Finalize(2)
	if got := decode[chain.Receipt](t, <-final); got.Status != chain.StatusFinal || got.Fork != 1 || got.Height != 2 {
		t.Errorf("got %+v", got)
	}
	never := n.waitFor(n.path(chain.Payment{}) + "?wait=final&timeout=1m")
	n.stop()
	wantRefusal(t, <-never, 503, api.CodeNotReady, "stopping")
}

func TestEventsResumeFromEveryID(t *testing.T) {
	n := newTestNode(t)
	query := "?account=" + n.Wallets[1].Public().String()
	plain, filtered := n.events("", ""), n.events(query, "")
	n.Commit(n.Pay(0, 1, 5, 0), n.Pay(2, 3, 5, 0), n.Pay(1, 1, 5, 0))
	n.Reset()
	n.Carry(1)
	n.Finalize(2)
	n.Reset()
	for _, stream := range []struct {
		query string
		next  func() event
		want  string
	}{
		{"", plain, "block reset block block final reset block"},
		{query, filtered, "block committed committed reset reverted reverted block block committed committed final final final reset block"},
	} {
		var all []event
		for _, want := range strings.Fields(stream.want) {
			got := stream.next()
			if all = append(all, got); got.name != want && (got.name != "payment" || !strings.Contains(got.data, fmt.Sprintf("%q", want))) {
				t.Fatalf("got %+v, want %s", all, stream.want)
			}
		}
		for i := range all {
			resumed := n.events(stream.query, all[i].id)
			for _, want := range all[i+1:] {
				if got := resumed(); got != want {
					t.Fatalf("after %s, got %+v, want %+v", all[i].id, got, want)
				}
			}
		}
		if got, want := all[len(all)-2].data, `{"old_fork":1,"fork":2,"first_discarded":3,"last_discarded":2,"payments_rolled_back":0}`; got != want {
			t.Errorf("a reset that discards nothing is %s", got)
		}
	}
	for _, id := range []string{"ff-2-0", "1-999-0", "1-0-0", "junk"} {
		wantRefusal(t, n.do(http.MethodGet, "/v1/events", nil, "Last-Event-ID", id), 410, api.CodeGone, "can't resume")
	}
	n.stop()
	if got := plain(); got != (event{}) {
		t.Errorf("after the stop, got %+v", got)
	}
}
