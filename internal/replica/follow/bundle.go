package follow

import (
	"bytes"

	"harbor.example/kestrel/chain"
)

// A bundle is a hash tree over challenges, with its leaves first and its root last. Whoever signs
// the root does so after every leaf was made.
type bundle [][]chain.Hash

func newBundle(leaves []chain.Hash) bundle {
	b := bundle{leaves}
	for row := leaves; len(row) > 1; b = append(b, row) {
		below := row
		row = make([]chain.Hash, (len(below)+1)/2)
		for i := range row {
			row[i] = below[2*i]
			if 2*i+1 < len(below) {
				row[i] = join(below[2*i], below[2*i+1])
			}
		}
	}
	return b
}

func (b bundle) root() chain.Hash { return b[len(b)-1][0] }

func (b bundle) path(leaf int) (path []chain.Hash) {
	for _, row := range b {
		if leaf^1 < len(row) {
			path = append(path, row[leaf^1])
		}
		leaf /= 2
	}
	return path
}

// join sorts its pair, so that a path needs no sides, and the paths of two levels join end to end.
func join(a, b chain.Hash) chain.Hash {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	return chain.Digest("kestrel/challenges/v1", []chain.Hash{a, b})
}

func climb(from chain.Hash, path []chain.Hash) chain.Hash {
	for _, sibling := range path {
		from = join(from, sibling)
	}
	return from
}
