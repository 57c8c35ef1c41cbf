package sim

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
)

// The first node comes back with all that its key has acknowledged, but only stands by.
func TestOpenARollCallWaitsForEverAfterATakeover(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { withStandby(4)(p); p.anchors, p.anchorLatency = 3, 10*time.Millisecond }
	openbug.Expect(t, firstMiss(t, 3, "", shape, func(w *world) error {
		w.demandWholeGroup()
		active, standby := w.pairOfFirst()
		w.nodes[3].kill()
		w.commitBlocks(3)
		active.cutPower()
		active.signer.kill()
		w.within(commitLimit, "it takes over", func() bool { return !standby.standsBy() })
		w.group.cutPower()
		for _, m := range w.group.members {
			m.start()
		}
		active.start()
		if w.runUntil(time.Minute, w.group.signs); !w.group.signs() {
			return errors.New("the anchor signs nothing, though three of four validators are up with all their disks")
		}
		return nil
	}))
}
