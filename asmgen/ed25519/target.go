package main

import (
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// A target is a kind of processor. All keep the same limbs in memory and follow the same formulas.
type target struct {
	name string
	// wide says that a register holds all eight lanes. Otherwise a kernel runs twice, on four each time.
	wide bool
	// ifma says that the multiplier takes 52 bits. Otherwise products go through floats.
	ifma bool
}

// targets are in the order of the package's constants.
var targets = []target{{"ifma", true, true}, {"avx512", true, false}, {"avx2", false, false}}

// current is what the code being emitted is for.
var current struct {
	target
	// half counts the bytes of a vector that come before the present lanes, and result collects a mask, unless the target is wide.
	half, result reg.GPVirtual
	// crowded says that a product needs most of the registers, so other elements wait on the stack.
	crowded bool
}

func registerBytes() int {
	if current.wide {
		return vectorBytes
	}
	return vectorBytes / 2
}

func vectorRegister() reg.VecVirtual {
	if current.wide {
		return asm.ZMM()
	}
	return asm.YMM()
}

// byWidth picks between two names of one instruction.
func byWidth(wide instruction, narrow func(a, b, out operand.Op)) instruction {
	if current.wide {
		return wide
	}
	return func(ops ...operand.Op) { narrow(ops[0], ops[1], ops[2]) }
}

func move(from, to operand.Op) {
	if current.wide {
		asm.VMOVDQU64(from, to)
	} else {
		asm.VMOVDQU(from, to)
	}
}

// forAllLanes emits the body so that it covers eight lanes.
func forAllLanes(body func()) {
	if current.wide {
		body()
		return
	}
	current.half, current.result = asm.GP64(), asm.GP32()
	asm.MOVQ(operand.U32(0), current.half)
	asm.MOVL(operand.U32(0), current.result)
	asm.Label("half")
	body()
	asm.XORQ(operand.U8(vectorBytes/2), current.half)
	asm.JNZ(operand.LabelRef("half"))
}

// lanesBefore returns how many lanes come before the present ones, on a target that is not wide.
func lanesBefore() reg.GPVirtual {
	count := asm.GP64()
	asm.MOVQ(current.half, count)
	asm.SHRQ(operand.U8(3), count)
	return count
}
