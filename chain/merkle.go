package chain

import (
	"crypto/sha256"
	"math/bits"

	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/manyhash"
)

// innerPrefix keeps inner nodes apart from leaves, whose tags are text.
const innerPrefix = 1

// MerkleParent hashes two sibling nodes. A missing right sibling is the zero hash.
func MerkleParent(left, right Hash) Hash {
	buf := [65]byte{innerPrefix}
	copy(buf[1:], left[:])
	copy(buf[33:], right[:])
	return sha256.Sum256(buf[:])
}

// MerkleParents is MerkleParent for many nodes, and several times as fast. It asks for their children in rising order.
func MerkleParents(parents []Hash, children func(i int, left, right *Hash)) {
	manyhash.Sum(parents, []byte{innerPrefix}, 2*len(Hash{}), func(i int, pair []byte) {
		children(i, (*Hash)(pair), (*Hash)(pair[len(Hash{}):]))
	})
}

// hashLevel fills in the level above another. The two may start at the same place.
func hashLevel(parents, level []Hash) {
	MerkleParents(parents, func(i int, left, right *Hash) { *left, *right = level[2*i], nodeAt(level, 2*i+1) })
}

// MerkleTop returns the node that lies height levels above the leaves, which it overwrites.
// There are from 1 to 2^height of them.
func MerkleTop(leaves []Hash, height int) Hash { return levelAbove(leaves, height)[0] }

func levelAbove(leaves []Hash, height int) []Hash {
	for range height {
		parents := leaves[:(len(leaves)+1)/2]
		hashLevel(parents, leaves)
		leaves = parents
	}
	return leaves
}

// A MerkleTree holds every level of a binary hash tree, leaves first.
type MerkleTree [][]Hash

// NewMerkleTree builds the tree over leaves, and keeps the slice.
func NewMerkleTree(leaves []Hash) MerkleTree {
	tree := MerkleTree{leaves}
	for level := leaves; len(level) > 1; level = tree[len(tree)-1] {
		parents := make([]Hash, (len(level)+1)/2)
		cores.Split(len(parents), func(from, to int) { hashLevel(parents[from:to], level[2*from:]) })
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

// MerkleHeight returns the length of each path in a tree of so many leaves.
func MerkleHeight(leaves uint32) int { return bits.Len32(max(leaves, 1) - 1) }

// Node returns the node at a depth above the leaves, or the zero hash if the tree has none there.
func (t MerkleTree) Node(depth int, index uint32) Hash {
	if depth >= len(t) {
		return Hash{}
	}
	return nodeAt(t[depth], int(index))
}

// A MerkleNode is a hash and its place in its level.
type MerkleNode struct {
	Index uint32
	Hash  Hash
}

// MerkleJoin returns the nodes that lie height levels above some leaves, whose indexes must rise. It overwrites the leaves.
// It asks for each sibling that they don't give, level by level and from left to right. For one leaf, those are its path.
func MerkleJoin(level []MerkleNode, height int, sibling func(depth int, index uint32) Hash) []MerkleNode {
	for depth := range height {
		parents := level[:0]
		for i := 0; i < len(level); i++ {
			node := level[i]
			switch {
			case node.Index&1 == 1:
				node.Hash = MerkleParent(sibling(depth, node.Index-1), node.Hash)
			case i+1 < len(level) && level[i+1].Index == node.Index+1:
				i++
				node.Hash = MerkleParent(node.Hash, level[i].Hash)
			default:
				node.Hash = MerkleParent(node.Hash, sibling(depth, node.Index+1))
			}
			parents = append(parents, MerkleNode{node.Index / 2, node.Hash})
		}
		level = parents
	}
	return level
}
