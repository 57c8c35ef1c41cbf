package reset

import (
	"testing"
	"time"
)

func TestALongCheckStopsTheCarrysClockOnlyIfTheOrphanIsGood(t *testing.T) {
	for good, timeouts := range map[bool]int{true: 0, false: 1} {
		r := newRig(t)
		headers, cert := r.run(2, 1)
		r.learn(headers, false)
		r.Keep(cert)
		r.batches[headers[0].ID()] = Batch{Header: headers[0], InHand: true}
		r.step()
		r.idle(int(2 * carryWait / time.Second))
		if p := r.Carry(); p.Timeouts > 0 || p.Done {
			t.Fatalf("it gave up during its own check: %+v", p)
		}
		r.learn(headers[:1], good)
		if r.idle(1); r.Carry().Timeouts != timeouts {
			t.Errorf("with a good orphan %t it timed out %d times", good, r.Carry().Timeouts)
		}
	}
}
