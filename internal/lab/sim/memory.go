package sim

import (
	"os"
	"runtime/debug"
)

// TuneMemory has garbage collected seldom, since runs keep little and allocate much.
// But large runs keep gigabytes, so the heap aims to stay under a limit, unless GOMEMLIMIT gives another.
func TuneMemory(percent int, limit int64) {
	debug.SetGCPercent(percent)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limit)
	}
}
