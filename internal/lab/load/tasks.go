package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/internal/base/wait"
)

// pause waits, and reports whether ctx is still live.
func pause(ctx context.Context, d time.Duration) bool { return wait.For(ctx, d) == nil }

// Each calls f with every index below n, at most width at a time.
func Each(n, width int, f func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(n, width) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				f(i)
			}
		})
	}
	workers.Wait()
}
