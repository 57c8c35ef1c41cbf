package spread

import (
	"time"

	"harbor.example/kestrel/chain"
)

// A chain stays busy for staysBusy, since each change of route can cost a busy sender a block.
const staysBusy = 5 * time.Second

// traffic says which way clients' payments go. Nodes go by the same batches, so that a sender's payments stay together.
type traffic struct {
	Config
	busy   bool
	busyAt chain.Time
}

// isFull reports that a batch had no room to spare.
func (c *Config) isFull(count int) bool { return count > c.Genesis.MaxBatch*3/4 }

// noteBatch is the only way to become quiet, so a stall never turns a busy chain's payments on one proposer.
func (t *traffic) noteBatch(count, inRuns int) {
	if t.AlwaysBusy || count >= t.busyFrom() || (t.busy && count+inRuns >= t.busyFrom()*3/4) || t.isFull(count) {
		t.busy, t.busyAt = true, t.Clock.Now()
	} else if t.Clock.Now().Sub(t.busyAt) > staysBusy {
		t.busy = false
	}
}
