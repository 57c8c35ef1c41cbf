package consensus

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

func (r *rig) expectRound(round, wish chain.Round) {
	r.t.Helper()
	if r.machine.Round() != round || r.machine.Wish() != wish {
		r.t.Fatalf("at %d ms in round %d wishing for %d, want %d and %d", r.now, r.machine.Round(), r.machine.Wish(), round, wish)
	}
}

func TestWishOfOverAThirdIsJoinedAndOnlyThatOfAQuorumGranted(t *testing.T) {
	r := newRig(t)
	r.wish(1, 3)
	r.expect()
	r.expectRound(0, 0)
	r.wish(1, 2)
	r.expect(ballot(0, chain.Precommit, noBlock))
	r.expectRound(0, 1)
	r.expect()
	r.expectRound(1, 1)
}

func TestNodeFarBehindGivesUpTheRoundBeforeTheOneWishedFor(t *testing.T) {
	r := newRig(t)
	r.wish(9, 2)
	r.wish(1000, 3)
	r.expect(ballot(8, chain.Precommit, noBlock))
}

func TestLockedNodeWishesOnlyOnceTheRoundHasHadItsTime(t *testing.T) {
	r := lockedOnA(t)
	r.hear(ballot(0, chain.Precommit, blockA), 1)
	r.hear(ballot(0, chain.Precommit, noBlock), 2)
	r.now = r.expect()
	r.expectRound(0, 0)
	if r.expect(); r.now != 2100 {
		t.Fatalf("it waited until %d ms", r.now)
	}
	r.expectRound(0, 1)
}

func TestLockedNodeWaitsForAProposalsOwnQuorumToBeChecked(t *testing.T) {
	r := lockedOnA(t)
	r.wish(2, 1, 2, 3)
	r.proposals[2], r.welcome = blockB, Undecided
	r.expect()
	r.machine.NotePrevoteQuorum(ballot(1, chain.Prevote, blockB))
	r.expect(ballot(2, chain.Prevote, blockB))
}

func TestTimeSpentCheckingIsGivenToSlowerVoters(t *testing.T) {
	r := newRig(t)
	r.valid, r.proposals[0] = Checking, blockA
	r.expect()
	r.valid, r.now = Accept, 3000
	r.expect(ballot(0, chain.Prevote, blockA))
	r.hear(ballot(0, chain.Prevote, blockA), 1)
	r.hear(ballot(0, chain.Prevote, noBlock), 3)
	if wake := r.expect(); wake != 4850 {
		t.Fatalf("it waits until %d ms", wake)
	}
}

func TestLongRoundWaitsEvenForAProposerThatSeemsGone(t *testing.T) {
	r := newRig(t)
	r.presence = Gone
	r.wish(7, 1, 2, 3)
	if wake := r.expect(); wake != 2000 {
		t.Fatalf("it waits until %d ms", wake)
	}
}

func TestWaitsFollowTheRoundTripOfAQuorumThatLiarsCannotLengthen(t *testing.T) {
	r := newRig(t)
	var trips RoundTrips
	answer := func(validator byte, asked, took chain.Time) time.Duration {
		trips.Answered(r.tally.set, chain.Key{0}, chain.Key{validator}, asked, asked+took)
		return trips.Quorum()
	}
	trips.Pinged(1)
	if answer(1, 1, 2000) != 0 {
		t.Fatal("one answer was taken for a quorum's")
	}
	answer(2, 1, 3000)
	if r.roundTrip = answer(3, 1, 3999); r.expect() != 10_000 {
		t.Fatalf("a round trip of %s gives a wait until %d ms", r.roundTrip, r.expect())
	}
	trips.Pinged(5000)
	answer(1, 5000, 40)
	if r.roundTrip = answer(2, 5000, 50); r.expect() != 1000 || trips.Wanted(6000, 6000) {
		t.Fatalf("the round trip stays at %s", r.roundTrip)
	}
	trips.Pinged(100_000)
	answer(1, 100_000, 40)
	for _, asked := range []chain.Time{1, 5000, 5001} {
		if got := answer(3, asked, 100_040-asked); got != r.roundTrip {
			t.Fatalf("a liar's answer to a ping of %d ms makes it %s", asked, got)
		}
	}
}
