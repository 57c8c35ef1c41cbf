package service

import (
	"cmp"
	"fmt"
	"time"

	"harbor.example/kestrel/internal/anchor/group"
)

const (
	// settleTime is how long the wall clock must stay where it was set before it is believed.
	settleTime = time.Minute
	// clockSlack is the difference that is not worth following.
	clockSlack = 100 * time.Millisecond
)

// A Clock is the machine's two.
type Clock struct {
	// Steady is never set. Only the differences between its readings mean anything.
	Steady func() time.Time
	// Wall is the date, which may be set at any time.
	Wall func() time.Time
}

// A steadyClock counts the time that really passes, and follows the wall clock
// only to where that stays. So a brief wrong setting reaches no entry.
type steadyClock struct {
	calendar
	agreed time.Time
}

// A calendar dates the readings of a steady clock.
type calendar struct {
	*Clock
	// origin is the date at began, in Unix nanoseconds.
	origin int64
	began  time.Time
}

func newSteadyClock(clock Clock) *steadyClock {
	now := clock.Steady()
	return &steadyClock{calendar{&clock, clock.Wall().UnixNano(), now}, now}
}

func (c calendar) since(then time.Time) time.Duration { return c.Steady().Sub(then) }

func (c calendar) date() time.Time { return time.Unix(0, c.origin).Add(c.since(c.began)) }

// lead returns how far the wall clock is ahead of this one.
func (c calendar) lead() time.Duration { return c.Wall().Sub(c.date()) }

// dueStep returns how far to move this clock.
func (c *steadyClock) dueStep() time.Duration {
	switch lead := c.lead(); {
	case lead.Abs() <= clockSlack:
		c.agreed = c.Steady()
	case c.since(c.agreed) >= settleTime:
		return lead
	}
	return 0
}

func (c *steadyClock) move(step time.Duration) { c.origin, c.agreed = c.origin+int64(step), c.Steady() }

// checkClock must pass before a date binds money. Epochs and proofs don't wait for it, so that finality goes on.
func (m *member) checkClock() error {
	if m.cfg.Members == nil || group.MostClocksShow(m.cfg.Members(), m.now()) {
		return nil
	}
	others := m.membersThat(func(other group.MemberStatus) bool { return other.ClockAheadOf(m.now()) != 0 })
	return retrySoon(fmt.Sprintf("too few members show the time of the anchor's leader; compare its clock with that of %s, and set them right", cmp.Or(others, "each")))
}
