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
	free := func() int {
		s.free.Lock()
		defer s.free.Unlock()
		return len(s.free.list)
	}
	await := func() {
		for free() == 0 {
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
	if s.take(0); free() > 0 || tail[0] != 1 {
		t.Error("an idle chain keeps a spare")
	}
}

func TestBodiesFitEachOtherWhileBatchesSwingAndShrinkWithTheLoad(t *testing.T) {
	const small, large = leastSpareBytes, 4 * leastSpareBytes
	s := newSpares()
	s.peak = large
	s.free.list = [][]byte{make([]byte, 0, large)}
	var held [][]byte // or the collector would choose which of them come back as spares
	take := func() []byte {
		held = append(held, s.take(small))
		return held[len(held)-1]
	}
	kept := take()
	if cap(kept) != large {
		t.Fatalf("a small batch after a large one got %d bytes, and not the spare", cap(kept))
	}
	if fresh := take(); cap(fresh) < large/2 {
		t.Fatalf("a new body of %d bytes could not serve the next large batch", cap(fresh))
	}
	for range 20 {
		take()
	}
	if body := take(); cap(body) > 2*small {
		t.Fatalf("long after the load fell, a body still has %d bytes", cap(body))
	}
	runtime.KeepAlive(held)
}
