package ledger

import (
	"math/bits"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// A tree has the shape and hashes of a chain.MerkleTree, but can change. Leaves
// can be marked dirty and hashed later, so a run of batches hashes each once.
type tree struct {
	levels []column[chain.Hash]
	dirty  []uint64 // a bit for each leaf; empty when the tree is clean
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
func (t *tree) plan(leaves []uint32, hashes []chain.Hash) patch {
	p := patch{{max(t.width(0), int(leaves[len(leaves)-1])+1), leaves, hashes}}
	for level := 0; p[level].width > 1; level++ {
		below := p[level]
		most := min(len(below.indexes), (below.width+1)/2)
		above := patchLevel{width: (below.width + 1) / 2, indexes: make([]uint32, 0, most)}
		for i, index := range below.indexes {
			if i == 0 || index/2 != below.indexes[i-1]/2 {
				above.indexes = append(above.indexes, index/2)
			}
		}
		above.hashes = make([]chain.Hash, len(above.indexes))
		cores.Split(len(above.indexes), func(from, to int) {
			t.hashParents(level, below, above.indexes[from:to], above.hashes[from:to])
		})
		p = append(p, above)
	}
	return p
}

func (t *tree) hashParents(level int, children patchLevel, parents []uint32, into []chain.Hash) {
	next, _ := slices.BinarySearch(children.indexes, 2*parents[0])
	child := func(index uint32, into *chain.Hash) {
		if next < len(children.indexes) && children.indexes[next] == index {
			*into = children.hashes[next]
			next++
		} else {
			*into = t.node(level, int(index))
		}
	}
	chain.MerkleParents(into, func(i int, left, right *chain.Hash) {
		if i%window == 0 && len(children.indexes) < children.width {
			t.prefetchChildren(level, parents[i:min(i+window, len(parents))])
		}
		child(2*parents[i], left)
		child(2*parents[i]+1, right)
	})
}

//go:noinline
func (t *tree) prefetchChildren(level int, parents []uint32) (unused byte) {
	width := t.width(level)
	for _, parent := range parents {
		if left := 2 * int(parent); left < width {
			unused += t.levels[level].at(left)[0] // the right child is in the same cache line
		}
	}
	return unused
}

func (t *tree) apply(p patch) {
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

// refresh hashes the dirty leaves, in runs that bound the memory it takes.
func (t *tree) refresh(hashLeaves func(leaves []uint32) []chain.Hash) {
	const runLeaves = 1 << 15
	var leaves []uint32
	for word, set := range t.dirty {
		for ; set != 0; set &= set - 1 {
			leaves = append(leaves, uint32(word*64+bits.TrailingZeros64(set)))
		}
		if len(leaves) >= runLeaves || (word == len(t.dirty)-1 && len(leaves) > 0) {
			t.apply(t.plan(leaves, hashLeaves(leaves)))
			leaves = leaves[:0]
		}
	}
	t.dirty = t.dirty[:0]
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
	return tree{levels, slices.Clone(t.dirty)}
}
