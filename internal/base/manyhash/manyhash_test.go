package manyhash

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func eachWay[T interface{ Run(string, func(T)) bool }](t T, run func(T)) {
	defer func(had kernel) { together = had }(together)
	for i, k := range kernels() {
		together = k
		t.Run(fmt.Sprint("kernel ", i), run)
	}
	together = nil
	t.Run("alone", run)
}

func TestEveryLengthAndCountMatchesTheStandardLibrary(t *testing.T) {
	eachWay(t, func(t *testing.T) {
		data := make([]byte, 70*MaxSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
		for length := 0; length <= MaxSize; length++ {
			for _, count := range []int{length % 70, 37} {
				prefix := data[len(data)-min(length, length%67):]
				size, calls := length-len(prefix), 0
				sums := make([][32]byte, count)
				Sum(sums, prefix, size, func(i int, rest []byte) {
					if i != calls || len(rest) != size {
						t.Fatalf("call %d is for message %d with %d bytes of %d", calls, i, len(rest), size)
					}
					calls++
					copy(rest, data[i*size:])
				})
				for i, sum := range sums {
					if sum != sha256.Sum256(slices.Concat(prefix, data[i*size:][:size])) {
						t.Fatalf("message %d of %d with %d bytes has the wrong hash", i, count, length)
					}
				}
			}
		}
	})
}

// The sizes are a receipt's, an inner node's, a payment's and a leaf of accounts'.
func BenchmarkSum(b *testing.B) {
	eachWay(b, func(b *testing.B) {
		for _, size := range []int{55, 65, 146, 307} {
			b.Run(fmt.Sprint(size), func(b *testing.B) {
				sums, data := make([][32]byte, 1024), make([]byte, size)
				for b.Loop() {
					Sum(sums, nil, size, func(_ int, rest []byte) { copy(rest, data) })
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(sums)), "ns/hash")
			})
		}
	})
}
