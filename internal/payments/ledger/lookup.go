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

// An inquiry is up to a window of queries, and where their answers go. Its methods take some of them, by their indexes.
type inquiry struct {
	queries []query
	known   *tableAnswers
}

// sift appends those that a filter passes, and whose since is no later than last.
func (n inquiry) sift(passed, some []uint8, f filter, last uint64) []uint8 {
	var passes [window]bool
	for _, i := range some { // no branch here waits for a load, so the cache misses overlap
		if q := &n.queries[i]; q.since <= last {
			passes[i] = q.bits&^*f.word(q.hash) == 0
		}
	}
	for _, i := range some {
		if q := &n.queries[i]; passes[i] && n.known[q.payment].met&q.obstacle == 0 {
			passed = append(passed, i)
		}
	}
	return passed
}

// ask makes its binary searches a step of each in turn, so that their cache misses overlap too.
func (n inquiry) ask(s *span, some []uint8) {
	some = n.sift(make([]uint8, 0, window), some, s.filter, s.Last)
	if len(some) == 0 {
		return
	}
	var starts [window]uint32
	for left := uint32(len(s.records)); left > 1; left -= left / 2 {
		for k, i := range some {
			record, key := s.records[starts[k]+left/2], n.queries[i].key
			_, less := bits.Sub64(record.Low, key.Low, 0)
			_, less = bits.Sub64(record.High, key.High, less)
			starts[k] += uint32(less) * (left / 2)
		}
	}
	for k, i := range some {
		if q := &n.queries[i]; s.hasFrom(int(starts[k]), q.key, q.since) {
			n.known[q.payment].met |= q.obstacle
		}
	}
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
	n, oldest, all := inquiry{queries, known}, queries[0].since, make([]uint8, 0, window)
	for i := range queries {
		oldest, all = min(oldest, queries[i].since), append(all, uint8(i))
	}
	for _, s := range t.spans[len(t.spans)-t.loose:] {
		if s.Last >= oldest {
			n.ask(s, all)
		}
	}
	for _, s := range t.shelves {
		if s.last() < oldest {
			continue
		}
		if passed := n.sift(make([]uint8, 0, window), all, s.filter, s.last()); len(passed) > 0 {
			for _, span := range s.spans {
				n.ask(span, passed)
			}
		}
	}
}
