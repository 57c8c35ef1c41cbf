package ledger

import (
	"math/bits"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hugepages"
)

// freshOrders are the records of a batch that is being executed. They get their seconds when it ends.
// The nil value is empty.
type freshOrders struct {
	records []chain.PackedRecord
	// slots is an open-addressed set of the keys. A slot has a record's place plus one, under some bits of its hash.
	slots    []uint32
	hasStops bool
	// sinces has each record's, which fits since the expiry does.
	sinces []uint32
}

const (
	placeBits  = 24
	leastSlots = 64
)

// spareFresh is no sync.Pool, which the collector would empty between two large batches.
var spareFresh = make(chan *freshOrders, 2)

func newFreshOrders() *freshOrders {
	select {
	case f := <-spareFresh:
		return f
	default:
		return &freshOrders{slots: make([]uint32, leastSlots)}
	}
}

func (f *freshOrders) release() {
	if f == nil {
		return
	}
	// A batch is usually about as large as the last, so it starts with as many slots as that one needed.
	f.slots = f.slots[:min(len(f.slots), max(leastSlots, 2<<bits.Len(uint(len(f.records)))))]
	clear(f.slots)
	*f = freshOrders{records: f.records[:0], sinces: f.sinces[:0], slots: f.slots}
	select {
	case spareFresh <- f:
	default:
	}
}

func slotTag(hash uint64) uint32 { return uint32(hash>>32) >> placeBits << placeBits }

//go:noinline
func (f *freshOrders) prefetch(orders []tableAnswer) (unused uint32) {
	if f == nil {
		return 0
	}
	for _, order := range orders {
		unused += f.slots[order.hash&uint32(len(f.slots)-1)]
	}
	return unused
}

// slot returns the key's slot, or the empty one that it would take.
func (f *freshOrders) slot(key chain.PackedRecord, hash uint64) *uint32 {
	for at := hash; ; at++ {
		slot := &f.slots[at&uint64(len(f.slots)-1)]
		if place := *slot ^ slotTag(hash); *slot == 0 || (place < 1<<placeBits && f.records[place-1].Bare() == key) {
			return slot
		}
	}
}

func (f *freshOrders) has(key chain.PackedRecord) bool {
	return f != nil && *f.slot(key, hashKey(key)) != 0
}

func (f *freshOrders) hasStop(key chain.PackedRecord) bool {
	return f != nil && f.hasStops && f.has(key)
}

// bars reports whether the batch has a conversion with this key that Meets a since.
func (f *freshOrders) bars(key chain.PackedRecord, since uint64) bool {
	return f.hasStop(key) && uint64(f.sinces[*f.slot(key, hashKey(key))%(1<<placeBits)-1]) >= since
}

func (f *freshOrders) add(account uint32, key chain.OrderKey, since uint64, outcome chain.Outcome) {
	f.hasStops = f.hasStops || outcome == chain.OrderStopped
	f.records = append(f.records, chain.PackKey(account, key).With(0, 0, outcome))
	f.sinces = append(f.sinces, uint32(since))
	if 2*len(f.records) <= len(f.slots) {
		f.index(len(f.records) - 1)
		return
	}
	if size := 4 * len(f.slots); size > cap(f.slots) {
		f.slots = hugepages.Make[uint32](size, size)
	} else {
		f.slots = f.slots[:size]
		clear(f.slots)
	}
	for place := range f.records {
		f.index(place)
	}
}

func (f *freshOrders) index(place int) {
	key := f.records[place].Bare()
	hash := hashKey(key)
	*f.slot(key, hash) = slotTag(hash) | uint32(place+1)
}

// drain returns the sorted records for a batch at second, in a span with the given start, and releases f.
func (f *freshOrders) drain(second, start uint64) []chain.PackedRecord {
	defer f.release()
	sorted := hugepages.Make[chain.PackedRecord](len(f.records), len(f.records))
	for i, record := range f.records {
		sorted[i] = record.With(second-start, second-uint64(f.sinces[i]), record.Outcome())
	}
	sortRecords(sorted, f.records)
	return sorted
}

// sortRecords is a radix sort from the highest bit in which the records differ, so that it is as fast
// for one payer's payroll as for many payers.
func sortRecords(records, scratch []chain.PackedRecord) {
	const mostBits, fewest = 10, 24
	if len(records) <= fewest {
		for i := 1; i < len(records); i++ {
			for j := i; j > 0 && records[j].Less(records[j-1]); j-- {
				records[j], records[j-1] = records[j-1], records[j]
			}
		}
		return
	}
	var differ chain.PackedRecord
	for _, r := range records {
		differ.High |= r.High ^ records[0].High
		differ.Low |= r.Low ^ records[0].Low
	}
	width, same := uint(min(mostBits, bits.Len(uint(len(records)))-1)), uint(bits.LeadingZeros64(differ.High))
	if same == 64 {
		same += uint(bits.LeadingZeros64(differ.Low))
	}
	if same == 128 {
		return
	}
	digit := func(r chain.PackedRecord) uint64 {
		if same >= 64 {
			return r.Low << (same - 64) >> (64 - width)
		}
		return (r.High<<same | r.Low>>(64-same)) >> (64 - width)
	}
	var ends [1<<mostBits + 1]uint32
	for _, r := range records {
		ends[digit(r)+1]++
	}
	for d := range 1 << width {
		ends[d+1] += ends[d]
	}
	for _, r := range records {
		d := digit(r)
		scratch[ends[d]] = r
		ends[d]++
	}
	copy(records, scratch)
	var from uint32
	for _, end := range ends[:1<<width] {
		if end-from > 1 {
			sortRecords(records[from:end], scratch[from:end])
		}
		from = end
	}
}
