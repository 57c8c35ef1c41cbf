package pool

import (
	"testing"

	"harbor.example/kestrel/chain"
)

// Clocks that were once ahead have dated a batch past the expiry of what waits for a nonce. The present clock has not got there.
func TestWhatTheBatchesTimeHasExpiredKeepsNoPaymentOut(t *testing.T) {
	const now, tip, expiry = 1000, 700_000, 600
	next := pay(1, 0)
	void := chain.Payment{From: next.From, To: next.From, Expires: expiry}
	rivals := make([]chain.Payment, mostRivals)
	for i := range rivals {
		rivals[i] = chain.Payment{From: next.From, To: next.To, Reference: uint64(i), Expires: expiry}
	}
	for name, expired := range map[string][]chain.Payment{"a void": {void}, "rivals": rivals} {
		for way, send := range map[string]func(*rig, chain.Time, ...chain.Payment){"posted": (*rig).submit, "handed": (*rig).hand} {
			t.Run(name+", "+way, func(t *testing.T) {
				r := newRig(t, roomy)
				r.submit(0, expired...)
				r.SetTipTime(tip)
				send(r, now, next)
				r.HandOver(now, ToOwners, roomy, &fourOwners{isSelf: true})
				expect(t, r.cut(now, roomy), next)
				if givenUp := r.Stats().GivenUp; givenUp > 0 || r.why(now, expired[0]) != "" {
					t.Errorf("%d expired payments count as given up, and the reason of one is %q", givenUp, r.why(now, expired[0]))
				}
			})
		}
	}
}
