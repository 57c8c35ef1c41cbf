package manyhash

import (
	"crypto/sha256"
	"slices"
)

// SumEach is Sum for messages of any length, which data returns without the prefix. Neighbours of one length share the lanes.
func SumEach[H ~[sha256.Size]byte](sums []H, prefix []byte, data func(i int) []byte) {
	for from, to := 0, 1; from < len(sums); from, to = to, to+1 {
		size := len(data(from))
		if len(prefix)+size > MaxSize {
			sums[from] = sha256.Sum256(slices.Concat(prefix, data(from)))
			continue
		}
		for to < len(sums) && len(data(to)) == size {
			to++
		}
		Sum(sums[from:to], prefix, size, func(i int, rest []byte) { copy(rest, data(from+i)) })
	}
}
