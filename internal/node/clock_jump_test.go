//go:build faults

package node

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// The only validator's clock and the anchor's are an hour ahead for one batch, and are then put right.
func TestWalletsPayAfterAJointClockJump(t *testing.T) {
	c := newCluster(t, 1, 0)
	var lead atomic.Int64
	lead.Store(int64(time.Hour))
	c.startAnchor()
	ahead := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(c.plan.AnchorURL())))
	ahead.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	ahead.ModifyResponse = func(r *http.Response) error {
		r.Header.Set("Date", time.Now().Add(time.Duration(lead.Load())).UTC().Format(http.TimeFormat))
		return nil
	}
	proxy := httptest.NewServer(ahead)
	t.Cleanup(proxy.Close)
	c.homes[0].Config.Anchor.URL = proxy.URL
	sound := newClock()
	stop := c.background(func(ctx context.Context) error {
		return runOn(ctx, c.homes[0], &clock{read: func() (time.Time, time.Duration) {
			wall, elapsed := sound.read()
			return wall.Add(time.Hour), elapsed
		}}, alone{})
	})
	post := func(nonce uint64) (id chain.Hash, status int, body []byte) {
		await(c, 0, "/v1/status", voting)
		p := chain.Payment{To: c.plan.Genesis.FeeAccount, Amount: 5, Nonce: nonce, Expires: uint64(time.Now().Add(time.Duration(lead.Load())).Unix() + 600)}
		id = p.Sign(c.plan.Genesis.ChainID(), keys.TestWallet(keys.DevnetFamily, 0))
		status, body = c.call(0, http.MethodPost, "/v1/payments", p.AppendJSON(nil))
		return id, status, body
	}
	id, _, _ := post(0)
	await(c, 0, "/v1/payments/"+id.String(), final)
	stop()
	lead.Store(0)
	c.start(0)
	if _, status, body := post(1); !strings.Contains(string(body), "expired") {
		t.Errorf("a payment that no batch can hold got %d %s", status, body)
	}
	wallets := must.Get(client.New(client.Config{Genesis: c.plan.Genesis, Anchor: c.plan.AnchorURL(), Nodes: []string{"http://" + c.homes[0].Config.API.Listen}}))
	defer wallets.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	outcome, err := wallets.Wallet(keys.TestWallet(keys.DevnetFamily, 1)).Pay(ctx, client.Order{To: c.plan.Genesis.FeeAccount, Amount: 5}, client.Final)
	if err != nil || !final(outcome.Receipt) {
		t.Errorf("with all clocks right, a wallet gets %+v, %v", outcome.Receipt, err)
	}
}
