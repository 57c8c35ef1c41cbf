package main

import (
	"fmt"
	"slices"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const vectorBytes = 64

// scratch is the current kernel's aligned room on the stack. avo does not spill
// registers, so formulas park what they will need later.
var scratch struct {
	base reg.GPVirtual
	used int
}

// kernel emits one function. Its pointers are untyped here, and go vet holds them to the declarations.
func kernel(name, signature string, body func()) {
	asm.Function(name)
	asm.SignatureExpr(signature)
	scratch.base, scratch.used = nil, 0
	body()
	if scratch.used > 0 {
		asm.AllocLocal(scratch.used + vectorBytes)
	}
	asm.VZEROUPPER()
	asm.RET()
}

// useScratch comes first in a kernel that parks values.
func useScratch() {
	scratch.base = asm.GP64()
	asm.LEAQ(operand.NewStackAddr(vectorBytes-1), scratch.base)
	asm.ANDQ(operand.I8(-vectorBytes), scratch.base)
}

// reserve returns room for count vectors on the stack.
func reserve(count int) operand.Mem {
	place := operand.Mem{Base: scratch.base, Disp: scratch.used}
	scratch.used += count * vectorBytes
	return place
}

// park moves a value to the stack.
func park(v value) value {
	place := reserve(1)
	asm.VMOVDQU64(v.register(), place)
	return value{op: place, max: v.max}
}

func integer(param string) reg.Register { return asm.Load(asm.Param(param), asm.GP64()) }

func pointer(param string) operand.Mem { return operand.Mem{Base: integer(param)} }

func advance(p operand.Mem, bytes int) { asm.ADDQ(operand.U32(bytes), p.Base) }

func returnMask(k reg.Register) {
	bits := asm.GP32()
	asm.KMOVB(k, bits)
	asm.Store(bits.As8(), asm.ReturnIndex(0))
}

// repeat runs the body count times, which must be at least once.
func repeat(label string, count reg.Register, body func()) {
	asm.Label(label)
	body()
	asm.DECQ(count)
	asm.JNZ(operand.LabelRef(label))
}

// interleave emits two independent computations of equal length in turns, so
// that the processor has one to work on while the other waits for a result.
func interleave(first, second func()) {
	file, _ := asm.Result() // main reports any error.
	function := file.Functions()[len(file.Functions())-1]
	record := func(emit func()) []ir.Node {
		start := len(function.Nodes)
		emit()
		nodes := slices.Clone(function.Nodes[start:])
		function.Nodes = function.Nodes[:start]
		return nodes
	}
	a, b := record(first), record(second)
	require(len(a) == len(b), "the computations differ in length")
	for i := range a {
		function.Nodes = append(function.Nodes, a[i], b[i])
	}
}

// table defines read-only words.
func table(name string, words ...uint64) operand.Mem {
	place := asm.StaticGlobal(name)
	asm.DataAttributes(attr.RODATA | attr.NOPTR)
	for _, word := range words {
		asm.AppendDatum(operand.U64(word))
	}
	return place
}

var constants = map[uint64]operand.Mem{}

// constant is the same number in every lane.
func constant(n uint64) value {
	if _, defined := constants[n]; !defined {
		constants[n] = table(fmt.Sprintf("x%x", n), n)
	}
	return value{op: constants[n], max: n, broadcast: true}
}

func require(holds bool, otherwise string) {
	if !holds {
		panic(otherwise)
	}
}
