//go:build amd64 && !purego

package lanes

import (
	"crypto/sha512"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
	"unsafe"
)

// These tests hold each kernel to arithmetic on big integers, with limbs at and near their bounds.

const (
	tight  = 1<<51 + 1<<18
	loose  = 1 << 60
	trials = 150
)

// extremes fills limbs up to the limit. Lane 0 is at the limit throughout, and the others mix edges with random limbs.
func extremes(dice *rand.Rand, limbs []vector, limit uint64) {
	for i := range limbs {
		for lane := range laneCount {
			edges := []uint64{limit, limit, limit - 1, 0, 1, 1<<51 - 19, 1<<51 - 1, 1 << 51, 1<<52 - 1, dice.Uint64N(limit), dice.Uint64N(limit)}
			limbs[i][lane] = min(limit, edges[dice.IntN(1+lane*(len(edges)-1)/(laneCount-1))])
		}
	}
}

func extremePoint(dice *rand.Rand) (p point) {
	for _, e := range []*element{&p.x, &p.y, &p.z, &p.t} {
		extremes(dice, e[:], loose)
	}
	return p
}

func (e *element) lane(lane int) *big.Int { return number(e[:], lane, 51) }

func product(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }
func sum(a, b *big.Int) *big.Int     { return new(big.Int).Add(a, b) }
func less(a, b *big.Int) *big.Int    { return new(big.Int).Sub(a, b) }

func congruent(a, b, modulus *big.Int) bool { return new(big.Int).Mod(less(a, b), modulus).Sign() == 0 }

func wantElement(t *testing.T, got *element, lane int, want *big.Int, limit uint64) {
	t.Helper()
	if !congruent(got.lane(lane), want, prime) {
		t.Fatalf("lane %d holds %x, want %x", lane, got.lane(lane), want.Mod(want, prime))
	}
	for _, limb := range got {
		if limb[lane] > limit {
			t.Fatalf("lane %d has the limb %x, over %x", lane, limb[lane], limit)
		}
	}
}

func TestFieldKernelsAtTheBounds(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	for range trials {
		var a, b, products, squares [2]element
		for i := range a {
			extremes(dice, a[i][:], tight)
			extremes(dice, b[i][:], tight)
		}
		multiplyElements(&products[0], &a[0], &b[0], 2)
		squareElements(&squares[0], &a[0], 1, 1)
		for i := range a {
			for lane := range laneCount {
				wantElement(t, &products[i], lane, product(a[i].lane(lane), b[i].lane(lane)), tight)
				wantElement(t, &squares[i], lane, product(a[i].lane(lane), a[i].lane(lane)), tight)
			}
		}
	}
}

// The formulas are polynomials, so they can be compared on limbs that are no point of the curve.
func TestPointKernelsAtTheBounds(t *testing.T) {
	twiceD := product(big.NewInt(-2*121665), new(big.Int).ModInverse(big.NewInt(121666), prime))
	wantPoint := func(got *point, lane int, e, f, g, h *big.Int) {
		t.Helper()
		wantElement(t, &got.x, lane, product(e, f), loose)
		wantElement(t, &got.y, lane, product(g, h), loose)
		wantElement(t, &got.z, lane, product(f, g), loose)
		wantElement(t, &got.t, lane, product(e, h), loose)
	}
	dice := rand.New(rand.NewPCG(2, 2))
	for range trials {
		p, q, r := extremePoint(dice), extremePoint(dice), addend{}
		for _, e := range []*element{&r.sum, &r.difference, &r.product} {
			extremes(dice, e[:], tight)
		}
		plusQ, plusR, doubled, negated, poured := p, p, p, p, p
		add(&plusQ, &q)
		addAddend(&plusR, &r)
		double(&doubled, 1)
		negate(&negated)
		negative := mask(dice.Uint32())
		pourInto(&poured, &r, negative)

		for lane := range laneCount {
			x, y, z, pt := p.x.lane(lane), p.y.lane(lane), p.z.lane(lane), p.t.lane(lane)
			wantSum := func(got *point, yPlusX, yMinusX, twiceDT, qz *big.Int) {
				t.Helper()
				a, b, c, d := product(less(y, x), yMinusX), product(sum(y, x), yPlusX), product(pt, twiceDT), product(sum(z, z), qz)
				wantPoint(got, lane, less(b, a), less(d, c), sum(d, c), sum(b, a))
			}
			qx, qy := q.x.lane(lane), q.y.lane(lane)
			wantSum(&plusQ, sum(qy, qx), less(qy, qx), product(twiceD, q.t.lane(lane)), q.z.lane(lane))
			yPlusX, yMinusX, twiceDT := r.sum.lane(lane), r.difference.lane(lane), r.product.lane(lane)
			wantSum(&plusR, yPlusX, yMinusX, twiceDT, big.NewInt(1))
			if negative>>lane&1 == 1 {
				yPlusX, yMinusX, twiceDT = yMinusX, yPlusX, less(prime, twiceDT)
			}
			wantSum(&poured, yPlusX, yMinusX, twiceDT, big.NewInt(1))

			xx, yy := product(x, x), product(y, y)
			wantPoint(&doubled, lane, product(sum(x, x), y), less(less(yy, xx), product(sum(z, z), z)), less(yy, xx), less(prime, sum(xx, yy)))
			wantElement(t, &negated.x, lane, less(prime, x), loose)
			wantElement(t, &negated.t, lane, less(prime, pt), loose)
		}
	}
}

