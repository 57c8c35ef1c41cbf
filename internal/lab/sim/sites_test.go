package sim

import (
	"testing"
	"time"
)

func TestABlockTakesThreeCrossings(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		where geography
		most  time.Duration
	}{
		"one site":   {oneSite, 55 * time.Millisecond},
		"four sites": {fourSites, 170 * time.Millisecond},
		"scattered":  {scattered, 190 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			once(t, 0, referenceSet(10, c.where), func(w *world) {
				crowd := w.gatherCrowd()
				crowd.offer(200, 2*time.Second)
				traffic := w.countTraffic()
				w.runFor(2 * time.Second)
				t.Log(traffic)
				w.expect(traffic.blockTime() <= c.most, "a block took %s", traffic.blockTime())
			})
		})
	}
}
