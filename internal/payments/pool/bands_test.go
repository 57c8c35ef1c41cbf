package pool

import "testing"

func TestFarNoncesDoNotKeepOutNearOnes(t *testing.T) {
	for name, c := range map[string]struct {
		balance     uint64
		taken, near int
	}{"that can pay": {plenty, 4096, 512}, "that are rationed": {0, rationedPerSender, rationedPerSender}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Limits{Own: 1 << 14})
			r.balances[key(1)] = c.balance
			if taken := r.flood(0, run(1, 10_000, 5000)); taken != c.taken {
				t.Fatalf("the pool took %d far ones", taken)
			}
			if taken := r.flood(0, run(1, 0, 5000)); taken != c.near {
				t.Errorf("the pool took %d near ones", taken)
			}
		})
	}
}

func TestAFundedSendersNextNonceEntersWhenRationsAreGone(t *testing.T) {
	r := newRig(t, Limits{Own: 1 << 14})
	r.submit(0, overdraft(100, 1))
	for sender := range 16 {
		r.balances[key(sender)] = 0
		r.flood(0, run(sender, 0, 1<<10))
	}
	r.submit(0, overdraft(100, 0))
}
