package main

import (
	"math"
	"math/big"
	"math/bits"

	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	anyWord = math.MaxUint64
	// IFMA reads only this many bits of each factor, and gives its product in two such halves.
	factorBits = 52
	maxFactor  = 1<<factorBits - 1
)

// A value is a register's worth of 64-bit lanes, there or in memory. The zero value is zero, and costs nothing to add.
type value struct {
	op        operand.Op
	max       uint64 // No lane is larger.
	broadcast bool   // op is one word in memory, for all lanes.
}

// vectors names count vectors in memory, whose lanes are at most limit.
func vectors(at operand.Mem, count int, limit uint64) []value {
	vs := make([]value, count)
	for i := range vs {
		vs[i] = value{op: at.Offset(i * vectorBytes), max: limit}
	}
	return vs
}

// store writes values to places that vectors named, and holds them to the places' limits.
func store(places, vs []value) {
	for i, place := range places {
		require(vs[i].max <= place.max, "a result may exceed the limit of its place")
		move(vs[i].register(), place.op)
	}
}

// copied returns v in a new register, for an instruction that overwrites an input.
func (v value) copied() value {
	r := vectorRegister()
	switch {
	case v.op == nil:
		// avo's own VPXORQ would count the register as an input, and keep it from the kernel's start.
		asm.Instruction(&ir.Instruction{Opcode: "VPXORQ", Operands: []operand.Op{r, r, r}, Outputs: []operand.Op{r}})
	case v.broadcast:
		asm.VPBROADCASTQ(v.op, r)
	default:
		move(v.op, r)
	}
	return value{op: r, max: v.max}
}

func (v value) inRegister() bool {
	_, is := v.op.(reg.Register)
	return is
}

func (v value) loaded() value {
	if v.inRegister() {
		return v
	}
	return v.copied()
}

func (v value) register() reg.VecVirtual { return v.loaded().op.(reg.VecVirtual) }

func each(vs []value, f func(value) value) []value {
	out := make([]value, len(vs))
	for i, v := range vs {
		out[i] = f(v)
	}
	return out
}

type instruction func(...operand.Op)

// apply emits an instruction with two inputs, of which the second may stay in memory.
func apply(plain, broadcast instruction, a, b value, limit uint64) value {
	if b.broadcast && !current.wide {
		b = b.loaded()
	} else if b.broadcast {
		plain = broadcast
	}
	out := vectorRegister()
	plain(b.op, a.register(), out)
	return value{op: out, max: limit}
}

func checkedSum(a, b uint64) uint64 {
	sum, overflow := bits.Add64(a, b, 0)
	require(overflow == 0, "a sum may overflow")
	return sum
}

func plus(a, b value) value {
	switch {
	case a.op == nil:
		return b
	case b.op == nil:
		return a
	}
	return apply(asm.VPADDQ, asm.VPADDQ_BCST, a, b, checkedSum(a.max, b.max))
}

// padMinus returns a + pad - b, which the pad keeps from going below zero.
func padMinus(a value, pad uint64, b value) value {
	require(pad >= b.max, "a difference may be negative")
	padded := plus(a, constant(pad))
	return apply(asm.VPSUBQ, asm.VPSUBQ_BCST, padded, b, padded.max)
}

// wrappingPlus and wrappingMinus work modulo 2⁶⁴, for hashes and signed numbers.
func wrappingPlus(a, b value) value  { return apply(asm.VPADDQ, asm.VPADDQ_BCST, a, b, anyWord) }
func wrappingMinus(a, b value) value { return apply(asm.VPSUBQ, asm.VPSUBQ_BCST, a, b, anyWord) }

func times(a value, n uint64) value {
	overflow, limit := bits.Mul64(a.max, n)
	require(overflow == 0, "a multiple may overflow")
	return apply(asm.VPMULLQ, asm.VPMULLQ_BCST, a, constant(n), limit)
}

