package devnettest

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

// ReplaceAnchorKey returns the new key, once the anchor signs by it.
func (n *Net) ReplaceAnchorKey() chain.Key {
	key := keys.Generate()
	_, err := home.AddAnchorKey(n.Home(devnet.Anchor), key)
	must.Pass(n.t, err)
	n.ChangeRules(chain.Settings{"anchor_key": key.Public().String()})
	Eventually(n.t, "the hand-over", func() bool {
		status, err := n.anchor.Status(n.Context)
		return err == nil && status.Key == key.Public()
	})
	return key.Public()
}

// Thief returns the URL of a node that has the anchor's first key. It denies any hand-over, and proves each final
// payment in a block of its own making, dated from before all of them.
func (n *Net) Thief() string {
	honest := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(n.URLs[0])))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		r.Header.Del("Accept-Encoding")
		honest.ServeHTTP(answer, r)
		body := answer.Body.Bytes()
		var p receiptproof.Proof
		if r.URL.Path == "/v1/handovers" {
			body = []byte(`{"handovers": []}`)
		} else if strings.HasPrefix(r.URL.Path, "/v1/payments/") && json.Unmarshal(body, &p) == nil && p.Anchored != nil {
			p.Batches[0].LedgerRoot, p.Batches = chain.Hash{1}, p.Batches[:1]
			p.Anchored.Index, p.Anchored.Proof.Tip = 2, p.Batches[0].Ref()
			p.Anchored.Signature = n.plan.AnchorKey.Sign(p.Anchored.Digest(n.Genesis.ChainID()))
			body = must.Get(json.Marshal(&p))
		}
		maps.Copy(w.Header(), answer.Header())
		w.Header().Del("Content-Length")
		w.WriteHeader(answer.Code)
		_, _ = w.Write(body) // the caller may have gone
	}))
	n.t.Cleanup(server.Close)
	return server.URL
}
