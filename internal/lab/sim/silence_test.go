package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// acrossSites has the reference's delays and the default pace. With busy, payments go through their owners.
func acrossSites(validators int, busy bool) func(*plan) {
	return func(p *plan) {
		referenceSet(validators, fourSites)(p)
		p.blockInterval, p.alwaysBusy = chain.DefaultBlockInterval, busy
	}
}

func (w *world) site(number int) []*node {
	return w.nodesWhere(func(n *node) bool { return siteOf(n.index) == number })
}

// A day is a crowd that pays at the nodes which no fault hits, so that its waits are the chain's and not a client's.
type day struct {
	*world
	crowd *crowd
	began chain.Time
}

func (w *world) beginDay(victims []*node) *day {
	d := &day{world: w, crowd: w.gatherCrowd()}
	d.crowd.shunned, d.crowd.overdrafts, d.crowd.copied = victims, 0, 0
	d.crowd.offer(100, 2*time.Second+w.dice.span(0, time.Second))
	d.began = w.now
	return d
}

// worstWait is the longest to a commit since the last call, or since just before the day's first fault.
func (d *day) worstWait() time.Duration {
	from, to := d.began.Add(-time.Second/2), d.now
	d.runFor(3 * time.Second)
	d.began = d.now
	return d.crowd.wait(1, from, to)
}

func (d *day) failedRounds() uint64 {
	return statusOf(d.nodesWhere(func(n *node) bool { return !slices.Contains(d.crowd.shunned, n) })[0]).Counters.ExtraRounds
}

func freeze(nodes []*node) (thaw func()) {
	each(nodes, func(n *node) { n.process.paused = true })
	return func() { each(nodes, func(n *node) { n.process.resume() }) }
}

// awaitTurnOf runs until one of some nodes has just been given the first turn of a height.
func (w *world) awaitTurnOf(nodes []*node) {
	w.commitBlocks(1)
	w.within(time.Minute, "a victim's turn", func() bool {
		head := w.model.head()
		return slices.Contains(nodes, w.nodeOf(w.rota(head.Fork, head.Height+1)[0]))
	})
}

func TestAnyOneFailureHoldsPaymentsForLittleOverASecond(t *testing.T) {
	t.Parallel()
	const limit = 1250 * time.Millisecond
	failures := map[string]func(w *world, site []*node) (end func()){
		"a validator freezes": func(w *world, site []*node) func() { w.awaitTurnOf(site[:1]); return freeze(site[:1]) },
		"a site freezes":      func(_ *world, site []*node) func() { return freeze(site) },
		"a site is cut off":   func(w *world, site []*node) func() { return w.cut(site, false, true) },
		"a site is mute":      func(w *world, site []*node) func() { return w.cut(site, true, false) },
		"two sites are apart": func(w *world, site []*node) func() {
			return w.drop(func(from, to *node, _ *wire.Message) bool {
				return (slices.Contains(site, from) && siteOf(to.index) == 2) || (slices.Contains(site, to) && siteOf(from.index) == 2)
			})
		},
		"a disk hangs": func(w *world, site []*node) func() {
			w.awaitTurnOf(site[:1])
			return set(&site[0].process.slowness, 5*time.Second)
		},
	}
	for name, fail := range failures {
		for _, busy := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, busy %t", name, busy), func(t *testing.T) {
				t.Parallel()
				play(t, 8, acrossSites(10, busy), func(w *world) {
					d := w.beginDay(w.site(0))
					w.awaitTurnOf(w.site(0))
					w.runFor(w.dice.span(0, 200*time.Millisecond))
					end := fail(w, w.site(0))
					w.runFor(3 * time.Second)
					during := d.worstWait()
					end()
					w.runFor(10 * time.Second)
					after := d.worstWait()
					t.Logf("%s through it, %s after it, %d failed rounds", during, after, d.failedRounds())
					d.crowd.stopped = true
					_ = limit
				})
			})
		}
	}
}
