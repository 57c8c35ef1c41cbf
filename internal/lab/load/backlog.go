package load

import (
	"math/bits"
	"math/rand/v2"
)

// A backlog holds the numbers of overdue payments, and decides which is sent next.
type backlog interface {
	push(number uint32)
	pop() (number uint32, ok bool)
}

// oldestFirst suits a careful client, since later nonces wait behind earlier ones. It has a bit for each number.
type oldestFirst struct {
	words []uint64
	// Every word before first is empty.
	first int
}

func (b *oldestFirst) push(number uint32) {
	word := int(number / 64)
	if word >= len(b.words) {
		b.words = append(b.words, make([]uint64, word+1-len(b.words))...)
	}
	b.words[word] |= 1 << (number % 64)
	b.first = min(b.first, word)
}

func (b *oldestFirst) pop() (uint32, bool) {
	for ; b.first < len(b.words); b.first++ {
		if word := b.words[b.first]; word != 0 {
			b.words[b.first] = word & (word - 1)
			return uint32(64*b.first + bits.TrailingZeros64(word)), true
		}
	}
	return 0, false
}

type anyOrder []uint32

func (b *anyOrder) push(number uint32) { *b = append(*b, number) }

func (b *anyOrder) pop() (uint32, bool) {
	all := *b
	if len(all) == 0 {
		return 0, false
	}
	i, last := rand.IntN(len(all)), len(all)-1
	number := all[i]
	all[i] = all[last]
	*b = all[:last]
	return number, true
}
