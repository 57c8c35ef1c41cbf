package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// The chain's time stands still until the clocks reach a carried batch's date, and a pause is measured by that time.
func TestAnOrphanThatIsDatedAheadProlongsNoPause(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	shape := func(p *plan) { noWallets(p); p.spares, p.extraWallets, p.rich, p.snapshotEvery = 4, 1, true, 1024 }
	for _, dripped := range []int{0, 5, 10, 15, 18, 20} {
		t.Run(fmt.Sprint(dripped), func(t *testing.T) {
			t.Parallel()
			once(t, 0, shape, func(w *world) {
				w.sufferOldSet(t, func(o *oldSet) {
					o.gap = 900 * time.Millisecond
					ahead := w.anchor.authority.Log().NextDeadline().Add(19*time.Second + time.Duration(dripped)*o.gap)
					first := o.extend(dripped + 1)
					last := o.build(first, ahead, o.spend()).Header.Ref()
					in := &chain.Instalment{Tip: chain.BatchRef{ID: chain.Hash{1}, Seq: 1000}, From: 1, First: 1, Allowance: math.MaxInt64}
					pausing := o.serve(o.as(o.nodes[0]).inventedReplay(last, in, chain.Paid)).Header.Ref()
					early, late := o.certify(first, 100), o.certify(pausing, 102)
					o.reported = func(*node) []chain.Certificate {
						if ahead.Sub(w.now) > 19*time.Second {
							return []chain.Certificate{early}
						}
						return []chain.Certificate{late}
					}
				}, false)
			})
		})
	}
}
