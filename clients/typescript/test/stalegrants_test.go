package test

import (
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

// On an old proof a wallet signs the very transaction that made the grant, and that is final.
func TestAnEndedGrantIsNeverReportedMade(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{1, 1}})
	lagging := newGate(t, net.URLs[0])
	var firstLooks sync.Map
	var repeats atomic.Int32
	lagging.set(func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "/records") {
			return false
		}
		header, body := fetch(r.Context(), net.URLs[0]+r.URL.RequestURI())
		if first, _ := firstLooks.LoadOrStore(r.URL.RawQuery, body); repeats.Add(-1) >= 0 {
			body = first.(string)
		}
		header.Del("Content-Length")
		maps.Copy(w.Header(), header)
		say(w, body)
		return true
	})
	p := site.connect(t, net, 0, lagging.url)
	p.get(`window.making = (name, key) => new kestrel.Wallet(new kestrel.Client(config), {account: signer.address, keys: key ? [key] : []})
		.amend({name, grant: {keyholders: {need: 1, keys: ["` + addressOf(1) + `"]}, limit: 5n, periodSeconds: 3600}})`)

	p.want(`making("hot", signer)`+status, "final")
	p.want(`making("hot", signer).then((o) => o.earlier)`, "true")
	p.want(`wallet.endGrant("hot")`+status, "final")
	repeats.Store(1)
	p.wantError(`making("hot", signer)`, "NoGrant", "a name serves once")

	p.get(`making("cold").catch(async ({proposal}) => { await proposal.approve(signer); window.approved = proposal })`)
	p.want(`client.sendProposal(approved)`+status, "final")
	p.want(`wallet.endGrant("cold")`+status, "final")
	p.wantError(`client.sendProposal(approved)`, "NoGrant", "a name serves once")
}
