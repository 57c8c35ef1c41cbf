package cli

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
)

// atFirstPost returns the URL of a gateway that has a handler take the first post.
func atFirstPost(t *testing.T, target string, handle func(http.ResponseWriter, func())) string {
	var done atomic.Bool
	behind := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(target)))
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if passOn := func() { behind.ServeHTTP(w, r) }; r.Method == http.MethodPost && !done.Swap(true) {
			handle(w, passOn)
		} else {
			passOn()
		}
	}))
	t.Cleanup(gateway.Close)
	return gateway.URL
}

func TestAnAdmitThatWaitsUndoesNoNewerGrant(t *testing.T) {
	h, token := joiner(t)
	anchor, key := remote.NewClient(h.Config.Anchor.URL, chain.Key{}), h.Key.Public()
	defer anchor.Close()
	grant := func(stake chain.Stake) {
		must.Get(anchor.Admit(t.Context(), token, remote.Grant{Key: key, MaxStake: stake}))
	}
	grant(9000)
	gateway := atFirstPost(t, h.Config.Anchor.URL, func(_ http.ResponseWriter, passOn func()) { passOn(); grant(10) })
	err := (&admitCommand{operatorFlags{key, operatorAccess{gateway, token}}, 5000}).Run(t.Context())
	if got := must.Get(anchor.Key(t.Context(), key)).Grant.MaxStake; got != 10 || err == nil {
		t.Errorf("the grant is %d, and the command gave %v", got, err)
	}
}

func TestASignedCallOutwaitsTheRateThatItsChallengeUsedUp(t *testing.T) {
	h, token := joiner(t)
	gateway := atFirstPost(t, h.Config.Anchor.URL, func(w http.ResponseWriter, _ func()) { w.WriteHeader(http.StatusServiceUnavailable) })
	must.Pass(t, unlessPosted((&admitCommand{operatorFlags{h.Key.Public(), operatorAccess{gateway, token}}, 1}).Run(t.Context())))
}

// A restore may have lost a larger grant, so not even a key's first is known to lower nothing.
func TestNoAdmitSucceedsBeforeAQuorumHasSavedItsGrant(t *testing.T) {
	h, token := joiner(t)
	for _, stake := range []chain.Stake{200, 500, 10} {
		if err := (&admitCommand{operatorFlags{h.Key.Public(), operatorAccess{h.Config.Anchor.URL, token}}, stake}).Run(t.Context()); !errors.Is(err, errNotCopied) {
			t.Errorf("with no validator up, a grant of %d gave %v", stake, err)
		}
	}
}

func TestAnAdmitThatNoLogShowsMustBeRepeated(t *testing.T) {
	expectNoCopies(t)
	earlier := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", remote.JSONType)
		if r.Method == http.MethodPost {
			fmt.Fprint(w, `{"token":"unlogged"}`)
		} else {
			fmt.Fprint(w, `{"stake":0,"next_nonce":0,"known":false}`)
		}
	}))
	defer earlier.Close()
	if err := (&admitCommand{operatorFlags{chain.Key{1}, operatorAccess{earlier.URL, remote.Bearer + "t"}}, 500}).Run(t.Context()); !errors.Is(err, errNotCopied) {
		t.Errorf("a token whose grant is in no log gave %v", err)
	}
}
