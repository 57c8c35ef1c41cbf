package server

import (
	"sync/atomic"
	"time"
)

const (
	// settleTime is how long the wall clock must stay where it was set before it is believed.
	settleTime = time.Minute
	// clockSlack is the difference that is not worth following.
	clockSlack = 100 * time.Millisecond
)

// A steadyClock counts the time that really passes, and follows the wall clock
// only to where that stays. So a brief wrong setting reaches no entry.
type steadyClock struct {
	wall  func() time.Time
	began time.Time
	// origin is this clock's reading at began, in Unix nanoseconds.
	origin atomic.Int64
	agreed time.Time
}

func newSteadyClock(wall func() time.Time) *steadyClock {
	c := &steadyClock{wall: wall, began: time.Now(), agreed: time.Now()}
	c.origin.Store(wall().UnixNano())
	return c
}

func (c *steadyClock) now() time.Time { return time.Unix(0, c.origin.Load()).Add(time.Since(c.began)) }

// lead returns how far the wall clock is ahead of this one.
func (c *steadyClock) lead() time.Duration { return c.wall().Sub(c.now()) }

// settle returns how far it has moved this clock. Only one call may run at a time.
func (c *steadyClock) settle() time.Duration {
	switch lead := c.lead(); {
	case lead.Abs() <= clockSlack:
		c.agreed = time.Now()
	case time.Since(c.agreed) >= settleTime:
		c.origin.Add(int64(lead))
		c.agreed = time.Now()
		return lead
	}
	return 0
}
