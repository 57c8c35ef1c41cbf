package sim

import (
	"iter"
	"sync"
	"sync/atomic"
)

// Sweep runs count seeds from first.Seed on, several at once, and yields each result as it comes.
func Sweep(first Options, count, workers int) iter.Seq2[uint64, Result] {
	return playAll(first.Seed, count, workers, func(seed uint64) Result {
		o := first
		o.Seed = seed
		return Run(o)
	})
}

// Sweep replays count variations from first on, several at once, and yields each result as it comes.
func (s SavedPlan) Sweep(first uint64, count, workers int) iter.Seq2[uint64, Result] {
	return playAll(first, count, workers, s.Replay)
}

func playAll(first uint64, count, workers int, play func(uint64) Result) iter.Seq2[uint64, Result] {
	type played struct {
		number uint64
		result Result
	}
	return func(yield func(uint64, Result) bool) {
		outcomes := make(chan played)
		var taken atomic.Int64
		var running sync.WaitGroup
		for range workers {
			running.Go(func() {
				for n := taken.Add(1); n <= int64(count); n = taken.Add(1) {
					number := first + uint64(n-1)
					outcomes <- played{number, play(number)}
				}
			})
		}
		go func() {
			running.Wait()
			close(outcomes)
		}()
		wanted := true
		for o := range outcomes {
			if wanted = wanted && yield(o.number, o.result); !wanted {
				taken.Store(int64(count))
			}
		}
	}
}
