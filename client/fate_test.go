package client_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

func TestANodeThatProvesTooLittleIsNotTheLastWord(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	net.Hold()
	paid := must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: keys.Generate().Public()}, client.Committed))
	liar := claiming(t, chain.StatusCommitted, fetchProof(t, net.URLs[0], paid.Receipt.ID))
	net.Release()
	must.Get(net.Client(net.URLs[0]).Wait(net.Context, paid.Receipt.ID, client.Final))
	if got, err := net.Client(liar, net.URLs[0]).Receipt(net.Context, paid.Receipt.ID); err != nil || got.Receipt.Status != chain.StatusFinal {
		t.Errorf("got %+v, %v", got, err)
	}
}
