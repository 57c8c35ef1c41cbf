package group

import (
	"maps"
	"time"

	"harbor.example/kestrel/internal/base/patience"
)

// A leader may go unheard for a little longer than it has lately, and for twice as long after a false alarm.
// Only time depends on that. journal/elections-that-feed-themselves.md has the runs behind these numbers.

const (
	leastSilence, silenceMargin, mostSilence = 100 * time.Millisecond, 200 * time.Millisecond, 700 * time.Millisecond
	// gapWindow is the time whose longest gap counts as one measure, since only the longest can bring an election. A near miss ends it early.
	gapWindow = 10 * time.Second
	// alarmMemory is how long a false alarm takes to fade, and outage the gap from which it was no false one.
	alarmMemory, outage = 5 * time.Minute, 2 * mostSilence
)

// A silence follows the gaps between one process's messages.
type silence struct {
	life             uint64
	wait             patience.Wait
	heard, windowEnd time.Time
	longest          time.Duration
}

func newSilence(life uint64, now time.Time) *silence {
	return &silence{life: life, heard: now, windowEnd: now.Add(gapWindow), wait: patience.Wait{
		Usual: 2 * leastSilence, Least: leastSilence, Margin: silenceMargin, Most: mostSilence, Memory: int(alarmMemory / gapWindow),
	}}
}

func (s *silence) end(now time.Time) {
	gap := now.Sub(s.heard)
	if s.heard = now; gap >= outage {
		return
	}
	if gap >= s.wait.Limit() {
		s.wait.BackOff()
	}
	if s.longest = max(s.longest, gap); now.After(s.windowEnd) || gap > s.wait.Usual+silenceMargin/2 {
		s.wait.Observe(s.longest)
		s.longest, s.windowEnd = 0, now.Add(gapWindow)
	}
}

// noteGap measures every member, since any may be the next leader.
func (m *Member) noteGap(msg Message) {
	if s, h := m.silences[msg.From], msg.Hello; h != nil && (s == nil || s.life != h.Stamp.Life) {
		maps.DeleteFunc(m.silences, func(name string, _ *silence) bool { return !m.known.Has(name) })
		m.silences[msg.From] = newSilence(h.Stamp.Life, m.now)
	} else if s != nil {
		s.end(m.now)
	}
}

// patienceWith is how long another member may go unheard.
func (m *Member) patienceWith(name string) time.Duration {
	if s := m.silences[name]; s != nil {
		return s.wait.Limit()
	}
	return mostSilence
}

// setTime holds a stall of this process against no other, whose messages may be waiting to be read. Nor does it blame
// the disk or the links, or a busy leader would pass the lead, and with it the load, round and round.
func (m *Member) setTime(now time.Time) {
	stall := now.Sub(m.now) - 2*TickEvery
	if m.now = now; stall <= 0 {
		return
	}
	m.contacts.stalled = m.contacts.stampAt(now).Age
	for _, queue := range [][]chore{m.chores.writes, m.chores.tasks} {
		for i := range queue {
			queue[i].began = queue[i].began.Add(stall)
		}
	}
	for _, s := range m.silences {
		s.heard = s.heard.Add(stall)
	}
	if n := m.node; n != nil && stall < outage { // after a longer one, the others have gone on without it
		n.led = n.led.Add(stall)
		for t, at := range n.answered {
			n.answered[t] = at.Add(stall)
		}
	}
}
