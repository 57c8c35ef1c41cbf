// Package release names the build that is running.
package release

import (
	"runtime/debug"
	"sync"
)

// Version returns the module's version, which the Go tool takes from the tag or commit.
var Version = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
})
