package spread

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

// newQuickRig has had batches of some sizes, each a gap after the one before. The next is due after one more.
func newQuickRig(key chain.Key, gap time.Duration, counts ...int) *rig {
	r := newRigOf(key, 1<<19, equalStakes...)
	r.cfg.Genesis.BlockInterval = chain.DefaultBlockInterval
	for _, count := range counts {
		batch := r.nextBatch(count)
		r.state.Store(batch)
		r.state.JumpTo(chain.Header{Height: r.state.Head().Height + 1, Tip: batch.Ref()})
		r.state.MeasureTempo(chain.DefaultBlockInterval)
		r.Runs.Settle(batch.Ref())()()
		r.Wait(gap)
	}
	return r
}

// offerMany has the rig check offers from so many senders.
func (r *rig) offerMany(t *testing.T, count int) {
	t.Helper()
	for sender := range count {
		r.offerFrom(t, 10, pay(sender, 0))
	}
	for job := r.Tray.NextCheck(); job != nil; job = r.Tray.NextCheck() {
		job()()
	}
}

func TestOnlyARushOfOffersIsCutShortAndItsPartTurnsTheChainBusy(t *testing.T) {
	for name, c := range map[string]struct {
		gap           time.Duration
		before        []int
		offered, want int
		busy          bool
	}{
		"from idle":                   {125 * time.Millisecond, []int{0, 0, 0}, 20_000, 3072, true},
		"from idle to a calm rate":    {125 * time.Millisecond, []int{0, 0, 0}, 750, 750, false},
		"from a calm rate":            {125 * time.Millisecond, []int{750, 750, 750, 750, 750, 750}, 20_000, 6966, true},
		"what a slow proposer missed": {125 * time.Millisecond, []int{750, 750, 750, 750, 10, 10}, 2250, 2250, false},
		"the backlog of a stall":      {1500 * time.Millisecond, []int{750, 750, 750}, 9000, 9000, false},
	} {
		turn := peerstest.Key(len(c.before) + 1)
		leader, voter := newQuickRig(turn, c.gap, c.before...), newQuickRig(self, c.gap, c.before...)
		leader.offerMany(t, c.offered)
		_, open, err := voter.Receiver.OnPart(turn, leader.lastPart().AsPart())
		if err != nil {
			t.Fatal(err)
		}
		open()()
		if got := len(voter.execute(voter.follow(nil))); got != c.want {
			t.Errorf("%s: the batch took %d, want %d", name, got, c.want)
		}
		if leader.Runs.Stats().Busy != c.busy || voter.Runs.Stats().Busy != c.busy {
			t.Errorf("%s: the proposer is busy: %t, and the voter: %t", name, leader.Runs.Stats().Busy, voter.Runs.Stats().Busy)
		}
	}
}

func TestTheNextProposerKeepsOnlyTheCancelsAmongOffersThatWentToOwners(t *testing.T) {
	const gap = 125 * time.Millisecond
	for commits, want := range map[bool]int{true: 2, false: 5003} {
		first, next := newQuickRig(peerstest.Key(2), gap, 0), newQuickRig(peerstest.Key(3), gap, 0)
		first.offerMany(t, 5000)
		next.offerMany(t, 5000)
		next.offerFrom(t, 11, pay(6000, 0), chain.Order{Payer: pay(6001, 0).From, ID: "a"}.Void(next.Clock.Now().Seconds()))
		_, open, err := next.Receiver.OnPart(peerstest.Key(2), first.lastPart().AsPart())
		if err != nil {
			t.Fatal(err)
		}
		open()()
		turn := firstAfter(next.Present())
		if commits {
			next.settle(next.nextBatch(3072))
		}
		next.offerFrom(t, 11, pay(6002, 0))
		lots, _ := next.Tray.read(turn, next.cfg.checkAtMost())()
		var kept []chain.Payment
		for _, lot := range lots {
			kept = append(kept, lot.Payments...)
		}
		if len(kept) != want || !kept[want-2].IsVoid() || kept[want-1] != pay(6002, 0) {
			t.Errorf("if the part commits (%t), it keeps %d offers, want %d that end with the void and the latest", commits, len(kept), want)
		}
	}
}

func TestRunsThatLatelyPaidEarnTrustForTheNextBatch(t *testing.T) {
	for name, c := range map[string]struct {
		owner, count, want int
		later              time.Duration
	}{
		"as much again": {2, 600, 600, 0},
		"far more":      {2, 1000, 0, 0},
		"another owner": {3, 600, 0, 0},
		"long after":    {2, 600, 0, claimLife},
	} {
		r := newRigOf(proposer, 8192, equalStakes...)
		r.show(2, runOf(0, 600, 0))
		r.commit()
		r.Wait(c.later)
		r.show(c.owner, runOf(1000, c.count, 0))
		if got := r.commitUnconfirmed(); got != c.want {
			t.Errorf("%s: the batch took %d, want %d", name, got, c.want)
		}
	}
}
