package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/operand"
)

// A point is written as y in 255 bits, and then the lowest bit of x. Decoding
// solves x² = u/v, where u = y² - 1 and v = d·y² + 1, which is never zero. With
// r = u·(u·v)^((p-5)/8), v·r² is u if r is a root, -u if r·√-1 is one, and
// neither if there is none.
//
// As ZIP-215 asks, y may be p or more, and the bit may be set when x is zero.

var rootOfMinusOne = new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(prime, 2), prime)

func wordsAt(at operand.Mem) []value { return vectors(at, 4, anyWord) }

// curveRatio reads y and works out u and v.
func curveRatio(encoded []value) (y, u, v element) {
	y = element(regroup(encoded, 64, limbBits, 5)).parked()
	yy := factor(y.squared())
	u = factor(yy.plus(constantElement(big.NewInt(-1))))
	v = factor(yy.times(constantElement(curveD)).plus(constantElement(big.NewInt(1))))
	return y, u, v
}

func encodingKernels() {
	kernel("beginDecoding", "func(uv, encoded *byte)", func() {
		_, u, v := curveRatio(wordsAt(pointer("encoded")))
		store(elementAt(pointer("uv"), 0, tight), u.times(v).carried())
	})
	kernel("finishDecoding", "func(out, power, encoded *byte) uint8", func() {
		encoded := wordsAt(pointer("encoded"))
		y, u, v := curveRatio(encoded)
		r := factor(u.times(elementAt(pointer("power"), 0, tight)))
		vrr := r.squared().carried().times(v).parked()
		isRoot := vrr.minus(u).isZero()
		onCurve := isRoot.or(vrr.plus(u).isZero())
		x := chooseElement(isRoot, r, r.times(constantElement(rootOfMinusOne))).canonical()

		x = factor(chooseElement(equal(lowBits(x[0], 1), shiftRight(encoded[3], 63)), x, x.negated()))

		out := addendAt(pointer("out"))
		store(out.sum, y.plus(x).carried())
		store(out.difference, y.minus(x).carried())
		store(out.product, x.times(y).carried().times(constantElement(twiceD)).carried())
		returnMask(onCurve)
	})
	kernel("beginEncoding", "func(z, p *byte)", func() {
		store(elementAt(pointer("z"), 0, tight), pointAt(pointer("p")).z.carried())
	})
	kernel("finishEncoding", "func(encoded, power, p *byte)", func() {
		p := pointAt(pointer("p"))
		// 1/z is z^(p-2), which is power⁸·z³.
		z := factor(p.z)
		inverse := elementAt(pointer("power"), 0, tight)
		for range 2 {
			inverse = inverse.squared().carried()
		}
		inverse = factor(inverse.times(z).carried().squared().carried().times(z))
		sign := park(shiftLeft(p.x.carried().times(inverse).canonical()[0], 63))
		encoded := regroup(p.y.carried().times(inverse).canonical(), limbBits, 64, 4)
		encoded[3] = or(encoded[3], sign)
		store(wordsAt(pointer("encoded")), encoded)
	})
}
