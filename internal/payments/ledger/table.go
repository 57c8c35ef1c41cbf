package ledger

import (
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hugepages"
)

const (
	// keptSeconds lets a quiet chain's table stay small, and still answer for yesterday's orders.
	keptSeconds = 24 * 60 * 60
	// A span takes no more batches once it has its share of the table, or is spanSeconds old.
	// Smaller spans would make proofs longer, and larger ones cost more to extend.
	spansPerTable = 256
	spanSeconds   = 60 * 60
	// Half a small table would pass before a reset's orders could be renewed, so more stays for proofs, up to a length that those can bear.
	leastForgotten     = 1 << 20
	mostForgottenSpans = 2 * spansPerTable
)

// An OrderTable is the recent orders of one state. It never changes: a batch makes a new table, which shares all
// but the newest span. So states copy, undo and freeze it as a pointer. It is nil until a chain's first order.
type OrderTable struct {
	// before sums up the spans that are gone.
	before chain.Trail
	// The first forgotten spans are below the floor. They are no part of the state, and
	// serve only to prove that an order which the floor has passed did not pay.
	spans     []*span
	forgotten int
	floor     uint64
	// records counts all that the chain has ever had.
	records uint64
	// The shelves have all kept spans but the last loose ones.
	shelves []shelf
	loose   int

	summed sync.Once
	// trails has the trail before each span, and then that after the last.
	trails []chain.Trail
}

// Floor returns the last second of which the table may have forgotten records.
func (t *OrderTable) Floor() uint64 {
	if t == nil {
		return 0
	}
	return t.floor
}

// Len returns the number of records above the floor.
func (t *OrderTable) Len() uint64 { return countRecords(t.kept()) }

func (t *OrderTable) kept() []*span {
	if t == nil {
		return nil
	}
	return t.spans[t.forgotten:]
}

func countRecords(spans []*span) (count uint64) {
	for _, s := range spans {
		count += s.Count
	}
	return count
}

// olderThan compares two tables of one chain.
func (t *OrderTable) olderThan(other *OrderTable) bool {
	return other != nil && (t == nil || t.records < other.records)
}

func (t *OrderTable) trail(spans int) chain.Trail {
	t.summed.Do(func() {
		t.trails = append(make([]chain.Trail, 0, len(t.spans)+1), t.before)
		for i, s := range t.spans {
			t.trails = append(t.trails, t.trails[i].Add(s.Span, s.top()))
		}
	})
	return t.trails[spans]
}

func (t *OrderTable) root() chain.Hash {
	if t == nil {
		return chain.Hash{}
	}
	return chain.OrdersRoot(t.trail(len(t.spans)), t.floor, uint64(len(t.kept())))
}

// openSpan returns the span that a batch at second extends, which may be a new and empty one.
func (t *OrderTable) openSpan(second, size uint64) *span {
	if kept := t.kept(); len(kept) > 0 {
		if s := kept[len(kept)-1]; s.Count < size/spansPerTable && second < s.Start+spanSeconds {
			return s
		}
	}
	return &span{Span: chain.Span{Start: second}}
}

// extend returns the table after a batch at second has added sorted records to the open span. It keeps the records.
func (t *OrderTable) extend(open *span, added []chain.PackedRecord, second, size uint64) *OrderTable {
	next := &OrderTable{}
	if t != nil {
		next.before, next.spans, next.forgotten, next.floor, next.records = t.before, t.spans, t.forgotten, t.floor, t.records
		next.shelves, next.loose = t.shelves, t.loose
	}
	next.records += uint64(len(added))
	if open.Count > 0 {
		next.spans, added = next.spans[:len(next.spans)-1], merge(open.records, added)
	} else {
		next.loose++
	}
	newest := newSpan(chain.Span{Count: uint64(len(added)), Start: open.Start, Last: second}, added)
	next.spans = slices.Concat(next.spans, []*span{newest})
	next.forget(second, size)
	next.shelve(size)
	return next
}

// forget raises the floor past the oldest spans, and lets go of those that proofs have had long enough.
func (t *OrderTable) forget(second, size uint64) {
	for count := t.Len(); t.forgotten < len(t.spans)-1; t.forgotten++ {
		oldest := t.spans[t.forgotten]
		if count <= size && second <= oldest.Last+keptSeconds {
			break
		}
		count, t.floor = count-oldest.Count, oldest.Last
	}
	for t.forgotten > 0 {
		if t.forgotten <= mostForgottenSpans && second <= t.spans[0].Last+keptSeconds && countRecords(t.spans[1:t.forgotten]) < max(size/2, leastForgotten) {
			break
		}
		t.before = t.before.Add(t.spans[0].Span, t.spans[0].top())
		t.spans, t.forgotten = slices.Delete(t.spans, 0, 1), t.forgotten-1
	}
}

func merge(a, b []chain.PackedRecord) []chain.PackedRecord {
	merged := hugepages.Make[chain.PackedRecord](0, len(a)+len(b))
	for _, record := range b {
		n := 0
		for n < len(a) && a[n].Less(record) {
			n++
		}
		merged, a = append(append(merged, a[:n]...), record), a[n:]
	}
	return append(merged, a...)
}
