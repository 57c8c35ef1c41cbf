package intake

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestResizedTurnsLetJustSoManyWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(1)
		var entered atomic.Int64
		for range 6 {
			go func() {
				if turns.Enter(t.Context(), Client{Source: "a", Weight: 1}) == nil {
					entered.Add(1)
				}
			}()
		}
		want := func(count int64) {
			t.Helper()
			if synctest.Wait(); entered.Load() != count || turns.TryEnter() {
				t.Fatalf("%d have entered, want %d and no free turn", entered.Load(), count)
			}
		}
		want(1)
		turns.Resize(3)
		want(3)
		turns.Resize(1)
		turns.Leave()
		turns.Leave()
		want(3)
		turns.Leave()
		want(4)
	})
}
