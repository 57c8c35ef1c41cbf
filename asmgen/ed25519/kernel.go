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
	base       reg.GPVirtual
	used, most int
}

// kernel emits one function. Its pointers are untyped here, and go vet holds them to the declarations.
func kernel(name, signature string, body func()) { kernelFor(targets, name, signature, body) }

// kernelFor branches on the package's variable. A call through a Go function value would move its arguments to the heap.
func kernelFor(some []target, name, signature string, body func()) {
	asm.Function(name)
	asm.SignatureExpr(signature)
	scratch.most = 0
	for i, t := range some {
		current.target, current.crowded, scratch.used = t, !t.ifma, 0
		asm.Label(t.name)
		if i+1 < len(some) {
			asm.CMPB(operand.NewDataAddr(operand.Symbol{Name: "·chosen"}, 0), operand.U8(i))
			asm.JNE(operand.LabelRef(some[i+1].name))
		}
		scratch.base = nil
		forAllLanes(body)
		asm.VZEROUPPER()
		asm.RET()
	}
	if scratch.most > 0 {
		asm.AllocLocal(scratch.most + vectorBytes)
	}
}

// reserve returns room on the stack. Its first call in a kernel must be on every path to the others.
func reserve(bytes int) operand.Mem {
	if scratch.base == nil {
		scratch.base = asm.GP64()
		asm.LEAQ(operand.NewStackAddr(vectorBytes-1), scratch.base)
		asm.ANDQ(operand.I8(-vectorBytes), scratch.base)
	}
	place := operand.Mem{Base: scratch.base, Disp: scratch.used}
	scratch.used += bytes
	scratch.most = max(scratch.most, scratch.used)
	return place
}

// park moves a value from a register to the stack.
func park(v value) value {
	if !v.inRegister() {
		return v
	}
	place := reserve(registerBytes())
	move(v.op, place)
	return value{op: place, max: v.max}
}

// kept parks a result if registers are scarce.
func kept(v value) value {
	if current.crowded {
		return park(v)
	}
	return v
}

func integer(param string) reg.Register { return asm.Load(asm.Param(param), asm.GP64()) }

// pointer gives the present lanes of the vectors that a parameter points to.
func pointer(param string) operand.Mem {
	base := integer(param)
	if !current.wide {
		asm.ADDQ(current.half, base)
	}
	return operand.Mem{Base: base}
}

func advance(p operand.Mem, bytes int) { asm.ADDQ(operand.U32(bytes), p.Base) }

// repeat runs the body count times, which must be at least once.
func repeat(label string, count reg.Register, body func()) {
	label = current.name + "_" + label
	asm.Label(label)
	body()
	asm.DECQ(count)
	asm.JNZ(operand.LabelRef(label))
}

// interleave emits two independent computations of equal length in turns, so
// that the processor has one to work on while the other waits for a result.
func interleave(first, second func()) {
	if !current.ifma { // there are registers for only one
		first()
		second()
		return
	}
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
		constants[n] = table(fmt.Sprintf("x%x", n), n, n, n, n)
	}
	return value{op: constants[n], max: n, broadcast: current.wide}
}

func require(holds bool, otherwise string) {
	if !holds {
		panic(otherwise)
	}
}
