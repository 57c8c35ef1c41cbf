package client

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

func TestTheHeadOfAnotherHistoryIsRefused(t *testing.T) {
	world := anchortest.New(1, 1, time.Hour)
	history := func(began chain.Time, proofs int) *authority.Authority {
		a := must.Get(authority.Open(world.Genesis, world.Anchor, keys.Verifier{}, disk.NewMemory(), began))
		for range proofs {
			must.Pass(t, a.Prove(began, world.Run(a.Log(), a.Log().Checkpoint(), 0, 1)))
		}
		return a
	}
	var serving atomic.Pointer[authority.Authority]
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		a := serving.Load()
		terms, since := a.Log().Terms(0), min(must.Get(strconv.ParseUint(r.FormValue("since"), 10, 64)), a.Log().Len())
		must.Do(terms.Challenge.UnmarshalText([]byte(r.FormValue("challenge"))))
		terms.Since = anchor.Prefix{Len: since, Hash: a.Log().HashAt(since)}
		terms.Signature = world.Anchor.Sign(terms.Digest(world.ID))
		terms.ListValidators()
		_ = json.NewEncoder(w).Encode(terms)
	}))
	defer site.Close()
	c := must.Get(New(Config{Genesis: world.Genesis, Anchor: site.URL, Nodes: []string{site.URL}}))
	defer c.Close()
	serving.Store(history(1, 2))
	must.Get(c.freshTerms(t.Context(), 0))
	for name, other := range map[string]*authority.Authority{
		"an old backup": history(1, 1), "as long": history(2, 2), "longer": history(2, 3),
	} {
		serving.Store(other)
		if _, err := c.freshTerms(t.Context(), 0); !errors.Is(err, anchor.ErrDiverged) {
			t.Fatalf("%s: got %v", name, err)
		}
	}
}

func TestErrorsHoldNoSecretOfAURL(t *testing.T) {
	site := httptest.NewServer(http.NotFoundHandler())
	defer site.Close()
	url := strings.Replace(site.URL, "//", "//me:secret@", 1) + "/secret"
	c := must.Get(New(Config{Genesis: anchortest.New(1, 1, time.Hour).Genesis, Anchor: url, Nodes: []string{url}}))
	defer c.Close()
	_, malformed := CleanURL(url + "?key=secret")
	for _, err := range []error{malformed, c.sweep(t.Context(), func(node string) error { return c.call(t.Context(), node, 0, nil, nil) })} {
		if err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("got %v", err)
		}
	}
}
