package test

import (
	"net/http"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestAClientGetsPastMembersOfTheAnchorThatFail(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.Start(t, time.Minute)
	p := site.connect(t, net, 0, net.Manifest.Nodes[0].API)
	var urls []string
	for _, f := range []fault{
		outage,
		func(_ http.ResponseWriter, r *http.Request) bool { <-r.Context().Done(); return true },
		func(w http.ResponseWriter, _ *http.Request) bool {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			_, _ = w.Write([]byte("{}"))
			return true
		},
		noFault,
	} {
		member := newGate(t, net.Manifest.Anchor.API)
		member.set(f)
		urls = append(urls, member.url)
	}
	p.MustEval(`(urls) => { window.urls = urls }`, urls)
	for _, list := range []string{"urls", `urls.join(", ")`} {
		p.want(`new kestrel.Client({...config, anchor: `+list+`}).fork()`, "0")
	}
	p.want(`new kestrel.Client({...config, anchor: urls.slice(0, 3)}).check().then((c) => urls.map((url) => c.problems[0].includes(url)))`, "true,true,true,false")
}
