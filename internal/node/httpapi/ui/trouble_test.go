package ui_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
)

// withGroup stands before an anchor, and tells of other members once it is given some.
func withGroup(t *testing.T, anchor string, group *atomic.Pointer[api.AnchorGroup]) string {
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(anchor)))
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/status" || group.Load() == nil {
			proxy.ServeHTTP(w, r)
			return
		}
		_ = json.NewEncoder(w).Encode(remote.Status{Group: group.Load()}) // the node may have gone
	}))
	t.Cleanup(func() { front.CloseClientConnections(); front.Listener.Close() })
	return front.URL
}

func TestThePageStatusAndTheMetricsTellOfTheSameTrouble(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100, 1}})
	var group atomic.Pointer[api.AnchorGroup]
	net.Process(0).Kill()
	h := must.Get(home.LoadNode(net.Manifest.Nodes[0].Home))
	h.Config.Anchor.URL = withGroup(t, net.Manifest.Anchor.API, &group)
	must.Pass(t, home.WriteConfig(h.Dir, &h.Config), net.Start(0))
	page := openTab(t, chromium, net.URLs[0])
	page.see("#notices", "All is well")
	allTell := func(words, series string) {
		t.Helper()
		page.see("#notices", "^(?!.*All is well).*"+words)
		devnettest.Eventually(t, "status to say: "+words, func() bool {
			said, err := devnettest.Command(t, "status", "--check-all", "--home", h.Dir).Output()
			return err != nil && strings.Contains(string(said), words) && !strings.Contains(string(said), "All is well")
		})
		devnettest.Eventually(t, series, func() bool {
			answer, err := http.Get(net.URLs[0] + "/metrics")
			must.Pass(t, err)
			defer answer.Body.Close()
			return strings.Contains(string(must.Get(io.ReadAll(answer.Body))), series+" 1\n")
		})
	}

	voting := api.AnchorMember{Name: "b", Counts: true, Voting: true}
	for _, warning := range api.MemberWarnings() {
		group.Store(&api.AnchorGroup{Leader: "b", Members: []api.AnchorMember{{Name: "a", Counts: true, Voting: true, Warnings: []api.MemberWarning{warning}}, voting}})
		allTell("member a "+warning.Meaning(), `kestrel_concern{about="a",code="member_warns"}`)
	}
	group.Store(&api.AnchorGroup{Leader: "b", Members: []api.AnchorMember{{Name: "a", Counts: true}, voting, voting}})
	allTell("The anchor has no vote from a. No more", `kestrel_concern{about="a",code="member_absent"}`)
	group.Store(&api.AnchorGroup{Members: []api.AnchorMember{voting}})
	allTell("The anchor has no leader", `kestrel_concern{about="",code="no_leader"}`)
	group.Store(nil)
	page.see("#notices", "All is well")

	net.Process(1).Kill()
	dead := fmt.Sprintf("%.12s", net.Manifest.Nodes[1].Key)
	allTell("Validator "+dead+", with a stake of 1, is not voting", `kestrel_concern{about="`+dead+`",code="validator_absent"}`)
	page.shoot("absent")
}

func TestThePageOfANodeThatCannotStartNamesItsFullDisk(t *testing.T) {
	t.Parallel()
	chromium, contact := findChromium(t), httpapi.NewContact()
	contact.SetNoRoom(true)
	node := httptest.NewServer(httpapi.Loading(new(chain.Genesis), nil, contact))
	t.Cleanup(node.Close)
	openTab(t, chromium, node.URL).see("#notices", "disk is full")
}
