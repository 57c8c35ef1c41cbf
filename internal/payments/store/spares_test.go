package store

import (
	"bytes"
	"runtime"
	"testing"
)

func TestABodyIsUsedAgainOnlyOnceNothingHoldsAnyOfIt(t *testing.T) {
	s := make(spares, mostSpares)
	fill := func(b byte) []byte {
		return append(s.take(leastSpareBytes), bytes.Repeat([]byte{b}, leastSpareBytes)...)
	}
	await := func() {
		for len(s) == 0 {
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
	if s.take(0); len(s) > 0 || tail[0] != 1 {
		t.Error("an idle chain keeps a spare")
	}
}
