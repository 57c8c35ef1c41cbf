package test

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

// sayingGap keeps every transaction back for three missing nonces, and passes all else on.
func sayingGap(node string) lie {
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
	return func(w http.ResponseWriter, r *http.Request, _ func(string) string) {
		if r.Method == http.MethodPost && r.URL.Path == "/v1/transactions" {
			say(w, `{"id":"`+strings.Repeat("0", 64)+`","status":"pending","reason":"revoked_gap","gap":3}`)
			return
		}
		clear(w.Header())
		forward.ServeHTTP(w, r)
	}
}

func TestAWalletClosesTheGapBeforeARevokedPayment(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.Start(t, 2*time.Minute)
	first, second := newLiar(t, net.URLs[0], sayingGap(net.URLs[0])).url, newLiar(t, net.URLs[1], sayingGap(net.URLs[1])).url
	const pay = `wallet.pay({key: "a", to: bob, amount: 5n}, "final")`

	site.connect(t, net, 0, first, net.URLs[1]).want(pay+status, "final")

	site.connect(t, net, 1, first, second).wantError(pay, "Unsettled", "kestrel wallet migrate")
	devnettest.Eventually(t, "three nonces are void", func() bool {
		account, err := net.Client().Account(net.Context, devnettest.Wallet(1).Public())
		return err == nil && account.Final.Nonce == 3
	})
}
