package ledger

import (
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// balances are one state's accounts by index. They behave as an array of their own, with zeros after
// its end, but related states share one. Its holder, usually the head, has its accounts there as
// they are. Each of the others keeps only its differences (journal/one-array-of-accounts.md).
//
// As with any array, nobody may read balances while they are written. Those that share an array need no such care.
type balances struct {
	array *sharedArray
	// own is nil for the holder. It is set, and read by others than the writer, under the array's lock.
	own *differences
	len int
}

type sharedArray struct {
	// The holder locks mu to write, since that changes all differences too. The others
	// write only their own, under the read lock, so they never hold up the head's reads.
	mu       sync.RWMutex
	accounts column[chain.Account]
	holder   *balances
	others   []*differences
}

func newBalances(accounts column[chain.Account]) *balances {
	array := &sharedArray{accounts: accounts}
	array.holder = &balances{array: array, len: accounts.len}
	return array.holder
}

// hold keeps the array still until release. Calls must not nest.
func (b *balances) hold() { b.array.mu.RLock() }

func (b *balances) release() {
	b.array.mu.RUnlock()
	runtime.KeepAlive(b) // or its differences could be dropped while they are in use
}

// differ starts b's differences as a copy of those of like. The holder keeps them up for as long as b can be reached.
func (b *balances) differ(like *balances) {
	a := b.array
	a.mu.Lock()
	defer a.mu.Unlock()
	b.own = like.own.clone()
	b.own.cover(a.accounts.len)
	a.others = append(a.others, b.own)
	runtime.AddCleanup(b, func(d *differences) { d.dropped.Store(true) }, b.own)
}

// clone returns a copy, at a cost that follows b's differences.
func (b *balances) clone() *balances {
	clone := &balances{array: b.array, len: b.len}
	clone.differ(b)
	return clone
}

// handOver is clone, but if b holds the array then the copy takes it over.
func (b *balances) handOver() *balances {
	if b.own != nil {
		return b.clone()
	}
	b.differ(b)
	b.array.holder = &balances{array: b.array, len: b.len}
	return b.array.holder
}

// fetch asks for n accounts ahead of their use. It needs the array's lock.
func (b *balances) fetch(index, n int) {
	if index < b.array.accounts.len {
		fetch(unsafe.Pointer(b.array.accounts.at(index)), n*int(unsafe.Sizeof(chain.Account{})))
	}
}

// gather reads the account at each index that is not absent. Their cache misses overlap.
func (b *balances) gather(indexes []int, into []chain.Account) {
	b.hold()
	defer b.release()
	array := &b.array.accounts
	for i, index := range indexes {
		into[i] = chain.Account{}
		if index != absent && index < array.len {
			into[i] = *array.at(index)
		}
	}
	if b.own == nil {
		return
	}
	for i, index := range indexes {
		if index != absent {
			b.own.addTo(into[i:i+1], index)
		}
	}
}

// gatherInPage is gather for many indexes of one page. It puts each account at its place in page, and leaves nonsense between them.
func (b *balances) gatherInPage(indexes []int, page []chain.Account) {
	if len(indexes) == 0 {
		return
	}
	b.hold()
	defer b.release()
	inArray := b.array.accounts.span(indexes[0]&^(pageLen-1), b.len)
	for _, index := range indexes {
		at := index % pageLen
		page[at] = chain.Account{}
		if at < len(inArray) {
			page[at] = inArray[at]
		}
	}
	for index, amount := range b.own.inPage(indexes[0] >> pageBits) {
		if at := index % pageLen; at < len(page) {
			page[at] = plus(page[at], amount)
		}
	}
}

// run reads accounts from an index on, up to the end of room, of their page or of all.
func (b *balances) run(room []chain.Account, from int) []chain.Account {
	b.hold()
	defer b.release()
	return b.heldRun(room, from)
}

func (b *balances) heldRun(room []chain.Account, from int) []chain.Account {
	if from >= b.len {
		return nil
	}
	run := room[:min(len(room), b.len-from, pageLen-from%pageLen)]
	clear(run[copy(run, b.array.accounts.span(from, from+len(run))):])
	if b.own != nil {
		b.own.addTo(run, from)
	}
	return run
}

// differing returns about how many accounts are not as in the array.
func (b *balances) differing() int {
	b.hold()
	defer b.release()
	if b.own == nil {
		return 0
	}
	return b.own.count()
}

// move makes or undoes those of the rising deltas whose accounts b has. It may keep them, so they must never change.
func (b *balances) move(deltas []delta, way direction) {
	deltas = deltas[:firstFrom(deltas, b.len)]
	if b.own != nil {
		b.hold()
		defer b.release()
		b.own.move(deltas, way)
		return
	}
	a := b.array
	a.mu.Lock()
	defer a.mu.Unlock()
	splitByPage(deltas, func(deltas []delta) {
		for i := range deltas {
			if ahead := i + fetchAhead; ahead < len(deltas) {
				b.fetch(int(deltas[ahead].index), 1)
			}
			account := a.accounts.at(int(deltas[i].index))
			*account = plus(*account, deltas[i].amount(way))
		}
	})
	for _, other := range a.readable() {
		other.offset(deltas, way)
	}
}

// readable returns the others that are not dropped. It needs the write lock.
func (a *sharedArray) readable() []*differences {
	a.others = slices.DeleteFunc(a.others, func(d *differences) bool { return d.dropped.Load() })
	return a.others
}

// A term is an amount to add to the account at an index.
type term struct {
	index  int
	amount chain.Account
}

// add takes terms of one page, whose indexes are below len, and spoils their amounts. Calls for different pages may run at once.
func (b *balances) add(terms []term) {
	if b.own != nil {
		b.hold()
		defer b.release()
		b.own.addAll(terms)
		return
	}
	a := b.array
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, t := range terms {
		account := a.accounts.at(t.index)
		*account, terms[i].amount = plus(*account, t.amount), negated(t.amount)
	}
	for _, other := range a.readable() {
		other.addAll(terms)
	}
}

// resize cuts accounts off, or adds empty ones.
func (b *balances) resize(n int) {
	if n == b.len {
		return
	}
	b.zeroFrom(n)
	b.len = n
	if b.own != nil {
		b.hold()
		defer b.release()
		b.own.cover(n)
		return
	}
	b.array.mu.Lock()
	defer b.array.mu.Unlock()
	b.array.accounts.resize(n)
	for _, other := range b.array.others {
		other.cover(n)
	}
}

func (b *balances) zeroFrom(index int) {
	if index >= b.len {
		return
	}
	room := pageRooms.Get().(*pageRoom)
	defer pageRooms.Put(room)
	for terms := room.terms[:]; index < b.len; index += len(terms) {
		terms = terms[:0]
		for i, account := range b.run(room.accounts[:], index) {
			terms = append(terms, term{index + i, negated(account)})
		}
		b.add(terms)
	}
}

// copyFrom makes b's accounts those of another, which has at least as many. It tells changed of
// each that may have differed, from several goroutines, but of a page's accounts from just one.
func (b *balances) copyFrom(other *balances, changed func(index int)) {
	cores.Split(b.len, func(from, to int) {
		var terms []term
		var room []chain.Account
		for page := pagesFor(from); page < pagesFor(to); page++ {
			if b.array == other.array {
				terms = b.termsToRelative(terms[:0], other, page)
			} else {
				room = slices.Grow(room, 2*min(b.len, pageLen))
				terms = b.termsToStranger(terms[:0], other, page, room[:cap(room)])
			}
			b.add(terms)
			for _, t := range terms {
				changed(t.index)
			}
		}
	})
}

func (b *balances) termsToRelative(terms []term, other *balances, page int) []term {
	b.hold()
	defer b.release()
	defer runtime.KeepAlive(other)
	for index, amount := range b.own.inPage(page) {
		terms = append(terms, term{index, negated(amount)})
	}
	for index, amount := range other.own.inPage(page) {
		terms = append(terms, term{index, amount})
	}
	return slices.DeleteFunc(terms, func(t term) bool { return t.index >= b.len })
}

func (b *balances) termsToStranger(terms []term, other *balances, page int, room []chain.Account) []term {
	first := page * pageLen
	ours, theirs := b.run(room[:len(room)/2], first), other.run(room[len(room)/2:], first)
	for i := range ours {
		if ours[i] != theirs[i] {
			terms = append(terms, term{first + i, plus(theirs[i], negated(ours[i]))})
		}
	}
	return terms
}
