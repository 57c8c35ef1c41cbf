package store

import (
	"math/rand/v2"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/reclog"
)

func TestWhatIsRememberedOfDescentsAgreesWithAWalk(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	s := &batchStore{byID: map[chain.Hash]storedBatch{}, bySegment: map[uint32][]chain.Hash{}}
	refs, found := []chain.BatchRef{{}}, 0
	recent := func(among int) chain.BatchRef { return refs[len(refs)-1-dice.IntN(min(among, len(refs)))] }
	for i := range 3000 {
		parent := recent(2)
		header := chain.BatchHeader{Parent: parent.ID, Seq: parent.Seq + 1, Time: chain.Time(i)}
		s.put(storedBatch{header, reclog.Ref{Segment: uint32(i + 1)}})
		refs = append(refs, header.Ref())
		if dice.IntN(10) == 0 {
			s.forget(uint32(max(i-dice.IntN(6), 0)+1), func(chain.Hash) bool { return true })
		}
		for range 6 {
			from, to := refs[i/8*8], recent(4)
			_, want := s.path(from, to)
			if s.descends(from, to) != want {
				t.Fatalf("after %d batches, a walk from %d to %d gives %t", i+1, from.Seq, to.Seq, want)
			} else if want {
				found++
			}
		}
	}
	if found < 1000 {
		t.Fatalf("only %d led anywhere", found)
	}
}
