package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// A stream is one message's registers, in the order that the SHA instructions want.
type stream struct {
	abef, cdgh VecPhysical
	words      [4]VecPhysical
	block      Register
}

// sumPair takes turns between two messages, since each SHA instruction must wait for the one before it.
func sumPair(initial, rounds, byteSwap Mem) {
	TEXT("sumPair", 0, "func(sums *[2][32]byte, messages *byte, blocks int)")
	sums, left := Load(Param("sums"), GP64()), Load(Param("blocks"), GP64())
	both := []stream{
		{X1, X2, [4]VecPhysical{X3, X4, X5, X6}, Load(Param("messages"), GP64())},
		{X7, X8, [4]VecPhysical{X9, X10, X11, X12}, GP64()},
	}
	keyed, spare, swap, saved := X0, X13, X14, AllocLocal(4*16)
	MOVQ(left, both[1].block)
	SHLQ(U8(6), both[1].block)
	ADDQ(both[0].block, both[1].block)
	VMOVDQU(byteSwap, swap)
	VMOVDQU(initial.Offset(16), spare)
	for _, s := range both {
		VSHUFPS(U8(0x11), initial, spare, s.abef)
		VSHUFPS(U8(0xbb), initial, spare, s.cdgh)
	}

	Label("block")
	for i, s := range both {
		VMOVDQU(s.abef, saved.Offset(32*i))
		VMOVDQU(s.cdgh, saved.Offset(32*i+16))
	}
	for t := range 16 {
		for _, s := range both {
			word := s.words[t%4]
			if t < 4 {
				VMOVDQU(Mem{Base: s.block, Disp: 16 * t}, word)
				VPSHUFB(swap, word, word)
			} else {
				SHA256MSG1(s.words[(t+1)%4], word)
				VPALIGNR(U8(4), s.words[(t+2)%4], s.words[(t+3)%4], spare)
				VPADDD(spare, word, word)
				SHA256MSG2(s.words[(t+3)%4], word)
			}
			VPADDD(rounds.Offset(16*t), word, keyed)
			SHA256RNDS2(keyed, s.abef, s.cdgh)
			VPSHUFD(U8(0x0e), keyed, keyed)
			SHA256RNDS2(keyed, s.cdgh, s.abef)
		}
	}
	for i, s := range both {
		VPADDD(saved.Offset(32*i), s.abef, s.abef)
		VPADDD(saved.Offset(32*i+16), s.cdgh, s.cdgh)
		ADDQ(U8(64), s.block)
	}
	DECQ(left)
	JNZ(LabelRef("block"))

	for i, s := range both {
		for half, picks := range []U8{0xbb, 0x11} {
			VSHUFPS(picks, s.cdgh, s.abef, spare)
			VPSHUFB(swap, spare, spare)
			VMOVDQU(spare, Mem{Base: sums, Disp: 32*i + 16*half})
		}
	}
	RET()
}
