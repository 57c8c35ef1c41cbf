package chain

import (
	"crypto/sha256"

	"harbor.example/kestrel/internal/base/cores"
)

// MerkleParent hashes two sibling nodes. A missing right sibling is the zero hash.
func MerkleParent(left, right Hash) Hash {
	// The prefix keeps inner nodes apart from leaves, whose tags are text.
	var buf [65]byte
	buf[0] = 1
	copy(buf[1:], left[:])
	copy(buf[33:], right[:])
	return sha256.Sum256(buf[:])
}

// A MerkleTree holds every level of a binary hash tree, leaves first.
type MerkleTree [][]Hash

// NewMerkleTree builds the tree over leaves, and keeps the slice.
func NewMerkleTree(leaves []Hash) MerkleTree {
	tree := MerkleTree{leaves}
	for level := leaves; len(level) > 1; level = tree[len(tree)-1] {
		parents := make([]Hash, (len(level)+1)/2)
		cores.Split(len(parents), func(from, to int) {
			for i := from; i < to; i++ {
				parents[i] = MerkleParent(level[2*i], nodeAt(level, 2*i+1))
			}
		})
		tree = append(tree, parents)
	}
	return tree
}

func nodeAt(level []Hash, i int) Hash {
	if i < len(level) {
		return level[i]
	}
	return Hash{}
}

// Root returns the top of the tree, or the zero hash if it has no leaves.
func (t MerkleTree) Root() Hash { return nodeAt(t[len(t)-1], 0) }

// Path returns the siblings from leaf i up to the root.
func (t MerkleTree) Path(i int) []Hash {
	path := make([]Hash, len(t)-1)
	for depth := range path {
		path[depth] = nodeAt(t[depth], (i>>depth)^1)
	}
	return path
}

// MerkleRoot returns the root that a leaf at index and its path lead to, unless
// the path is too short for the index.
func MerkleRoot(leaf Hash, index uint64, path []Hash) (root Hash, ok bool) {
	for _, sibling := range path {
		if index&1 == 0 {
			leaf = MerkleParent(leaf, sibling)
		} else {
			leaf = MerkleParent(sibling, leaf)
		}
		index >>= 1
	}
	return leaf, index == 0
}
