// Package cores spreads a run of hashes or signatures over the machine's cores.
package cores

import (
	"runtime"
	"sync"
)

// Split shares out n items, if there are enough to repay waking another core.
// A smaller share of signatures would also cost more for each.
func Split(n int, work func(from, to int)) { split(n, 1024, work) }

// SplitCheap is Split for items that take only a few nanoseconds each.
func SplitCheap(n int, work func(from, to int)) { split(n, 16384, work) }

func split(n, minShare int, work func(from, to int)) {
	if n < 2*minShare {
		work(0, n)
		return
	}
	shares := min(n/minShare, runtime.GOMAXPROCS(0))
	var wg sync.WaitGroup
	for i := 1; i < shares; i++ {
		wg.Go(func() { work(i*n/shares, (i+1)*n/shares) })
	}
	work(0, n/shares)
	wg.Wait()
}
