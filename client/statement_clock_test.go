package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestAStatementsSpanEndsByTheNodesClocks(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	payee := devnettest.Wallet(9).Public()
	must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: payee, Amount: 1}, client.Final))
	var ahead []string
	for _, node := range net.URLs[:3] {
		forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
		forward.ModifyResponse = func(r *http.Response) error {
			r.Header.Set("Date", time.Now().Add(2*time.Hour).UTC().Format(http.TimeFormat))
			return nil
		}
		server := httptest.NewServer(forward)
		t.Cleanup(server.Close)
		ahead = append(ahead, server.URL)
	}
	disbelieves(t, "not anchored yet", func(ctx context.Context) (any, error) {
		return net.Client(ahead...).Statement(ctx, payee, 0, chain.TimeOf(time.Now().Add(time.Hour)))
	})
}
