package node

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
)

// A door stands in for one member of the anchor. Once frozen it answers nothing, not even the calls that it has taken.
type door struct {
	*httptest.Server
	frozen atomic.Bool
}

func (c *cluster) newDoor() *door {
	d, anchor := new(door), httputil.NewSingleHostReverseProxy(must.Get(url.Parse(c.plan.AnchorURL())))
	anchor.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	anchor.ModifyResponse = func(r *http.Response) error {
		if d.frozen.Load() {
			<-r.Request.Context().Done()
		}
		return r.Request.Context().Err()
	}
	d.Server = httptest.NewServer(anchor)
	c.Cleanup(d.Close)
	return d
}

func TestAnotherChainsAnchorInTheListIsPassedOver(t *testing.T) {
	c, other := newCluster(t, 1, 0), newCluster(t, 1, 0)
	list := other.plan.AnchorURL() + "," + c.plan.AnchorURL()
	c.homes[0].Config.Anchor.URL = list
	other.startAnchor()
	c.startAnchor()
	c.start(0)
	await(c, 0, "/v1/status", voting)
	await(c, 0, c.pay(0, 0), final)
	c.proveAnAccount(list)
}

func (c *cluster) proveAnAccount(anchors string) {
	wallet := must.Get(client.New(client.Config{Genesis: c.plan.Genesis, Anchor: anchors, Nodes: []string{c.homes[0].Config.API.Listen}}))
	defer wallet.Close()
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	_, err := wallet.ProvenAccount(ctx, c.plan.Genesis.FeeAccount)
	must.Pass(c, err)
}

func TestANodeAndAWalletGoOnAtTheNextMemberOfTheAnchor(t *testing.T) {
	c := newCluster(t, 1, 0)
	killed, frozen, last := c.newDoor(), c.newDoor(), c.newDoor()
	list := strings.Join([]string{killed.URL, frozen.URL, last.URL}, ",")
	c.homes[0].Config.Anchor.URL = list
	c.startAnchor()
	c.start(0)
	await(c, 0, "/v1/status", voting)
	await(c, 0, c.pay(0, 0), final)

	killed.Listener.Close()
	killed.CloseClientConnections()
	await(c, 0, c.pay(0, 1), final)
	frozen.frozen.Store(true)
	await(c, 0, c.pay(0, 2), final)
	c.proveAnAccount(list)
}
