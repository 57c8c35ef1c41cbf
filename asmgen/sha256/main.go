// Command sha256 prints the assembly of internal/base/manyhash, which hashes
// sixteen messages at once, one in each 32-bit lane, or else two at once with the SHA instructions.
package main

import (
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// These are truth tables for VPTERNLOGD.
const (
	xor3     = U8(0x96)
	choose   = U8(0xca)
	majority = U8(0xe8)
)

func main() {
	ConstraintExpr("!purego")
	initial, rounds := fractionsOfRoots("initial", 8, 2), fractionsOfRoots("rounds", 64, 3)
	byteSwap := GLOBL("byteSwap", RODATA|NOPTR)
	for i := range 16 {
		DATA(4*i, U32(0x00010203+0x04040404*uint32(i%4)))
	}
	sum16(initial, rounds, byteSwap)
	sumPair(initial, rounds, byteSwap)
	Generate()
}

func sum16(initial, rounds, byteSwap Mem) {
	TEXT("sum16", 0, "func(sums *[16][32]byte, messages *byte, blocks int)")
	sums, block, left := Load(Param("sums"), GP64()), Load(Param("messages"), GP64()), Load(Param("blocks"), GP64())
	stride := GP64()
	MOVQ(left, stride)
	SHLQ(U8(6), stride)
	saved := AllocLocal(8 * 64)
	var state [8]VecVirtual
	for i := range state {
		state[i] = ZMM()
		VPBROADCASTD(initial.Offset(4*i), state[i])
	}

	Label("block")
	var w [16]VecVirtual
	row := GP64()
	MOVQ(block, row)
	for i := range w {
		w[i] = ZMM()
		VMOVDQU32(Mem{Base: row}, w[i])
		VPSHUFB(byteSwap, w[i], w[i])
		ADDQ(stride, row)
	}
	w = transpose(w)
	for i := range state {
		VMOVDQU32(state[i], saved.Offset(64*i))
	}
	for t := range 64 {
		if t >= 16 {
			extend(&w, t)
		}
		round(&state, w[t%16], rounds.Offset(4*t))
	}
	for i := range state {
		VPADDD(saved.Offset(64*i), state[i], state[i])
	}
	ADDQ(U8(64), block)
	DECQ(left)
	JNZ(LabelRef("block"))

	// The state fills half of a square, so each row's upper half is left unused.
	for i := range state {
		VPSHUFB(byteSwap, state[i], state[i])
		w[i], w[i+8] = state[i], state[i]
	}
	for i, sum := range transpose(w) {
		VMOVDQU32(sum.AsY(), Mem{Base: sums}.Offset(32*i))
	}
	VZEROUPPER()
	RET()
}

// fractionsOfRoots defines SHA-256's constants: the first 32 bits after the point in roots of the first primes.
func fractionsOfRoots(name string, count int, degree int64) Mem {
	table := GLOBL(name, RODATA|NOPTR)
	for i, n := 0, int64(2); i < count; n++ {
		if !big.NewInt(n).ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(big.NewInt(n), uint(32*degree)), int64(0)
		for bit := int64(1) << 40; bit > 0; bit >>= 1 {
			if new(big.Int).Exp(big.NewInt(root|bit), big.NewInt(degree), nil).Cmp(scaled) <= 0 {
				root |= bit
			}
		}
		DATA(4*i, U32(root))
		i++
	}
	return table
}

// apply runs an instruction into a fresh register.
func apply(instruction func(...Op), operands ...Op) VecVirtual {
	result := ZMM()
	instruction(append(operands, result)...)
	return result
}

// transpose turns sixteen rows of sixteen words into columns.
func transpose(rows [16]VecVirtual) [16]VecVirtual {
	for i := 0; i < 16; i += 2 {
		rows[i], rows[i+1] = apply(VPUNPCKLDQ, rows[i+1], rows[i]), apply(VPUNPCKHDQ, rows[i+1], rows[i])
	}
	for i := 0; i < 16; i += 4 {
		a, b, c, d := rows[i], rows[i+1], rows[i+2], rows[i+3]
		rows[i], rows[i+1] = apply(VPUNPCKLQDQ, c, a), apply(VPUNPCKHQDQ, c, a)
		rows[i+2], rows[i+3] = apply(VPUNPCKLQDQ, d, b), apply(VPUNPCKHQDQ, d, b)
	}
	for _, apart := range []int{4, 8} {
		for i := range rows {
			if i&apart == 0 {
				a, b := rows[i], rows[i+apart]
				rows[i], rows[i+apart] = apply(VSHUFI32X4, U8(0x88), b, a), apply(VSHUFI32X4, U8(0xdd), b, a)
			}
		}
	}
	return rows
}

// sigma xors two rotations of x with a third rotation or a shift.
func sigma(x VecVirtual, first, second U8, last func(...Op), third U8) VecVirtual {
	result := apply(VPRORD, first, x)
	VPTERNLOGD(xor3, apply(VPRORD, second, x), apply(last, third, x), result)
	return result
}

// extend replaces word t-16 of the message schedule with word t.
func extend(w *[16]VecVirtual, t int) {
	word := w[t%16]
	VPADDD(w[(t-7)%16], word, word)
	VPADDD(sigma(w[(t-15)%16], 7, 18, VPSRLD, 3), word, word)
	VPADDD(sigma(w[(t-2)%16], 17, 19, VPSRLD, 10), word, word)
}

func pick(table U8, x, y, z VecVirtual) VecVirtual {
	result := apply(VMOVDQA32, x)
	VPTERNLOGD(table, z, y, result)
	return result
}

func round(state *[8]VecVirtual, word VecVirtual, constant Mem) {
	a, b, c, d, e, f, g, h := state[0], state[1], state[2], state[3], state[4], state[5], state[6], state[7]
	keyed := ZMM()
	VPADDD_BCST(constant, word, keyed)
	VPADDD(keyed, h, h)
	sigma1 := sigma(e, 6, 11, VPRORD, 25)
	VPADDD(pick(choose, e, f, g), h, h)
	// Adding sigma1 to each apart costs an instruction, and shortens the chain from one e to the next.
	VPADDD(h, d, d)
	VPADDD(sigma1, d, d)
	VPADDD(sigma1, h, h)
	VPADDD(pick(majority, a, b, c), h, h)
	VPADDD(sigma(a, 2, 13, VPRORD, 22), h, h)
	*state = [8]VecVirtual{h, a, b, c, d, e, f, g}
}
