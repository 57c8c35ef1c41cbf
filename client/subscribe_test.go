package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

// Each time that a page is asked for, a new address is watched and paid before the node sees the request.
func TestASubscriptionMissesNoAddressThatIsAddedWhileItReads(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	const deposits = 5
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	payer, behind := net.Client().Wallet(devnettest.Wallet(0)), httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0])))
	var list client.Watchlist
	amounts := make(chan uint64, deposits)
	for amount := range uint64(deposits) {
		amounts <- amount + 1
	}
	close(amounts)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/watchlists/") && r.Method == http.MethodGet {
			if amount := <-amounts; amount > 0 {
				address := keys.Generate().Public()
				must.Do(list.Add(address))
				if _, err := payer.Pay(net.Context, client.Order{Key: client.NewID(), To: address, Amount: amount}, client.Final); err != nil {
					t.Error(err)
				}
			}
		}
		behind.ServeHTTP(w, r)
	}))
	defer gateway.Close()
	c := must.Get(client.New(client.Config{Genesis: net.Genesis, Anchor: net.Manifest.Anchor.API, Nodes: []string{gateway.URL}, Patience: 20 * time.Second}))
	defer c.Close()
	var got []uint64
	errDone := errors.New("the last deposit has come")
	err := c.Subscribe(net.Context, &list, "", func(page client.Page) error {
		for _, o := range page.Outcomes {
			if got = append(got, o.Payment.Amount); o.Payment.Amount == deposits {
				return errDone
			}
		}
		return nil
	})
	if !errors.Is(err, errDone) || !slices.Equal(got, []uint64{1, 2, 3, 4, 5}) {
		t.Errorf("got %v, and then %v", got, err)
	}
	got = nil
	must.Pass(t, c.ScanDeposits(net.Context, &list, "", must.Get(c.FinalCursor(net.Context)), func(page client.Page) error {
		for _, o := range page.Outcomes {
			got = append(got, o.Payment.Amount)
		}
		return nil
	}))
	if !slices.Equal(got, []uint64{5, 4, 3, 2, 1}) {
		t.Errorf("the batches show %v", got)
	}
}
