package main

import (
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// rows are eight places in memory, each with the words of one lane in a row.
// Shuffling between rows and lanes is far faster than the gather instructions.
type rows [8]operand.Mem

const blockBytes = 32 // Rows move four words at a time.

func shuffle(emit instruction, a, b value, control ...operand.Op) value {
	out := asm.ZMM()
	emit(append(control, b.op, a.op, out)...)
	return value{op: out, max: max(a.max, b.max)}
}

// gather loads count words from each row, which are at most limit.
func (r rows) gather(count int, limit uint64) (words []value) {
	for offset := 0; len(words) < count; offset += blockBytes {
		halves := func(low, high int) value {
			v := asm.ZMM()
			asm.VBROADCASTI64X4(r[low].Offset(offset), v)
			asm.VINSERTI64X4(operand.U8(1), r[high].Offset(offset), v, v)
			return value{op: v, max: limit}
		}
		// The names give the lanes, and whether words 0 and 2 are held or words 1 and 3.
		rows02, rows13 := halves(0, 2), halves(1, 3)
		even0123, odd0123 := shuffle(asm.VPUNPCKLQDQ, rows02, rows13), shuffle(asm.VPUNPCKHQDQ, rows02, rows13)
		rows46, rows57 := halves(4, 6), halves(5, 7)
		even4567, odd4567 := shuffle(asm.VPUNPCKLQDQ, rows46, rows57), shuffle(asm.VPUNPCKHQDQ, rows46, rows57)
		const first, second = operand.U8(0b10_00_10_00), operand.U8(0b11_01_11_01)
		words = append(words,
			shuffle(asm.VSHUFI64X2, even0123, even4567, first), shuffle(asm.VSHUFI64X2, odd0123, odd4567, first),
			shuffle(asm.VSHUFI64X2, even0123, even4567, second), shuffle(asm.VSHUFI64X2, odd0123, odd4567, second))
	}
	return words
}

// pairings picks from two vectors of pairs of words: their first two pairs in turns, or their last two.
var pairings = table("pairings", 0, 1, 8, 9, 2, 3, 10, 11, 4, 5, 12, 13, 6, 7, 14, 15)

// scatter is the reverse of gather.
func (r rows) scatter(words []value) {
	picks := each(vectors(pairings, 2, anyWord), value.loaded)
	for offset := 0; len(words) > 0; offset, words = offset+blockBytes, words[4:] {
		w := each(words[:4], value.loaded)
		for parity, unpack := range []instruction{asm.VPUNPCKLQDQ, asm.VPUNPCKHQDQ} {
			words01, words23 := shuffle(unpack, w[0], w[1]), shuffle(unpack, w[2], w[3])
			for half, two := range []reg.VecVirtual{words01.copied().register(), words01.register()} {
				asm.VPERMT2Q(words23.op, picks[half].op, two)
				asm.VMOVDQU64(two.AsY(), r[4*half+parity].Offset(offset))
				asm.VEXTRACTI64X4(operand.U8(1), two, r[4*half+parity+2].Offset(offset))
			}
		}
	}
}

// rowsAt loads eight pointers.
func rowsAt(pointers operand.Mem) (r rows) {
	for lane := range r {
		r[lane].Base = asm.GP64()
		asm.MOVQ(pointers.Offset(8*lane), r[lane].Base)
	}
	return r
}

func transposeKernels() {
	for _, kind := range []struct {
		name  string
		words int
	}{{"Words", 4}, {"Points", 20}} {
		kernel("gather"+kind.name, "func(out, rows *byte)", func() {
			store(vectors(pointer("out"), kind.words, anyWord), rowsAt(pointer("rows")).gather(kind.words, anyWord))
		})
		kernel("scatter"+kind.name, "func(rows, in *byte)", func() {
			rowsAt(pointer("rows")).scatter(vectors(pointer("in"), kind.words, anyWord))
		})
	}
}
