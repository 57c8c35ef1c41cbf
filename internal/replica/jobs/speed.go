package jobs

import "time"

const (
	// Work that takes tellingWork is mostly in proportion to its size. Less can only show that the node is quicker than it thought.
	tellingWork = 150 * time.Millisecond
	// leastWork allows for a clock that counts milliseconds.
	leastWork = 20 * time.Millisecond
	// syncsInABatch is about how often storing one waits for the disk.
	syncsInABatch = 2
)

// Speed tells from the Ledger lane's jobs how quickly this node executes and stores batches. It leaves out the
// waits for links, for the lane and for syncs, since a smaller batch would not shorten those.
type Speed struct {
	disk, ledger *Gauge
	perSecond    uint64
}

// LastJob returns how long the Ledger lane worked on the job that has just ended.
func (s *Speed) LastJob() time.Duration { return s.ledger.took }

// Note takes the time that so many entries of a batch have needed.
func (s *Speed) Note(entries int, took time.Duration) {
	work := max(took-syncsInABatch*s.disk.took, leastWork)
	shown := max(uint64(time.Duration(entries)*time.Second/work), 1)
	if work >= tellingWork || (s.perSecond != 0 && shown > s.perSecond) {
		s.perSecond = shown
	}
}

// PerSecond returns it in entries, or 0 if no batch has taken long enough to tell.
func (s *Speed) PerSecond() uint64 { return s.perSecond }
