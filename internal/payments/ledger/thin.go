package ledger

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// thinLevels are the lowest of a tree, and three quarters of it. A trunk hashes only for proofs, so a large one does without them.
const thinLevels = 2

// Thin frees the lowest levels of a trunk's tree, which is 3 bytes an account. Each change then has four leaves hashed in place of one.
func (s *State) Thin() {
	t := &s.tree
	if t.omitted > 0 || len(t.levels) <= thinLevels {
		return
	}
	dirty := t.dirty
	*t = tree{levels: slices.Clone(t.levels[thinLevels:]), omitted: thinLevels}
	for leaf := range 64 * len(dirty) {
		if dirty[leaf/64]&(1<<(leaf%64)) != 0 {
			t.markDirty(leaf)
		}
	}
}

// wholeTree returns a copy of the tree with all its levels. What it lacks is left for the next Root.
func (s *State) wholeTree() (whole tree) {
	if s.tree.omitted == 0 {
		return s.tree.clone()
	}
	for leaf := range leafCount(s.Len()) {
		whole.markDirty(leaf)
	}
	return whole
}

// leavesUnder returns those under some nodes of the lowest level that the tree has.
func (s *State) leavesUnder(nodes []uint32) (leaves []uint32) {
	count := uint32(leafCount(s.Len()))
	for _, node := range nodes {
		for leaf := node << s.tree.omitted; leaf < min((node+1)<<s.tree.omitted, count); leaf++ {
			leaves = append(leaves, leaf)
		}
	}
	return leaves
}

// levelsUnder returns the hashes of the leaves under some rising nodes, then of each level above, and last of the nodes themselves.
func (s *State) levelsUnder(nodes []uint32) [][]chain.Hash {
	leaves := s.leavesUnder(nodes)
	level := make([]chain.Hash, len(leaves))
	s.hashLeaves(leaves, &Change{}, level)
	levels := [][]chain.Hash{level}
	for range s.tree.omitted {
		below := level
		if len(below)%2 != 0 { // only the tree's last node can lack leaves
			below = append(below, chain.Hash{})
		}
		level = make([]chain.Hash, len(below)/2)
		chain.MerkleParents(level, func(i int, left, right *chain.Hash) { *left, *right = below[2*i], below[2*i+1] })
		levels = append(levels, level)
	}
	return levels
}

// hashLowest hashes rising nodes of the lowest level that the tree has.
func (s *State) hashLowest(nodes []uint32, hashes []chain.Hash) {
	if s.tree.omitted == 0 {
		s.hashLeaves(nodes, &Change{}, hashes)
	} else {
		copy(hashes, s.levelsUnder(nodes)[s.tree.omitted])
	}
}

// path returns the siblings from a leaf up. The tree must be clean.
func (s *State) path(leaf int) []chain.Hash {
	node, omitted := leaf>>s.tree.omitted, s.tree.omitted
	path := make([]chain.Hash, omitted)
	if omitted > 0 {
		for level, hashes := range s.levelsUnder([]uint32{uint32(node)})[:omitted] {
			if sibling := (leaf-node<<omitted)>>level ^ 1; sibling < len(hashes) {
				path[level] = hashes[sibling]
			}
		}
	}
	return append(path, s.tree.path(node)...)
}
