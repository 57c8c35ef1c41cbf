package keys_test

import (
	"crypto/sha256"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

func TestATestWalletsSeedIsTheHashOfItsName(t *testing.T) {
	for _, family := range []string{"devnet", strings.Repeat("long", 30)} {
		if keys.TestWallet(family, 407).Seed() != sha256.Sum256([]byte("kestrel/"+family+"/407")) {
			t.Errorf("wallet 407 of %q has another seed", family)
		}
	}
}

func TestAddressesInBulkAreTheWallets(t *testing.T) {
	for _, count := range []int{0, 1, 7, 8, 9, 63, 64, 65, 1000} {
		addresses := make([]chain.Key, count)
		keys.TestAddresses("bulk", 3*count, addresses)
		for i, address := range addresses {
			if want := keys.TestWallet("bulk", 3*count+i).Public(); address != want {
				t.Fatalf("address %d of %d is %s, want %s", i, count, address, want)
			}
		}
	}
}

func BenchmarkTestAddresses(b *testing.B) {
	addresses := make([]chain.Key, 4096)
	for b.Loop() {
		keys.TestAddresses("bulk", 1_000_000, addresses)
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(addresses)), "µs/address")
}
