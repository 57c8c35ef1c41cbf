//go:build faults

package sim

import (
	"testing"
	"time"
)

// An owner that sees no others overdraw takes their parts of the ration. Pauses must not let all do so again and again.
func TestOverdraftsKeepToTheirRationHoweverTheyAreTimed(t *testing.T) {
	t.Parallel()
	const senders, most = 1000, 256 * 5 / 4
	const warmUp, measured = 10 * time.Second, 30 * time.Second
	shape := func(p *plan) {
		noWallets(p)
		p.validators, p.maxBatch, p.extraWallets, p.rich, p.bulky, p.epoch, p.alwaysBusy = 8, 20_000, senders, true, true, time.Minute, true
	}
	for _, gap := range []time.Duration{time.Second, 5 * time.Second} {
		t.Run(gap.String(), func(t *testing.T) {
			once(t, 0, shape, func(w *world) {
				w.commitBlocks(3)
				used := func(i int) uint64 { return w.headAccount(w.wallets.keys[payingWallets+i].Public()).Nonce }
				overdrawFor := func(span time.Duration) (entered uint64) {
					for range span / gap {
						for i := range senders {
							for ahead := range uint64(min(3, gap/time.Second)) {
								w.nodes[i%len(w.nodes)].process.post(w.signFeePayment(payingWallets+i, used(i)+ahead, 1<<62, longLife))
							}
						}
						w.runFor(gap)
					}
					for i := range senders {
						entered += used(i)
					}
					return entered
				}
				first := overdrawFor(warmUp)
				rate := float64(overdrawFor(measured)-first) / measured.Seconds()
				t.Logf("%d in the first %s, and then %.0f a second", first, warmUp, rate)
				w.expect(rate > most/2 && rate <= most, "blocks took %.0f overdrafts a second", rate)
			})
		})
	}
}
