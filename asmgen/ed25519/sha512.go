package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/operand"
)

// The names are those of FIPS 180-4.

// fractionsOfRoots gives the first 64 bits after the point of a root of each of the first primes.
func fractionsOfRoots(degree, count int) (fractions []uint64) {
	for n := big.NewInt(2); len(fractions) < count; n.Add(n, big.NewInt(1)) {
		if !n.ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(n, uint(64*degree)), new(big.Int)
		for bit := 70; bit >= 0; bit-- {
			if root.SetBit(root, bit, 1); new(big.Int).Exp(root, big.NewInt(int64(degree)), nil).Cmp(scaled) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		fractions = append(fractions, root.Mod(root, powerOfTwo(64)).Uint64())
	}
	return fractions
}

// These are truth tables of three inputs.
const (
	parity   = 0x96
	ch       = 0xca
	majority = 0xe8
)

// logic may overwrite a.
func logic(truth uint8, a, b, c value) value {
	switch {
	case current.wide:
		asm.VPTERNLOGQ(operand.U8(truth), c.op, b.op, a.op)
		return value{op: a.op, max: anyWord}
	case truth == ch:
		return xor(and(xor(b, c), a), c)
	case truth == majority:
		return or(and(or(b, c), a), and(b, c))
	}
	return xor(xor(a, b), c)
}

func rotate(a value, count int) value {
	if current.wide {
		return byCount(asm.VPRORQ, a, count, anyWord)
	}
	return or(shiftRight(a, count), shiftLeft(a, 64-count))
}

func bigSigma(a value, i, j, k int) value {
	return logic(parity, rotate(a, i), rotate(a, j), rotate(a, k))
}

func smallSigma(a value, i, j, k int) value {
	a = a.loaded()
	return logic(parity, rotate(a, i), rotate(a, j), shiftRight(a, k))
}

// sixteenRounds works in place, and ends with every letter back in its own register.
func sixteenRounds(state, w []value, k operand.Mem) {
	addTo := func(sum, v value) {
		if sum.inRegister() {
			asm.VPADDQ(v.op, sum.op, sum.op)
		} else {
			move(wrappingPlus(v, sum).op, sum.op)
		}
	}
	for t := range 16 {
		letter := func(i int) value { return state[(i+16-t)%8] }
		a, b, c, d, e, f, g, h := letter(0), letter(1), letter(2), letter(3), letter(4), letter(5), letter(6), letter(7)
		addTo(h, wrappingPlus(w[t], value{op: k.Offset(8 * t), broadcast: true}))
		addTo(h, wrappingPlus(logic(ch, e.copied(), f, g), bigSigma(e, 14, 18, 41)))
		addTo(d, h)
		addTo(h, wrappingPlus(logic(majority, a.copied(), b, c), bigSigma(a, 28, 34, 39)))

		addTo(w[t], wrappingPlus(w[(t+9)%16], smallSigma(w[(t+1)%16], 1, 8, 7)))
		addTo(w[t], smallSigma(w[(t+14)%16], 19, 61, 6))
	}
}

func sha512Kernel() {
	const low, high = 0x0001020304050607, 0x08090a0b0c0d0e0f
	reversal := vectors(table("reversal", low, high, low, high, low, high, low, high), 1, anyWord)[0]
	swapBytes := func(v value) value { return apply(asm.VPSHUFB, nil, v, reversal, anyWord) }
	roundConstants := table("roundConstants", fractionsOfRoots(3, 80)...)

	kernel("hashBlock", "func(digest, block *byte)", func() {
		var initial []value
		for _, word := range fractionsOfRoots(2, 8) {
			initial = append(initial, constant(word))
		}
		current.crowded = !current.wide
		state := each(initial, value.copied)
		w := each(vectors(pointer("block"), 16, anyWord), func(v value) value { return kept(swapBytes(v)) })
		k, count := operand.Mem{Base: asm.GP64()}, asm.GP64()
		asm.LEAQ(roundConstants, k.Base)
		asm.MOVQ(operand.U32(80/16), count)
		repeat("rounds", count, func() {
			sixteenRounds(state, w, k)
			advance(k, 16*8)
		})
		for i := range state {
			state[i] = swapBytes(wrappingPlus(state[i], initial[i]))
		}
		store(vectors(pointer("digest"), 8, anyWord), state)
	})
}
