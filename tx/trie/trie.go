// Package trie is the Merkle trie that holds a ledger's lasting records. A trie never changes: an edit
// makes a new one, which shares the rest. Its shape and its hash depend only on the records that it holds.
package trie

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"math/bits"
	"runtime"
	"slices"
	"sort"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

const (
	// KeySize is the length of every key.
	KeySize = 15
	// MaxValue is the length of the longest value.
	MaxValue = 4000
	// maxRecord has room for a key, a length and a value.
	maxRecord = KeySize + 2 + MaxValue
	// leafBytes is the most that several records take in one leaf. Smaller leaves would spend more on nodes than on records.
	leafBytes = 1024
	// leastBeside edits repay waking a core.
	leastBeside = 1024
)

// A Key names a record. Records are sorted by their keys' bytes.
type Key [KeySize]byte

// Compare orders keys.
func (k Key) Compare(other Key) int { return k.compare(&other) }

func (k *Key) compare(other *Key) int {
	if start, others := binary.BigEndian.Uint64(k[:]), binary.BigEndian.Uint64(other[:]); start != others {
		return cmp.Compare(start, others)
	}
	return cmp.Compare(binary.BigEndian.Uint64(k[KeySize-8:]), binary.BigEndian.Uint64(other[KeySize-8:]))
}

func (k *Key) bit(i int) int { return int(k[i/8] >> (7 - i%8) & 1) }

// common counts the bits with which two keys begin alike.
func (k *Key) common(other *Key) int {
	for i := range k {
		if differ := k[i] ^ other[i]; differ != 0 {
			return 8*i + bits.LeadingZeros8(differ)
		}
	}
	return 8 * KeySize
}

// A Sum stands for some records. It is zero for none.
type Sum struct {
	Hash chain.Hash `json:"hash"`
	// Bytes is their length. Hashes cover it, so that a snapshot's cut can be checked before its records come.
	Bytes uint64 `json:"bytes"`
}

// Root is what a ledger's hash covers of a whole trie. It is zero for an empty one.
func (s Sum) Root() chain.Hash {
	if s == (Sum{}) {
		return chain.Hash{}
	}
	return chain.Digest("kestrel/trie/v1", []chain.Hash{s.Hash}, s.Bytes)
}

func forkSum(bit int, left, right Sum) Sum {
	return Sum{chain.Digest("kestrel/trie-fork/v1", []chain.Hash{left.Hash, right.Hash}, uint64(bit), left.Bytes, right.Bytes), left.Bytes + right.Bytes}
}

// A Trie is a leaf with records, or a fork at the first bit in which its keys differ. The nil Trie is empty.
type Trie struct {
	sides [2]*Trie
	// records are a leaf's, in the form of Append.
	records []byte
	first   Key
	bit     uint8
	sum     Sum
}

// Sum returns that of all its records.
func (t *Trie) Sum() Sum {
	if t == nil {
		return Sum{}
	}
	return t.sum
}

func (t *Trie) isFork() bool { return t != nil && t.records == nil }

func newLeaf(records []byte) *Trie {
	hash := sha256.Sum256(append(append(make([]byte, 0, 32+leafBytes), "kestrel/trie-leaf/v1"...), records...))
	return &Trie{sum: Sum{hash, uint64(len(records))}, first: Key(records), records: records}
}

// join returns the trie of two sides whose keys first differ at a bit.
func join(bit int, left, right *Trie) *Trie {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.sum.Bytes+right.sum.Bytes <= leafBytes:
		return newLeaf(slices.Concat(left.records, right.records))
	}
	return &Trie{sum: forkSum(bit, left.sum, right.sum), first: left.first, bit: uint8(bit), sides: [2]*Trie{left, right}}
}

// A Record is a key and its value. As an edit, one with no value deletes its key.
type Record struct {
	Key   Key
	Value []byte
}

func (r *Record) append(buf []byte) []byte {
	return append(binary.AppendUvarint(append(buf, r.Key[:]...), uint64(len(r.Value))), r.Value...)
}

func (r *Record) size() int { return KeySize + (bits.Len(uint(len(r.Value))|1)+6)/7 + len(r.Value) }

// firstOf returns where the value of a leaf's first record lies. Unlike cut it checks nothing.
func firstOf(records []byte) (start, end int) {
	length := int(records[KeySize])
	if length < 0x80 {
		return KeySize + 1, KeySize + 1 + length
	}
	return KeySize + 2, KeySize + 2 + length - 0x80 + int(records[KeySize+1])<<7
}

// cut returns the first record, whose value is nil unless it is whole and has only one spelling.
func cut(records []byte) (r Record, rest []byte) {
	if len(records) <= KeySize {
		return r, nil
	}
	length, size := binary.Uvarint(records[KeySize:])
	start := KeySize + size
	if size <= 0 || records[start-1] == 0 || length > uint64(min(MaxValue, len(records)-start)) {
		return r, nil
	}
	end := start + int(length)
	return Record{Key(records), records[start:end:end]}, records[end:]
}

// build takes sorted records that all have values, and copies them.
func build(records []Record) *Trie {
	if len(records) == 0 {
		return nil
	}
	size := 0
	for i := 0; i < len(records) && size <= leafBytes; i++ {
		size += records[i].size()
	}
	if size <= leafBytes || len(records) == 1 {
		leaf := make([]byte, 0, size)
		for i := range records {
			leaf = records[i].append(leaf)
		}
		return newLeaf(leaf)
	}
	bit := records[0].Key.common(&records[len(records)-1].Key)
	sides := split(records, bit)
	return join(bit, build(sides[0]), build(sides[1]))
}

