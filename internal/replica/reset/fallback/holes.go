package fallback

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/internal/replica/reset/reports"
)

// holeTick spaces out the walks over the whole queue.
const holeTick = 250 * time.Millisecond

// A holeClock runs while the chain goes on, and the queue has no batch to feed.
type holeClock struct {
	now, lookAt time.Duration
	// starved is how long it has run since a batch was fed or was seen to be coming, or a hole passed.
	starved time.Duration
}

func (c *holeClock) run(passed time.Duration) { c.now, c.starved = c.now+passed, c.starved+passed }

// isRecent reports that a time is set, and less than holeWait ago.
func (c *holeClock) isRecent(t time.Duration) bool { return t != 0 && c.now-t < holeWait }

// giveUpHoles lets each batch that can be had pass a parent that does not come, once it has had its own wait.
// The parent stays in the queue, in case its holder returns.
func (m *Machine) giveUpHoles() {
	c := &m.wait
	if c.now <= c.lookAt {
		return
	}
	c.lookAt = c.now + holeTick
	servers := m.sources.servers()
	for _, b := range m.queue {
		if b.stage != lacked || slices.ContainsFunc(servers, func(p *reports.Reporter) bool { return m.sources.gives(p, b) }) {
			b.firstHad, b.hadSince = cmp.Or(b.firstHad, c.now), cmp.Or(b.hadSince, c.now)
		} else {
			b.hadSince = 0
		}
	}
	if c.starved >= holeWait {
		m.passSilentHoles(servers)
	}
	if min(m.hold.advanced, worth(m.in.Early)) >= holeWait && m.reading == idle {
		// A liar that drips the hole, or offers more and more of it, must not outlast the hold.
		for _, b := range m.behindHoles(func(b *parted) bool { return b.stage != lacked }) {
			b.skips = !c.isRecent(b.hadSince)
		}
	}
}

// passSilentHoles also gives a holder that has just come to offer a hole its time. Liars can come and go, so only the first offer counts.
func (m *Machine) passSilentHoles(servers []*reports.Reporter) {
	c, vain := &m.wait, m.sources.askedInVain(&m.backlog, servers)
	waiting, passed := m.behindHoles(func(b *parted) bool { return b.stage != lacked || (vain[b] == 0 && b.hadSince != 0) }), false
	for _, b := range waiting {
		parent := m.known[b.header.Parent]
		b.skips = !c.isRecent(b.hadSince) && (parent == nil || !c.isRecent(parent.firstHad))
		passed = passed || b.skips
	}
	if len(waiting) > 0 && !passed && c.starved < 2*holeWait {
		return
	}
	// Those that don't come must not fill the window.
	maps.DeleteFunc(vain, func(b *parted, _ int) bool { return c.isRecent(b.hadSince) })
	slices.SortStableFunc(m.queue, func(a, b *parted) int { return cmp.Compare(vain[a], vain[b]) })
	c.starved = 0
	m.Fetcher.Look()
}

// behindHoles returns the hopeful batches whose parents are not.
func (q *backlog) behindHoles(hopeful func(*parted) bool) (batches []*parted) {
	for _, b := range q.queue {
		if parent, held := q.waits(b); held && hopeful(b) && (parent == nil || !hopeful(parent) || (b.stored && !parent.stored)) {
			batches = append(batches, b)
		}
	}
	return batches
}
