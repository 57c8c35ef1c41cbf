package store

import (
	"bytes"
	"runtime"
	"testing"
)

func TestABodyIsUsedAgainOnlyOnceNothingHoldsAnyOfIt(t *testing.T) {
	s := newSpares()
	fill := func(b byte) []byte {
		return append(s.take(leastSpareBytes), bytes.Repeat([]byte{b}, leastSpareBytes)...)
	}
	await := func() {
		for len(s.free) == 0 {
			runtime.GC()
		}
	}
	tail := fill(1)[leastSpareBytes-1:]
	fill(2)
	for range 5 {
		await()
		again := s.take(leastSpareBytes)[:leastSpareBytes]
		if again[0] != 2 || tail[0] != 1 {
			t.Fatalf("the body of %d came back, and the one that is held ends in %d", again[0], tail[0])
		}
	}
	await()
	if s.take(0); len(s.free) > 0 || tail[0] != 1 {
		t.Error("an idle chain keeps a spare")
	}
}

func TestBodiesFitEachOtherWhileBatchesSwingAndShrinkWithTheLoad(t *testing.T) {
	const small, large = leastSpareBytes, 4 * leastSpareBytes
	s := newSpares()
	s.peak = large
	s.free <- make([]byte, 0, large)
	kept := s.take(small)
	if cap(kept) != large {
		t.Fatalf("a small batch after a large one got %d bytes, and not the spare", cap(kept))
	}
	if fresh := s.take(small); cap(fresh) < large/2 {
		t.Fatalf("a new body of %d bytes could not serve the next large batch", cap(fresh))
	}
	for range 20 {
		s.take(small)
	}
	if body := s.take(small); cap(body) > 2*small {
		t.Fatalf("long after the load fell, a body still has %d bytes", cap(body))
	}
	runtime.KeepAlive(kept)
}
