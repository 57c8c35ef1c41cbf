package test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

// payingOverHTTPS opens a tab whose node and anchor are behind gateways that speak HTTP/2 over TLS.
func payingOverHTTPS(t *testing.T) (p tab, gates [2]*gate) {
	site, net := openSite(t), devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	site.browser.MustIgnoreCertErrors(true)
	var urls []string
	for i, behind := range []string{net.Manifest.Anchor.API, net.URLs[0]} {
		gates[i] = newGate(t, behind)
		front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.ProtoMajor != 2 {
				t.Errorf("the browser spoke %s", r.Proto)
			}
			gates[i].handler.ServeHTTP(w, r)
		}))
		front.EnableHTTP2 = true
		front.StartTLS()
		t.Cleanup(func() { front.CloseClientConnections(); front.Close() })
		urls = append(urls, front.URL)
	}
	p = site.connect(t, net, 0, urls[1])
	p.MustEval(`(anchor) => { window.wallet = new kestrel.Wallet(window.client = new kestrel.Client({...config, anchor}), signer) }`, urls[0])
	return p, gates
}

func TestAWalletPaysThroughHTTPSGateways(t *testing.T) {
	t.Parallel()
	p, _ := payingOverHTTPS(t)
	p.want(`wallet.pay({key: "a", to: bob, amount: 5n}, "final").then((paid) => paid.status)`, "final")
}

func TestAWalletPaysOverTLSWithAPIKeys(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	site.browser.MustIgnoreCertErrors(true)
	secured := net.Secure()
	p := site.connect(t, net, 0, secured.Node)
	p.MustEval(`(anchor) => { window.wallet = new kestrel.Wallet(new kestrel.Client(window.config = {...config, anchor}), signer) }`, secured.Anchor)
	p.want(`wallet.pay({key: "a", to: bob, amount: 5n}, "final").then((paid) => paid.status)`, "final")
	p.wantError(`new kestrel.Client({...config, nodes: [config.nodes[0].replace("@", "X@")]}).balance(bob)`, "Refusal", "needs an API key")
}
