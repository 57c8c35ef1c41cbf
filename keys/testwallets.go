package keys

import (
	"crypto/sha256"
	"strconv"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys/internal/lanes"
)

// DevnetFamily is the family of a devnet's wallets.
const DevnetFamily = "devnet"

// TestWallet derives wallet i of a family. Anyone can, so it must hold no real money.
func TestWallet(family string, i int) *Private { return FromSeed(testSeed(family, i)) }

func testSeed(family string, i int) [32]byte {
	var room [64]byte
	name := append(append(append(room[:0], "kestrel/"...), family...), '/')
	return sha256.Sum256(strconv.AppendInt(name, int64(i), 10))
}

// TestAddresses fills into with the addresses of a family's wallets from first
// on, using one core. It is several times as fast as TestWallet on processors with
// AVX2. Its timing there depends on the keys, which is why it takes no other seeds.
func TestAddresses(family string, first int, into []chain.Key) {
	TestAddressesOf(family, func(i int) int { return first + i }, into)
}

// TestAddressesOf is TestAddresses for wallets that are not in a row.
func TestAddressesOf(family string, wallet func(i int) int, into []chain.Key) {
	if lanes.Available {
		lanes.AddressesOfPublicSeeds(into, func(i int) [32]byte { return testSeed(family, wallet(i)) })
		return
	}
	for i := range into {
		into[i] = TestWallet(family, wallet(i)).Public()
	}
}
