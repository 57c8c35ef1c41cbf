package carry

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/replica/reset/view"
)

func TestALongCheckStopsTheCarrysClockOnlyIfTheOrphanIsGood(t *testing.T) {
	for good, timeouts := range map[bool]int{true: 0, false: 1} {
		r := newRig(t)
		headers, cert := r.Run(2, 1)
		r.Learn(headers, false)
		r.keep(cert)
		r.Known[headers[0].ID()] = view.Batch{Header: headers[0], InHand: true}
		r.Settle()
		r.Idle(int(2 * carryWait / time.Second))
		if p := r.Progress(); p.Timeouts > 0 || p.Done {
			t.Fatalf("it gave up during its own check: %+v", p)
		}
		r.Learn(headers[:1], good)
		if r.Idle(1); r.Progress().Timeouts != timeouts {
			t.Errorf("with a good orphan %t it timed out %d times", good, r.Progress().Timeouts)
		}
	}
}
