package node

import (
	"time"
)

// machineClock returns what wallclock.New takes.
func machineClock() func() (wall time.Time, elapsed time.Duration) {
	began := time.Now()
	return func() (time.Time, time.Duration) {
		now := time.Now()
		return now.Round(0), now.Sub(began)
	}
}
