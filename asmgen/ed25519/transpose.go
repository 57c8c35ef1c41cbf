package main

import (
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// rows are places in memory, each with the words of one lane in a row.
// Shuffling between rows and lanes is far faster than the gather instructions.
type rows []operand.Mem

func newRows() rows { return make(rows, registerBytes()/8) }

const blockBytes = 32 // Rows move four words at a time.

func shuffle(emit instruction, a, b value, control ...operand.Op) value {
	out := vectorRegister()
	emit(append(control, b.op, a.op, out)...)
	return value{op: out, max: max(a.max, b.max)}
}

// transposed swaps the rows and the columns of four narrow vectors.
func transposed(v []value) []value {
	v = each(v, value.loaded)
	even01, odd01 := shuffle(asm.VPUNPCKLQDQ, v[0], v[1]), shuffle(asm.VPUNPCKHQDQ, v[0], v[1])
	even23, odd23 := shuffle(asm.VPUNPCKLQDQ, v[2], v[3]), shuffle(asm.VPUNPCKHQDQ, v[2], v[3])
	const first, second = operand.U8(0x20), operand.U8(0x31)
	halves := func(ops ...operand.Op) { asm.VPERM2I128(ops[0], ops[1], ops[2], ops[3]) }
	return []value{
		shuffle(halves, even01, even23, first), shuffle(halves, odd01, odd23, first),
		shuffle(halves, even01, even23, second), shuffle(halves, odd01, odd23, second),
	}
}

// gather loads count words from each row, which are at most limit.
func (r rows) gather(count int, limit uint64) (words []value) {
	for offset := 0; len(words) < count; offset += blockBytes {
		if !current.wide {
			var block []value
			for _, row := range r {
				block = append(block, value{op: row.Offset(offset), max: limit})
			}
			words = append(words, each(transposed(block), kept)...)
			continue
		}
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
		words = append(words, each([]value{
			shuffle(asm.VSHUFI64X2, even0123, even4567, first), shuffle(asm.VSHUFI64X2, odd0123, odd4567, first),
			shuffle(asm.VSHUFI64X2, even0123, even4567, second), shuffle(asm.VSHUFI64X2, odd0123, odd4567, second),
		}, kept)...)
	}
	return words
}

// pairings picks from two vectors of pairs of words: their first two pairs in turns, or their last two.
var pairings = table("pairings", 0, 1, 8, 9, 2, 3, 10, 11, 4, 5, 12, 13, 6, 7, 14, 15)

// scatter is the reverse of gather.
func (r rows) scatter(words []value) {
	if !current.wide {
		for offset := 0; len(words) > 0; offset, words = offset+blockBytes, words[4:] {
			for lane, v := range transposed(words[:4]) {
				move(v.op, r[lane].Offset(offset))
			}
		}
		return
	}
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

// rowsAt loads a pointer for each lane.
func rowsAt(pointers operand.Mem) rows {
	r := newRows()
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
