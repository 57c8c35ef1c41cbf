package ledger

import (
	"math/bits"
	"math/rand/v2"

	"harbor.example/kestrel/chain"
)

const leastDifferences = 8

// A differencePage is an open-addressed table of the differences in one page that are not zero.
// At its largest it takes an eighth more than a copy of the page, so many that come at once are packed instead.
type differencePage struct {
	// packed, if it is set, counts as well as the table.
	packed *packedPage

	keys    []uint16 // zero in a free slot
	amounts []chain.Account
	// seed keeps a payer from choosing accounts that crowd a few slots. It is odd, so a
	// table with a slot for each account has no collisions. No result depends on it.
	seed  uint16
	shift uint8
	// most is the highest count since the last trim.
	count, most int
}

func keyInPage(index int) uint16 { return uint16(index&(pageLen-1)) + 1 }

func (p *differencePage) home(key uint16) int { return int(key * p.seed % pageLen >> p.shift) }

// slot returns the key's slot, or the free one that it would take.
func (p *differencePage) slot(key uint16) int {
	at := p.home(key)
	for p.keys[at] != 0 && p.keys[at] != key {
		at = (at + 1) & (len(p.keys) - 1)
	}
	return at
}

func (p *differencePage) add(key uint16, amount chain.Account) {
	if amount == (chain.Account{}) {
		return
	}
	if 2*p.count >= len(p.keys) && len(p.keys) < pageLen {
		p.resize(p.count)
	}
	at := p.slot(key)
	if p.keys[at] == 0 {
		p.keys[at], p.amounts[at] = key, amount
		p.count++
		p.most = max(p.most, p.count)
		if p.packed != nil && 2*p.count >= p.packed.count {
			p.repack(nil) // the two often cancel out
		}
		return
	}
	p.amounts[at] = plus(p.amounts[at], amount)
	if p.amounts[at] == (chain.Account{}) {
		p.free(at)
	}
}

// addAll takes terms that lie in the page.
func (p *differencePage) addAll(terms []term) {
	if len(terms) >= leastPacked {
		p.repack(terms)
		return
	}
	for _, t := range terms {
		p.add(keyInPage(t.index), t.amount)
	}
}

// all yields the differences and their places in the page, in no order. A place may come twice.
func (p *differencePage) all(yield func(int, chain.Account) bool) {
	for at, key := range p.keys {
		if key != 0 && !yield(int(key)-1, p.amounts[at]) {
			return
		}
	}
	p.packed.within(0, pageLen)(yield)
}

// repack adds terms, and leaves all differences in one form.
func (p *differencePage) repack(terms []term) {
	sum := pageSums.Get().(*pageSum)
	defer pageSums.Put(sum)
	for place, amount := range p.all {
		sum.add(place, amount)
	}
	for _, t := range terms {
		sum.add(t.index%pageLen, t.amount)
	}
	packed := sum.take()
	if packed.count >= leastPacked {
		*p = differencePage{packed: packed}
		return
	}
	*p = differencePage{}
	for place, amount := range packed.within(0, pageLen) {
		p.add(keyInPage(place), amount)
	}
}

// free empties a slot, and moves back the keys whose search would have stopped at it.
func (p *differencePage) free(hole int) {
	if mask := len(p.keys) - 1; len(p.keys) < pageLen {
		for at := (hole + 1) & mask; p.keys[at] != 0; at = (at + 1) & mask {
			if (at-p.home(p.keys[at]))&mask >= (at-hole)&mask {
				p.keys[hole], p.amounts[hole], hole = p.keys[at], p.amounts[at], at
			}
		}
	}
	p.keys[hole] = 0
	p.count--
}

// resize makes room for more than count differences.
func (p *differencePage) resize(count int) {
	keys, amounts := p.keys, p.amounts
	width := min(bits.Len(uint(max(2*count, leastDifferences))), pageBits)
	p.keys, p.amounts, p.shift = make([]uint16, 1<<width), make([]chain.Account, 1<<width), uint8(pageBits-width)
	p.seed = uint16(rand.Uint32()) | 1
	for from, key := range keys {
		if key != 0 {
			at := p.slot(key)
			p.keys[at], p.amounts[at] = key, amounts[from]
		}
	}
}
