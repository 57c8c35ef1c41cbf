package pool

import (
	"iter"
	"math/bits"
)

// Bits marks some of a run's payments, the first by the lowest bit of the first byte.
type Bits []byte

func newBits(count int) Bits { return make(Bits, (count+7)/8) }

func (b Bits) has(i int) bool { return b[i/8]&(1<<(i%8)) != 0 }
func (b Bits) set(i int)      { b[i/8] |= 1 << (i % 8) }
func (b Bits) clear(i int)    { b[i/8] &^= 1 << (i % 8) }

// eight returns the byte at an index, which may be past the end.
func (b Bits) eight(at int) byte {
	if at >= len(b) {
		return 0
	}
	return b[at]
}

// Count returns how many are marked.
func (b Bits) Count() (count int) {
	for _, eight := range b {
		count += bits.OnesCount8(eight)
	}
	return count
}

func (b Bits) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for at, eight := range b {
			for ; eight != 0; eight &= eight - 1 {
				if !yield(8*at + bits.TrailingZeros8(eight)) {
					return
				}
			}
		}
	}
}