// split takes sorted records whose keys are alike before a bit.
func split(records []Record, bit int) [2][]Record {
	at := sort.Search(len(records), func(i int) bool { return records[i].Key.bit(bit) == 1 })
	return [2][]Record{records[:at], records[at:]}
}

// With returns the trie after some edits, whose keys must rise and whose values must be within MaxValue.
func (t *Trie) With(edits []Record) *Trie {
	if len(edits) == 0 {
		return t
	}
	if !t.isFork() {
		return t.leafWith(edits)
	}
	bit, sides := min(t.first.common(&edits[0].Key), t.first.common(&edits[len(edits)-1].Key)), [2]*Trie{}
	if bit < int(t.bit) {
		sides[t.first.bit(bit)] = t
	} else {
		bit, sides = int(t.bit), t.sides
	}
	each := split(edits, bit)
	if min(len(each[0]), len(each[1])) < leastBeside {
		return join(bit, sides[0].With(each[0]), sides[1].With(each[1]))
	}
	return joinBeside(bit, sides, each)
}

func joinBeside(bit int, sides [2]*Trie, edits [2][]Record) *Trie {
	cores.Beside(true, func() { sides[0] = sides[0].With(edits[0]) }, func() { sides[1] = sides[1].With(edits[1]) })
	return join(bit, sides[0], sides[1])
}

// leafWith is With for a leaf, or for the empty trie.
func (t *Trie) leafWith(edits []Record) *Trie {
	var room [48]Record
	var old []byte
	if t != nil {
		old = t.records
	}
	records := room[:0]
	for len(old) > 0 || len(edits) > 0 {
		order := -1
		if len(old) == 0 {
			order = 1
		} else if len(edits) > 0 {
			order = (*Key)(old).compare(&edits[0].Key)
		}
		if order <= 0 {
			start, end := firstOf(old)
			if order < 0 {
				records = append(records, Record{Key(old), old[start:end]})
			}
			old = old[end:]
		}
		if order >= 0 {
			if len(edits[0].Value) > 0 {
				records = append(records, edits[0])
			}
			edits = edits[1:]
		}
	}
	return build(records)
}

// Get returns a key's value, or nil. The caller must not change it.
func (t *Trie) Get(key Key) []byte {
	for t.isFork() {
		t = t.sides[key.bit(int(t.bit))]
	}
	if t == nil {
		return nil
	}
	for records := t.records; len(records) > 0; {
		start, end := firstOf(records)
		switch (*Key)(records).compare(&key) {
		case 0:
			return records[start:end:end]
		case 1:
			return nil
		}
		records = records[end:]
	}
	return nil
}

// Warm brings what Get needs for some keys into the processor's cache. It takes them down together, so that their misses overlap.
func (t *Trie) Warm(keys []Key) {
	var room [64]*Trie
	var read byte
	for some := range slices.Chunk(keys, len(room)) {
		at := room[:len(some)]
		for i := range at {
			at[i] = t
		}
		for deeper := t != nil; deeper; {
			deeper = false
			for i, part := range at {
				if part.isFork() {
					at[i], deeper = part.sides[some[i].bit(int(part.bit))], true
				}
			}
		}
		for _, leaf := range at {
			for from := 0; leaf != nil && from < min(len(leaf.records), leafBytes); from += 64 {
				read |= leaf.records[from]
			}
		}
	}
	runtime.KeepAlive(read)
}

// Under yields the records whose keys begin with a prefix, in order.
func (t *Trie) Under(prefix []byte) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		found, _ := t.descend(prefix)
		found.leaves(func(records []byte) bool {
			for r, rest := cut(records); r.Value != nil; r, rest = cut(rest) {
				if bytes.HasPrefix(r.Key[:], prefix) && !yield(r) {
					return false
				}
			}
			return true
		})
	}
}

// BytesUnder returns the length of the records with a prefix. If they fit in a leaf, it returns that leaf's.
func (t *Trie) BytesUnder(prefix []byte) uint64 {
	found, _ := t.descend(prefix)
	return found.Sum().Bytes
}

// descend returns the way to a part that has all the keys with a prefix. That is a leaf, unless all its keys have the prefix.
func (t *Trie) descend(prefix []byte) (found *Trie, path []Fork) {
	var key Key
	copy(key[:], prefix)
	for t.isFork() && (int(t.bit) < 8*len(prefix) || !bytes.HasPrefix(t.first[:], prefix)) {
		side := key.bit(int(t.bit))
		path, t = append(path, Fork{t.bit, t.sides[1-side].sum}), t.sides[side]
	}
	return t, path
}

func (t *Trie) leaves(visit func(records []byte) bool) bool {
	if t.isFork() {
		return t.sides[0].leaves(visit) && t.sides[1].leaves(visit)
	}
	return t == nil || visit(t.records)
}

// Append adds all the records to buf, in order. Each is its key, its value's length as a varint, and its value.
func (t *Trie) Append(buf []byte) []byte {
	t.leaves(func(records []byte) bool {
		buf = append(buf, records...)
		return true
	})
	return buf
}

// Decode returns the trie that Append has written. It does not keep the bytes.
func Decode(encoded []byte) (*Trie, error) {
	var records []Record
	for len(encoded) > 0 {
		var r Record
		if r, encoded = cut(encoded); r.Value == nil || len(records) > 0 && records[len(records)-1].Key.Compare(r.Key) >= 0 {
			return nil, errors.New("the trie's records are malformed, or out of order")
		}
		records = append(records, r)
	}
	return build(records), nil
}
