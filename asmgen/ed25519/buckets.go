package main

import (
	"github.com/mmcloughlin/avo/operand"
)

// These follow the types row, turn and step of the package.
const (
	rowBytes     = 20 * 8
	turnBytes    = 3 * vectorBytes
	stepBytes    = 36
	stepNegative = 32
	// Buckets outgrow the first cache, so they are fetched this many steps before their use.
	stepsAhead = 2
)

// boothDigit reads a signed digit from the 128 bits in high and low. It moves the window
// to the top of a word, and brings it down with its sign and the one bit under it,
// which is added. That bit was the sign of the window below, so the digits sum to the number.
func boothDigit(high, low, below, up, down value) value {
	// A shift by a count outside 0 to 63 gives zero, so only the words that the window touches remain.
	left := func(a, count value) value { return apply(asm.VPSLLVQ, nil, a, count, anyWord) }
	right := func(a, count value) value { return apply(asm.VPSRLVQ, nil, a, count, anyWord) }
	up = up.loaded()
	top := or(
		or(left(high, up), right(low, wrappingMinus(constant(64), up))),
		or(left(low, wrappingMinus(up, constant(64))), right(below, wrappingMinus(constant(128), up))))
	if !current.wide { // only words of 32 bits can be shifted with their signs, so the digit comes in a lane's upper half
		withBitUnder := apply(asm.VPSRAVD, nil, top, shiftLeft(wrappingMinus(down, constant(32)), 32), anyWord)
		return byCount(asm.VPSRAD, wrappingPlus(withBitUnder, constant(1<<32)), 1, anyWord)
	}
	withBitUnder := apply(asm.VPSRAVQ, nil, top, down, anyWord)
	return byCount(asm.VPSRAQ, wrappingPlus(withBitUnder, constant(1)), 1, anyWord)
}

// stepsAt returns where a step begins, and where it has the offsets of the present lanes. Both advance with the first.
func stepsAt(param string) (steps, offsets operand.Mem) {
	steps = operand.Mem{Base: integer(param)}
	if current.wide {
		return steps, steps
	}
	return steps, steps.Idx(lanesBefore(), 4)
}

// splitSign stores the digits' signs, and returns their sizes.
func splitSign(digit value, signs operand.Mem) value {
	size := value{op: vectorRegister(), max: anyWord}
	if !current.wide {
		shiftSignsInto(signs, digit)
		asm.VPABSD(digit.op, size.op)
		return shiftRight(size, 32)
	}
	asm.KMOVB(wideMask(func(out operand.Op) { asm.VPMOVQ2M(digit.op, out) }).op, signs)
	asm.VPABSQ(digit.op, size.op)
	return size
}

var evenHalves = vectors(table("evenHalves", 2<<32, 6<<32|4, 0, 0), 1, anyWord)[0]

// storeLowHalves packs 32 bits of each lane.
func storeLowHalves(v value, place operand.Mem) {
	if current.wide {
		asm.VPMOVQD(v.op, place)
	} else {
		asm.VMOVDQU(apply(asm.VPERMD, nil, evenHalves, v, anyWord).register().AsX(), place)
	}
}

func bucketKernels() {
	kernel("schedule", "func(steps, turns *byte, count int, half, below *byte)", func() {
		steps, offsets := stepsAt("steps")
		turns := pointer("turns")
		half := each(vectors(pointer("half"), 2, anyWord), value.loaded)
		below := vectors(pointer("below"), 1, anyWord)[0].loaded()
		repeat("turn", integer("count"), func() {
			turn := vectors(turns, 3, anyWord)
			digit := boothDigit(half[1], half[0], below, turn[0], turn[1])
			bucket := wrappingPlus(splitSign(digit, steps.Offset(stepNegative)), turn[2])
			storeLowHalves(apply(asm.VPMULUDQ, asm.VPMULUDQ_BCST, bucket, constant(rowBytes), anyWord), offsets)
			advance(steps, stepBytes)
			advance(turns, turnBytes)
		})
	})
	kernel("pour", "func(buckets, q, steps *byte, count int)", func() {
		buckets, q := operand.Mem{Base: integer("buckets")}, addendAt(pointer("q"))
		steps, offsets := stepsAt("steps")
		bucket := func(step, lane int) operand.Mem {
			offset := asm.GP64()
			asm.MOVL(offsets.Offset(step*stepBytes+4*lane), offset.As32())
			return buckets.Idx(offset, 1)
		}
		negatedProduct := factor(q.product.negated())
		repeat("step", integer("count"), func() {
			chosen := newRows()
			for lane := range chosen {
				later := bucket(stepsAhead, lane)
				for line := 0; line < rowBytes; line += 64 {
					asm.PREFETCHT0(later.Offset(line))
				}
				chosen[lane] = bucket(0, lane)
			}
			// Negating a point negates x, which swaps the sum with the difference.
			negative := maskAt(steps.Offset(stepNegative))
			total := pointOf(chosen.gather(20, loose)).plusAddend(
				func() element { return chooseElement(negative, q.difference, q.sum) },
				func() element { return chooseElement(negative, q.sum, q.difference) },
				func() element { return chooseElement(negative, negatedProduct, q.product) })
			result := pointAt(reserve(20 * vectorBytes))
			total.extend(result)
			chosen.scatter(result.limbs())
			advance(steps, stepBytes)
		})
	})
}
