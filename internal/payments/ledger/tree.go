package ledger

import (
	"math/bits"
	"slices"
	"unsafe"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// fetchAhead is how many nodes before hashing one its bytes are asked for.
const fetchAhead = 24

// A tree has the shape and hashes of a chain.MerkleTree, but can change. Leaves
// can be marked dirty and hashed later, so a run of batches hashes each once.
type tree struct {
	levels []column[chain.Hash]
	dirty  []uint64 // a bit for each leaf; empty when the tree is clean
	// omitted levels lie below the first, whose nodes then stand for leaves everywhere but in markDirty. Such a tree serves only for Root and Prove.
	omitted int
	// spare is the last patch applied, whose memory the next one takes over.
	spare patch
}

// A patch is new hashes for some nodes of each level, leaves first.
type patch []patchLevel

type patchLevel struct {
	width   int
	indexes []uint32 // rising
	hashes  []chain.Hash
}

func (p patch) top() chain.Hash { return p[len(p)-1].hashes[0] }

func (t *tree) clean() bool { return len(t.dirty) == 0 }

func (t *tree) markDirty(leaf int) {
	leaf >>= t.omitted
	for len(t.dirty) <= leaf/64 {
		t.dirty = append(t.dirty, 0)
	}
	t.dirty[leaf/64] |= 1 << (leaf % 64)
}

func (t *tree) width(level int) int {
	if level >= len(t.levels) {
		return 0
	}
	return t.levels[level].len
}

func (t *tree) node(level, i int) chain.Hash {
	if i >= t.width(level) {
		return chain.Hash{}
	}
	return *t.levels[level].at(i)
}

func (t *tree) top() chain.Hash { return t.node(len(t.levels)-1, 0) }

func (t *tree) path(leaf int) []chain.Hash {
	path := make([]chain.Hash, len(t.levels)-1)
	for level := range path {
		path[level] = t.node(level, (leaf>>level)^1)
	}
	return path
}

// plan works out what new hashes for the given leaves do to the tree, without
// changing it. The leaves are rising, at least one, and include all that it lacks.
func (t *tree) plan(leaves []uint32, hashLeaves func(leaves []uint32, into []chain.Hash)) patch {
	spare := t.spare
	t.spare = nil
	reuse := func(level, most int) (room patchLevel) {
		if level < len(spare) {
			room = spare[level]
		}
		if cap(room.hashes) < most || cap(room.hashes) > 8*most {
			most += most / 8
			room = patchLevel{indexes: make([]uint32, most), hashes: make([]chain.Hash, most)}
		}
		return patchLevel{indexes: room.indexes[:0], hashes: room.hashes}
	}
	p := patch{reuse(0, len(leaves))}
	p[0] = patchLevel{max(t.width(0), int(leaves[len(leaves)-1])+1), append(p[0].indexes, leaves...), p[0].hashes[:len(leaves)]}
	hashLeaves(leaves, p[0].hashes)
	for level := 0; p[level].width > 1; level++ {
		below, width := p[level], (p[level].width+1)/2
		above := reuse(level+1, min(len(below.indexes), width))
		for i, index := range below.indexes {
			if i == 0 || index/2 != below.indexes[i-1]/2 {
				above.indexes = append(above.indexes, index/2)
			}
		}
		above.width, above.hashes = width, above.hashes[:len(above.indexes)]
		cores.Split(len(above.indexes), func(from, to int) {
			t.hashParents(level, below, above.indexes[from:to], above.hashes[from:to])
		})
		p = append(p, above)
	}
	return p
}

func (t *tree) hashParents(level int, children patchLevel, parents []uint32, into []chain.Hash) {
	next, _ := slices.BinarySearch(children.indexes, 2*parents[0])
	width := t.width(level)
	chain.MerkleParents(into, func(i int, left, right *chain.Hash) {
		if ahead := i + fetchAhead; ahead < len(parents) && 2*int(parents[ahead]) < width {
			fetch(unsafe.Pointer(t.levels[level].at(2*int(parents[ahead]))), 2*len(chain.Hash{}))
		}
		// The old pair is copied whole and then overwritten, since which child is new can't be predicted.
		pair, first := [2]*chain.Hash{left, right}, 2*int(parents[i])
		if first+1 < width {
			old := t.levels[level].span(first, first+2)
			*left, *right = old[0], old[1]
		} else {
			*left, *right = t.node(level, first), chain.Hash{}
		}
		for ; next < len(children.indexes) && children.indexes[next]/2 == parents[i]; next++ {
			*pair[children.indexes[next]%2] = children.hashes[next]
		}
	})
}

func (t *tree) apply(p patch) {
	if len(p) > 0 {
		t.spare = p
	}
	for level, nodes := range p {
		if level == len(t.levels) {
			t.levels = append(t.levels, column[chain.Hash]{})
		}
		t.levels[level].resize(nodes.width)
		for i, index := range nodes.indexes {
			*t.levels[level].at(int(index)) = nodes.hashes[i]
		}
	}
}

// refreshRun hashes a run of the dirty leaves from a word of the marks on, which bounds the memory
// and the time that it takes. It returns the word to go on from, or 0 after the last.
func (t *tree) refreshRun(word int, hashLeaves func(leaves []uint32, into []chain.Hash)) (next int) {
	const runLeaves = 1 << 15
	var leaves []uint32
	for ; word < len(t.dirty) && len(leaves) < runLeaves>>t.omitted; word++ {
		for set := t.dirty[word]; set != 0; set &= set - 1 {
			leaves = append(leaves, uint32(word*64+bits.TrailingZeros64(set)))
		}
		t.dirty[word] = 0
	}
	if len(leaves) > 0 {
		t.apply(t.plan(leaves, hashLeaves))
	}
	if word >= len(t.dirty) {
		return 0
	}
	return word
}

// truncate drops any leaves from index leaves on.
func (t *tree) truncate(leaves int) {
	t.markDirty(leaves - 1) // its path is the tree's new right edge
	last := (leaves - 1) / 64
	t.dirty = t.dirty[:last+1]
	t.dirty[last] &= ^uint64(0) >> (63 - (leaves-1)%64)
	t.levels = t.levels[:min(len(t.levels), bits.Len(uint(leaves-1))+1)]
	for level := range t.levels {
		t.levels[level].resize(min(t.width(level), (leaves-1)>>level+1))
	}
}

func (t *tree) clone() tree {
	levels := make([]column[chain.Hash], len(t.levels))
	for i := range levels {
		levels[i] = t.levels[i].clone()
	}
	return tree{levels: levels, dirty: slices.Clone(t.dirty)}
}
