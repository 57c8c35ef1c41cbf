package main

import (
	"math"
	"math/bits"

	"github.com/mmcloughlin/avo/operand"
)

// Without IFMA the widest multiplier is that for floats. Two fused multiply-adds split a product exactly, as in
// Emmart, Zheng and Weems, "Faster Modular Exponentiation Using Double Precision Floating Point Arithmetic on the GPU":
//
//	high = a·b + highBias, which rounds to a multiple of 2⁵¹
//	low  = a·b + (highBias + lowBias - high), which is what rounding left, within 2⁵⁰ of lowBias
//
// Each stays within one power of two, so its bits can be summed as a whole number. Go always rounds to nearest.
const (
	highBias = 1 << (52 + limbBits)
	lowBias  = 3 << 51
	mostLow  = 1 << (limbBits - 1)
)

func floatConstant(f float64) value { return constant(math.Float64bits(f)) }

// asFloat puts a limb under the exponent of 2⁵², and takes that away.
func asFloat(limb value) value {
	require(limb.max <= maxFactor, "a factor may exceed 52 bits")
	return apply(asm.VSUBPD, asm.VSUBPD_BCST, or(limb, floatConstant(1<<52)), floatConstant(1<<52), limb.max)
}

// A biasedSum is a column of a product. Its lanes are off by bias, modulo 2⁶⁴, from numbers between -below and above.
type biasedSum struct {
	lanes              value
	bias, below, above uint64
}

func (s *biasedSum) add(term biasedSum) {
	if s.lanes.op != nil {
		term.lanes = wrappingPlus(s.lanes, term.lanes)
	}
	*s = biasedSum{term.lanes, s.bias + term.bias, checkedSum(s.below, term.below), checkedSum(s.above, term.above)}
}

func (s *biasedSum) times19() biasedSum {
	require(max(s.below, s.above) <= anyWord/19, "a multiple may overflow")
	var lanes value
	if current.wide {
		lanes = apply(asm.VPMULLQ, asm.VPMULLQ_BCST, s.lanes, constant(19), anyWord)
	} else {
		lanes = wrappingPlus(wrappingPlus(shiftLeft(s.lanes, 4), s.lanes), wrappingPlus(s.lanes, s.lanes))
	}
	return biasedSum{lanes, 19 * s.bias, 19 * s.below, 19 * s.above}
}

// halves takes floats, of which a is in a register.
func halves(a, b, bias, biases value) (low, high biasedSum) {
	top, bottom := bits.Mul64(a.max, b.max)
	mostHigh := top<<(64-limbBits) | bottom>>limbBits + 1
	require(mostHigh < 1<<52, "a product may pass the next power of two")
	rounded := bias.copied()
	asm.VFMADD231PD(b.op, a.op, rounded.op)
	rest := apply(asm.VSUBPD, nil, biases, rounded, anyWord)
	asm.VFMADD231PD(b.op, a.op, rest.op)
	return biasedSum{rest, math.Float64bits(lowBias), mostLow, mostLow}, biasedSum{rounded, math.Float64bits(highBias), 0, mostHigh}
}

// productByFMA multiplies a by b, or by itself if b is nil. It makes one limb at a time, so that 16 registers are enough.
func productByFMA(a, b element) element {
	squaring := b == nil
	places := make([]operand.Mem, 5)
	for i := 0; i < len(places) && current.crowded; i++ {
		places[i] = reserve(registerBytes())
	}
	if !squaring {
		a = a.parked()
	}
	defer func(used int) { scratch.used = used }(scratch.used)
	b = each(b, func(limb value) value { return parkedIfNarrow(asFloat(limb)) })
	if a = each(a, asFloat); squaring {
		b = a
	}
	bias, biases := floatConstant(highBias).loaded(), floatConstant(highBias+lowBias).loaded()

	// column takes the high halves of the column before, and returns its own.
	column := func(k int, fromBelow [2]biasedSum) (sum biasedSum, highs [2]biasedSum) {
		sums := fromBelow // those that count once, and those that count twice
		for i := max(k-4, 0); i <= min(k, 4) && (!squaring || i <= k-i); i++ {
			twice := 0
			if squaring && i != k-i {
				twice = 1
			}
			low, high := halves(a[i], b[k-i], bias, biases)
			sums[twice].add(low)
			highs[twice].add(high)
		}
		if sums[1].lanes.op != nil {
			sums[0].add(sums[1])
			sums[0].add(sums[1])
		}
		return sums[0], highs
	}
	out := make(element, 5)
	top, upperHighs := column(4, [2]biasedSum{})
	top.lanes = parkedIfNarrow(top.lanes)
	var lowerHighs [2]biasedSum
	for k := range out {
		var lower, upper biasedSum
		upper, upperHighs = column(k+5, upperHighs)
		sum := upper.times19()
		if k < 4 {
			lower, lowerHighs = column(k, lowerHighs)
		} else {
			lower, _ = column(9, lowerHighs) // it has no products of its own
			sum.add(top)
		}
		sum.add(lower)
		// A multiple of p keeps the limb from going below zero.
		pad := productPad * primeLimbs[k]
		require(pad >= sum.below, "a limb may be negative")
		out[k] = value{op: wrappingPlus(sum.lanes, constant(pad-sum.bias)).op, max: checkedSum(pad, sum.above)}
		if current.crowded {
			move(out[k].op, places[k])
			out[k].op = places[k]
		}
	}
	return out
}

const productPad = 39

func parkedIfNarrow(v value) value {
	if current.wide {
		return v
	}
	return park(v)
}
