package sim

import (
	"slices"
	"testing"
	"time"
)

// With a third of the stake silent, a quorum needs every honest vote, and the collectors lose some.
func TestHostileCollectorsCostNoRound(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { p.validators, p.maxValidators, p.gatherFrom, p.paymentGap = 31, 31, 1, 5*time.Second }
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(2)
		w.takeOver(w.nodes[21:], func() bool { return true })
		slower := 0
		for range 12 {
			head, began := w.model.head(), w.now
			hostileTurn := w.nodeOf(w.rota(0, head.Height+1)[0]).byzantine
			w.commitBlocks(1)
			if hostileTurn {
				continue
			}
			if w.now.Sub(began) > 1500*time.Millisecond {
				slower++
			}
			w.expect(!slices.ContainsFunc(w.nodes[:21], func(n *node) bool {
				s := n.process.replica.Status()
				return s.HeadHeight == head.Height && s.Round > 0
			}), "an honest proposer's round failed")
		}
		w.expect(slower > 0, "the collectors lost nothing")
	})
}