// pourInto makes each lane of p a bucket, and pours q into them.
func pourInto(p *point, q *addend, negative mask) {
	var buckets [laneCount]row
	var rows [laneCount]*row
	steps := [1 + stepsAhead]step{{negative: negative}}
	for lane := range rows {
		rows[lane], steps[0].offsets[lane] = &buckets[lane], uint32(lane)*uint32(unsafe.Sizeof(row{}))
	}
	scatterPoints(&rows, p)
	pour(&buckets[0], q, &steps[0], 1)
	gatherPoints(p, &rows)
}

func TestTheIdentityIsKnownInEveryForm(t *testing.T) {
	dice := rand.New(rand.NewPCG(3, 3))
	for range 10 * trials {
		p, want := extremePoint(dice), mask(0)
		for lane := range laneCount {
			// x is a multiple of p, and z is y modulo p, but for an error of one bit in some lanes.
			multiple := []uint64{0, 1, 2, 511, dice.Uint64N(512)}[dice.IntN(5)]
			for i := range p.x {
				p.x[i][lane] = multiple * (1<<51 - 1)
			}
			p.x[0][lane] -= multiple * 18
			setNumber(p.z[:], lane, 51, new(big.Int).Mod(p.y.lane(lane), prime))
			if wrong := dice.IntN(4); wrong < 2 {
				[]*element{&p.x, &p.z}[wrong][dice.IntN(5)][lane] ^= 1 << dice.IntN(51)
			} else {
				want |= 1 << lane
			}
		}
		if got := isIdentity(&p); got != want {
			t.Fatalf("got %08b, want %08b for %x", got, want, p)
		}
	}
}

func TestScalarKernelsAtTheBounds(t *testing.T) {
	dice := rand.New(rand.NewPCG(4, 4))
	wantScalar := func(got *words, lane int, want *big.Int) {
		t.Helper()
		if n := number(got[:], lane, 64); !congruent(n, want, order) || n.BitLen() > 253 || (want.Sign() == 0 && n.Sign() != 0) {
			t.Fatalf("lane %d holds %x for %x", lane, n, want)
		}
	}
	for trial := range 4 * trials {
		var in [2]words
		var reduced, multiplied words
		extremes(dice, in[0][:], math.MaxUint64)
		extremes(dice, in[1][:], math.MaxUint64)
		setNumber(in[0][:], 1, 64, offset(order, int64(trial%3-1)))
		setNumber(in[0][:], 2, 64, new(big.Int))
		reduceDigest(&reduced, &in)
		multiplyScalars(&multiplied, &in[0], &in[1])
		for lane := range laneCount {
			a, b := number(in[0][:], lane, 64), number(in[1][:], lane, 64)
			wantScalar(&reduced, lane, sum(a, product(b, powerOfTwo(256))))
			wantScalar(&multiplied, lane, product(a, b))
		}
	}
}

func TestEachLaneHashesItsOwnClaim(t *testing.T) {
	var block [4]words
	var digest [2]words
	claims := signed()[:laneCount]
	new(group).load(&block, claims)
	hashBlock(&digest, &block)
	for lane, c := range claims {
		want := sha512.Sum512(append(append(c.Signature[:32:32], c.Key[:]...), c.Digest[:]...))
		if littleEndian(number(digest[0][:], lane, 64)) != [32]byte(want[:32]) || littleEndian(number(digest[1][:], lane, 64)) != [32]byte(want[32:]) {
			t.Errorf("lane %d has another hash", lane)
		}
	}
}

func TestDigitsSumToTheScalarAndKeepToTheirBuckets(t *testing.T) {
	dice := rand.New(rand.NewPCG(5, 5))
	for _, l := range layouts {
		for range trials / 5 {
			var scalar words
			extremes(dice, scalar[:], math.MaxUint64)
			for lane := range laneCount {
				scalar[3][lane] >>= 1
			}
			var totals [laneCount]big.Int
			for half, below := range []*vector{{}, &scalar[1]} {
				steps := make([]step, l.windows)
				schedule(&steps[0], &l.turns[0], l.windows, (*[2]vector)(scalar[2*half:]), below)
				for i, s := range steps {
					for lane, bytes := range s.offsets {
						window := (i + lane) % l.windows
						size := int(bytes)/int(unsafe.Sizeof(row{})) - l.firstBucket(window)
						if size < 0 || size > l.largest {
							t.Fatalf("%d windows: window %d has a digit of size %d", l.windows, window, size)
						}
						digit := big.NewInt(int64(size) * (1 - 2*int64(s.negative>>lane&1)))
						totals[lane].Add(&totals[lane], digit.Lsh(digit, uint(l.start(half*l.windows+window))))
					}
				}
			}
			for lane := range totals {
				if want := number(scalar[:], lane, 64); totals[lane].Cmp(want) != 0 {
					t.Fatalf("%d windows: the digits of %x sum to %x", l.windows, want, &totals[lane])
				}
			}
		}
	}
}
