package spread

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

func TestASwampedOwnerGetsAShortRespiteOnlyWhilePaymentsQueue(t *testing.T) {
	for hadRoom, want := range map[bool][3]int{false: {0, 0, 1}, true: {1, 0, 0}} {
		r := newEqualRig()
		r.Runs.traffic.busy = true
		sender := r.senderOf(self, -1)
		owner := OwnersOf(r.Set(), pay(sender, 0).From)[0]
		r.cfg.Pool.Reached(r.Clock.Now(), hadRoom)
		r.submit(t, pay(sender, 0))
		var bySecond [3]int
		for second := range bySecond {
			r.Hear(owner, &wire.Status{Spreads: true, Swamped: true})
			_, handed := r.beat()
			bySecond[second] = handed[owner]
		}
		if bySecond != want {
			t.Errorf("with room in the last batch %t, it was handed %v", hadRoom, bySecond)
		}
	}
}

func TestASwampedNodeSendsAndIsSentOnlyAFewOffers(t *testing.T) {
	for _, proposerIs := range []bool{false, true} {
		r := newEqualRig()
		for sender := range 4 * wire.FewPayments {
			r.submit(t, pay(sender, 0))
		}
		r.Say(1, wire.Status{Voting: true, Swamped: proposerIs})
		r.cfg.Peers.SetSwamped(!proposerIs)
		count := 0
		for range 15 {
			r.Wait(time.Second)
			if job := r.Offerer.Next(Round{NextDue: r.Clock.Now().Add(time.Hour)}); job != nil {
				for _, send := range job()().ToEach {
					count += len(send.Message.Payments) / chain.PaymentSize
				}
			}
		}
		if count != wire.FewPayments {
			t.Errorf("%d were offered; the proposer is the swamped one: %t", count, proposerIs)
		}
	}
}

func TestTheThirdTryIsSmallWhileAValidatorIsSwamped(t *testing.T) {
	for swamped, shrunk := range map[bool][]int{false: {1, 1, 1, 4, 16, 64}, true: {1, 1, 16, 16, 16, 64}} {
		r := newRigOf(self, 1<<19, equalStakes...)
		usual, _ := r.Streamer.Whole(Batch{Limit: r.Streamer.Limit(0)})
		r.Say(1, wire.Status{Voting: true, Swamped: swamped})
		for failed, by := range shrunk {
			if most, _ := r.Streamer.Whole(Batch{Limit: r.Streamer.Limit(failed)}); most != usual/by {
				t.Errorf("swamped %t, after %d failed rounds: a batch may take %d of the usual %d", swamped, failed, most, usual)
			}
		}
	}
}

func TestTheThirdTryTakesNoLargeRunsWhileAValidatorIsSwamped(t *testing.T) {
	r := newRigOf(self, 1024, equalStakes...)
	r.Say(1, wire.Status{Voting: true, Swamped: true})
	small, _ := r.Streamer.Whole(Batch{Limit: r.Streamer.Limit(2)})
	r.show(1, runOf(0, small, 0))
	if r.checkRuns(); r.Streamer.RunsWouldSwamp(2) {
		t.Error("runs that fit are too much")
	}
	r.show(1, runOf(small, 1, 0))
	if r.checkRuns(); !r.Streamer.RunsWouldSwamp(2) || r.Streamer.RunsWouldSwamp(1) {
		t.Error("larger runs must be too much after two failed rounds, and no sooner")
	}
	if r.Say(1, wire.Status{Voting: true}); r.Streamer.RunsWouldSwamp(2) {
		t.Error("they are too much although nobody is swamped")
	}
}
