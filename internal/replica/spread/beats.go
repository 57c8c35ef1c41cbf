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
	// pileGap is the least time from a beat to one that a pile brings forward.
	pileGap = 100 * time.Millisecond
)

// Where blocks come too quickly to aim at by the clock, beats come every quickBeatGap. Few hand-overs share a packet anyway,
// but a run is a packet to every node, so each of manyOwners cuts only one for each block. See journal/fast-blocks.md.
const (
	quickBeatGap = 50 * time.Millisecond
	manyOwners   = 32
	// quickLead is the most that a run goes ahead of its batch's time.
	quickLead = 50 * time.Millisecond
	// longestRunGap keeps runs coming through a slow height.
	longestRunGap = 300 * time.Millisecond
)

// isQuick reports that an interval leaves no time for two beats ahead of each batch.
func isQuick(interval time.Duration) bool { return interval < beatLeads[1] }

// A cadence says which of an owner's beats cut a run among quick blocks.
type cadence struct {
	// triedFor is the last height that has had a beat of its own, and cutFor the last that has had a run, at cutAt.
	triedFor, cutFor chain.Height
	cutAt            chain.Time
}

// goByVotes reports that runs are cut and confirmed once for each block.
func (r *Runs) goByVotes() bool {
	return isQuick(r.Turns.Interval()) && r.Turns.Set().Len() >= manyOwners && !r.Lagging()
}

// timeRun reports whether a beat would cut a run now, and whether one must begin for that. A batch's run leaves with the
// prevote on the height before, so that it crosses and is checked during the votes, when the cores have little else to do.
func (o *Owner) timeRun(round Round) (cuts, begins bool) {
	if !o.runs.goByVotes() || o.hurried {
		return true, false
	}
	c, height, due := &o.cadence, o.Turns.Present().Height, round.Due
	if round.Voted {
		height, due = height+1, round.NextDue
	}
	if height == c.cutFor || !o.Clock.Reached(due.Add(-quickLead)) {
		return o.Clock.Now().Sub(c.cutAt) >= longestRunGap, false
	}
	begins, c.triedFor = c.triedFor != height, height
	return true, begins
}

// beatAfter is sooner while most beats cut no run, since those add few packets, and each payment waits for one.
func (o *Owner) beatAfter(now chain.Time, early time.Duration) chain.Time {
	if o.runs.goByVotes() {
		return now.Add(quickBeatGap / 2)
	}
	return nextBeat(now, o.Turns.Interval(), early)
}

// nextBeat returns the first beat after now, of a node whose beats all come early by some time.
func nextBeat(now chain.Time, interval, early time.Duration) chain.Time {
	if isQuick(interval) {
		return now.Add(quickBeatGap)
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
