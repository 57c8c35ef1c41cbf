//go:build amd64 && !purego

package lanes

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"harbor.example/kestrel/chain"
)

// The generator proves that no limb overflows. These tests are for what it leaves to
// argument, on the inputs that chance would never give.

// A digit depends only on its window and the bit under it, so all cases can be tried.
func TestEveryDigitOfEveryWindow(t *testing.T) {
	for _, l := range layouts {
		steps := make([]step, l.windows)
		for window := range l.windows {
			width := l.width(window)
			for pattern := range 2 << width {
				// The half and the word under it are one number. The bits around the window are zeros or ones, by the lane.
				var in [3]vector
				for lane := range laneCount {
					in[0][lane], in[1][lane], in[2][lane] = -uint64(lane%2), -uint64(lane%2), -uint64(lane%2)
					for bit := range width + 1 {
						at := 63 + l.start(window) + bit
						in[at/64][lane] = in[at/64][lane]&^(1<<(at%64)) | uint64(pattern>>bit&1)<<(at%64)
					}
				}
				schedule(&steps[0], &l.turns[0], l.windows, (*[2]vector)(in[1:]), &in[0])
				want := pattern>>1 + pattern&1 - pattern>>width<<width
				for lane := range laneCount {
					s := &steps[(window-lane+l.windows)%l.windows]
					size := int(s.offsets[lane])/int(unsafe.Sizeof(row{})) - l.firstBucket(window)
					if got := size * (1 - 2*int(s.negative>>lane&1)); got != want || size < 0 || size > l.largest {
						t.Fatalf("%d windows: window %d reads %b as %d in lane %d, want %d", l.windows, window, pattern, got, lane, want)
					}
				}
			}
		}
	}
}

// spread writes n in limbs that have borrowed from one another, so that carries run through all five.
func spread(dice *rand.Rand, e *element, lane int, n *big.Int) {
	setNumber(e[:], lane, 51, n)
	e[4][lane] = new(big.Int).Rsh(n, 4*51).Uint64()
	for i := 4; i > 0; i-- {
		lent := min(e[i][lane], []uint64{0, 1, 2, 255}[dice.IntN(4)])
		e[i][lane] -= lent
		e[i-1][lane] += lent << 51
	}
}

func TestTheCanonicalFormAroundEachMultipleOfP(t *testing.T) {
	dice := rand.New(rand.NewPCG(9, 9))
	for multiple := range int64(256) {
		for distance := int64(-40); distance <= 40; distance++ {
			n := offset(product(prime, big.NewInt(multiple)), distance)
			if n.Sign() < 0 {
				continue
			}
			p := identity
			for lane := range laneCount {
				spread(dice, &p.x, lane, n)
			}
			if got := isIdentity(&p); (distance == 0 && got != 0xff) || (distance != 0 && got != 0) {
				t.Fatalf("%d·p%+d is zero in the lanes %08b", multiple, distance, got)
			}
			p.y = p.x
			var encoded words
			finishEncoding(&encoded, &one, &p)
			want := modP(n)
			want.SetBit(want, 255, want.Bit(0))
			for lane := range laneCount {
				if got := number(encoded[:], lane, 64); got.Cmp(want) != 0 {
					t.Fatalf("%d·p%+d is written as %x", multiple, distance, got)
				}
			}
		}
	}
}

// The first division adds m·ℓ, for the m that clears 260 bits. These inputs choose m's limbs, and the bits above.
func TestScalarsThatSteerTheReduction(t *testing.T) {
	dice, r := rand.New(rand.NewPCG(10, 10)), powerOfTwo(260)
	for range 10 * trials {
		var m, high [5]vector
		extremes(dice, m[:], 1<<52-1)
		extremes(dice, high[:], 1<<52-1)
		var in [2]words
		var want [laneCount]*big.Int
		for lane := range want {
			low := product(number(m[:], lane, 52), order)
			n := sum(low.Mod(low.Neg(low), r), product(number(high[:], lane, 52), r))
			if n.Mod(n, powerOfTwo(512)); lane%4 == 3 {
				n.Sub(n, new(big.Int).Mod(n, order))
			}
			setNumber(in[0][:], lane, 64, n)
			setNumber(in[1][:], lane, 64, new(big.Int).Rsh(n, 256))
			want[lane] = n
		}
		var out words
		reduceDigest(&out, &in)
		for lane, n := range want {
			if got := number(out[:], lane, 64); !congruent(got, n, order) || got.Cmp(sum(order, powerOfTwo(247))) >= 0 {
				t.Fatalf("%x is reduced to %x", n, got)
			}
		}
	}
}

// Pooled batches pass between goroutines with the points, weights and buckets of other sizes still in them.
func TestBatchesThatAreUsedAgainAtOnce(t *testing.T) {
	var wg sync.WaitGroup
	for worker := range uint64(4) {
		wg.Go(func() {
			dice := rand.New(rand.NewPCG(11, worker))
			for range 60 {
				size := 1 + dice.IntN(2<<dice.IntN(10))
				want := scattered(dice, dice.IntN(1+min(size, 1<<dice.IntN(8))), size)
				claims := withForgeries(size, want...)
				for _, i := range want {
					switch dice.IntN(3) {
					case 0:
						claims[i].Key = chain.Key{2}
					case 1:
						claims[i].Signature[63] = 0xff
					}
				}
				if got := Forged(claims); !slices.Equal(got, want) {
					t.Errorf("of %d claims, got %v, want %v", size, got, want)
				}
			}
		})
	}
	wg.Wait()
}

// The search cuts by groups, so every choice of spoilt groups takes it down every path at this size.
func TestTheSearchOnEveryChoiceOfGroups(t *testing.T) {
	const groups = 9
	for choice := range 1 << groups {
		var want []int
		for g := range groups {
			if choice>>g&1 == 1 {
				want = append(want, min(g*laneCount+choice%laneCount, groups*laneCount-4))
			}
		}
		if got := Forged(withForgeries(groups*laneCount-3, want...)); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}
