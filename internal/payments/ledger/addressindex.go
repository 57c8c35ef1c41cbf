package ledger

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/hugepages"
)

const (
	// An index of splitFrom addresses or more is in manyTables, which grow one at a time.
	// So growth never takes long, nor needs room for the whole index twice.
	manyTables = 64
	splitFrom  = 1 << 16
)

// An addressIndex finds an address in a column of them. Its hash picks the table, the first slot to try and a tag, each by other bits.
type addressIndex struct {
	// seed is secret, so nobody can pay addresses that collide. No result depends on it.
	seed   maphash.Seed
	tables []table
}

// A table is open-addressed. A slot holds an index plus one, and in its
// spare bits the tag, so that a probe seldom reads a wrong address.
type table struct {
	slots     []uint32
	indexMask uint32
	count     uint32
}

type tableCounts [manyTables]int

func tablesFor(addresses int) int {
	if addresses < splitFrom {
		return 1
	}
	return manyTables
}

// newTable returns one that is half full with count of the total addresses.
func newTable(count, total int) table {
	size := 2*count + 2
	return table{slots: hugepages.Make[uint32](size, size), indexMask: uint32(uint64(1)<<bits.Len(2*uint(total)) - 1)}
}

// newAddressIndex indexes addresses, and is half full once it holds capacity of them.
func newAddressIndex(addresses *column[chain.Key], capacity int) (addressIndex, error) {
	if addresses.len >= splitFrom {
		return newIndexBuilder(addresses, capacity).finish()
	}
	x := emptyIndex(capacity)
	return x, x.insert(addresses, 0)
}

func emptyIndex(capacity int) addressIndex {
	x := addressIndex{seed: maphash.MakeSeed(), tables: make([]table, tablesFor(capacity))}
	for i := range x.tables {
		x.tables[i] = newTable(capacity/len(x.tables), capacity)
	}
	return x
}

func listedTwice(address *chain.Key) error { return fmt.Errorf("address %s is listed twice", *address) }

// enter gives the address at an index its slot, and leaves the counting to the caller.
func (x *addressIndex) enter(addresses *column[chain.Key], index int, hash uint64) error {
	known, free := x.probe(addresses, addresses.at(index), hash)
	if known == index { // the index was inherited
		return nil
	}
	if known != absent {
		return listedTwice(addresses.at(index))
	}
	*free = x.tables[x.tableOf(hash)].slotFor(index, hash)
	return nil
}

func (x *addressIndex) hash(address *chain.Key) uint64 { return maphash.Bytes(x.seed, address[:]) }

func (x *addressIndex) tableOf(hash uint64) int { return int(hash) & (len(x.tables) - 1) }

func (t *table) home(hash uint64) int {
	slot, _ := bits.Mul64(hash, uint64(len(t.slots)))
	return int(slot)
}

func (t *table) next(at int) int {
	if at+1 == len(t.slots) {
		return 0
	}
	return at + 1
}

func (t *table) slotFor(index int, hash uint64) uint32 {
	return uint32(hash)&^t.indexMask | uint32(index+1)
}

func (t *table) candidate(slot uint32, hash uint64) int {
	if (slot^uint32(hash))&^t.indexMask != 0 {
		return absent
	}
	return int(slot&t.indexMask) - 1
}

// probe returns the index of an address, or the free slot for it.
func (x *addressIndex) probe(addresses *column[chain.Key], address *chain.Key, hash uint64) (index int, free *uint32) {
	t := &x.tables[x.tableOf(hash)]
	for at := t.home(hash); ; at = t.next(at) {
		slot := t.slots[at]
		if slot == 0 {
			return absent, &t.slots[at]
		}
		if index := t.candidate(slot, hash); index != absent && index < addresses.len && same(addresses.at(index), address) {
			return index, nil
		}
	}
}

// guess returns the first index that probe would try, or absent if there is none.
func (x *addressIndex) guess(hash uint64) int {
	t := &x.tables[x.tableOf(hash)]
	for at := t.home(hash); ; at = t.next(at) {
		if index := t.candidate(t.slots[at], hash); index != absent || t.slots[at] == 0 {
			return index
		}
	}
}

// prefetch reads the first slot for each hash. The reads don't depend on
// each other, so the processor overlaps their cache misses.
//
//go:noinline
func (x *addressIndex) prefetch(hashes []uint64) (unused uint32) {
	for _, hash := range hashes {
		t := &x.tables[x.tableOf(hash)]
		unused += t.slots[t.home(hash)]
	}
	return unused
}

// insert enters the addresses from index from on, and fails if it already has one. If they are many, each core fills some of the tables.
func (x *addressIndex) insert(addresses *column[chain.Key], from int) error {
	const together = 1 << 18
	room := make([]uint64, min(addresses.len-from, together))
	var errs [manyTables]error
	for ; from < addresses.len && cmp.Or(errs[:]...) == nil; from += len(room) {
		hashes := room[:min(len(room), addresses.len-from)]
		cores.Split(len(hashes), func(i, end int) {
			for ; i < end; i++ {
				hashes[i] = x.hash(addresses.at(from + i))
			}
		})
		cores.Split(len(hashes), func(i, j int) {
			if first, end := i*len(x.tables)/len(hashes), j*len(x.tables)/len(hashes); first < end {
				errs[first] = x.fill(first, end, addresses, from, hashes)
			}
		})
	}
	return cmp.Or(errs[:]...)
}

// fill enters into the tables from first up to end what belongs there. The hashes are of the addresses from index from on.
func (x *addressIndex) fill(first, end int, addresses *column[chain.Key], from int, hashes []uint64) error {
	var isOurs, added tableCounts
	for t := first; t < end; t++ {
		isOurs[t] = 1
	}
	var ours [window]uint64
	var indexes [window]int
	for i := 0; i < len(hashes); {
		n := 0
		for ; i < len(hashes) && n < window; i++ {
			ours[n], indexes[n] = hashes[i], from+i
			n += isOurs[x.tableOf(hashes[i])] // a branch here could not be predicted
		}
		x.prefetch(ours[:n])
		for j, hash := range ours[:n] {
			if err := x.enter(addresses, indexes[j], hash); err != nil {
				return err
			}
			added[x.tableOf(hash)]++
		}
	}
	for t := first; t < end; t++ {
		x.tables[t].count += uint32(added[t])
	}
	return nil
}

// crowded reports that table i must grow before it takes more addresses, which make total in all. Tables
// fill at one pace, so each has a limit of its own, from four fifths down to about two thirds.
func (x *addressIndex) crowded(i, more, total int) bool {
	t := &x.tables[i]
	return 500*(int64(t.count)+int64(more)) > int64(400-i)*int64(len(t.slots)) || uint32(total) > t.indexMask
}

// regrown returns a copy of table i with room for more.
func (x *addressIndex) regrown(addresses *column[chain.Key], i, more, total int) table {
	old := &x.tables[i]
	t := newTable(int(old.count)+more, total)
	t.count = old.count
	var room [window]int
	var hashes [window]uint64
	for slots := range slices.Chunk(old.slots, window) {
		indexes := room[:0]
		for _, slot := range slots {
			if index := int(slot&old.indexMask) - 1; slot != 0 && index < addresses.len {
				indexes = append(indexes, index)
				fetch(unsafe.Pointer(addresses.at(index)), 1)
			}
		}
		for j, index := range indexes {
			hashes[j] = x.hash(addresses.at(index))
		}
		for j, index := range indexes {
			at := t.home(hashes[j])
			for t.slots[at] != 0 {
				at = t.next(at)
			}
			t.slots[at] = t.slotFor(index, hashes[j])
		}
	}
	return t
}
