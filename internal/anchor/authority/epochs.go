package authority

import (
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
)

// grace is the time that a proof which is due gets after an outage, and for its notice.
const grace = 15 * time.Second

// mostOvertime bounds the sum of the graces that leaders give, so that failures can't put a reset off for good.
const mostOvertime = 2 * grace

// timing is the present epoch, by this member's clock.
type timing struct {
	// due is when it ends: the log's Ends, unless the clock has been set since or another member began it.
	due chain.Time
	// overrun is how far due lies past the published deadline, after a change of leader.
	overrun time.Duration
	// graceEnds is the earliest that a deadline can be missed after an outage, since no proof could come during that.
	graceEnds chain.Time
	// led is when this member began to sign in this epoch, or 0, and inherited is the Overtime until then.
	led       chain.Time
	inherited time.Duration
	// otherClock says that entries since due may be dated by another member's clock, or by this one before it was set.
	otherClock bool
}

// ClockSet says that the clock was moved by step, so that the epoch keeps its real length.
func (a *Authority) ClockSet(step time.Duration) {
	a.timing.due, a.timing.graceEnds = a.timing.due.Add(step), a.timing.graceEnds.Add(step)
	if a.timing.led != 0 {
		a.timing.led = a.timing.led.Add(step)
	}
	a.timing.otherClock = a.timing.otherClock || step != 0
}

// Follow is Apply for a change that another member drafted. Clocks differ, so this one goes by how much of the epoch
// was left then. That can only make it longer, and each later change may bring it nearer to the truth.
func (a *Authority) Follow(now chain.Time, c *Change) error {
	due := now.Add(c.EpochLeft + time.Millisecond) // both times were rounded
	if len(c.Entries) == 0 || c.Entries[0].Epoch == nil {
		due = min(due, a.timing.due)
	}
	err := a.Apply(c)
	if c.Back == nil && !c.Drops {
		a.timing.due = due
	}
	return err
}

// Restart forgets all but the log, as before a roll call, and goes by the dates in that.
func (a *Authority) Restart() {
	a.agreed, a.announced, a.timing = Agreed{Log: a.agreed.Log, Overtime: a.agreed.Overtime}, nil, timing{due: a.log.Epoch().Ends}
	a.Proofs.ForgetProofs()
}

// TakeOver begins a member's signing, after a roll call or a change of leader.
func (a *Authority) TakeOver(now chain.Time) {
	ends := a.log.Epoch().Ends
	due := min(max(a.timing.due, ends), now.Add(a.log.EpochLength()))
	waited := max(a.agreed.Overtime, a.loggedOvertime())
	left := min(a.log.EpochLength(), grace, mostOvertime-waited)
	a.timing = timing{due: due, overrun: max(due.Sub(ends), 0), graceEnds: now.Add(left), led: now, inherited: waited, otherClock: now >= due}
}

func (d *drafter) overtimeAt(now chain.Time) time.Duration {
	if d.timing.led == 0 {
		return d.agreed.Overtime
	}
	return d.timing.inherited + max(now.Sub(max(d.timing.led, d.timing.due)), 0)
}

// DraftEpoch starts the next epoch if it is due, and otherwise returns when to call again.
// An outage ends one epoch, however long it was: skipping epochs would make
// registrations overdue that nobody had the chance to prove.
func (a *Authority) DraftEpoch(now chain.Time) (_ *Change, next chain.Time) {
	// An end more than an epoch away was worked out on a clock that ran ahead.
	a.timing.due = min(a.timing.due, now.Add(a.log.EpochLength()))
	if announced := a.Proofs.announcementAfter(now, a.log.Checkpoint()); !announced.equals(a.agreed.Announced) {
		c := a.Draft(now)
		c.Announced = announced
		return c, now
	}
	if now < a.timing.due {
		return nil, a.timing.due
	}
	if until := a.overtime(now); now < until {
		return nil, until
	}
	return a.Draft(now, a.nextEpoch(now)...), now
}

// nextEpoch returns its entry. A new chain's version comes with the first.
func (a *Authority) nextEpoch(now chain.Time) []anchor.Entry {
	epoch := anchor.Entry{Epoch: &anchor.Epoch{Number: a.log.Epochs(), Ends: a.nextEpochRunsFrom(now).Add(a.log.NextEpochLength())}, New: a.log.Len() == 0}
	if epoch.New && a.firstProtocol > release.FirstProtocol {
		return []anchor.Entry{epoch, anchor.Founding(a.firstProtocol)}
	}
	return []anchor.Entry{epoch}
}

// nextEpochRunsFrom keeps later deadlines in place when an epoch ran over only until a proof that came in time was
// logged. A registration that was posted meanwhile still gets a whole epoch, and a long overrun counts as an outage.
func (a *Authority) nextEpochRunsFrom(now chain.Time) chain.Time {
	from, waited := a.timing.due, false
	if a.timing.otherClock || a.isDue(a.log.Required()) || now.Sub(from) > a.log.NextEpochLength()/2 {
		return now
	}
	for _, e := range slices.Backward(a.log.Entries(0, math.MaxInt)) {
		if e.Epoch != nil || e.Time < a.timing.due {
			break
		}
		if waited = waited || e.Proof != nil; e.Registration != nil {
			from = max(from, e.Time)
		}
	}
	if !waited {
		return now
	}
	return min(from, now)
}

// EpochIsDue reports that the epoch has had its length.
func (a *Authority) EpochIsDue(now chain.Time) bool { return now >= a.timing.due }

// overtime returns how long an epoch that is due must still wait: for a proof after an outage, or for the notice of one that came in time.
func (a *Authority) overtime(now chain.Time) (until chain.Time) {
	switch {
	case !a.MayFork():
		return now.Add(a.log.EpochLength())
	case !a.isDue(a.log.Required()):
		return 0
	case a.announced != nil:
		return max(a.timing.due, a.timing.graceEnds).Add(grace)
	}
	return a.timing.graceEnds
}

func (d *drafter) isDue(seq uint64) bool {
	return seq < d.log.Registrations() && d.log.DueEpoch(seq) == d.log.Epoch().Number
}

// isLate reports that a block lacks a registration whose deadline has passed, and so must not become final.
func (d *drafter) isLate(now chain.Time, block *chain.Header) bool {
	return now.Add(d.timing.overrun) >= d.timing.due && d.isDue(block.Cursor)
}

// MayFork is false while a fork would roll back a block that may be final, and on a closed chain.
func (d *drafter) MayFork() bool {
	return (d.announced == nil || !d.announced.Inherited) && d.log.Closing() == nil
}
