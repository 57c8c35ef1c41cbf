package ledger

import (
	"slices"
	"sort"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

const (
	// A span keeps its tree only from subtreeHeight up, which is a sixty-fourth of it. Proofs hash the rest again.
	subtreeHeight  = 6
	subtreeRecords = chain.LeafRecords << subtreeHeight
	recordBytes    = chain.RecordSize + 8/recordsPerWord
)

// A span is the sorted records of some consecutive batches. It never changes, so all states share it without locks.
type span struct {
	chain.Span
	records []chain.PackedRecord
	filter  filter

	hashed sync.Once
	upper  chain.MerkleTree
	top    func() chain.Hash
}

func newSpan(header chain.Span, records []chain.PackedRecord) *span {
	s := &span{Span: header, records: records}
	s.filter, s.top = newFilter(s), sync.OnceValue(func() chain.Hash { return s.node(s.Height(), 0) })
	return s
}

// search returns the place of the first record that is not below key.
func (s *span) search(key chain.PackedRecord) int {
	at, _ := slices.BinarySearchFunc(s.records, key, chain.PackedRecord.Compare)
	return at
}

// hasFrom reports whether a key has a record that Meets a since. No record before first may have the key.
func (s *span) hasFrom(first int, key chain.PackedRecord, since uint64) bool {
	for _, record := range s.records[first:] {
		if key.Less(record.Bare()) {
			break
		}
		if record.Bare() == key && record.Unpack(s.Start).Meets(since) {
			return true
		}
	}
	return false
}

// node returns a hash of the span's tree, or zero if the tree has no such node.
func (s *span) node(level int, index uint64) chain.Hash {
	first := index << level * chain.LeafRecords
	if first >= s.Count {
		return chain.Hash{}
	}
	if level < subtreeHeight {
		return s.hashNode(level, int(first))
	}
	s.hashed.Do(func() {
		tops := make([]chain.Hash, (len(s.records)+subtreeRecords-1)/subtreeRecords)
		const weight = 1 << subtreeHeight // Split counts leaves
		cores.Split(len(tops)*weight, func(from, to int) {
			for i := from / weight; i < to/weight; i++ {
				tops[i] = s.hashNode(subtreeHeight, i*subtreeRecords)
			}
		})
		s.upper = chain.NewMerkleTree(tops)
	})
	return s.upper[level-subtreeHeight][index]
}

func (s *span) hashNode(level, first int) chain.Hash {
	return chain.MerkleTop(chain.HashRecords(s.records[first:min(first+chain.LeafRecords<<level, len(s.records))]), level)
}

func (s *span) record(i int) chain.PackedRecord { return s.records[i] }

// A spanReader has a span's records and its tree, in memory or on disk.
type spanReader interface {
	record(i int) chain.PackedRecord
	node(level int, index uint64) chain.Hash
}

// firstWhere is a binary search that reads within only one subtree.
func firstWhere(s spanReader, count int, is func(chain.PackedRecord) bool) int {
	after := sort.Search((count+subtreeRecords-1)/subtreeRecords, func(i int) bool { return is(s.record(i * subtreeRecords)) })
	from, end := max(after-1, 0)*subtreeRecords, min(after*subtreeRecords, count)
	return from + sort.Search(end-from, func(i int) bool { return is(s.record(from + i)) })
}

// proveSpan shows the leaves that hold the ranges' records, and the record on either side of each range.
func proveSpan(header chain.Span, s spanReader, account uint32, ranges []chain.OrderRange, room int) (proof chain.SpanProof, fits bool) {
	var leaves []uint64
	count := int(header.Count)
	for _, keys := range ranges {
		start, end := chain.PackKey(account, keys.First), chain.PackKey(account, keys.Last)
		first := max(firstWhere(s, count, func(r chain.PackedRecord) bool { return !r.Less(start) })-1, 0)
		last := firstWhere(s, count-1, func(r chain.PackedRecord) bool { return end.Less(r.Bare()) })
		for leaf := first / chain.LeafRecords; leaf <= max(first, last)/chain.LeafRecords; leaf++ {
			if len(leaves) >= room {
				return proof, false
			}
			leaves = append(leaves, uint64(leaf))
		}
	}
	slices.Sort(leaves)
	proof = chain.SpanProof{Span: header, Siblings: []chain.Hash{}}
	for _, leaf := range slices.Compact(leaves) {
		records := make([]chain.PackedRecord, min(chain.LeafRecords, header.Count-leaf*chain.LeafRecords))
		for i := range records {
			records[i] = s.record(int(leaf)*chain.LeafRecords + i)
		}
		proof.Shown = append(proof.Shown, chain.RecordLeaf{Index: leaf, Records: records})
	}
	proof.FoldLeaves(func(level int, index uint64) chain.Hash {
		proof.Siblings = append(proof.Siblings, s.node(level, index))
		return proof.Siblings[len(proof.Siblings)-1]
	})
	return proof, true
}
