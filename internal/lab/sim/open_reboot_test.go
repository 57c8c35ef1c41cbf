//go:build faults

package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
)

func TestOpenARebootThatTheQuorumNeedsStopsPaymentsForOverFiveSeconds(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, firstMiss(t, 3, "", func(p *plan) { p.relay, p.epoch = true, 10*time.Minute }, func(w *world) error {
		w.commitBlocks(3)
		n := w.nodes[0]
		w.nodes[3].kill()
		n.lag = 4 * time.Second
		n.cutPower()
		n.start()
		began := w.now
		w.within(2*commitLimit, "fresh batches resume", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
		if took := w.now.Sub(began); took > 5*time.Second {
			return fmt.Errorf("fresh batches resumed after %s", took)
		}
		return nil
	}))
}
