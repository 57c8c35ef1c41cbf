package ledger

import (
	"iter"
	"slices"
	"sync/atomic"

	"harbor.example/kestrel/chain"
)

const (
	// recentBatches is about how far the final state is behind the head while proofs land. Each costs its readers a search.
	recentBatches = 4
	// trimEvery batches, pages give up the room that none of those needed.
	trimEvery = 32
	// Beyond about mostInTables differences, which take 100 MB, a page packs its table once that has its share of them.
	// Packing costs by all of the page's, so the table may grow to one part in packedPerTabled of those.
	mostInTables    = 1 << 21
	packedPerTabled = 8
)

// Sums of accounts wrap, so that they can be taken in any order and undone.
func plus(a, b chain.Account) chain.Account {
	return chain.Account{Balance: a.Balance + b.Balance, Nonce: a.Nonce + b.Nonce}
}

func negated(a chain.Account) chain.Account {
	return chain.Account{Balance: -a.Balance, Nonce: -a.Nonce}
}

// differences are what must be added to a shared array to give one state's accounts.
type differences struct {
	pages []differencePage
	// recent has the deltas of the holder's last batches, oldest first, which count negatively. Usually the final
	// state soon makes the same deltas, and that just strikes them out. Otherwise they move to the pages.
	recent  [recentBatches][]delta
	batches int
	// dropped says that nobody can read them any more.
	dropped atomic.Bool
}

// clone takes nil for no differences.
func (d *differences) clone() *differences {
	if d == nil {
		return &differences{}
	}
	pages := make([]differencePage, len(d.pages))
	for i, p := range d.pages {
		if p.count > 0 {
			p.keys, p.amounts = slices.Clone(p.keys), slices.Clone(p.amounts)
			pages[i] = p
		}
		pages[i].packed = p.packed
	}
	return &differences{pages: pages, recent: d.recent}
}

func (d *differences) cover(accounts int) {
	if more := pagesFor(accounts) - len(d.pages); more > 0 {
		d.pages = append(d.pages, make([]differencePage, more)...)
	}
}

func (d *differences) add(index int, amount chain.Account) {
	p := &d.pages[index>>pageBits]
	p.add(keyInPage(index), amount)
	if p.count >= leastPacked && p.count*len(d.pages) >= mostInTables && p.count*packedPerTabled >= p.packed.len() {
		p.repack(nil)
	}
}

// addAll takes terms that lie in one page.
func (d *differences) addAll(terms []term) {
	if len(terms) > 0 {
		d.pages[terms[0].index>>pageBits].addAll(terms)
	}
}

func (d *differences) move(deltas []delta, way direction) {
	for i, recent := range d.recent {
		if way == forward && len(recent) > 0 && len(recent) == len(deltas) && &recent[0] == &deltas[0] {
			d.recent[i] = nil
			return
		}
	}
	splitByPage(deltas, func(deltas []delta) {
		for run := range slices.Chunk(deltas, window) {
			d.prefetch(run)
			for i := range run {
				d.add(int(run[i].index), run[i].amount(way))
			}
		}
	})
}

//go:noinline
func (d *differences) prefetch(deltas []delta) (unused uint64) {
	for i := range deltas {
		index := int(deltas[i].index)
		if p := &d.pages[index>>pageBits]; len(p.keys) > 0 {
			at := p.home(keyInPage(index))
			unused += uint64(p.keys[at]) + p.amounts[at].Nonce
		}
	}
	return unused
}

// offset makes up for a move of the array.
func (d *differences) offset(deltas []delta, way direction) {
	if way == backward {
		d.move(deltas, forward)
		return
	}
	d.move(d.recent[0], backward)
	d.recent[copy(d.recent[:], d.recent[1:])] = deltas
	d.batches++
	if d.batches%trimEvery == 0 {
		d.trim()
	}
}

func (d *differences) count() (count int) {
	for i := range d.pages {
		count += d.pages[i].count + d.pages[i].packed.len()
	}
	for _, deltas := range d.recent {
		count += len(deltas)
	}
	return count
}

// inPage yields a page's differences and their indexes, in no order. An index may come more than once. d may be nil.
func (d *differences) inPage(page int) iter.Seq2[int, chain.Account] {
	return func(yield func(int, chain.Account) bool) {
		if d == nil || page >= len(d.pages) {
			return
		}
		p, first := &d.pages[page], page*pageLen
		for place, amount := range p.all {
			if !yield(first+place, amount) {
				return
			}
		}
		for _, deltas := range d.recent {
			for _, delta := range deltas[firstFrom(deltas, first):firstFrom(deltas, first+pageLen)] {
				if !yield(int(delta.index), delta.amount(backward)) {
					return
				}
			}
		}
	}
}

// addTo adds the differences to a run of accounts, which starts at index from and lies in one page.
func (d *differences) addTo(run []chain.Account, from int) {
	if len(run) == pageLen {
		for index, amount := range d.inPage(from >> pageBits) {
			run[index-from] = plus(run[index-from], amount)
		}
		return
	}
	p, first := &d.pages[from>>pageBits], from%pageLen
	for place, amount := range p.packed.within(first, first+len(run)) {
		run[place-first] = plus(run[place-first], amount)
	}
	if p.count > 0 {
		for i := range run {
			if at := p.slot(keyInPage(from + i)); p.keys[at] != 0 {
				run[i] = plus(run[i], p.amounts[at])
			}
		}
	}
	for _, deltas := range d.recent {
		for _, delta := range deltas[firstFrom(deltas, from):] {
			i := int(delta.index) - from
			if i >= len(run) {
				break
			}
			run[i] = plus(run[i], delta.amount(backward))
		}
	}
}

func (d *differences) trim() {
	for i := range d.pages {
		p := &d.pages[i]
		if len(p.keys) > 8*max(p.most, leastDifferences) {
			p.resize(p.most)
		}
		p.most = p.count
	}
}
