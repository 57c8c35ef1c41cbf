package spread

import (
	"time"

	"harbor.example/kestrel/chain"
)

// Runs and hand-overs leave together, on beats that come this long before a batch is due, and then every beatGap earlier.
// What is handed over on one beat is spread on the next. The last run has just the time to arrive and be checked.
var beatLeads = [...]time.Duration{120 * time.Millisecond, 280 * time.Millisecond, 500 * time.Millisecond, 750 * time.Millisecond}

const (
	beatGap = 400 * time.Millisecond
	// freeBeatGap is the time between beats when blocks come too fast to aim at.
	freeBeatGap = 100 * time.Millisecond
)

// nextBeat returns the first beat after now, of a node whose beats all come early by some time.
func nextBeat(now chain.Time, interval, early time.Duration) chain.Time {
	if interval < beatLeads[1] {
		return now.Add(freeBeatGap)
	}
	grid := chain.Time(interval.Milliseconds())
	due := (now.Add(beatLeads[0]+early)/grid + 1) * grid
	next := due.Add(-beatLeads[0] - early)
	for i, lead := 1, beatLeads[0]; ; i++ {
		lead += beatGap
		if i < len(beatLeads) {
			lead = beatLeads[i]
		}
		if lead >= interval || due.Add(-lead-early) <= now {
			return next
		}
		next = due.Add(-lead - early)
	}
}
