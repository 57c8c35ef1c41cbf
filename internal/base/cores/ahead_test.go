package cores

import (
	"sync/atomic"
	"testing"
)

func TestAheadKeepsTheOrderAndLeavesNothingRunning(t *testing.T) {
	for _, c := range []struct{ n, wanted int }{{0, 0}, {1, 1}, {500, 500}, {500, 7}} {
		var running atomic.Int32
		calls, got := make([]int, c.n), 0
		for i := range Ahead(c.n, func(i int) int {
			running.Add(1)
			defer running.Add(-1)
			calls[i]++
			return i
		}) {
			if i != got || calls[i] != 1 {
				t.Fatalf("got item %d in place %d, prepared %d times", i, got, calls[i])
			}
			if got++; got == c.wanted {
				break
			}
		}
		if got != c.wanted || running.Load() != 0 {
			t.Errorf("got %d of %d items, with %d still being prepared", got, c.wanted, running.Load())
		}
	}
}
