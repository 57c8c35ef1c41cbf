package reset

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

func TestOthersHoldsCountUntilOwedPaymentsBuyThemBack(t *testing.T) {
	for others, holds := range map[time.Duration]bool{holdBack + leastHold: true, allHolds: false} {
		r := newRig(t)
		_, offer := r.part(3, false)
		for range others / time.Second {
			r.report(12, wire.Report{Holds: true})
			r.idle(1)
		}
		r.report(12, wire.Report{})
		if r.report(1, offer); r.Fallback().Only != holds {
			t.Errorf("after others' holds of %s it demands %+v", others, r.Fallback())
		}
		if r.Fed(int(time.Second / holdBackPerPayment)); !r.Fallback().Only {
			t.Error("a holder that keeps up is not waited for")
		}
	}
}

func TestTheBriefestHoldIsReported(t *testing.T) {
	r := newRig(t)
	_, offer := r.part(3, false)
	r.report(1, offer)
	r.report(1, wire.Report{})
	if out := r.wait(repeatEvery); out.Report == nil || !out.Report.Holds {
		t.Errorf("it reports %+v", out.Report)
	}
}
