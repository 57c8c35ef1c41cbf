package ledger

import (
	"math/bits"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/hugepages"
)

// An overlay gathers a delta for each account that payments touch. It files them by leaf, so it
// needs neither hashing to find one nor comparisons to sort them, and a search takes at most 16 steps.
type overlay struct {
	marks  []mark
	marked []uint64 // a bit for each leaf with a mark
	deltas []delta
	// earlier links each delta to the one before it in the same leaf.
	earlier []uint32
}

type mark struct {
	latest   uint32
	accounts uint16 // a bit for each of the leaf's accounts that has a delta
}

// spareOverlays is no sync.Pool, which would keep one for each core, at half a byte an account.
var spareOverlays = make(chan overlay, 4)

func newOverlay(accounts int) *overlay {
	o := new(overlay)
	o.resume(accounts)
	return o
}

// park keeps only the deltas, until resume.
func (o *overlay) park() {
	if o.marks != nil {
		deltas := slices.Clone(o.deltas)
		o.release()
		o.deltas = deltas
	}
}

func (o *overlay) resume(accounts int) {
	if o.marks != nil {
		return
	}
	parked := o.deltas
	select {
	case *o = <-spareOverlays:
	default:
		o.deltas = nil
	}
	o.cover(accounts)
	for _, d := range parked {
		*o.touch(d.index) = d
	}
}

func (o *overlay) cover(accounts int) {
	words := leafCount(accounts)/64 + 1
	if 64*words > cap(o.marks) {
		o.marks = append(hugepages.Make[mark](0, 64*(words+words/32)), o.marks...)
	}
	if more := words - len(o.marked); more > 0 {
		o.marks, o.marked = o.marks[:64*words], append(o.marked, make([]uint64, more)...)
	}
}

func (o *overlay) release() {
	if o.marks == nil {
		return
	}
	for leaf := range setBits(o.marked) {
		o.marks[leaf] = mark{}
	}
	clear(o.marked)
	select {
	case spareOverlays <- overlay{o.marks, o.marked, o.deltas[:0], o.earlier[:0]}:
	default:
	}
	*o = overlay{}
}

func accountBit(index uint32) uint16 { return 1 << (index % chain.LeafAccounts) }

func (o *overlay) has(index uint32) bool {
	return o.marks[index/chain.LeafAccounts].accounts&accountBit(index) != 0
}

// position returns where an account's delta is, which must exist.
func (o *overlay) position(index uint32) uint32 {
	at := o.marks[index/chain.LeafAccounts].latest
	for o.deltas[at].index != index {
		at = o.earlier[at]
	}
	return at
}

// prefetch makes the searches for up to a window of accounts, a step of each in turn, so that their cache misses overlap.
//
//go:noinline
func (o *overlay) prefetch(indexes []int) {
	type search struct{ index, at uint32 }
	var room [window]search
	searches := room[:0]
	for _, index := range indexes {
		if index != absent && o.has(uint32(index)) {
			searches = append(searches, search{uint32(index), o.marks[index/chain.LeafAccounts].latest})
		}
	}
	for len(searches) > 0 {
		var steps [window]search
		for i, s := range searches {
			steps[i] = search{o.deltas[s.at].index, o.earlier[s.at]}
		}
		left := searches[:0]
		for i, s := range searches {
			if steps[i].index != s.index {
				left = append(left, search{s.index, steps[i].at})
			}
		}
		searches = left
	}
}

// addTo adds an account's delta to it, if it has one.
func (o *overlay) addTo(account *chain.Account, index uint32) {
	if o.has(index) {
		o.deltas[o.position(index)].addTo(account)
	}
}

// touch returns an account's delta. It is good until the next call.
func (o *overlay) touch(index uint32) *delta {
	if o.has(index) {
		return &o.deltas[o.position(index)]
	}
	leaf, at := index/chain.LeafAccounts, len(o.deltas)
	m := &o.marks[leaf]
	if at == cap(o.deltas) { // append would grow them by quarters, and so copy them five times over
		o.deltas, o.earlier = slices.Grow(o.deltas, 2*at), slices.Grow(o.earlier, 2*at)
	}
	o.deltas, o.earlier = append(o.deltas, delta{index: index}), append(o.earlier, m.latest)
	m.latest, m.accounts = uint32(at), m.accounts|accountBit(index)
	o.marked[leaf/64] |= 1 << (leaf % 64)
	return &o.deltas[at]
}

// drain returns the deltas by rising index, and releases the overlay.
func (o *overlay) drain() []delta {
	defer o.release()
	next := 0
	for leaf := range setBits(o.marked) {
		m := &o.marks[leaf]
		m.latest, next = uint32(next), next+bits.OnesCount16(m.accounts) // now where the leaf's deltas start
	}
	sorted := hugepages.Make[delta](len(o.deltas), len(o.deltas))
	cores.SplitCheap(len(sorted), func(from, to int) {
		for _, d := range o.deltas[from:to] {
			m := o.marks[d.index/chain.LeafAccounts]
			sorted[int(m.latest)+bits.OnesCount16(m.accounts&(accountBit(d.index)-1))] = d
		}
	})
	return sorted
}

func setBits(words []uint64) func(yield func(int) bool) {
	return func(yield func(int) bool) {
		for word, set := range words {
			for ; set != 0; set &= set - 1 {
				if !yield(word*64 + bits.TrailingZeros64(set)) {
					return
				}
			}
		}
	}
}
