package jobs

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
)

const (
	// A job is late after half of what voters give a proposer, which must sync its batch and then its signing record.
	lateAfter = 500 * time.Millisecond
	// A spell of late jobs counts once it has lasted so long. A pause makes all jobs late, but only for an instant.
	slowAfter = 100 * time.Millisecond
	// A spell ends when none has been late for two blocks' time.
	calmAfter = 2 * time.Second
)

// A Gauge tells from the Durable lane's jobs, which do little but sync, whether the disk keeps up with blocks.
type Gauge struct {
	clock *alarm.Alarm
	// given has when each unfinished job was, oldest first.
	given []chain.Time
	// These are the first and last sightings of a late job in the newest spell.
	firstLate, lastLate chain.Time
	lasted              bool
	// took is how long the job that ended last had the lane, and endedAt when that was.
	took    time.Duration
	endedAt chain.Time
}

// Gauges time the lanes that a vote waits for.
type Gauges struct {
	Disk, ledger *Gauge
	Speed        *Speed
	// laboured is when the ledger was last seen to get on with a long job.
	laboured chain.Time
}

// NewGauges also returns the Runner whose jobs they time.
func NewGauges(clock *alarm.Alarm, start func(Lane, Job)) (*Gauges, *Runner) {
	disk, ledger := GaugeOn(clock), GaugeOn(clock)
	g := &Gauges{Disk: disk, ledger: ledger, Speed: &Speed{disk: disk, ledger: ledger}}
	timing := [Parallel + 1]*Gauge{Durable: g.Disk, Ledger: g.ledger}
	return g, New(func(lane Lane, job Job) {
		if gauge := timing[lane]; gauge != nil {
			job = gauge.timed(job)
		}
		start(lane, job)
	})
}

// Stuck returns the age of their oldest unfinished job.
func (g *Gauges) Stuck() time.Duration { return max(g.Disk.oldest(), g.ledger.oldest()) }

// Hung is Stuck, but times the ledger's job only from when it last got on. It is told whether it has since the last call.
func (g *Gauges) Hung(laboured bool) time.Duration {
	now := g.ledger.clock.Now()
	if laboured {
		g.laboured = now
	}
	return max(g.Disk.oldest(), min(g.ledger.oldest(), now.Sub(g.laboured)))
}

func (g *Gauge) oldest() time.Duration {
	if len(g.given) == 0 {
		return 0
	}
	return g.clock.Now().Sub(g.given[0])
}

// GaugeOn returns one for other work, which must end in the order in which it began.
func GaugeOn(clock *alarm.Alarm) *Gauge { return &Gauge{clock: clock} }

// Begin notes new work.
func (g *Gauge) Begin() { g.given = append(g.given, g.clock.Now()) }

// End notes that the oldest work is done.
func (g *Gauge) End() {
	g.look()
	now := g.clock.Now()
	g.took, g.endedAt, g.given = now.Sub(max(g.given[0], g.endedAt)), now, g.given[1:]
}

func (g *Gauge) timed(job Job) Job {
	g.Begin()
	return func() func() {
		done := job()
		return func() {
			g.End()
			done()
		}
	}
}

func (g *Gauge) look() {
	now := g.clock.Now()
	if len(g.given) == 0 || !g.clock.Reached(g.given[0].Add(lateAfter)) {
		return
	}
	if now.Sub(g.lastLate) > calmAfter {
		g.firstLate = now
	}
	g.lastLate = now
	g.lasted = g.clock.Reached(g.firstLate.Add(slowAfter))
}

// Slow reports that the disk has lately been too slow for this node to propose in time.
func (g *Gauge) Slow() bool {
	g.look()
	return g.lasted && g.clock.Now().Sub(g.lastLate) <= calmAfter
}
