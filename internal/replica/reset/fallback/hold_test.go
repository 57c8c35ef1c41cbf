package fallback

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

const perSecond = int(time.Second / holdBackPerPayment)

func TestOthersHoldsCountUntilOwedPaymentsBuyThemBack(t *testing.T) {
	for others, holds := range map[time.Duration]bool{holdBack + leastHold: true, allHolds: false} {
		r := newRig(t)
		_, offer := r.part(3, false)
		for range others / time.Second {
			r.report(12, wire.Report{Holds: true})
			r.Idle(1)
		}
		r.report(12, wire.Report{})
		if r.report(1, offer); r.Demands().Only != holds {
			t.Errorf("after others' holds of %s it demands %+v", others, r.Demands())
		}
		if r.include(perSecond, perSecond); !r.Demands().Only {
			t.Error("a holder that keeps up is not waited for")
		}
	}
}
