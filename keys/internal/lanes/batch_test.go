//go:build amd64 && !purego

package lanes

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
)

// boundarySizes has every small size, and those on either side of a change of layout or of the number of batches.
func boundarySizes() (sizes []int) {
	for size := range termsAtOnce*laneCount + 10 {
		sizes = append(sizes, size+1)
	}
	for groups := termsAtOnce; groups <= maxBatch/laneCount; groups++ {
		if cheapestLayout(groups) != cheapestLayout(groups+1) || groups == maxBatch/laneCount {
			sizes = append(sizes, groups*laneCount-1, groups*laneCount, groups*laneCount+1)
		}
	}
	return sizes
}

func TestEverySizeAroundABoundary(t *testing.T) {
	slow.NeedsFaultsTag(t)
	dice := rand.New(rand.NewPCG(6, 6))
	if forged := Forged(nil); forged != nil {
		t.Errorf("of no claims, %v are forged", forged)
	}
	for _, size := range boundarySizes() {
		if b := prepared(signed()[:size]); !b.sumIsIdentity(cheapestLayout(len(b.groups))) {
			t.Errorf("the sum of %d good claims fails", size)
		}
		for _, want := range [][]int{nil, {size - 1}, scattered(dice, min(size, 3), size)} {
			if got := Forged(withForgeries(size, want...)); !slices.Equal(got, want) {
				t.Errorf("of %d claims, got %v, want %v", size, got, want)
			}
		}
	}
}

func TestEveryLayoutSeesAForgeryInEveryLane(t *testing.T) {
	for _, l := range layouts {
		if !prepared(signed()[:200]).sumIsIdentity(&l) {
			t.Errorf("%d windows: good claims fail", l.windows)
		}
		// Equal points meet in the buckets.
		if !prepared(slices.Repeat(signed()[:1], 200)).sumIsIdentity(&l) {
			t.Errorf("%d windows: copies of a good claim fail", l.windows)
		}
		for lane := range laneCount {
			if prepared(withForgeries(200, 25*lane)).sumIsIdentity(&l) {
				t.Errorf("%d windows: a forgery in lane %d passes", l.windows, lane)
			}
		}
	}
}

func TestAnyNumberOfForgeriesIsFound(t *testing.T) {
	const size = 1000
	dice := rand.New(rand.NewPCG(7, 7))
	for _, count := range []int{1, 2, 5, 15, 16, 40, 300, size - 1, size} {
		for _, want := range [][]int{scattered(dice, count, size), scattered(dice, count, count)} {
			if got := Forged(withForgeries(size, want...)); !slices.Equal(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		}
	}
}

// Equal weights in two lanes or two groups would let these pass.
func TestErrorsThatCancelAreFound(t *testing.T) {
	for other := 1; other < 40; other++ {
		claims := withForgeries(40)
		claims[0], claims[other] = mixedOrder(0, 10, 0, 0), mixedOrder(0, 10, 0, 0)
		claims[0].Signature[32]++
		claims[other].Signature[32]--
		if got := Forged(claims); !slices.Equal(got, []int{0, other}) {
			t.Errorf("got %v, want 0 and %d", got, other)
		}
	}
}

func TestWeightsAreFreshAndUseAllTheirBits(t *testing.T) {
	seen := map[[2]uint64]bool{}
	var all [2]uint64
	for range 2 {
		b := &batch{room: new(room)}
		b.forged(signed()[:100])
		for i := range 100 {
			z := &b.groups[i/laneCount].z
			seen[[2]uint64{z[0][i%laneCount], z[1][i%laneCount]}] = true
			all[0] |= z[0][i%laneCount]
			all[1] |= z[1][i%laneCount]
		}
	}
	if used := bits.OnesCount64(all[0]) + bits.OnesCount64(all[1]); len(seen) != 200 || used != 127 {
		t.Errorf("%d different weights use %d bits", len(seen), used)
	}
}

// groupsCheckedSingly spoils a lane of each group for the single check alone, which so leaves a mark wherever it runs.
func groupsCheckedSingly(claims []chain.Claim) (count int) {
	b := prepared(claims)
	for i := range b.groups {
		b.groups[i].h[0][0]++
	}
	b.check()
	for _, good := range b.good {
		count += int(^good & 1)
	}
	return count
}

func TestAFewForgeriesSendFewClaimsToSingleChecks(t *testing.T) {
	for _, at := range [][]int{nil, {1}, {2047}, {700, 701, 1500}, {300, 700, 1100, 1500, 1900}} {
		if got := groupsCheckedSingly(withForgeries(2048, at...)); got > fewGroups*len(at) || (got == 0) != (at == nil) {
			t.Errorf("forgeries at %v had %d groups checked singly", at, got)
		}
	}
}

func TestACrowdOfForgeriesAtTheStartSparesTheRest(t *testing.T) {
	at := []int{1, 9, 17, 25, 33, 2001}
	b := prepared(withForgeries(2048, at...))
	spared := denseShare * len(at)
	b.groups[spared].h[0][0]++ // Only a single check would notice.
	b.check()
	for i, good := range b.good {
		if forged := slices.Contains(at, i*laneCount+1); (good != 0xff) != forged {
			t.Errorf("group %d has the good lanes %08b", i, good)
		}
	}
}

func TestMalformedClaimsNeedNoSearch(t *testing.T) {
	claims := withForgeries(256)
	for i := 1; i < len(claims); i += laneCount {
		claims[i].Key = chain.Key{2}
		copy(claims[i+1].Signature[:32], claims[i].Key[:])
		claims[i+2].Signature[63] = 0xff
	}
	if got := groupsCheckedSingly(claims); got > 0 {
		t.Errorf("%d groups were checked singly", got)
	}
}

func TestAWarmBatchMakesNoGarbageForEachClaim(t *testing.T) {
	b := &batch{room: new(room)}
	if allocations := testing.AllocsPerRun(2, func() { b.forged(signed()[:2048]) }); allocations > 4 {
		t.Errorf("%v allocations", allocations)
	}
}
