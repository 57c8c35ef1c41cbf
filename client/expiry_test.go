package client_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

func TestWalletsWithSeparateRecordsSignDifferentPayments(t *testing.T) {
	c := must.Get(client.New(client.Config{
		Genesis: anchortest.New(1, 1, time.Minute).Genesis, Anchor: "http://anchor.invalid", Nodes: []string{"http://node.invalid"},
	}))
	key, order := keys.Generate(), client.Order{To: keys.Generate().Public(), Amount: 1, Nonce: new(uint64)}
	signed := map[chain.Payment]bool{}
	for range 300 {
		earliest := time.Now().Add(client.DefaultExpiry).Unix()
		p := must.Get(c.Wallet(key).Sign(t.Context(), order))
		if signed[*p] = true; int64(p.Expiry()) < earliest || int64(p.Expiry()) > time.Now().Add(2*client.DefaultExpiry).Unix() {
			t.Fatalf("it expires at %d, and the earliest is %d", p.Expires, earliest)
		}
	}
	// With no salt about 64 would be repeats. With it, three are less likely than 1 in 10^13.
	if len(signed) < 298 {
		t.Errorf("300 wallets signed only %d different payments", len(signed))
	}
}
