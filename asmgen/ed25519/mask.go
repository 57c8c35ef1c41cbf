package main

import (
	"github.com/mmcloughlin/avo/operand"
)

// A mask picks some lanes. It is a mask register on a wide target, and otherwise a parked vector whose top bits count.
type mask struct{ value }

func wideMask(emit func(out operand.Op)) mask {
	out := asm.K()
	emit(out)
	return mask{value{op: out}}
}

func equal(a, b value) mask {
	a, b = a.loaded(), b.loaded()
	if current.wide {
		return wideMask(func(out operand.Op) { asm.VPCMPEQQ(a.op, b.op, out) })
	}
	return mask{park(apply(asm.VPCMPEQQ, nil, a, b, anyWord))}
}

func (m mask) and(other mask) mask {
	if current.wide {
		return wideMask(func(out operand.Op) { asm.KANDB(m.op, other.op, out) })
	}
	return mask{park(and(m.value, other.value))}
}

func (m mask) or(other mask) mask {
	if current.wide {
		return wideMask(func(out operand.Op) { asm.KORB(m.op, other.op, out) })
	}
	return mask{park(or(m.value, other.value))}
}

// choose gives ifSet in the lanes of the mask, and otherwise in the others.
func (m mask) choose(ifSet, otherwise value) value {
	out := otherwise.copied()
	if current.wide {
		asm.VMOVDQU64(ifSet.op, m.op, out.op)
	} else {
		asm.VBLENDVPD(m.register(), ifSet.op, out.op, out.op)
	}
	return value{op: out.op, max: max(ifSet.max, otherwise.max)}
}

// maskAt reads a byte that has a bit for each of the eight lanes.
func maskAt(at operand.Mem) mask {
	if current.wide {
		return wideMask(func(out operand.Op) { asm.KMOVB(at, out) })
	}
	bytes, shifts := asm.YMM(), operand.Mem{Base: asm.GP64()}
	asm.VPBROADCASTB(at, bytes)
	asm.LEAQ(bitsToTheTop, shifts.Base)
	return mask{park(apply(asm.VPSLLVQ, nil, value{op: bytes}, value{op: shifts.Idx(current.half, 1)}, anyWord))}
}

var bitsToTheTop = table("bitsToTheTop", 63, 62, 61, 60, 59, 58, 57, 56)

// shiftSignsInto moves the top bits of four lanes into a byte from above, so that two calls fill it.
func shiftSignsInto(place operand.Op, v value) {
	signs := asm.GP32()
	asm.VMOVMSKPD(v.register(), signs)
	asm.SHLL(operand.U8(4), signs)
	asm.SHRB(operand.U8(4), place)
	asm.ORB(signs.As8(), place)
}

func returnMask(m mask) {
	bits := current.result
	if current.wide {
		bits = asm.GP32()
		asm.KMOVB(m.op, bits)
	} else {
		shiftSignsInto(bits.As8(), m.value)
	}
	asm.Store(bits.As8(), asm.ReturnIndex(0))
}
