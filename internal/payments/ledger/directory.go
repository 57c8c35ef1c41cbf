package ledger

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hugepages"
)

// absent stands for the index of an address that has no account.
const absent = -1

// A directory gives each address its index, and only grows. It has one writer.
type directory struct {
	mu        sync.RWMutex
	addresses column[chain.Key]
	table     table
}

// A table is an open-addressed hash table. A slot holds an index plus one, and
// in its spare bits some of the hash, so that a probe seldom reads a wrong address.
type table struct {
	// seed is secret, so nobody can pay addresses that collide. No result depends on it.
	seed      maphash.Seed
	slots     []uint32
	indexMask uint32
}

func (t *table) hash(address *chain.Key) uint64 { return maphash.Bytes(t.seed, address[:]) }

func (t *table) home(hash uint64) int {
	slot, _ := bits.Mul64(hash, uint64(len(t.slots)))
	return int(slot)
}

// probe returns the index that the table has for address, or the free slot for it.
func (t *table) probe(addresses *column[chain.Key], address *chain.Key, hash uint64) (index, free int) {
	for at := t.home(hash); ; at++ {
		if at == len(t.slots) {
			at = 0
		}
		if t.slots[at] == 0 {
			return absent, at
		}
		if index := t.candidate(t.slots[at], hash); index != absent && *addresses.at(index) == *address {
			return index, 0
		}
	}
}

// guess returns the first index that probe would try, or absent if there is none.
func (t *table) guess(hash uint64) int {
	for at := t.home(hash); ; at++ {
		if at == len(t.slots) {
			at = 0
		}
		if index := t.candidate(t.slots[at], hash); index != absent || t.slots[at] == 0 {
			return index
		}
	}
}

func (t *table) candidate(slot uint32, hash uint64) int {
	if (slot^uint32(hash))&^t.indexMask != 0 {
		return absent
	}
	return int(slot&t.indexMask) - 1
}

// insert enters the addresses from index from on. It stops at the first that it already has.
func (t *table) insert(addresses *column[chain.Key], from int) error {
	var hashes [window]uint64
	for from < addresses.len {
		run := addresses.span(from, from+window)
		for i := range run {
			hashes[i] = t.hash(&run[i])
		}
		t.prefetch(hashes[:len(run)])
		for i := range run {
			known, free := t.probe(addresses, &run[i], hashes[i])
			if known != absent {
				return fmt.Errorf("address %s is listed twice", run[i])
			}
			t.slots[free] = uint32(hashes[i])&^t.indexMask | uint32(from+i+1)
		}
		from += len(run)
	}
	return nil
}

// prefetch reads the first slot for each hash. The reads don't depend on
// each other, so the processor overlaps their cache misses.
//
//go:noinline
func (t *table) prefetch(hashes []uint64) (unused uint32) {
	for _, hash := range hashes {
		unused += t.slots[t.home(hash)]
	}
	return unused
}

// newTable indexes addresses, and is half full once it holds capacity of them.
func newTable(addresses *column[chain.Key], capacity int) (table, error) {
	size := 2*capacity + 2
	t := table{seed: maphash.MakeSeed(), slots: hugepages.Make[uint32](size, size), indexMask: uint32(uint64(1)<<bits.Len(uint(size)) - 1)}
	return t, t.insert(addresses, 0)
}

func (d *directory) len() int {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.addresses.len
}

// add appends addresses that the directory lacks.
func (d *directory) add(addresses []chain.Key) {
	if len(addresses) == 0 {
		return
	}
	// A larger table is built aside, while readers go on using the old one.
	t, from := d.table, d.addresses.len
	if need := from + len(addresses); 5*need > 4*len(t.slots) {
		t, _ = newTable(&d.addresses, need) // they were distinct when they were added
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, address := range addresses {
		d.addresses.push(address)
	}
	if err := t.insert(&d.addresses, from); err != nil {
		panic("ledger: a change was applied to the wrong state: " + err.Error())
	}
	d.table = t
}

func (d *directory) find(address *chain.Key) int {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.addresses.len == 0 {
		return absent
	}
	index, _ := d.table.probe(&d.addresses, address, d.table.hash(address))
	return index
}

// findAll looks up at most a window of addresses. It fills in each index that is
// still absent with offset plus its own, if its own is below limit.
func (d *directory) findAll(addresses []chain.Key, indexes []int, offset, limit int) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if limit <= 0 || d.addresses.len == 0 {
		return
	}
	var hashes [window]uint64
	var wanted [window]uint8
	n := 0
	for i := range addresses {
		if indexes[i] == absent {
			hashes[n], wanted[n] = d.table.hash(&addresses[i]), uint8(i)
			n++
		}
	}
	d.table.prefetch(hashes[:n])
	var guesses [window]int
	for j, hash := range hashes[:n] {
		guesses[j] = d.table.guess(hash)
	}
	d.prefetch(guesses[:n])
	for j, i := range wanted[:n] {
		index := guesses[j]
		if index != absent && !same(d.addresses.at(index), &addresses[i]) {
			index, _ = d.table.probe(&d.addresses, &addresses[i], hashes[j])
		}
		if index != absent && index < limit {
			indexes[i] = offset + index
		}
	}
}

// confirm makes each index absent unless it belongs to its address.
func (d *directory) confirm(addresses []chain.Key, indexes []int) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	d.prefetch(indexes)
	for i, index := range indexes {
		if index != absent && !same(d.addresses.at(index), &addresses[i]) {
			indexes[i] = absent
		}
	}
}

// same is == without a call.
func same(a, b *chain.Key) bool {
	return [16]byte(a[:]) == [16]byte(b[:]) && [16]byte(a[16:]) == [16]byte(b[16:])
}

//go:noinline
func (d *directory) prefetch(indexes []int) (unused byte) {
	for _, index := range indexes {
		if index != absent {
			unused += d.addresses.at(index)[0]
		}
	}
	return unused
}

// read appends the addresses from index from up to end, or as many as there are.
func (d *directory) read(into []chain.Key, from, end int) []chain.Key {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for from < min(end, d.addresses.len) {
		run := d.addresses.span(from, end)
		into, from = append(into, run...), from+len(run)
	}
	return into
}
