package process

import (
	"sync/atomic"
	"time"
)

// A Disk delays the syncs that its processes make in one folder. It works from outside, so the product needs no switch for it.
type Disk struct {
	// Folder leaves out a node's witness, which is in memory and so never slow.
	Folder string
	delay  atomic.Int64
}

// Slow sets the delay of each sync, even of those that are waiting.
func (d *Disk) Slow(by time.Duration) { d.delay.Store(int64(by)) }

// Start is the package's Start, for a process on this disk.
func (d *Disk) Start(logPath string, env []string, binary string, args ...string) (*Process, error) {
	return launch(d.attach, logPath, env, binary, args)
}
