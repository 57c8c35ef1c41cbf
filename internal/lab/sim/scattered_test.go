package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// A scattering is a backlog that a client sends again every five seconds, in any order and to any nodes.
type scattering struct {
	validators, senders, each int
	// copies is how many nodes get each payment the first time.
	copies int
	amount uint64
	// gaps is how long one nonce in a hundred, and each sender's first, is held back.
	gaps time.Duration
	// least is how many must commit in the fifteen seconds after that.
	least int
}

func TestAScatteredBacklogClears(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, s := range map[string]scattering{
		"of overdrafts":                {validators: 8, senders: 1, each: 8000, copies: 1, amount: 1 << 40, least: 2500},
		"of one sender, behind gaps":   {validators: 20, senders: 1, each: 20_000, copies: 1, amount: 1, gaps: 10 * time.Second, least: 20_000},
		"of many senders, with copies": {validators: 16, senders: 200, each: 100, copies: 10, amount: 1, gaps: 5 * time.Second, least: 20_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape := func(p *plan) {
				spreadingSet(p)
				p.validators, p.maxValidators, p.alwaysBusy, p.extraWallets = s.validators, s.validators, false, s.senders
			}
			once(t, 0, shape, func(w *world) {
				committed := s.play(w)
				t.Logf("%d committed", committed)
				w.expect(committed >= s.least, "only %d of %d committed", committed, s.senders*s.each)
			})
		})
	}
}

func (s scattering) play(w *world) (committed int) {
	const resendAfter, watched = 5 * time.Second, 15 * time.Second
	w.commitBlocks(3)
	var waiting []*payment
	for i := range s.senders * s.each {
		waiting = append(waiting, w.signPayment(payingWallets+i/s.each,
			chain.Payment{To: w.wallets.keys[1].Public(), Amount: s.amount, Nonce: uint64(i % s.each), Expires: w.now.Add(longLife).Seconds()}))
	}
	for passed, copies := time.Duration(0), s.copies; passed < s.gaps+watched && len(waiting) > 0; passed, copies = passed+resendAfter, 1 {
		for _, i := range w.dice.Perm(len(waiting)) {
			for range copies {
				if passed >= s.gaps || waiting[i].Nonce%100 != 0 {
					w.submitAnywhere(waiting[i])
				}
			}
		}
		w.runFor(resendAfter)
		waiting = slices.DeleteFunc(waiting, func(pay *payment) bool {
			next, _ := w.nodes[0].process.store.HeadNonce(pay.From)
			return pay.Nonce < next
		})
	}
	return s.senders*s.each - len(waiting)
}
