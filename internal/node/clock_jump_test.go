//go:build faults

package node

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/replica/wallclock"
	"harbor.example/kestrel/keys"
)

// postExpiring posts a payment that has ten minutes to live by a clock with some lead.
func postExpiring(c *cluster, wallet int, nonce uint64, lead time.Duration) (id chain.Hash, status int) {
	p := chain.Payment{To: c.plan.Genesis.FeeAccount, Amount: 5, Nonce: nonce, Expires: uint64(time.Now().Add(lead).Unix() + 600)}
	id = p.Sign(c.plan.Genesis.ChainID(), keys.TestWallet(keys.DevnetFamily, wallet))
	status, _ = c.call(0, http.MethodPost, "/v1/payments", p.AppendJSON(nil))
	return id, status
}

// jumpTogether has the only validator's clock and the anchor's go an hour ahead until a batch is final, and then puts them right.
func jumpTogether(t *testing.T, before, during func(*cluster)) *cluster {
	c := newCluster(t, 1, 0)
	c.protocol = release.Transactions
	var lead atomic.Int64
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
	sound := machineClock()
	jumping := wallclock.New(func() (time.Time, time.Duration) {
		wall, elapsed := sound()
		return wall.Add(time.Duration(lead.Load())), elapsed
	})
	stop := c.background(func(ctx context.Context) error { return runOn(ctx, c.homes[0], jumping, alone{}) })
	await(c, 0, "/v1/status", voting)
	before(c)
	lead.Store(int64(time.Hour))
	var id chain.Hash
	// The node may have yet to notice the jump, and may then ask for the payment again, but not refuse it for good.
	await(c, 0, "/v1/status", func(s api.Status) bool {
		status := 0
		if voting(s) && jumping.Doubted() == 0 {
			id, status = postExpiring(c, 0, 0, time.Hour)
		}
		if status != 0 && status != http.StatusOK && status != http.StatusServiceUnavailable {
			t.Fatalf("a payment that is dated by both clocks gets %d", status)
		}
		return status == http.StatusOK
	})
	await(c, 0, "/v1/payments/"+id.String(), final)
	during(c)
	stop()
	lead.Store(0)
	c.start(0)
	await(c, 0, "/v1/status", voting)
	return c
}

func TestWalletsPayAfterAJointClockJump(t *testing.T) {
	c := jumpTogether(t, func(*cluster) {}, func(*cluster) {})
	wallets := must.Get(client.New(client.Config{Genesis: c.plan.Genesis, Anchor: c.plan.AnchorURL(), Nodes: []string{"http://" + c.homes[0].Config.API.Listen}}))
	defer wallets.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	outcome, err := wallets.Wallet(keys.TestWallet(keys.DevnetFamily, 1)).Pay(ctx, client.Order{Key: client.NewID(), To: c.plan.Genesis.FeeAccount, Amount: 5}, client.Final)
	if err != nil || !final(outcome.Receipt) {
		t.Errorf("with all clocks right, a wallet gets %+v, %v", outcome.Receipt, err)
	}
}

// One payment waits for an earlier nonce when the clocks jump. Another is made once they are right again.
func TestOpenAJointClockJumpExpiresPaymentsEarly(t *testing.T) {
	var waiting chain.Hash
	var wrong error
	judge := func(c *cluster, id chain.Hash) {
		await(c, 0, "/v1/payments/"+id.String(), func(r chain.Receipt) bool {
			if r.Reason == chain.ReasonExpired {
				wrong = errors.Join(wrong, errors.New("a payment with minutes to live is dropped as expired"))
			}
			return final(r) || r.Reason == chain.ReasonExpired
		})
	}
	c := jumpTogether(t, func(c *cluster) { waiting, _ = postExpiring(c, 0, 1, 0) }, func(c *cluster) { judge(c, waiting) })
	if id, status := postExpiring(c, 1, 0, 0); status == http.StatusUnprocessableEntity {
		wrong = errors.Join(wrong, errors.New("a payment that is dated by a sound clock is refused"))
	} else {
		judge(c, id)
	}
	openbug.Expect(t, wrong)
}
