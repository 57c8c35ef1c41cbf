//go:build faults

package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

// flappingStarves has one validator down, another away for 3 s between spells of some length, and a void that waits for good.
func flappingStarves(t *testing.T, spell time.Duration) error {
	shape := func(p *plan) {
		noWallets(p)
		p.extraWallets, p.rich, p.epoch = 2, true, time.Minute
	}
	return firstMiss(t, 10, "", shape, func(w *world) error {
		w.commitBlocks(3)
		const sender = payingWallets + 1
		cancelRace{world: w, payer: w.wallets.keys[payingWallets].Public(), voids: 1}.cancel(w.nodes[0])
		w.nodes[3].kill()
		for nonce := range uint64(6) {
			heal := w.cut(w.nodes[2:3], false, false)
			w.nodes[0].process.post(w.signFeePayment(sender, nonce, 1, longLife))
			w.runFor(3 * time.Second)
			heal()
			w.runFor(spell)
			if paid := w.headAccount(w.wallets.keys[sender].Public()).Nonce; paid < nonce {
				return fmt.Errorf("%d paid in %d returns of the quorum", paid, nonce+1)
			}
		}
		return nil
	})
}

func TestAQuorumThatComesAndGoesStillTakesPayments(t *testing.T) {
	t.Parallel()
	if err := flappingStarves(t, 4*time.Second); err != nil {
		t.Error(err)
	}
}

func TestAQuorumThatNeverLastsStillTakesPayments(t *testing.T) {
	t.Parallel()
	must.Pass(t, flappingStarves(t, 2*time.Second))
}
