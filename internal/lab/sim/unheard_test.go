package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/release"
)

func TestNodeThatIsNotHeardNoticesAsFastAsOneThatHearsNothing(t *testing.T) {
	t.Parallel()
	play(t, 10, func(p *plan) { p.validators, p.spares, p.protocol = 7, 2, release.Yielding-1 }, cutARegionOneWay)
}

func TestAFollowerOfUnheardNodesNoticesAsSoonAsThey(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { p.validators, p.spares, p.protocol = 7, 2, release.Yielding }
	play(t, 10, shape, cutARegionOneWay)
}

func cutARegionOneWay(w *world) {
	w.commitBlocks(2)
	w.runFor(w.dice.span(0, time.Second))
	region := []*node{w.nodes[0], w.nodes[1], w.nodes[8]} // the last is a follower
	heal := w.cut(region, true, false)
	all := func() bool { return !slices.ContainsFunc(region, func(n *node) bool { return !isCutOff(n) }) }
	w.within(2*time.Second, "the region notices", all)
	for range 50 {
		w.runFor(100 * time.Millisecond)
		w.expect(all(), "a node takes payments that it can't pass on")
	}
	heal()
	w.within(3*time.Second, "the region takes payments again", func() bool { return !slices.ContainsFunc(region, isCutOff) })
	w.expectNeverCutOff(w.nodes[2:8])
}

func TestNodeThatWasItselfStalledDoesNotBlameItsLinks(t *testing.T) {
	t.Parallel()
	play(t, 5, nil, func(w *world) {
		w.commitBlocks(2)
		resume := pause(w.nodes[0])
		w.runFor(2500 * time.Millisecond)
		resume()
		w.runFor(5 * time.Second)
		w.expectNeverCutOff(w.nodes)
	})
}
