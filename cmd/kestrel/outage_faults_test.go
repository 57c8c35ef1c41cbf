//go:build faults

package main

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

// The outage is longer than every time limit of a call or a connection.
func TestAPaymentOutlastsALongSilenceOfItsNodeAndTheAnchor(t *testing.T) {
	cluster(t)
	const outage = 35 * time.Second
	var silent atomic.Bool
	swallow := func(_ http.ResponseWriter, r *http.Request) bool {
		if !silent.Load() {
			return false
		}
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
		return true
	}
	kestrels := loneValidator(t)
	anchor := kestrels.Manifest.Anchor.API
	c := must.Get(client.New(client.Config{
		Genesis: kestrels.Genesis, Anchor: gateway(t, anchor, swallow) + "," + gateway(t, anchor, swallow), Nodes: []string{gateway(t, kestrels.URLs[0], swallow)},
	}))
	defer c.Close()
	wallet, payee := c.Wallet(devnettest.Wallet(0)), devnettest.Wallet(1).Public()
	must.Get(wallet.Pay(kestrels.Context, client.Order{Key: client.NewID(), To: payee, Amount: 1}, client.Final))
	before := must.Get(c.ProvenAccount(kestrels.Context, payee)).Balance

	silent.Store(true)
	time.AfterFunc(outage, func() { silent.Store(false) })
	ctx, cancel := context.WithTimeout(kestrels.Context, outage+20*time.Second)
	defer cancel()
	_, err := wallet.Pay(ctx, client.Order{Key: client.NewID(), To: payee, Amount: 5}, client.Final)
	must.Pass(t, err)
	if gained := must.Get(c.ProvenAccount(kestrels.Context, payee)).Balance - before; gained != 5 {
		t.Errorf("the payee gained %d", gained)
	}
}
