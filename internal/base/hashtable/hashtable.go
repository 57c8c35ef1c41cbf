// Package hashtable has a map whose cache misses can be overlapped. In one of Go's own with a million keys,
// each lookup waits for two or three in turn, which is most of a microsecond (journal/400000-posts.md).
package hashtable

import (
	"hash/maphash"
	"iter"
	"math/rand/v2"
	"sync/atomic"

	"harbor.example/kestrel/internal/base/hugepages"
	"harbor.example/kestrel/internal/base/warm"
)

const (
	leastSlots = 8
	// A table grows when it is half full, and shrinks only when it is far emptier, since each block empties much of it.
	sparsest = 64
	// warmedAtOnce is more misses than a core can have under way.
	warmedAtOnce = 64
	// A table of up to cachedSlots needs no warming, and nearly every key is found within usualProbes.
	cachedSlots = 1024
	usualProbes = 8
)

// A Table holds values that know their keys. It is not safe for concurrent use.
type Table[K comparable, V any] struct {
	keyOf func(*V) K
	seed  maphash.Seed
	// slots are a power of two, and are probed in line.
	slots []slot[V]
	count int
	// shown is slots again, for Warm.
	shown atomic.Pointer[[]slot[V]]
}

type slot[V any] struct {
	hash  Hash
	value *V
}

// A Hash is a key's in one table. Whoever keeps it need not hash the key again, or under a lock.
type Hash uint32

// New returns an empty table. A value's key must not change while it is in there.
func New[K comparable, V any](keyOf func(*V) K) *Table[K, V] {
	return &Table[K, V]{keyOf: keyOf, seed: maphash.MakeSeed(), slots: make([]slot[V], leastSlots)}
}

// Len returns the number of values.
func (t *Table[K, V]) Len() int { return t.count }

func (t *Table[K, V]) wrap(at Hash) Hash { return at & Hash(len(t.slots)-1) }

// Hash is safe for anyone at any time.
func (t *Table[K, V]) Hash(key K) Hash { return Hash(maphash.Comparable(t.seed, key)) }

// find returns the slot that has a key, or else the empty one where it belongs.
func (t *Table[K, V]) find(hash Hash, key K) (at Hash) {
	for at = t.wrap(hash); ; at = t.wrap(at + 1) {
		if s := t.slots[at]; s.value == nil || (s.hash == hash && t.keyOf(s.value) == key) {
			return at
		}
	}
}

// Get returns a key's value, or nil.
func (t *Table[K, V]) Get(key K) *V { return t.GetHashed(t.Hash(key), key) }

// GetHashed is Get, given the key's hash.
func (t *Table[K, V]) GetHashed(hash Hash, key K) *V { return t.slots[t.find(hash, key)].value }

// Put adds a value, in place of any with its key.
func (t *Table[K, V]) Put(value *V) {
	key := t.keyOf(value)
	hash := t.Hash(key)
	if s := &t.slots[t.find(hash, key)]; s.value != nil {
		s.value = value
	} else {
		t.Add(hash, value)
	}
}

// Add takes a value whose key is not in the table, and that key's hash.
func (t *Table[K, V]) Add(hash Hash, value *V) {
	t.slots[t.slotOf(hash, nil)] = slot[V]{hash, value}
	if t.count++; 2*t.count > len(t.slots) {
		t.resize(2 * len(t.slots))
	}
}

// slotOf returns the slot that has this very value, or else the empty one where it belongs.
func (t *Table[K, V]) slotOf(hash Hash, value *V) (at Hash) {
	for at = t.wrap(hash); t.slots[at].value != nil && t.slots[at].value != value; {
		at = t.wrap(at + 1)
	}
	return at
}

// Delete removes a key's value, if it has one.
func (t *Table[K, V]) Delete(key K) { t.empty(t.find(t.Hash(key), key)) }

// Remove removes this very value, if the table has it, given its key's hash.
func (t *Table[K, V]) Remove(hash Hash, value *V) { t.empty(t.slotOf(hash, value)) }

func (t *Table[K, V]) empty(hole Hash) {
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
	t.shown.Store(new(t.slots))
	for _, s := range old {
		if s.value != nil {
			t.slots[t.slotOf(s.hash, nil)] = s
		}
	}
}

// Warm brings into the cache what calls with n hashes will read. It is safe for anyone at any time,
// so that the misses can be taken before a lock is: what it reads decides only what else it reads.
//
//go:norace
func (t *Table[K, V]) Warm(n int, hashOf func(i int) Hash) {
	shown := t.shown.Load()
	if n < 2 || shown == nil || len(*shown) <= cachedSlots {
		return
	}
	slots, mask := *shown, Hash(len(*shown)-1)
	var room [warmedAtOnce]Hash
	var found [warmedAtOnce]*V
	for from := 0; from < n; from += warmedAtOnce {
		hashes, values := room[:min(warmedAtOnce, n-from)], found[:0]
		for i := range hashes {
			hashes[i] = hashOf(from + i)
			warm.Value(&slots[hashes[i]&mask])
			warm.Value(&slots[(hashes[i]+2)&mask]) // a probe may reach the next cache line
		}
		for _, hash := range hashes {
			for at := hash; at != hash+usualProbes && slots[at&mask].value != nil; at++ {
				if slots[at&mask].hash == hash {
					values = append(values, slots[at&mask].value)
					break
				}
			}
		}
		for _, value := range values {
			warm.Value(value)
		}
	}
}

// All yields the values in no order, and from another one each time. The table must not change meanwhile.
func (t *Table[K, V]) All() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		first := Hash(rand.Uint32())
		for i := range Hash(len(t.slots)) {
			if value := t.slots[t.wrap(first+i)].value; value != nil && !yield(value) {
				return
			}
		}
	}
}
