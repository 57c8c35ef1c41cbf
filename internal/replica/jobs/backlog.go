package jobs

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
)

// A Backlog tells from the Parallel lane's jobs, which are short, whether work is queueing for the cores.
type Backlog struct {
	clock *alarm.Alarm
	// given has when each unfinished job was, oldest first.
	given []chain.Time
	// until is when the queue that a late job met would be gone, if nothing were added.
	until chain.Time
}

// NewBacklog returns a backlog, and the call that starts the jobs which it times.
func NewBacklog(clock *alarm.Alarm, start func(Lane, Job)) (*Backlog, func(Lane, Job)) {
	b := &Backlog{clock: clock}
	return b, func(lane Lane, job Job) {
		if lane == Parallel {
			job = b.timed(job)
		}
		start(lane, job)
	}
}

func (b *Backlog) timed(job Job) Job {
	given := b.clock.Now()
	b.given = append(b.given, given)
	return func() func() {
		done := job()
		return func() {
			at, now := slices.Index(b.given, given), b.clock.Now()
			b.given = slices.Delete(b.given, at, at+1)
			if took := now.Sub(given); took >= lateAfter {
				b.until = max(b.until, now.Add(min(took-lateAfter/2, calmAfter)))
			}
			done()
		}
	}
}

// Swamped reports that new work would wait for too long for a block to be on time.
func (b *Backlog) Swamped() bool {
	return !b.clock.Reached(b.until) || (len(b.given) > 0 && b.clock.Reached(b.given[0].Add(lateAfter)))
}
