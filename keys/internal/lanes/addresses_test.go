//go:build amd64 && !purego

package lanes

import (
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"harbor.example/kestrel/chain"
)

func TestAddressesThatShareAnInversionAreVois(t *testing.T) {
	seed := func(i int) [32]byte { return [32]byte{byte(i), byte(i >> 8)} }
	addresses := make([]chain.Key, (groupsTogether+1)*laneCount+3)
	AddressesOfPublicSeeds(addresses, seed)
	for i, address := range addresses {
		if want := ed25519.NewKeyFromSeed(new(seed(i))[:])[32:]; address != chain.Key(want) {
			t.Fatalf("address %d is %s, want %x", i, address, want)
		}
	}
}
