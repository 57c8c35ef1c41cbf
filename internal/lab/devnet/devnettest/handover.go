package devnettest

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/codec"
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

// StolenMember returns the URL of a member that signs terms by the anchor's first key, or by a key of its own to which that has handed over.
func (n *Net) StolenMember(handsOver bool) string {
	key, chainID := n.plan.AnchorKey, n.Genesis.ChainID()
	var line []chain.Handover
	if handsOver {
		key = keys.Generate()
		line = append(line, chain.HandOver(chainID, nil, n.plan.AnchorKey, key))
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		terms := anchor.NewLog(n.Genesis).Terms(0)
		_ = terms.Challenge.UnmarshalText([]byte(r.FormValue("challenge"))) // other calls have none
		terms.ListValidators()
		terms.Signature, terms.Handovers = key.Sign(terms.Digest(chainID)), line
		w.Header().Set("Access-Control-Allow-Origin", "*")
		body := must.Get(json.Marshal(terms))
		if r.Header.Get("Accept") == remote.CBORType {
			body = codec.Encode(terms)
		}
		w.Header().Set("Content-Type", cmp.Or(r.Header.Get("Accept"), remote.JSONType))
		_, _ = w.Write(body) // the caller may have gone
	}))
	n.t.Cleanup(server.Close)
	return server.URL
}
