// Package wallclock decides what time a node goes by, given the readings of its machine's clock and of the anchor's.
package wallclock

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// MaxLead is how far the clock may run ahead of a time that the anchor's clock has reached
	// too. It is long enough for the replica to notice a sleep, and too short for voters to refuse a batch.
	MaxLead = 5 * time.Second
	// maxSlowdown is the most that the clock makes up for by running slowly.
	maxSlowdown = 10 * time.Second
)

// ErrAhead makes the node start afresh, since all its timeouts are set by the old time.
var ErrAhead = errors.New("the clock was ahead")

// A Clock follows the wall clock, but goes forward only as far as the anchor's, or
// a committed batch, bears out: a batch's time can never be taken back, so one that is dated ahead
// makes payments expire until then. It never runs back or stands still, either
// of which would freeze every timeout. It is safe for concurrent use.
type Clock struct {
	read func() (wall time.Time, elapsed time.Duration)
	// anchorLead is how many nanoseconds the anchor was ahead of the wall clock when it last told the time.
	anchorLead atomic.Int64

	mu      sync.Mutex
	elapsed time.Duration
	time    time.Time
	// confirmed is the latest time that both clocks have reached, less the elapsed time then.
	confirmed time.Time
	// agreed is the latest time that a quorum has committed, less the elapsed time then.
	agreed time.Time
}

// New takes a function that returns the wall clock, and the time that has really passed.
func New(read func() (wall time.Time, elapsed time.Duration)) *Clock { return &Clock{read: read} }

// AnchorLead returns how far the anchor was ahead of the wall clock when it last told the time.
func (c *Clock) AnchorLead() time.Duration { return time.Duration(c.anchorLead.Load()) }

// Confirm takes the time by the anchor's clock. One that falls behind changes nothing.
func (c *Clock) Confirm(anchors time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wall, elapsed := c.read()
	c.anchorLead.Store(int64(anchors.Sub(wall)))
	both := slices.MinFunc([]time.Time{wall, anchors}, time.Time.Compare).Add(-elapsed)
	if both.After(c.confirmed) {
		c.confirmed = both
	}
}

// Committed takes the time of a committed batch, so that a node which starts while the anchor's clock is slow
// can follow the others. It allows no lead, or each batch could take the next one further ahead.
func (c *Clock) Committed(batch chain.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, elapsed := c.read()
	if agreed := time.UnixMilli(int64(batch)).Add(-elapsed); agreed.After(c.agreed) {
		c.agreed = agreed
	}
}

// believed returns the wall clock, as far as it is borne out.
func (c *Clock) believed(wall time.Time, elapsed time.Duration) time.Time {
	limit := slices.MaxFunc([]time.Time{c.confirmed.Add(MaxLead), c.agreed}, time.Time.Compare).Add(elapsed)
	if !c.confirmed.IsZero() && wall.After(limit) {
		return limit
	}
	return wall
}

// Now runs at half speed while it is ahead of what is believed.
func (c *Clock) Now() chain.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	wall, elapsed := c.read()
	c.time, c.elapsed = c.time.Add((elapsed-c.elapsed)/2), elapsed
	if believed := c.believed(wall, elapsed); believed.After(c.time) {
		c.time = believed
	}
	return chain.TimeOf(c.time)
}

// BorneOut is Now, or 0 until the anchor has told the time.
func (c *Clock) BorneOut() chain.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.confirmed.IsZero() {
		return 0
	}
	return chain.TimeOf(c.believed(c.read()))
}

// Check fails if the clock is too far ahead to go on with.
func (c *Clock) Check() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if lead := c.time.Sub(c.believed(c.read())); lead > maxSlowdown {
		return fmt.Errorf("%w by %s", ErrAhead, lead.Round(time.Second))
	}
	return nil
}

// Rewind forgets the time, once nothing that has read it is running.
func (c *Clock) Rewind() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.time = time.Time{}
}

// Doubted returns how far the wall clock is ahead of what is believed.
func (c *Clock) Doubted() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	wall, elapsed := c.read()
	return wall.Sub(c.believed(wall, elapsed))
}
