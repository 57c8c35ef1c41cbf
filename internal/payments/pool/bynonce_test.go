package pool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

// An insertion moves the entries of one chunk, under the pool's lock.
func TestNoOrderOfNoncesMakesALongChunk(t *testing.T) {
	const count = 20 * chunkSize
	rising := run(1, 0, count)
	falling, shuffled := slices.Clone(rising), slices.Clone(rising)
	slices.Reverse(falling)
	rand.New(rand.NewPCG(1, 4)).Shuffle(count, func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	for name, payments := range map[string][]chain.Payment{"rising": rising, "falling": falling, "shuffled": shuffled} {
		r := newRig(t, roomy)
		r.hand(0, payments...)
		for _, chunk := range r.senderOf(key(1)).waiting {
			if len(chunk) > chunkSize || len(chunk) < chunkSize/2 {
				t.Fatalf("%s: a chunk has %d", name, len(chunk))
			}
		}
		for part := range slices.Chunk(rising, chunkSize/2+77) {
			expect(t, r.cut(0, len(part)), part...)
			r.block(0, part...)
			r.checkBooks()
		}
	}
}

func BenchmarkOneSenderInReverse(b *testing.B) {
	payments := run(1, 1, 1<<18)
	slices.Reverse(payments)
	for b.Loop() {
		newRig(b, roomy).hand(0, payments...)
	}
}
