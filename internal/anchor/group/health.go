package group

import (
	"slices"
	"time"
)

const (
	// sickFrom is the delay at which a member should not lead if others are much faster.
	sickFrom = 400 * time.Millisecond
	// grudge is how long a slow write counts against a member, so that the lead does not bounce among the sick.
	grudge = 30 * time.Second
	// stuckFrom is the age of a leader's unfinished write at which it holds no grudge against others.
	stuckFrom = 800 * time.Millisecond
)

// health is how slow a member would be as a leader.
type health struct {
	// Waiting is the age of its oldest unfinished write or task, and Disk the longest that one has lately taken.
	Waiting time.Duration `json:"waiting"`
	Disk    time.Duration `json:"disk"`
	// LastWrite is how long its newest finished write took.
	LastWrite time.Duration `json:"last_write"`
	// Reach is the round trip to the nearest majority.
	Reach time.Duration `json:"reach"`
	// Span is that to the farthest member which is in touch.
	Span time.Duration `json:"span,omitempty"`
}

func (h health) delay() time.Duration { return h.Disk + h.Reach }

// write is how long its disk takes now.
func (h health) write() time.Duration { return max(h.Waiting, h.LastWrite) }

// present is delay with no grudge.
func (h health) present() time.Duration { return h.write() + h.Reach }

func (h health) isSick() bool { return h.delay() >= sickFrom }

// outruns reports that a member has lately been twice as fast as its leader, or is now four times as fast as a stuck one.
func (h health) outruns(leader health) bool {
	return h.delay() < leader.delay()/2 || (leader.Waiting >= stuckFrom && h.present() < leader.Waiting/4)
}

// isHung members count as absent, or one could hold up a new group for ever.
func (h health) isHung() bool { return h.Waiting >= strayPatience }

func (c *chores) lately(now time.Time) time.Duration {
	if now.Sub(c.slowestAt) > grudge {
		return 0
	}
	return c.slowest
}

func (m *Member) health() (h health) {
	for _, queue := range [][]chore{m.chores.writes, m.chores.tasks} {
		if len(queue) > 0 {
			h.Waiting = max(h.Waiting, m.now.Sub(queue[0].began))
		}
	}
	h.Disk, h.LastWrite = max(h.Waiting, m.chores.lately(m.now)), m.chores.lastWrite
	trips := []time.Duration{0}
	for _, seat := range m.known.Seats {
		if seat.Votes && m.helloOf(seat.Name) != nil {
			trips = append(trips, m.contacts.peers[seat.Name].roundTrip)
		}
	}
	slices.Sort(trips)
	h.Reach, h.Span = trips[min(m.known.voters()/2, len(trips)-1)], trips[len(trips)-1]
	return h
}

// majorityPace is that of the fastest majority that is in touch, by some measure of a disk.
func (m *Member) majorityPace(of func(health) time.Duration) time.Duration {
	disks := []time.Duration{of(m.health())}
	for name, h := range m.hellos {
		if !m.isFar(name) {
			disks = append(disks, of(h.Health))
		}
	}
	slices.Sort(disks)
	return min(disks[min(m.known.voters()/2, len(disks)-1)], strayPatience)
}
