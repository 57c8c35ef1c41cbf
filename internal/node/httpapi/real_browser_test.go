//go:build faults

package httpapi

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
)

func TestAPageOnAnotherSitePaysAndFollowsEventsThroughARestart(t *testing.T) {
	chromium, found := launcher.LookPath()
	if !found {
		t.Skip("needs Chromium")
	}
	before, after := newTestNode(t), newTestNode(t)
	var serving atomic.Pointer[http.Handler]
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*serving.Load()).ServeHTTP(w, r) }))
	defer node.Close()
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("<html>")) }))
	defer site.Close()
	serve := func(handler http.Handler) {
		serving.Store(&handler)
		node.CloseClientConnections()
	}
	serve(before.mux)

	start := launcher.New().Bin(chromium).Leakless(false).NoSandbox(os.Geteuid() == 0).Set("disable-gpu").Set("disable-component-update")
	page := rod.New().ControlURL(start.MustLaunch()).MustConnect().MustPage(site.URL).MustWaitLoad()
	defer start.Cleanup()
	defer start.Kill()
	p := before.Pay(0, 1, 5, 0)
	got := page.MustEval(`async (node, body) => {
		window.seen = [];
		const events = new EventSource(node + "/v1/events");
		for (const name of ["open", "block", "unavailable", "gap"]) events.addEventListener(name, () => seen.push(name));
		const paid = await fetch(node + "/v1/payments", {method: "POST", headers: {"Content-Type": "application/json"}, body});
		return (await paid.json()).status + " " + await fetch(node + "/v1/overview").then(() => "read", () => "blocked");
	}`, node.URL, string(p.AppendJSON(nil))).Str()
	if got != "pending blocked" {
		t.Errorf("the page got %q", got)
	}
	see := func(event string) {
		t.Helper()
		waitUntil(t, "the page sees "+event, func() bool { return strings.HasSuffix(page.MustEval(`() => seen.join()`).Str(), event) })
	}
	see("open")
	before.Commit(p)
	see("block")
	serve(Loading(before.server.Genesis, nil, nil))
	see("unavailable")
	serve(after.mux)
	see("gap")
	after.Commit()
	see("block")
}
