package main

import (
	"math/big"
	"slices"

	"github.com/mmcloughlin/avo/operand"
)

// The curve is -x² + y² = 1 + d·x²·y². The formulas are those of Hisil, Wong,
// Carter and Dawson, "Twisted Edwards Curves Revisited", sections 3.1 and 3.3, with
// their letters. They are complete: equal points and small orders need no special case.
var (
	curveD = new(big.Int).Mul(big.NewInt(-121665), new(big.Int).ModInverse(big.NewInt(121666), prime))
	twiceD = new(big.Int).Lsh(curveD, 1)
)

// A point is (x/z, y/z), with t = x·y/z. Its limbs are loose, because most go
// into a sum, which has to be carried anyway.
type point struct{ x, y, z, t element }

func pointAt(at operand.Mem) point { return pointOf(vectors(at, 20, loose)) }

func pointOf(limbs []value) point { return point{limbs[:5], limbs[5:10], limbs[10:15], limbs[15:]} }

func (p point) limbs() []value { return slices.Concat(p.x, p.y, p.z, p.t) }

// An addend is a point with z = 1 as the addition needs it: y + x, y - x and 2d·x·y. Its limbs are tight.
type addend struct{ sum, difference, product element }

func addendAt(at operand.Mem) addend {
	return addend{elementAt(at, 0, tight), elementAt(at, 1, tight), elementAt(at, 2, tight)}
}

// factor readies an element for a later multiplication.
func factor(a element) element { return a.carried().parked() }

// A completed point is (e/g, h/f). Both formulas end in one.
type completed struct{ e, f, g, h element }

// extend writes the point out. t comes first, since e and h are ready before f and g.
func (c completed) extend(out point) {
	store(out.t, c.e.times(c.h))
	c.project(out)
}

// project leaves out t, which doubling does not read.
func (c completed) project(out point) {
	store(out.x, c.e.times(c.f))
	store(out.y, c.g.times(c.h))
	store(out.z, c.f.times(c.g))
}

// plusAddend takes the addend's parts as functions, so that each is in registers only when it is needed.
func (p point) plusAddend(sum, difference, product func() element) completed {
	x, y := p.x.loaded(), p.y.loaded()
	d, t := p.z.plus(p.z).parked(), factor(p.t)
	yPlusX := factor(y.plus(x))
	a := y.minus(x).carried().times(difference())
	b := yPlusX.times(sum())
	e, h := factor(b.minus(a)), factor(b.plus(a))
	c := t.times(product())
	return completed{e: e, f: factor(d.minus(c)), g: factor(d.plus(c)), h: h}
}

func (p point) plus(q point) completed {
	t := factor(p.t.carried().times(constantElement(twiceD)))
	a := p.y.minus(p.x).carried().times(q.y.minus(q.x).carried())
	b := p.y.plus(p.x).carried().times(q.y.plus(q.x).carried())
	e, h := factor(b.minus(a)), factor(b.plus(a))
	zz := p.z.carried().times(q.z.carried())
	d := zz.plus(zz)
	c := t.times(q.t.carried())
	return completed{e: e, f: factor(d.minus(c)), g: factor(d.plus(c)), h: h}
}

// doubled negates all of the paper's e, f, g and h, which gives the same point with fewer subtractions.
func (p point) doubled() completed {
	a, b := p.x.carried().squared(), p.y.carried().squared()
	g, h := a.minus(b).parked(), a.plus(b).parked()
	xPlusYSquared, zz := p.x.plus(p.y).carried().squared(), p.z.carried().squared()
	return completed{g: factor(g), h: factor(h), e: factor(h.minus(xPlusYSquared)), f: factor(zz.plus(zz).plus(g))}
}

func pointKernels() {
	kernel("add", "func(p, q *byte)", func() {
		p := pointAt(pointer("p"))
		p.plus(pointAt(pointer("q"))).extend(p)
	})
	kernel("addAddend", "func(p, q *byte)", func() {
		p, q := pointAt(pointer("p")), addendAt(pointer("q"))
		p.plusAddend(q.sum.loaded, q.difference.loaded, q.product.loaded).extend(p)
	})
	kernel("double", "func(p *byte, times int)", func() {
		p := pointAt(pointer("p"))
		var last completed
		repeat("again", integer("times"), func() {
			last = p.doubled()
			last.project(p)
		})
		store(p.t, last.e.times(last.h))
	})
	kernel("negate", "func(p *byte)", func() {
		p := pointAt(pointer("p"))
		store(p.x, p.x.negated().carried())
		store(p.t, p.t.negated().carried())
	})
	kernel("isIdentity", "func(p *byte) uint8", func() {
		p := pointAt(pointer("p"))
		returnMask(p.x.isZero().and(p.y.minus(p.z).isZero()))
	})
}
