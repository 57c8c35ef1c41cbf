package spread

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/wire"
)

func TestAProposerThatIsFetchingOrphansIsOfferedNothingUntilItHasThem(t *testing.T) {
	const carried = 50
	r := newEqualRig()
	r.submit(t, pay(1, 0))
	offers := func(held uint64) (sent int) {
		r.Say(1, wire.Status{Voting: true, Held: held})
		for range 15 {
			r.Wait(time.Second)
			r.Owner.NextBeat(Round{}, r.planner)
			if job := r.Offerer.Next(Round{NextDue: r.Clock.Now().Add(time.Hour), After: carried}); job != nil {
				sent += len(job()().ToEach)
			}
		}
		return sent
	}
	if fetching, level := offers(10), offers(carried); fetching != 0 || level != 1 {
		t.Errorf("it was sent %d offers while it fetched, and %d after", fetching, level)
	}
}

func TestALargeOfferComesInShortMessages(t *testing.T) {
	r := newRigOf(self, 1<<17, equalStakes...)
	for sender := range 2*offeredAtOnce + 1 {
		r.submit(t, pay(sender, 0))
	}
	var counts []int
	for range 15 {
		r.Wait(time.Second)
		r.Owner.NextBeat(Round{}, r.planner)
		if job := r.Offerer.Next(Round{NextDue: r.Clock.Now().Add(time.Hour)}); job != nil {
			for _, send := range job()().ToEach {
				counts = append(counts, len(send.Message.Payments)/chain.PaymentSize)
				if send.Message.CutAt != r.Present().Height {
					t.Errorf("an offer says that it was cut at height %d", send.Message.CutAt)
				}
			}
		}
	}
	if !slices.Equal(counts, []int{offeredAtOnce, offeredAtOnce, 1}) {
		t.Errorf("the messages have %v payments", counts)
	}
}

func TestAChainBehindAGapLeavesATurnRoomForLaterPayments(t *testing.T) {
	r := newEqualRig()
	offered := func() (count int) {
		r.Wait(100 * time.Millisecond)
		if job := r.Offerer.Next(Round{NextDue: r.Clock.Now().Add(time.Hour)}); job != nil {
			for _, send := range job()().ToEach {
				count += len(send.Message.Payments) / chain.PaymentSize
			}
		}
		return count
	}
	most := r.Offerer.mostOffered()
	for nonce := range uint64(most) {
		r.submit(t, pay(1, 1+nonce))
	}
	first := offered()
	r.submit(t, pay(1, 1+uint64(most)), pay(2, 0))
	if later := offered(); first != most || later != 1 {
		t.Errorf("the turn was offered %d, and then %d", first, later)
	}
}

type noOwners struct{ pool.Owners }

func (noOwners) Hand(*chain.Payment, chain.Key, int) (pool.Owner, bool) { return pool.Owner{}, false }
func (noOwners) Batch() int                                             { return maxBatch }

func TestATurnIsOfferedWhatABusyChainKeptFromItOnceThatIsQuiet(t *testing.T) {
	r := newEqualRig()
	offered := func() (count int) {
		r.Wait(100 * time.Millisecond)
		if job := r.Offerer.Next(Round{NextDue: r.Clock.Now().Add(time.Hour)}); job != nil {
			for _, send := range job()().ToEach {
				count += len(send.Message.Payments) / chain.PaymentSize
			}
		}
		return count
	}
	r.submit(t, pay(1, 0))
	r.Runs.traffic.busy = true
	r.cfg.Pool.HandOver(r.Clock.Now(), pool.ToOwners, maxBatch, noOwners{}) // so it is offered even now
	r.submit(t, pay(2, 0))
	whileBusy := offered()
	r.Runs.traffic.busy = false
	if onceQuiet, later := offered(), offered(); whileBusy != 1 || onceQuiet != 2 || later != 0 {
		t.Errorf("the turn was offered %d while the chain was busy, then %d, and then %d", whileBusy, onceQuiet, later)
	}
}
