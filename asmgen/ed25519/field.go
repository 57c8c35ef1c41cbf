package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/operand"
)

// An element is a number modulo p = 2²⁵⁵ - 19, in five limbs that weigh 2⁵¹ apart.
type element []value

const (
	limbBits     = 51
	elementBytes = 5 * vectorBytes

	// tight bounds the limbs that carry gives: 51 bits, and at most 19 times the 13
	// bits above another limb's 51. That is under 2⁵², so they can be factors.
	tight = 1<<limbBits + 1<<18
	// loose bounds the limbs of a product with one tight factor, whose low halves are under
	// 2⁵² and whose high halves are at most about 2⁵¹. The lowest limb is the largest: a low
	// half, and 19 times a column of four low halves and five doubled high ones. That is
	// about 172·2⁵², under 2⁶⁰, so a few products can be added before one carry.
	loose = 1 << 60
)

var (
	prime      = new(big.Int).Sub(powerOfTwo(255), big.NewInt(19))
	primeLimbs = [5]uint64{1<<limbBits - 19, 1<<limbBits - 1, 1<<limbBits - 1, 1<<limbBits - 1, 1<<limbBits - 1}
)

func elementAt(at operand.Mem, index int, limit uint64) element {
	return vectors(at.Offset(index*elementBytes), 5, limit)
}

func constantElement(n *big.Int) element {
	return constantLimbs(new(big.Int).Mod(n, prime), limbBits)
}

// loaded reads an element once for several uses, if there are registers for it.
func (a element) loaded() element {
	if !current.ifma {
		return a
	}
	return each(a, value.loaded)
}

func (a element) parked() element { return each(a, park) }

func (a element) plus(b element) element {
	sum := make(element, 5)
	for i := range sum {
		sum[i] = kept(plus(a[i], b[i]))
	}
	return sum
}

// minus first adds a multiple of p that is at least b in every limb.
func (a element) minus(b element) element {
	var multiple uint64
	for i := range b {
		multiple = max(multiple, b[i].max/primeLimbs[i]+1)
	}
	require(multiple <= anyWord>>limbBits, "the multiple of p may overflow")
	difference := make(element, 5)
	for i := range difference {
		difference[i] = kept(padMinus(a[i], multiple*primeLimbs[i], b[i]))
	}
	return difference
}

func (a element) negated() element { return make(element, 5).minus(a) }

// carried makes any limbs tight. Each hands its excess up at the same time, and
// the top one's comes round 19 times, since 2²⁵⁵ = 19.
func (a element) carried() element {
	a = a.loaded()
	out := make(element, 5)
	for i := range out {
		require(a[i].max >= 1<<limbBits, "the limb needs no carry, and would be changed in place")
		excess := shiftRight(a[(i+4)%5], limbBits)
		if out[i] = lowBits(a[i], limbBits); i == 0 {
			out[i].addLow(excess, constant(19))
		} else {
			out[i] = plus(out[i], excess)
		}
		out[i] = kept(out[i])
	}
	return out
}

// times and squared take tight limbs, and give loose ones.
func (a element) times(b element) element {
	if current.ifma {
		return a.timesByIFMA(b)
	}
	return productByFMA(a, b)
}

func (a element) squared() element {
	if current.ifma {
		return a.squaredByIFMA()
	}
	return productByFMA(a, nil)
}

// canonical gives the one form that is under p, with 51 bits in each limb.
// A tight element is under 2p, so it loses p once if adding 19 reaches 2²⁵⁵.
func (a element) canonical() element {
	a = a.carried()
	reaches := constant(19)
	for _, limb := range a {
		reaches = shiftRight(plus(limb, reaches), limbBits)
	}
	a[0].addLow(reaches, constant(19))
	return ripple(a, limbBits)
}

// ripple carries from the lowest limb to the highest, and drops what leaves that one.
func ripple(limbs []value, width int) []value {
	out := make([]value, len(limbs))
	var excess value
	for i, limb := range limbs {
		sum := plus(limb, excess)
		if out[i] = kept(lowBits(sum, width)); i < len(limbs)-1 {
			excess = shiftRight(sum, width)
		}
	}
	return out
}

// isZero returns the mask of the lanes that are zero modulo p.
func (a element) isZero() mask {
	var all value
	for _, limb := range a.canonical() {
		all = or(all, limb)
	}
	return equal(all, constant(0))
}

func chooseElement(m mask, ifSet, otherwise element) element {
	out := make(element, 5)
	for i := range out {
		out[i] = kept(m.choose(ifSet[i], otherwise[i]))
	}
	return out
}

func fieldKernels() {
	kernel("multiplyElements", "func(out, a, b *byte, count int)", func() {
		current.crowded = false // nothing waits while a product is made
		out, a, b := pointer("out"), pointer("a"), pointer("b")
		repeat("element", integer("count"), func() {
			store(elementAt(out, 0, tight), elementAt(a, 0, tight).times(elementAt(b, 0, tight)).carried())
			advance(out, elementBytes)
			advance(a, elementBytes)
			advance(b, elementBytes)
		})
	})
	kernel("squareElements", "func(out, a *byte, pairs, times int)", func() {
		current.crowded = false
		a := pointer("a")
		repeat("again", integer("times"), func() {
			out := pointer("out")
			repeat("pair", integer("pairs"), func() {
				square := func(i int) func() {
					return func() { store(elementAt(out, i, tight), elementAt(a, i, tight).squared().carried()) }
				}
				interleave(square(0), square(1))
				advance(out, 2*elementBytes)
				advance(a, 2*elementBytes)
			})
			asm.MOVQ(pointer("out").Base, a.Base)
		})
	})
}
