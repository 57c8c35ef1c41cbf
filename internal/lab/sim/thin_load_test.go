//go:build faults

package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/slow"
)

// A bare quorum is linked as a tree, with hops of up to 150 ms. Its machines can only just check a batch a second,
// and after each block a client posts them all the junk that they will read.
func TestAFloodDoesNotStallAThinGraph(t *testing.T) {
	t.Parallel()
	slow.Test(t)
	playHeavy(t, 40, func(t *testing.T, seed uint64) {
		p := withLoad(drawPlan(91000086, 0))
		p.seed, p.validators, p.maxValidators, p.byzantine, p.epoch = seed, 10, 10, 0, time.Minute
		var late error
		if v := simulate(p, nil, func(w *world) { late = w.floodATree() }).Violation; v != nil {
			t.Errorf("%.600v", v.Error())
		} else if late != nil {
			t.Error(late)
		}
	})
}

// playHeavy plays numbered cases under load, a few at a time.
func playHeavy(t *testing.T, count uint64, play func(*testing.T, uint64)) {
	run, room := inParts(t), make(chan struct{}, heavyAtOnce)
	for number := range count {
		run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			room <- struct{}{}
			defer func() { <-room }()
			play(t, number)
		})
	}
}

func (w *world) floodATree() error {
	w.runFor(time.Second)
	w.commitBlocks(3)
	each(w.nodes[:3], (*node).kill)
	w.thinLinks(1)
	w.connect((*node).running)
	w.runFor(commitLimit)
	w.gatherLoad()
	for block := range 8 {
		w.indulge(&habit{kind: pick(w.dice, w.plan.pests...), size: w.plan.pestPost, nonces: 4, to: w.nodes, apart: true})
		height := w.model.head().Height
		if !w.runUntil(commitLimit, func() bool { return w.model.head().Height > height }) {
			return fmt.Errorf("block %d under load took over %s", block, commitLimit)
		}
	}
	return nil
}
