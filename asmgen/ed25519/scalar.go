package main

import (
	"math/big"
	"slices"
)

// Scalars are numbers modulo the group's order ℓ, in limbs of 52 bits. They are
// reduced by Montgomery's method, which divides by R = 2²⁶⁰.
var order, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// addProduct adds a·b to the columns.
func addProduct(sum, a, b []value) {
	for i := range a {
		for j := range b {
			if b[j].max > 0 {
				sum[i+j].addLow(a[i], b[j])
				sum[i+j+1].addHigh(a[i], b[j])
			}
		}
	}
}

// dividedByR takes n in ten columns, and gives n/R modulo ℓ as a number under n/R + ℓ.
// Each round adds the multiple of ℓ that clears the lowest column.
func dividedByR(n []value) []value {
	radix := powerOfTwo(factorBits)
	clearing := constant(new(big.Int).ModInverse(new(big.Int).Sub(radix, new(big.Int).Mod(order, radix)), radix).Uint64())
	n = slices.Clone(n)
	for range 5 {
		var multiple value
		multiple.addLow(lowBits(n[0], factorBits), clearing)
		addProduct(n, []value{multiple}, constantLimbs(order, factorBits))
		n[1] = plus(n[1], shiftRight(n[0], factorBits))
		n = n[1:]
	}
	return ripple(n, factorBits)
}

// reduced takes n under 2⁵¹², and gives it modulo ℓ in four words. The first
// division leaves under 2²⁵² + ℓ < 2²⁵⁴. Multiplying by R² mod ℓ < 2²⁵³ and dividing
// again undoes it, and leaves under 2²⁴⁷ + ℓ < 2²⁵³, so no bit is dropped.
func reduced(n []value) []value {
	restored := make([]value, 10)
	addProduct(restored, dividedByR(n), constantLimbs(new(big.Int).Mod(powerOfTwo(520), order), factorBits))
	return regroup(dividedByR(restored), factorBits, 64, 4)
}

func scalarKernels() {
	kernelFor(targets[:1], "reduceDigestByIFMA", "func(out, digest *byte)", func() {
		store(wordsAt(pointer("out")), reduced(regroup(vectors(pointer("digest"), 8, anyWord), 64, factorBits, 10)))
	})
	kernelFor(targets[:1], "multiplyScalarsByIFMA", "func(out, a, b *byte)", func() {
		product := make([]value, 10)
		addProduct(product, regroup(wordsAt(pointer("a")), 64, factorBits, 5), regroup(wordsAt(pointer("b")), 64, factorBits, 5))
		store(wordsAt(pointer("out")), reduced(product))
	})
}
