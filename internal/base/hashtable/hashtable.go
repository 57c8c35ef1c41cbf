// Package hashtable has a map whose cache misses can be overlapped. In one of Go's own with a million keys,
// each lookup waits for two or three in turn, which is most of a microsecond (journal/400000-posts.md).
package hashtable

import (
	"hash/maphash"
	"iter"
	"math/rand/v2"

	"harbor.example/kestrel/internal/base/hugepages"
)

const (
	leastSlots = 8
	// A table grows when it is half full, and shrinks only when it is far emptier, since each block empties much of it.
	sparsest = 64
	// warmedAtOnce is more misses than a core can have under way.
	warmedAtOnce = 64
)

// A Table holds values that know their keys. It is not safe for concurrent use.
type Table[K comparable, V any] struct {
	keyOf func(*V) K
	seed  maphash.Seed
	// slots are a power of two, and are probed in line.
	slots []slot[V]
	count int
	// warmed keeps the compiler from dropping Warm's reads.
	warmedHash uint64
	warmedKey  K
}

type slot[V any] struct {
	hash  uint64
	value *V
}

// New returns an empty table. A value's key must not change while it is in there.
func New[K comparable, V any](keyOf func(*V) K) *Table[K, V] {
	return &Table[K, V]{keyOf: keyOf, seed: maphash.MakeSeed(), slots: make([]slot[V], leastSlots)}
}

// Len returns the number of values.
func (t *Table[K, V]) Len() int { return t.count }

func (t *Table[K, V]) wrap(at uint64) uint64 { return at & uint64(len(t.slots)-1) }

// find returns the slot that has a key, or else the empty one where it belongs.
func (t *Table[K, V]) find(key K) (at, hash uint64) {
	hash = maphash.Comparable(t.seed, key)
	for at = t.wrap(hash); ; at = t.wrap(at + 1) {
		if s := t.slots[at]; s.value == nil || (s.hash == hash && t.keyOf(s.value) == key) {
			return at, hash
		}
	}
}

// Get returns a key's value, or nil.
func (t *Table[K, V]) Get(key K) *V {
	at, _ := t.find(key)
	return t.slots[at].value
}

// Put adds a value, in place of any with its key.
func (t *Table[K, V]) Put(value *V) {
	at, hash := t.find(t.keyOf(value))
	if t.slots[at].value == nil {
		t.count++
	}
	t.slots[at] = slot[V]{hash, value}
	if 2*t.count > len(t.slots) {
		t.resize(2 * len(t.slots))
	}
}

// Delete removes a key's value, if it has one.
func (t *Table[K, V]) Delete(key K) {
	hole, _ := t.find(key)
	if t.slots[hole].value == nil {
		return
	}
	for at := t.wrap(hole + 1); t.slots[at].value != nil; at = t.wrap(at + 1) {
		if fromHome := t.wrap(at - t.slots[at].hash); fromHome >= t.wrap(at-hole) {
			t.slots[hole], hole = t.slots[at], at
		}
	}
	t.slots[hole] = slot[V]{}
	t.count--
	if len(t.slots) > max(leastSlots, t.count)*sparsest {
		t.resize(len(t.slots) / 2)
	}
}

func (t *Table[K, V]) resize(slots int) {
	old := t.slots
	t.slots = hugepages.Make[slot[V]](slots, slots)
	for _, s := range old {
		if s.value == nil {
			continue
		}
		at := t.wrap(s.hash)
		for t.slots[at].value != nil {
			at = t.wrap(at + 1)
		}
		t.slots[at] = s
	}
}

// Warm brings into the cache what calls with n keys will read. No read here waits for another, so their misses overlap.
func (t *Table[K, V]) Warm(n int, key func(i int) K) {
	if n < 2 || t.count == 0 {
		return
	}
	var room [warmedAtOnce]uint64
	var found [warmedAtOnce]*V
	for from := 0; from < n; from += warmedAtOnce {
		hashes, values := room[:min(warmedAtOnce, n-from)], found[:0]
		for i := range hashes {
			hashes[i] = maphash.Comparable(t.seed, key(from+i))
		}
		for _, hash := range hashes {
			t.warmedHash += t.slots[t.wrap(hash)].hash + t.slots[t.wrap(hash+2)].hash // a probe may reach the next cache line
		}
		for _, hash := range hashes {
			at := t.wrap(hash)
			for t.slots[at].value != nil && t.slots[at].hash != hash {
				at = t.wrap(at + 1)
			}
			if value := t.slots[at].value; value != nil {
				values = append(values, value)
			}
		}
		for _, value := range values {
			t.warmedKey = t.keyOf(value)
		}
	}
}

// All yields the values in no order, and from another one each time. The table must not change meanwhile.
func (t *Table[K, V]) All() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		first := rand.Uint64()
		for i := range uint64(len(t.slots)) {
			if value := t.slots[t.wrap(first+i)].value; value != nil && !yield(value) {
				return
			}
		}
	}
}
