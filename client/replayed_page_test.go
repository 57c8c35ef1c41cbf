package client_test

import (
	"context"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

// One lying node ignores the cursor, and lists a deposit again on every page, each time with a true proof.
// The client compares each row's proven place with the cursor, so the deposit is credited once.
func TestLyingNodeRepeatsADeposit(t *testing.T) {
	net := devnettest.Start(t, 10*time.Second)
	payee := keys.Generate().Public()
	_, err := net.Client(net.URLs[0]).Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: payee, Amount: 10}, client.Final)
	must.Pass(t, err)
	honest := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0])))
	liar := mock(t, map[string]any{"": func(w http.ResponseWriter, r *http.Request) {
		w.Header().Del(api.CoverageHeader) // the honest node's is passed on
		values := r.URL.Query()
		values.Del("cursor")
		r.URL.RawQuery = values.Encode()
		honest.ServeHTTP(w, r)
	}})

	ctx, cancel := context.WithTimeout(net.Context, 10*time.Second)
	defer cancel()
	c, query, credited := net.Client(liar, net.URLs[0], net.URLs[1]), client.Query{Account: payee, FinalOnly: true}, uint64(0)
	for range 5 {
		page, err := c.History(ctx, query)
		must.Pass(t, err)
		for _, outcome := range page.Outcomes {
			if outcome.Receipt.Status == chain.StatusFinal {
				credited += outcome.Payment.Amount
			}
		}
		query.Cursor = page.Next
	}
	if credited != 10 {
		t.Errorf("a deposit of 10 was credited as %d", credited)
	}
}
