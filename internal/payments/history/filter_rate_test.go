package history

import (
	"math/rand/v2"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// Each new payment that a filter passes waits with the resends.
func TestAFilterPassesFewOtherIDs(t *testing.T) {
	x, random := must.Get(openIndex(disk.NewMemory(), DefaultLayout, chain.Hash{}, nil)), rand.NewChaCha8([32]byte{})
	draw := func() (id chain.Hash) { must.Get(random.Read(id[:])); return id }
	ids := make([]chain.Hash, DefaultLayout.RunPayments/4)
	for i := range ids {
		ids[i] = draw()
	}
	x.add(&batch{count: uint32(len(ids))}, x.sort(&chain.Batch{Body: make([]byte, len(ids)*chain.EntrySize)}, ids))
	x.startRun(must.Get(x.write()))
	for _, id := range ids {
		if !x.mayHold(id, 0) {
			t.Fatalf("it hides %s", id)
		}
	}
	passed := 0
	for range 500_000 {
		if x.mayHold(draw(), 0) {
			passed++
		}
	}
	if passed > 75 {
		t.Errorf("it passes %d of 500,000", passed)
	}
}
