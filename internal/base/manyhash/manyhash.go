// Package manyhash computes SHA-256 of many short messages of one length. With AVX-512 it hashes
// sixteen at once, at a fraction of the cost of hashing each alone, and otherwise two if it can: see journal/hashing.md.
package manyhash

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

const (
	// MaxSize is the length of the longest message, with its prefix.
	MaxSize = maxBlocks*sha256.BlockSize - paddingBytes

	lanes        = 16
	maxBlocks    = 9
	paddingBytes = 9
	// leastLanes is the fewest messages that cost less together than one by one.
	leastLanes = 4
)

// A kernel hashes sixteen padded messages of the given number of blocks, which lie end to end.
type kernel func(sums *[lanes][sha256.Size]byte, messages *byte, blocks int)

// together is nil if the processor has no kernel.
var together = append(kernels(), nil)[0]

// A bench has two sets of messages, so that one is written while the other is hashed.
// Reading a whole block straight after it was written in pieces would stall the processor.
type bench struct {
	messages [2][lanes * maxBlocks * sha256.BlockSize]byte
	sums     [lanes][sha256.Size]byte
}

var benches = sync.Pool{New: func() any { return new(bench) }}

// Sum sets each sums[i] to the hash of prefix and then size more bytes, all of which
// fill(i, rest) must write. It calls fill once for each i, in rising order.
func Sum[H ~[sha256.Size]byte](sums []H, prefix []byte, size int, fill func(i int, rest []byte)) {
	b := benches.Get().(*bench)
	defer benches.Put(b)
	end, done := len(prefix)+size, 0
	if together != nil && len(sums) >= leastLanes {
		if done = len(sums); done%lanes < leastLanes {
			done -= done % lanes
		}
		sumInLanes(b, sums[:done], prefix, end, fill)
	}
	message := b.messages[0][:end:MaxSize]
	copy(message, prefix)
	for i := done; i < len(sums); i++ {
		fill(i, message[len(prefix):end:end])
		sums[i] = sha256.Sum256(message)
	}
}

func sumInLanes[H ~[sha256.Size]byte](b *bench, sums []H, prefix []byte, end int, fill func(i int, rest []byte)) {
	blocks := (end + paddingBytes + sha256.BlockSize - 1) / sha256.BlockSize
	stride := blocks * sha256.BlockSize
	for i := range min(len(sums), 2*lanes) {
		message := b.messages[i/lanes][i%lanes*stride:][:stride]
		copy(message, prefix)
		clear(message[end:])
		message[end] = 0x80
		binary.BigEndian.PutUint64(message[stride-8:], 8*uint64(end))
	}
	write := func(first int) {
		messages := b.messages[first/lanes%2][:]
		for i := first; i < min(first+lanes, len(sums)); i++ {
			fill(i, messages[len(prefix):end:end])
			messages = messages[stride:]
		}
	}
	write(0)
	for first := 0; first < len(sums); first += lanes {
		write(first + lanes)
		together(&b.sums, &b.messages[first/lanes%2][0], blocks)
		for i := range min(lanes, len(sums)-first) {
			sums[first+i] = b.sums[i]
		}
	}
}
