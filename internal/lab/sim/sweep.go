package sim

import (
	"iter"
	"sync"
	"sync/atomic"
)

// Sweep runs count seeds from first.Seed on, several at once, and yields each result as it comes.
func Sweep(first Options, count, workers int) iter.Seq2[uint64, Result] {
	type played struct {
		seed   uint64
		result Result
	}
	return func(yield func(uint64, Result) bool) {
		outcomes := make(chan played)
		var taken atomic.Int64
		var running sync.WaitGroup
		for range workers {
			running.Go(func() {
				for n := taken.Add(1); n <= int64(count); n = taken.Add(1) {
					o := first
					o.Seed += uint64(n - 1)
					outcomes <- played{o.Seed, Run(o)}
				}
			})
		}
		go func() {
			running.Wait()
			close(outcomes)
		}()
		wanted := true
		for o := range outcomes {
			if wanted = wanted && yield(o.seed, o.result); !wanted {
				taken.Store(int64(count))
			}
		}
	}
}
