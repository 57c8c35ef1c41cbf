package cores

import (
	"iter"
	"runtime"
	"sync"
)

// Ahead yields prepare(0) to prepare(n-1) in order, while idle cores prepare the next few. The caller prepares
// those that no other has begun, so it never waits for a busy core's turn. All calls have ended when the loop does.
func Ahead[T any](n int, prepare func(i int) T) iter.Seq[T] {
	return func(yield func(T) bool) {
		var wg sync.WaitGroup
		defer wg.Wait()
		results, offered, lead := make([]func() T, n), 0, 2*(runtime.GOMAXPROCS(0)-1)
		for i := range results {
			for ; offered < n && offered <= i+lead; offered++ {
				at := offered
				result := sync.OnceValue(func() T { return prepare(at) })
				if results[at] = result; at > i {
					wg.Go(func() { result() })
				}
			}
			prepared := results[i]()
			if results[i] = nil; !yield(prepared) {
				return
			}
		}
	}
}
