package ledger

import (
	"math/bits"
	"math/rand/v2"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hugepages"
)

const (
	// recordsPerWord gives each record 16 bits of a filter, which then passes about one absent key in 150.
	recordsPerWord = 4
	// shelvesPerTable balances the shelves against the spans that are not yet on one.
	shelvesPerTable = 16
)

// keySeeds keep a payer from choosing keys that crowd one word or slot. No result depends on them.
var keySeeds = [2]uint64{rand.Uint64(), rand.Uint64()}

func hashKey(key chain.PackedRecord) uint64 {
	high, low := bits.Mul64(key.High^keySeeds[0], key.Low^keySeeds[1])
	high, low = bits.Mul64(high^low, 0x9e3779b97f4a7c15)
	return high ^ low
}

// A filter is a Bloom filter of keys. All of a key's bits are in one word, so that asking costs one cache miss.
type filter []uint64

func newFilter(spans ...*span) filter {
	words := int(countRecords(spans))/recordsPerWord + 1
	f := filter(hugepages.Make[uint64](words, words))
	for _, s := range spans {
		for _, record := range s.records {
			hash := hashKey(record.Bare())
			*f.word(hash) |= filterBits(hash)
		}
	}
	return f
}

func filterBits(hash uint64) uint64 {
	return 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64) | 1<<(hash>>24%64)
}

func (f filter) word(hash uint64) *uint64 {
	at, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[at]
}

// A query asks whether a key has a record that Meets a since.
type query struct {
	key               chain.PackedRecord
	hash, bits, since uint64
	// If so, the window's payment has met that obstacle.
	payment uint8
	obstacle
}

func newQuery(key chain.PackedRecord, since uint64, payment int, o obstacle) query {
	hash := hashKey(key)
	return query{key, hash, filterBits(hash), since, uint8(payment), o}
}

// sift calls passed for each of up to a window of queries that the filter passes, and whose since is no later than last.
func (f filter) sift(queries []query, last uint64, passed func(i int)) {
	var missing [window]uint64
	for i := range queries { // no branch here waits for a load, so the cache misses overlap
		if q := &queries[i]; q.since <= last {
			missing[i] = q.bits &^ *f.word(q.hash)
		}
	}
	for i := range queries {
		if missing[i] == 0 && queries[i].since <= last {
			passed(i)
		}
	}
}

func (s *span) answer(queries []query, known *tableAnswers) {
	s.filter.sift(queries, s.Last, func(i int) {
		if q := &queries[i]; known[q.payment].met&q.obstacle == 0 && s.has(q.key, q.since) {
			known[q.payment].met |= q.obstacle
		}
	})
}

// A shelf is one filter for several spans. An order with an old since asks a few shelves, and not hundreds of spans.
type shelf struct {
	spans  []*span
	filter filter
}

func (s shelf) last() uint64 { return s.spans[len(s.spans)-1].Last }

// shelve drops the shelves that the floor has passed, and fills new ones with spans that take no more batches.
func (t *OrderTable) shelve(size uint64) {
	var shelves []shelf
	for _, s := range t.shelves {
		if s.last() > t.floor {
			shelves = append(shelves, s)
		}
	}
	t.shelves, t.loose = shelves, min(t.loose, len(t.kept()))
	for n := 2; n < t.loose; n++ {
		if spans := t.spans[len(t.spans)-t.loose:][:n]; countRecords(spans) >= size/shelvesPerTable {
			t.shelves = append(t.shelves, shelf{append([]*span(nil), spans...), newFilter(spans...)})
			t.loose, n = t.loose-n, 1
		}
	}
}

// answer looks up to a window of queries up. It may miss records that are below the floor.
func (t *OrderTable) answer(queries []query, known *tableAnswers) {
	if t == nil || len(queries) == 0 {
		return
	}
	oldest := queries[0].since
	for i := range queries {
		oldest = min(oldest, queries[i].since)
	}
	for _, s := range t.spans[len(t.spans)-t.loose:] {
		if s.Last >= oldest {
			s.answer(queries, known)
		}
	}
	for _, s := range t.shelves {
		if s.last() >= oldest {
			s.filter.sift(queries, s.last(), func(i int) {
				for _, span := range s.spans {
					span.answer(queries[i:i+1], known)
				}
			})
		}
	}
}
