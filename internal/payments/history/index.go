package history

import (
	"context"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sort"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

// A Layout sizes the index. Batches are indexed in the order that they first
// commit, and cut into runs. A run is two hash tables, one by payment ID or order, and one
// by account. A search reads one page, which is one bucket, of each run whose filter passes the key.
type Layout struct {
	// A run ends once it has RunPayments payments or RunBatches batches.
	RunPayments, RunBatches uint32
	BucketBits              uint32
	// FilterBytes bounds the filters, which are in memory. The oldest runs go without.
	FilterBytes int
}

var (
	// DefaultLayout gives pages of 0.5 to 1 KiB, files of 6 MB, and filters for 25 million plain payments, which is twice what a node keeps.
	DefaultLayout = Layout{RunPayments: 1 << 18, RunBatches: 4096, BucketBits: 12, FilterBytes: 128 << 20}
	// TinyLayout makes a few payments use every part of the index.
	TinyLayout = Layout{RunPayments: 8, RunBatches: 4, BucketBits: 1, FilterBytes: 1 << 10}
)

type table uint32

const (
	byID table = iota
	byAccount
	tables
)

// A slot is a 32-bit tag, then the payment's number in the run doubled, plus 1 for its sender.
const slotSize = 8

// mostSlots is how many a payment has if it names an order.
const mostSlots = 4

// A place is where a payment may be. Only part of a key is kept, so the reader checks the payment itself.
type place struct {
	batch  *batch
	index  uint32
	sender bool
}

type index struct {
	Layout
	dir     disk.Dir
	chainID chain.Hash
	// runs are numbered from firstRun. The last is open, and has pages in place of a file.
	firstRun uint32
	runs     [][]*batch
	files    []*runFile
	pages    [][]byte
	// lastLabel is that of the newest finished run, even if it was pruned.
	lastLabel uint32
	// added counts the batches indexed since the start.
	added uint64
	// unsorted is room for sort, which only Drain calls.
	unsorted []keyed
	// spoiled ends when a reader meets damage.
	spoiled context.Context
	spoil   func()
}

func (x *index) open() []*batch   { return x.runs[len(x.runs)-1] }
func (x *index) openRun() uint32  { return x.firstRun + uint32(len(x.runs)) - 1 }
func (x *index) payments() uint32 { return runLength(x.open()) }

func runLength(run []*batch) uint32 {
	if len(run) == 0 {
		return 0
	}
	last := run[len(run)-1]
	return last.first + last.count
}

func (x *index) full() bool {
	return x.payments() >= x.RunPayments || len(x.open()) >= int(x.RunBatches)
}

// locate mixes all of a key, since a payee's address need not look random.
func (l Layout) locate(t table, key *[32]byte) spot {
	var mixed uint64
	for i := 0; i < len(key); i += 8 {
		mixed = (mixed ^ binary.LittleEndian.Uint64(key[i:])) * 0x9e3779b97f4a7c15
		mixed ^= mixed >> 29
	}
	return spot{t, uint32(t)<<l.BucketBits | uint32(mixed>>(64-l.BucketBits)), uint32(mixed)}
}

// sortedSlots are a batch's slots, page by page, as if it began a run. Page i ends at ends[i].
type sortedSlots struct {
	slots []uint64
	ends  []uint32
}

// A keyed slot is one that has yet to be put in its page.
type keyed struct{ page, tag, number uint32 }

// sort counts each page's slots first, so that it can then put each straight in its place.
func (x *index) sort(stored *chain.Batch, ids []chain.Hash) sortedSlots {
	layout, next, unsorted := x.Layout, make([]uint32, len(x.pages)), slices.Grow(x.unsorted[:0], mostSlots*len(ids))
	note := func(t table, key *[32]byte, number uint32) {
		at := layout.locate(t, key)
		unsorted = append(unsorted, keyed{at.page, at.tag, number})
		next[at.page]++
	}
	var namer Namer
	for i := range ids {
		names := namer.Name(stored.Body[i*chain.EntrySize:])
		note(byID, (*[32]byte)(&ids[i]), 2*uint32(i))
		if names.HasOrder {
			note(byID, &names.Order, 2*uint32(i))
		}
		if names.HasSender {
			note(byAccount, &names.Sender, 2*uint32(i)+1)
		}
		if names.HasPayee {
			note(byAccount, &names.Payee, 2*uint32(i))
		}
	}
	var total uint32
	for page, count := range next {
		next[page], total = total, total+count
	}
	slots := make([]uint64, total)
	for _, k := range unsorted {
		slots[next[k.page]] = uint64(k.number)<<32 | uint64(k.tag)
		next[k.page]++
	}
	x.unsorted = unsorted
	return sortedSlots{slots, next}
}

func (x *index) add(b *batch, sorted sortedSlots) {
	b.run, b.first, x.added = x.openRun(), x.payments(), x.added+1
	x.runs[len(x.runs)-1] = append(x.open(), b)
	var start uint32
	for i, end := range sorted.ends {
		if end == start {
			continue
		}
		page := x.pages[i]
		for _, slot := range sorted.slots[start:end] {
			page = binary.LittleEndian.AppendUint64(page, slot+uint64(2*b.first)<<32)
		}
		x.pages[i], start = page, end
	}
}

// startRun follows the open run, which is now in a file.
func (x *index) startRun(file *runFile) {
	usual := 2 * slotSize * int(max(x.RunPayments, x.payments())) >> x.BucketBits
	x.runs, x.files = append(x.runs, nil), append(x.files, file)
	x.lastLabel = file.label
	for i, page := range x.pages {
		x.pages[i] = page[:0]
		if cap(page) > 4*usual {
			x.pages[i] = nil // a busy account's
		}
	}
}

// A search asks for a key's places in the runs from first to last.
type search struct {
	table       table
	key         [32]byte
	first, last uint32
	backward    bool
}

const lastRun = math.MaxUint32

// A candidate is a page that may have a key. It is in a file, or else it is the open run's and has its slots.
type candidate struct {
	run   []*batch
	slots []byte
	file  *runFile
	extent
}

// candidates reads nothing from the disk.
func (x *index) candidates(s search, at spot) iter.Seq[candidate] {
	return func(yield func(candidate) bool) {
		first, last := max(s.first, x.firstRun), min(s.last, x.openRun())
		for n := first; n <= last; n++ {
			i := int(n - x.firstRun)
			if s.backward {
				i = int(last - (n - first) - x.firstRun)
			}
			page := candidate{run: x.runs[i]}
			switch {
			case i < len(x.files) && x.mayHave(x.files[i], at):
				page.file, page.extent = x.files[i], x.files[i].extentOf(at.page)
			case i == len(x.files) && hasTag(x.pages[at.page], at.tag):
				page.slots = x.pages[at.page]
			default:
				continue
			}
			if !yield(page) {
				return
			}
		}
	}
}

func hasTag(slots []byte, tag uint32) bool {
	for ; len(slots) >= slotSize; slots = slots[slotSize:] {
		if binary.LittleEndian.Uint32(slots) == tag {
			return true
		}
	}
	return false
}

// mayHold reports false only if no run from one on has a payment.
func (x *index) mayHold(id chain.Hash, first uint32) bool {
	for range x.candidates(search{first: first, last: lastRun}, x.locate(byID, (*[32]byte)(&id))) {
		return true
	}
	return false
}

// find visits places in the order that they were indexed, or backward, until visit returns false.
func (x *index) find(s search, visit func(place) bool) (err error) {
	at := x.locate(s.table, &s.key)
	var buffer []byte
	for page := range x.candidates(s, at) {
		if page.file != nil {
			page.slots, err = page.file.page(at.page, &buffer)
			if err != nil {
				return err
			}
		}
		if !readPage(page.run, page.slots, at.tag, s.backward, visit) {
			break
		}
	}
	return nil
}

func readPage(run []*batch, slots []byte, tag uint32, backward bool, visit func(place) bool) bool {
	count, length := len(slots)/slotSize, runLength(run)
	var b *batch
	for i := range count {
		if backward {
			i = count - 1 - i
		}
		slot := binary.LittleEndian.Uint64(slots[i*slotSize:])
		number := uint32(slot >> 33)
		if uint32(slot) != tag || number >= length {
			continue
		}
		if b == nil || number-b.first >= b.count {
			b = run[sort.Search(len(run), func(i int) bool { return run[i].first > number })-1]
		}
		if !visit(place{batch: b, index: number - b.first, sender: slot>>32&1 == 1}) {
			return false
		}
	}
	return true
}

// runsOf returns the runs that hold a stretch of one chain. first is past last if none does.
func runsOf(batches []*batch) (first, last uint32) {
	i := slices.IndexFunc(batches, (*batch).indexed)
	if i < 0 {
		return lastRun, 0
	}
	return batches[i].run, lastIndexed(batches).run
}
