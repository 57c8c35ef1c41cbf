// Package alarm lets a machine that has no clock wait: it is told the time, and says when to tell it again.
package alarm

import (
	"math"
	"time"

	"harbor.example/kestrel/chain"
)

// Never is a time that does not come.
const Never = chain.Time(math.MaxInt64)

// An Alarm holds the present time, and the earliest later one that anything has waited for.
type Alarm struct {
	now, wake chain.Time
}

// Set gives the time. It must never go back.
func (a *Alarm) Set(now chain.Time) { a.now = now }

// Now returns the time last given.
func (a *Alarm) Now() chain.Time { return a.now }

// Reached reports whether the time has come, and if not asks to be woken then.
func (a *Alarm) Reached(t chain.Time) bool {
	if a.now < t {
		a.WakeAt(t)
	}
	return a.now >= t
}

// WakeAt asks to be woken at a time, which may be the present one.
func (a *Alarm) WakeAt(t chain.Time) {
	if a.wake == 0 || t < a.wake {
		a.wake = t
	}
}

// Every reports whether period has passed since *last, and if so starts the next.
func (a *Alarm) Every(last *chain.Time, period time.Duration) bool {
	if !a.Reached(last.Add(period)) {
		return false
	}
	*last = a.now
	a.Reached(a.now.Add(period))
	return true
}

// Take returns the earliest time waited for since the last call, or Never.
func (a *Alarm) Take() chain.Time {
	wake := a.wake
	a.wake = 0
	if wake == 0 {
		return Never
	}
	return wake
}
