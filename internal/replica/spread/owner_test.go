package spread

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

// beat plays an owner's beats for a second, and returns what it spread, and what it handed to each peer.
func (r *rig) beat() (spread int, handed map[chain.Key]int) {
	handed = map[chain.Key]int{}
	for range 20 {
		if job := r.Owner.NextBeat(Round{}, func() Planner { return Planner{} }); job != nil {
			out := job()()
			if out.ToAll != nil {
				spread += len(out.ToAll.Run) / chain.PaymentSize
			}
			for _, send := range out.ToEach {
				handed[send.To] += len(send.Message.Handed) / chain.PaymentSize
			}
		}
		r.Wait(50 * time.Millisecond)
	}
	return spread, handed
}

// senderOf returns a sender that has a validator as its owner of some rank, or as none if that is -1.
func (r *rig) senderOf(owner chain.Key, rank int) (sender int) {
	for slices.Index(OwnersOf(r.Set(), pay(sender, 0).From), owner) != rank {
		sender++
	}
	return sender
}

func (r *rig) hand(t *testing.T, from int, payments ...chain.Payment) {
	t.Helper()
	if err := r.Owner.OnHanded(peerstest.Key(from), appendPayments(nil, payments), false); err != nil {
		t.Fatal(err)
	}
}

func TestOwnersFollowLevelledStakeAndARegistrationMovesFewSenders(t *testing.T) {
	const senders = 20_000
	stakes := append([]chain.Stake{1000, 1}, equalStakes...)
	before, after := newOwners(peerstest.New(stakes...).Set), newOwners(peerstest.New(append(stakes, 100)...).Set)
	owned, moved := map[chain.Key]int{}, 0
	for sender := range senders {
		from := pay(sender, 0).From
		owner := before.members[before.of(&from)[0]].Key
		owned[owner]++
		if after.members[after.of(&from)[0]].Key != owner {
			moved++
		}
	}
	large, tiny := owned[peerstest.Key(0)]*100/senders, owned[peerstest.Key(1)]
	if large < 23 || large > 28 || tiny > senders/500 || moved > senders/20 {
		t.Errorf("a third of the stake owns %d%%, a cheap seat %d senders, and a newcomer with 3%% moves %d", large, tiny, moved)
	}
}

func TestABusyNodeHandsAPaymentToItsFirstOwnerThatIsAble(t *testing.T) {
	r := newEqualRig()
	r.Runs.traffic.busy = true
	sender := r.senderOf(self, -1)
	owners := OwnersOf(r.Set(), pay(sender, 0).From)
	for _, key := range owners[1:] {
		r.Hear(key, &wire.Status{Spreads: true})
	}
	r.submit(t, pay(sender, 0))
	if spread, handed := r.beat(); spread != 0 || len(handed) != 1 || handed[owners[1]] != 1 {
		t.Errorf("it spread %d, and handed over %v", spread, handed)
	}
}

func TestAnOwnerSpreadsNoForgeryAndNoOtherOwnersSenders(t *testing.T) {
	r := newEqualRig()
	r.hand(t, 2, pay(r.senderOf(self, 0), 0), pay(r.senderOf(self, -1), 0))
	r.hand(t, 3, forgery(r.senderOf(self, 1)))
	first, _ := r.beat()
	r.hand(t, 3, pay(r.senderOf(self, 2), 0))
	if second, _ := r.beat(); first != 1 || second != 0 || r.verified != 2 {
		t.Errorf("it spread %d, and %d from the forger, after %d checks", first, second, r.verified)
	}
}

func TestAnOwnerSpreadsWithinItsCreditAndSendsALostRunAgain(t *testing.T) {
	const batch = 8000
	const base = batch / 20
	for claimants, want := range map[int]int{0: base + batch*16/20, 9: base + batch/10} {
		r := newRigOf(self, batch, equalStakes...)
		for owner := range claimants {
			r.show(2+owner, runOf(1_000_000*(1+owner), base, 0))
		}
		sender := r.senderOf(self, 0)
		for nonce := range uint64(batch) {
			r.hand(t, 2, pay(sender, nonce))
		}
		for job := r.Owner.NextCheck(); job != nil; job = r.Owner.NextCheck() {
			job()()
		}
		if got, _ := r.beat(); got < want || got > want+1 {
			t.Fatalf("beside %d other claimants it spread %d, want %d", claimants, got, want)
		}
		for range mostStill + 1 {
			r.commitEmpty()
		}
		if again, _ := r.beat(); again == 0 || r.commit() == 0 || r.nonces[pay(sender, 0).From] == 0 {
			t.Errorf("beside %d other claimants it spread %d once its runs were passed, and not the oldest first", claimants, again)
		}
	}
}

func TestGuestsThatFillAnInboxLeaveOthersTheirRoomAndTurns(t *testing.T) {
	r := newEqualRig()
	b, junk := &r.Owner.handed, make([]byte, r.Owner.handed.limit()*chain.PaymentSize)
	for guest := range 18 {
		_ = b.add(peerstest.Key(100+guest), junk)
	}
	r.hand(t, 2, pay(1, 0))
	r.hand(t, 200, pay(2, 0))
	served := map[chain.Key]bool{}
	for _, p := range b.take(1000) {
		served[p.from.key] = true
	}
	if b.held > 2*b.limit() || !served[peerstest.Key(2)] || !served[peerstest.Key(200)] {
		t.Errorf("it holds %d, and one check served %d peers", b.held, len(served))
	}
}

func TestBeatsComeInTimeForEachBatch(t *testing.T) {
	var times []chain.Time
	for now := chain.Time(0); len(times) < 5; times = append(times, now) {
		now = nextBeat(now, time.Second, 0)
	}
	if want := []chain.Time{250, 500, 720, 880, 1250}; !slices.Equal(times, want) {
		t.Errorf("beats come at %v, want %v", times, want)
	}
}

// Owners that have no credit left send nothing, and must not be taken for ones that want no more.
func TestASlowHeightGivesNoOwnerMoreCredit(t *testing.T) {
	r := newRigOf(self, 1<<16, equalStakes...)
	credit := &r.Runs.credit
	for range 2 {
		for _, v := range r.Set().Members() {
			credit.take(v.Key, credit.room(v.Key))
		}
	}
	r.Wait(2 * claimLife)
	credit.release(self, 1, 0)
	credit.take(self, 1)
	if room := credit.room(self); room > 0 {
		t.Errorf("with two batches on their way, an owner may spread %d more", room)
	}
}