// product is for the multiplier that every target has.
func product(a, b value) value {
	require(a.max <= math.MaxUint32 && b.max <= math.MaxUint32, "a factor may exceed 32 bits")
	return apply(asm.VPMULUDQ, asm.VPMULUDQ_BCST, a, b, a.max*b.max)
}

func or(a, b value) value {
	if a.op == nil {
		return b
	}
	return apply(byWidth(asm.VPORQ, asm.VPOR), asm.VPORQ_BCST, a, b, anyWord>>bits.LeadingZeros64(a.max|b.max))
}

func and(a, b value) value {
	return apply(byWidth(asm.VPANDQ, asm.VPAND), asm.VPANDQ_BCST, a, b, min(a.max, b.max))
}

func xor(a, b value) value {
	return apply(byWidth(asm.VPXORQ, asm.VPXOR), asm.VPXORQ_BCST, a, b, anyWord)
}

func lowBits(a value, count int) value {
	mask := uint64(anyWord) >> (64 - count)
	if a.max <= mask {
		return a
	}
	return and(a, constant(mask))
}

func byCount(emit instruction, a value, count int, limit uint64) value {
	if count == 0 {
		return a
	}
	out := vectorRegister()
	emit(operand.U8(count), a.register(), out)
	return value{op: out, max: limit}
}

func shiftRight(a value, count int) value { return byCount(asm.VPSRLQ, a, count, a.max>>count) }

// shiftLeft drops the bits that leave the word.
func shiftLeft(a value, count int) value {
	if bits.LeadingZeros64(a.max) < count {
		return byCount(asm.VPSLLQ, a, count, anyWord)
	}
	return byCount(asm.VPSLLQ, a, count, a.max<<count)
}

// addLow adds the low 52 bits of a·b to the sum, in place.
func (sum *value) addLow(a, b value) {
	if !current.ifma {
		whole := product(a, b)
		require(whole.max <= maxFactor, "a product may exceed 52 bits")
		*sum = plus(whole, *sum)
		return
	}
	limit := uint64(maxFactor)
	if high, low := bits.Mul64(a.max, b.max); high == 0 {
		limit = min(limit, low)
	}
	sum.addHalf(asm.VPMADD52LUQ, asm.VPMADD52LUQ_BCST, a, b, limit)
}

// addHigh adds the bits of a·b above the low 52 to the sum, in place.
func (sum *value) addHigh(a, b value) {
	high, low := bits.Mul64(a.max, b.max)
	sum.addHalf(asm.VPMADD52HUQ, asm.VPMADD52HUQ_BCST, a, b, high<<(64-factorBits)|low>>factorBits)
}

func (sum *value) addHalf(plain, broadcast instruction, a, b value, limit uint64) {
	require(a.max <= maxFactor && b.max <= maxFactor, "a factor may exceed 52 bits")
	if b.broadcast {
		plain = broadcast
	}
	*sum = sum.loaded()
	plain(b.op, a.register(), sum.op)
	sum.max = checkedSum(sum.max, limit)
}

// regroup cuts a number, given in limbs of from bits, into count limbs of to bits. Higher bits are dropped.
func regroup(limbs []value, from, to, count int) []value {
	out := make([]value, count)
	for i := range out {
		for j, limb := range limbs {
			require(bits.Len64(limb.max) <= from, "limbs may overlap")
			switch shift := j*from - i*to; {
			case 0 <= shift && shift < to:
				out[i] = or(out[i], shiftLeft(limb, shift))
			case -from < shift && shift < 0:
				out[i] = or(out[i], shiftRight(limb, -shift))
			}
		}
		out[i] = lowBits(out[i], to)
	}
	return out
}

// constantLimbs cuts n into five limbs of the given width.
func constantLimbs(n *big.Int, width int) []value {
	limbs := make([]value, 5)
	for i := range limbs {
		rest := new(big.Int).Rsh(n, uint(i*width))
		limbs[i] = constant(rest.Mod(rest, powerOfTwo(width)).Uint64())
	}
	return limbs
}

func powerOfTwo(exponent int) *big.Int { return new(big.Int).Lsh(big.NewInt(1), uint(exponent)) }
