package ledger

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// Entering addresses in their own order would miss the cache once for each. So a whole index is built in two passes. The first
// files each address under the region of slots where it belongs, and the second fills one region at a time, within the
// cache. A table is at most about half full, so a region's own slots have room for its files (journal/snapshots-of-changes.md).
const (
	regionBits  = 16
	regionSlots = 1 << regionBits
	// filedTogether addresses of one region are gathered by a core before it takes room there.
	filedTogether = 16
)

// A filed address is what its slot will hold, and then its first slot in the region under more bits of its hash.
type filed struct{ slot, home uint32 }

type indexBuilder struct {
	addressIndex
	addresses *column[chain.Key]
	// All tables have one size, and so regionsEach regions. taken counts the addresses that belong in each.
	regionsEach int
	taken       []atomic.Uint32
	// The addresses below next went through early, while the rest were still to come.
	early *filer
	next  int

	mu sync.Mutex
	// misfits are the indexes of the few for which their region had no room.
	misfits []int
}

// newIndexBuilder starts on an index that is half full with capacity addresses. The column may grow until finish.
func newIndexBuilder(addresses *column[chain.Key], capacity int) *indexBuilder {
	x := emptyIndex(capacity)
	b := &indexBuilder{addressIndex: x, addresses: addresses, regionsEach: (len(x.tables[0].slots) + regionSlots - 1) / regionSlots}
	b.taken = make([]atomic.Uint32, len(x.tables)*b.regionsEach)
	b.early = b.newFiler()
	return b
}

// fileUpTo does the first pass for the addresses below end, which must all have come.
func (b *indexBuilder) fileUpTo(end int) {
	b.early.file(b.next, end)
	b.next = end
}

// finish returns the index, and fails if an address is listed twice.
func (b *indexBuilder) finish() (addressIndex, error) {
	x, addresses := b.addressIndex, b.addresses
	b.early.flush()
	cores.Split(addresses.len-b.next, func(from, to int) {
		f := b.newFiler()
		f.file(b.next+from, b.next+to)
		f.flush()
	})
	errs := make([]error, len(b.taken))
	cores.Split(len(b.taken)*regionSlots, func(from, to int) {
		files, homes := make([]uint32, regionSlots), make([]uint32, regionSlots)
		for region := from / regionSlots; region < to/regionSlots; region++ {
			errs[region] = b.fillRegion(region, files, homes)
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return x, err
	}
	for region := range b.taken {
		x.tables[region/b.regionsEach].count += b.taken[region].Load()
	}
	for _, index := range b.misfits {
		if err := x.enter(addresses, index, x.hash(addresses.at(index))); err != nil {
			return x, err
		}
	}
	return x, nil
}

func (b *indexBuilder) slots(region int) []uint32 {
	slots := b.tables[region/b.regionsEach].slots[region%b.regionsEach*regionSlots:]
	return slots[:min(len(slots), regionSlots)]
}

func (b *indexBuilder) indexIn(slot uint32) int { return int(slot&b.tables[0].indexMask) - 1 }

func (b *indexBuilder) misfit(slot uint32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.misfits = append(b.misfits, b.indexIn(slot))
}

// A filer is one core's share of the first pass. It has counts[region] addresses gathered for each region.
type filer struct {
	builder  *indexBuilder
	gathered [][filedTogether]filed
	counts   []uint8
}

func (b *indexBuilder) newFiler() *filer {
	return &filer{b, make([][filedTogether]filed, len(b.taken)), make([]uint8, len(b.taken))}
}

func (f *filer) file(from, to int) {
	b, gathered, counts := f.builder, f.gathered, f.counts
	t := &b.tables[0]
	var hashes [window]uint64
	for from < to {
		run := b.addresses.span(from, min(from+window, to))
		for i := range run {
			hashes[i] = b.hash(&run[i])
		}
		for _, hash := range hashes[:len(run)] {
			home := t.home(hash)
			region := b.tableOf(hash)*b.regionsEach + home>>regionBits
			gathered[region][counts[region]] = filed{t.slotFor(from, hash), uint32(hash/manyTables)<<regionBits | uint32(home)%regionSlots}
			from++
			counts[region]++
			if counts[region] == filedTogether {
				b.put(region, gathered[region][:])
				counts[region] = 0
			}
		}
	}
}

func (f *filer) flush() {
	for region, count := range f.counts {
		f.builder.put(region, f.gathered[region][:count])
	}
}

func (b *indexBuilder) put(region int, files []filed) {
	slots := b.slots(region)
	at := 2 * (int(b.taken[region].Add(uint32(len(files)))) - len(files))
	for _, f := range files {
		if at+1 < len(slots) {
			slots[at], slots[at+1] = f.slot, f.home
		} else {
			b.misfit(f.slot)
		}
		at += 2
	}
}

// fillRegion keeps each slot's home aside, so that it reads two addresses only if they are almost surely equal.
func (b *indexBuilder) fillRegion(region int, files, homes []uint32) error {
	slots := b.slots(region)
	files = files[:copy(files, slots[:min(2*int(b.taken[region].Load()), len(slots)&^1)])]
	clear(slots)
	for pair := range slices.Chunk(files, 2) {
		f := filed{pair[0], pair[1]}
		at := int(f.home % regionSlots)
		for ; at < len(slots) && slots[at] != 0; at++ {
			if homes[at] == f.home && same(b.addresses.at(b.indexIn(slots[at])), b.addresses.at(b.indexIn(f.slot))) {
				return listedTwice(b.addresses.at(b.indexIn(f.slot)))
			}
		}
		if at == len(slots) {
			b.misfit(f.slot)
		} else {
			slots[at], homes[at] = f.slot, f.home
		}
	}
	return nil
}
