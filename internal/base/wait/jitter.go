package wait

import (
	"math/rand/v2"
	"time"
)

// Jitter returns from half of d to all of it, so that nodes which failed together don't retry together.
func Jitter(d time.Duration) time.Duration { return d/2 + rand.N(d/2) }
