package cores

import "sync"

// Beside runs here on the caller's goroutine, and there on another if the work is large enough to
// repay waking a core. Otherwise there runs first. Both have ended when it returns.
func Beside(large bool, here, there func()) {
	var wg sync.WaitGroup
	defer wg.Wait()
	if large {
		wg.Go(there)
	} else {
		there()
	}
	here()
}
