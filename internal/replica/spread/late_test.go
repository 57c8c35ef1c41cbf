package spread

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

func TestOnlyALateRunInALargeCancelWaitsAndCanBeWithdrawn(t *testing.T) {
	const owner, payments = 2, 10
	for name, c := range map[string]struct {
		blocksSince        chain.Height
		withdrawnBy, left  int
		cancelling, isHeld bool
	}{
		"late":                 {blocksSince: 2, cancelling: true, withdrawnBy: owner, isHeld: true},
		"withdrawn by another": {blocksSince: 2, cancelling: true, withdrawnBy: 3, isHeld: true, left: payments},
		"across one commit":    {blocksSince: 1, cancelling: true, withdrawnBy: owner, left: payments},
		"with no cancel":       {blocksSince: 2, withdrawnBy: owner, left: payments},
	} {
		r, body := newEqualRig(), runOf(0, payments, 0)
		for range 3 {
			r.commitEmpty()
		}
		if c.cancelling {
			r.Owner.OnCancelling(peerstest.Key(5))
		}
		r.Runs.OnRun(peerstest.Key(owner), wire.Run{Body: body, CutAt: r.Present().Height - c.blocksSince})
		r.checkRuns()
		isHeld := !r.Runs.mayPropose(r.Runs.live[0])
		r.Runs.OnWithdrawn(peerstest.Key(c.withdrawnBy), []wire.RunName{pack.Name(body)})
		if left := r.Runs.Stats().InRuns; isHeld != c.isHeld || left != c.left {
			t.Errorf("%s: held is %t, and %d payments are left", name, isHeld, left)
		}
	}
}

func TestALateRunIsProposedOnlyIfItsOwnerStillFollowsTheChain(t *testing.T) {
	const owner = 2
	r := newEqualRig()
	for range 3 {
		r.commitEmpty()
	}
	r.Owner.OnCancelling(peerstest.Key(5))
	r.Runs.OnRun(peerstest.Key(owner), wire.Run{Body: runOf(0, 10, 0), CutAt: 2})
	r.checkRuns()
	expect := func(want bool, when string) {
		t.Helper()
		if r.Runs.mayPropose(r.Runs.live[0]) != want {
			t.Errorf("%s, it may be proposed: %t", when, !want)
		}
	}
	r.Say(owner, wire.Status{Height: 4})
	r.Wait(pool.Patience)
	expect(false, "with its owner silent")
	r.Say(owner, wire.Status{Height: 1})
	expect(false, "as the stalled link goes on delivering")
	r.Say(owner, wire.Status{Height: 4})
	expect(true, "with its owner in step")
}

// The sender's status is as new as the head, as if it had come through a collector while the offer sat in their link.
func TestAnOfferThatAStatusHasOvertakenIsStillLate(t *testing.T) {
	const sender = 2
	for blocksSince, want := range []int{1, 1, 0} {
		r := newEqualRig()
		for range 3 {
			r.commitEmpty()
		}
		r.Owner.OnCancelling(peerstest.Key(5))
		r.Say(sender, wire.Status{Height: r.Present().Height - 1})
		offer := wire.Offered{Payments: appendPayments(nil, []chain.Payment{pay(1, 0)}), CutAt: r.Present().Height - chain.Height(blocksSince)}
		if err := r.Tray.OnOffer(peerstest.Key(sender), offer); err != nil || r.Tray.Len() != want {
			t.Errorf("%d blocks after it was cut, the tray holds %d of it: %v", blocksSince, r.Tray.Len(), err)
		}
	}
}
