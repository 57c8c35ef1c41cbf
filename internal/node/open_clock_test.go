//go:build faults

package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/keys"
)

// The only validator's clock and the anchor's are an hour ahead for one batch, and are then put right.
func TestOpenAJointClockJumpMakesLaterPaymentsExpire(t *testing.T) {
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
	id, status, body := post(1)
	var receipt chain.Receipt
	if status/100 == 2 {
		status, body = c.call(0, http.MethodGet, "/v1/payments/"+id.String()+"?wait=committed&timeout=10s", nil)
	}
	var wrong error
	if json.Unmarshal(body, &receipt) != nil || !receipt.Status.Paid() {
		wrong = fmt.Errorf("with all clocks right, a new payment gets %d %s", status, body)
	}
	openbug.Racy(t, wrong)
}
