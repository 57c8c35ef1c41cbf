package client_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
)

// The keyless member ranks above the three small validators, of which every certificate needs one.
func TestAWalletChecksCertificatesWhileAValidatorIsSuspended(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100, 15, 15, 15, 70}, Absent: 1})
	net.SuspendAbsent()
	wallet, order := net.Client().Wallet(devnettest.Wallet(3)), client.Order{To: devnettest.Wallet(1).Public(), Amount: 5}
	_, err := wallet.Pay(net.Context, anew(order), client.Final)
	must.Pass(t, err)
	net.Hold()
	committed, err := wallet.Pay(net.Context, anew(order), client.Committed)
	if err != nil || committed.Receipt.Status != chain.StatusCommitted {
		t.Fatalf("got %+v, %v", committed, err)
	}
	net.Process(devnet.Anchor).Kill() // the set must now come from a node's list
	if again, err := net.Client().Wait(net.Context, committed.Receipt.ID, client.Committed); err != nil || again.Receipt.Status != chain.StatusCommitted {
		t.Fatalf("without the anchor, got %+v, %v", again, err)
	}
}
