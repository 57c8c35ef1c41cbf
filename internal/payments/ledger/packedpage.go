package ledger

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
)

const (
	// Fewer than leastPacked differences in a page take little room in a table, which is faster.
	leastPacked = 256
	groupLen    = 32
)

// A packedPage holds many differences of one page in about 5 bytes each, where a table takes from 18 to 72.
// It never changes, so copies share it (journal/memory-at-the-peaks.md).
type packedPage struct {
	// A group has a bit for each of its accounts that differs, and says where their amounts start.
	groups  [pageLen / groupLen]struct{ present, start uint32 }
	amounts []byte
	count   int
}

// within yields the differences from one place in the page up to another, rising. p may be nil.
func (p *packedPage) within(from, end int) iter.Seq2[int, chain.Account] {
	return func(yield func(int, chain.Account) bool) {
		for first := from &^ (groupLen - 1); p != nil && first < end; first += groupLen {
			group := p.groups[first/groupLen]
			rest := p.amounts[group.start:]
			for set := group.present; set != 0; set &= set - 1 {
				place := first + bits.TrailingZeros32(set)
				if place >= end {
					return
				}
				var amount chain.Account
				if amount, rest = readAmount(rest); place >= from && !yield(place, amount) {
					return
				}
			}
		}
	}
}

func (p *packedPage) len() int {
	if p == nil {
		return 0
	}
	return p.count
}

// Each of an amount's two numbers is a varint of its size and then its sign.
func appendAmount(buf []byte, amount chain.Account) []byte {
	buf = binary.AppendUvarint(buf, min(amount.Balance, -amount.Balance)<<1|amount.Balance>>63)
	return binary.AppendUvarint(buf, flagsLowest(min(amount.Nonce, -amount.Nonce))<<1|amount.Nonce>>63)
}

func readAmount(buf []byte) (amount chain.Account, rest []byte) {
	balance, n := binary.Uvarint(buf)
	nonce, m := binary.Uvarint(buf[n:])
	return chain.Account{Balance: signed(balance>>1, balance&1), Nonce: signed(flagsInPlace(nonce>>1), nonce&1)}, buf[n+m:]
}

// signed sets the top bit itself, since the lowest number's size is written as 0.
func signed(size, sign uint64) uint64 { return (size ^ -sign + sign) | sign<<63 }

// A pageSum adds up the amounts of one page. It is empty between uses.
type pageSum struct {
	amounts [pageLen]chain.Account
	touched markPage
	encoded []byte
}

var pageSums = sync.Pool{New: func() any { return new(pageSum) }}

func (s *pageSum) add(place int, amount chain.Account) {
	s.amounts[place] = plus(s.amounts[place], amount)
	s.touched[place/64] |= 1 << (place % 64)
}

// take empties the sum, and returns what is not zero in it.
func (s *pageSum) take() *packedPage {
	p, encoded := &packedPage{}, s.encoded[:0]
	for word, set := range s.touched {
		for ; set != 0; set &= set - 1 {
			place := 64*word + bits.TrailingZeros64(set)
			if s.amounts[place] == (chain.Account{}) {
				continue
			}
			group := &p.groups[place/groupLen]
			if group.present == 0 {
				group.start = uint32(len(encoded))
			}
			group.present |= 1 << (place % groupLen)
			encoded, s.amounts[place] = appendAmount(encoded, s.amounts[place]), chain.Account{}
			p.count++
		}
	}
	p.amounts, s.encoded, s.touched = slices.Clone(encoded), encoded, markPage{}
	return p
}
