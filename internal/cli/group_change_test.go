package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/signedcall"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

// The member that was given is the one that goes. It first passes the lead on, and then leaves before it can answer.
func TestARemovalSendsSecretsOnlyToTheGivenURLs(t *testing.T) {
	slow.Test(t)
	var calls atomic.Int32
	var listed *httptest.Server
	status := func(w http.ResponseWriter) {
		g := &api.AnchorGroup{Leader: "b", Members: []api.AnchorMember{{Name: "b", URL: listed.URL}}}
		if calls.Load() < 2 {
			g.Members = append(g.Members, api.AnchorMember{Name: "a", URL: listed.URL + "/a"})
		}
		must.Pass(t, json.NewEncoder(w).Encode(remote.Status{Group: g}))
	}
	listed = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization")+r.Header.Get(remote.TokenHeader) != "" {
			t.Errorf("%s took a secret to a URL that the anchor had listed", r.URL)
		}
		status(w)
	}))
	defer listed.Close()
	given := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == signedcall.ChallengePath {
			must.Pass(t, json.NewEncoder(w).Encode(signedcall.NewChallenges().Next()))
			return
		} else if r.Method == http.MethodPost {
			calls.Add(1)
		} else if calls.Load() < 2 {
			status(w)
			return
		}
		api.Refuse(api.CodeNotReady, "no leader").Send(w, http.StatusServiceUnavailable)
	}))
	defer given.Close()
	flags := changeFlags{Anchor: strings.Replace(given.URL, "//", "//ops:key@", 1), Token: "token", Timeout: 20 * time.Second}
	must.Pass(t, flags.change(t.Context(), nil, "a"))
}
