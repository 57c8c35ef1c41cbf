package keys_test

import (
	"crypto/ed25519"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

func TestTheTestSignersSignaturesAreValidAndDistinct(t *testing.T) {
	signer := keys.NewTestSigner("family", 7)
	var claims []chain.Claim
	var orders []keys.TestOrder
	for i, serial := range []uint32{0, 1, 2047, 2048, 2049, 1 << 22, 1 << 31, 1<<31 | 1, 1<<32 - 1} {
		claims = append(claims, chain.Claim{Key: keys.TestWallet("family", i%4).Public(), Digest: chain.Hash{byte(i)}})
		orders = append(orders, keys.TestOrder{Wallet: uint32(i % 4), Serial: serial})
	}
	signer.Sign(claims, orders)
	points := map[[32]byte]bool{}
	for i, c := range claims {
		alone := []chain.Claim{{Key: c.Key, Digest: c.Digest}}
		if signer.Sign(alone, orders[i:]); !ed25519.Verify(c.Key[:], c.Digest[:], c.Signature[:]) || alone[0] != c {
			t.Errorf("signature %d is invalid, or differs when it is made alone", i)
		}
		points[[32]byte(c.Signature[:])] = true
	}
	if len(points) != len(claims) {
		t.Errorf("%d signatures have %d points", len(claims), len(points))
	}
}
