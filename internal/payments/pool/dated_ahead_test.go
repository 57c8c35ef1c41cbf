package pool

import (
	"testing"

	"harbor.example/kestrel/chain"
)

// The rows would go on paying until its date.
func TestAStopThatIsDatedAheadKeepsOutNoneThatCanEnterNow(t *testing.T) {
	for _, aheadFirst := range []bool{false, true} {
		r := newOrderRig(t, roomy)
		row := r.Order(0, "wages", "1")
		timely, ahead := r.Signed(row.Stop(r.Now.Seconds())), r.Signed(row.Stop(r.Now.Seconds()+25))
		stops := []chain.Payment{timely, ahead}
		if aheadFirst {
			stops = []chain.Payment{ahead, timely}
		}
		r.hand(stops[0])
		r.hand(stops[1])
		expect(t, r.cut(roomy, 1), timely)
	}
}
