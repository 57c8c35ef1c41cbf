package ledger

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

func TestAThinTrunkGivesTheSameRootsAndProofs(t *testing.T) {
	for wallets := 20; wallets < 300; wallets += 7 {
		rng, m := rand.New(rand.NewPCG(uint64(wallets), 0)), ledgertest.NewModel(wallets, 1000, 1)
		thin, whole := open(t, m), open(t, m)
		for range 6 {
			next := grow(t, rng, whole, m, 40)
			thin.Apply(whole.At(), next.change, nil)
			thin.Thin()
			m = next.after
			for _, address := range m.Order {
				got, _ := thin.Prove(address)
				if want, _ := whole.Prove(address); !reflect.DeepEqual(got, want) {
					t.Fatalf("among %d accounts the proof is %+v, want %+v", thin.Len(), got, want)
				}
			}
		}
		if thin.Root() != m.Root() || thin.Branch().Root() != m.Root() {
			t.Fatalf("among %d accounts a root differs from the model's", thin.Len())
		}
	}
}

func TestAThinTrunkKeepsAByteOfHashesForEachAccount(t *testing.T) {
	const wallets = 1<<14 - 1
	s, bytes := open(t, ledgertest.NewModel(wallets, 5, 1)), 0
	s.Thin()
	for _, level := range s.tree.levels {
		bytes += level.len * len(chain.Hash{})
	}
	if bytes > wallets {
		t.Errorf("the tree takes %d bytes", bytes)
	}
}
