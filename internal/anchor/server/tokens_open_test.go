package server_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

func TestOpenASmallerGrantLeavesTheLargerTokenGood(t *testing.T) {
	s, ctx := newSite(t, time.Minute), t.Context()
	larger := must.Get(s.client.Admit(ctx, token, remote.Grant{Key: s.Key(4).Public(), MaxStake: 100}))
	must.Get(s.client.Admit(ctx, token, remote.Grant{Key: s.Key(4).Public(), MaxStake: 10}))
	var wrong error
	if _, err := s.client.Register(ctx, s.Registration(4, 100, 0), larger); err == nil {
		wrong = errors.New("the key registered a stake of 100 after it was granted 10")
	}
	openbug.Expect(t, wrong)
}

func TestOpenAListedServerThatIsNoMemberGetsTheToken(t *testing.T) {
	s := newSite(t, time.Minute)
	var seen atomic.Bool
	former := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(fmt.Sprint(r.Header), token) {
			seen.Store(true)
		}
		api.Refuse(api.CodeNotReady, "ask another").Send(w, http.StatusServiceUnavailable)
	}))
	defer former.Close()
	client := remote.NewClient(former.URL+","+s.url, chain.Key{})
	defer client.Close()
	must.Get(client.Admit(t.Context(), token, remote.Grant{Key: s.Key(4).Public(), MaxStake: 1}))
	var wrong error
	if seen.Load() {
		wrong = errors.New("a server with no key of the anchor's was sent the operator's token")
	}
	openbug.Expect(t, wrong)
}
