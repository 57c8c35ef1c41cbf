package consensus

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

var (
	blockA, blockB = chain.Hash{'A'}, chain.Hash{'B'}
	noBlock        chain.Hash
)

// rig is validator 0 of four with equal stakes.
type rig struct {
	t         *testing.T
	tally     *Tally
	machine   *Machine
	now       chain.Time
	proposals map[chain.Round]chain.Hash
	valid     Verdict
	welcome   Verdict
	presence  Presence
	roundTrip time.Duration
	gone      []chain.Key
	prompt    bool
}

func (r *rig) Proposed(round chain.Round) (chain.Hash, bool) {
	block, ok := r.proposals[round]
	return block, ok
}
func (r *rig) Valid(chain.Hash) Verdict              { return r.valid }
func (r *rig) Welcome(chain.Round) Verdict           { return r.welcome }
func (r *rig) ProposerPresence(chain.Round) Presence { return r.presence }
func (r *rig) Abstains(chain.Key) bool               { return false }
func (r *rig) IsGone(key chain.Key) bool             { return slices.Contains(r.gone, key) }
func (r *rig) Prompt() bool                          { return r.prompt }
func (r *rig) RoundTrip() time.Duration              { return r.roundTrip }

func newRig(t *testing.T) *rig {
	var validators []chain.Validator
	for i := range byte(4) {
		validators = append(validators, chain.Validator{Key: chain.Key{i}, Stake: 1})
	}
	r := &rig{t: t, tally: NewTally(chain.NewSet(validators, 4)), proposals: map[chain.Round]chain.Hash{}, valid: Accept, welcome: Accept}
	r.machine = NewMachine(0, 1, r.tally, r, 0, 0)
	return r
}

func ballot(round chain.Round, step chain.Step, value chain.Hash) chain.Ballot {
	return chain.Ballot{Position: chain.Position{Height: 1, Round: round, Step: step}, Value: value}
}

func (r *rig) hear(b chain.Ballot, validators ...int) {
	for _, i := range validators {
		r.tally.Add(i, chain.Vote{Ballot: b})
	}
}

func (r *rig) wish(round chain.Round, validators ...int) {
	for _, i := range validators {
		r.tally.Hear(i, round, 0)
	}
}

func (r *rig) expect(want ...chain.Ballot) (wake chain.Time) {
	r.t.Helper()
	got, wake := r.machine.Step(r.now, true)
	if !slices.Equal(got, want) {
		r.t.Fatalf("at %d ms cast %v, want %v", r.now, got, want)
	}
	for _, b := range got {
		r.hear(b, 0)
	}
	return wake
}

func lockedOnA(t *testing.T) *rig {
	r := newRig(t)
	r.proposals[0] = blockA
	r.expect(ballot(0, chain.Prevote, blockA))
	r.machine.NotePrevoteQuorum(ballot(0, chain.Prevote, blockA))
	r.expect(ballot(0, chain.Precommit, blockA))
	return r
}

func TestLockRefusesAnotherBlockUntilALaterQuorum(t *testing.T) {
	r := lockedOnA(t)
	r.proposals[1], r.proposals[3] = blockB, blockB
	r.hear(ballot(0, chain.Precommit, noBlock), 1, 2, 3)
	r.expect(ballot(1, chain.Prevote, noBlock))
	r.wish(3, 0)
	r.hear(ballot(3, chain.Prevote, blockB), 1, 2)
	r.machine.NotePrevoteQuorum(ballot(2, chain.Prevote, blockB))
	r.expect(ballot(3, chain.Prevote, blockB))
}

func TestLockFromTheSignerOutranksAnEarlierQuorum(t *testing.T) {
	r := newRig(t)
	r.machine.Resume(ballot(2, chain.Precommit, blockA), ballot(2, chain.Precommit, blockA))
	r.expect()
	r.machine.NotePrevoteQuorum(ballot(1, chain.Prevote, blockB))
	r.proposals[3] = blockB
	r.wish(3, 0)
	r.hear(ballot(3, chain.Prevote, blockB), 1, 2)
	wake := r.expect(ballot(3, chain.Prevote, noBlock))
	if wake != Never {
		t.Fatalf("a timer runs before a quorum has prevoted: %d", wake)
	}
}

func TestOwnViewBindsOnlyAFirstProposal(t *testing.T) {
	r := newRig(t)
	r.welcome, r.proposals[0], r.proposals[1] = Refuse, blockA, blockA
	r.expect(ballot(0, chain.Prevote, noBlock))
	r.machine.NotePrevoteQuorum(ballot(0, chain.Prevote, blockA))
	r.expect(ballot(0, chain.Precommit, blockA))
	r.wish(1, 0)
	r.hear(ballot(1, chain.Prevote, blockA), 1, 2)
	r.expect(ballot(1, chain.Prevote, blockA))
}

func TestNoPrecommitForABlockNotYetChecked(t *testing.T) {
	r := newRig(t)
	r.valid, r.proposals[0] = Undecided, blockA
	r.hear(ballot(0, chain.Prevote, blockA), 1, 2, 3)
	r.machine.NotePrevoteQuorum(ballot(0, chain.Prevote, blockA))
	r.now = r.expect()
	r.now = r.expect(ballot(0, chain.Prevote, noBlock))
	r.expect(ballot(0, chain.Precommit, noBlock))
}

func TestWaitDependsOnTheProposersPresence(t *testing.T) {
	for presence, want := range map[Presence]chain.Time{Up: 1000, Lagging: 400, Gone: 0} {
		r := newRig(t)
		r.presence = presence
		if want > 0 {
			r.expect()
			r.now = want - 1
			r.expect()
		}
		r.now = want
		r.expect(ballot(0, chain.Prevote, noBlock))
	}
}

func TestProposerThatBeginsToLagGetsItsGraceButNoLongerRound(t *testing.T) {
	for from, want := range map[chain.Time]chain.Time{500: 900, 900: 1000} {
		r := newRig(t)
		r.expect()
		r.now, r.presence = from, Lagging
		r.expect()
		r.now = want - 1
		r.expect()
		r.now = want
		r.expect(ballot(0, chain.Prevote, noBlock))
	}
}

func TestOneLiarCannotMoveTheRoundOrGrowTheTally(t *testing.T) {
	r := newRig(t)
	for round := range chain.Round(10_000) {
		r.hear(ballot(round+1, chain.Prevote, chain.Hash{byte(round), byte(round >> 8), 1}), 3)
	}
	r.expect()
	if r.machine.Round() != 0 || len(r.tally.stake) > votesKept {
		t.Fatalf("round %d, %d ballots kept", r.machine.Round(), len(r.tally.stake))
	}
}

func TestLaterVotesStandInForLostOnes(t *testing.T) {
	r := newRig(t)
	r.presence = Gone
	r.expect(ballot(0, chain.Prevote, noBlock))
	r.hear(ballot(0, chain.Precommit, noBlock), 1)
	r.hear(ballot(1, chain.Prevote, noBlock), 2)
	r.expect(ballot(0, chain.Precommit, noBlock))
	r.expect(ballot(1, chain.Prevote, noBlock))
}

func TestTimeoutsDoNotKeepWhatTheyGrewTo(t *testing.T) {
	if long, next := stretch(proposalBy, 1023, 0), stretch(proposalBy, 1024, 0); long < 5*proposalBy || next != proposalBy {
		t.Fatalf("round 1023 waits %v and round 1024 %v", long, next)
	}
}

func TestTallyNeedsMoreThanTwoThirdsAndCountsAValidatorOnce(t *testing.T) {
	r := newRig(t)
	forA := ballot(0, chain.Precommit, blockA)
	r.hear(forA, 0, 1, 1)
	r.hear(ballot(0, chain.Precommit, blockB), 2)
	if conflict := r.tally.Add(2, chain.Vote{Ballot: forA}); conflict == nil || conflict.Value != blockB || len(r.tally.Quorums()) > 0 {
		t.Fatalf("conflict %v, quorums %v", conflict, r.tally.Quorums())
	}
	r.hear(forA, 3)
	if got := r.tally.Certificate(forA, chain.Header{}).Signers; len(r.tally.Quorums()) != 1 || !slices.Equal(got, []uint16{0, 1, 3}) {
		t.Fatalf("signers %v", got)
	}
	if r.tally.Ban(3); len(r.tally.Quorums()) > 0 {
		t.Fatal("a banned validator still makes a quorum")
	}
}

func TestOnlyABlockWhoseDataIsArrivingGetsMoreTime(t *testing.T) {
	for verdict, want := range map[Verdict]chain.Time{Undecided: 1000, Arriving: 1600, Checking: 9600} {
		r := newRig(t)
		r.valid, r.proposals[0] = verdict, blockA
		if wake := r.expect(); wake != want {
			t.Errorf("verdict %d waits until %d ms, want %d", verdict, wake, want)
		}
	}
}

func TestASlowNetworkDoesNotLengthenTheWaitForAValidatorThatIsGone(t *testing.T) {
	for name, c := range map[string]struct {
		round chain.Round
		gone  int
		want  time.Duration
	}{
		"the last is gone":       {0, 3, prevotesBy},
		"one that voted is gone": {0, 1, 4 * prevotesBy},
		"a long round":           {7, 3, 8 * prevotesBy},
	} {
		r := newRig(t)
		r.roundTrip, r.gone, r.proposals[c.round] = 4*usualRoundTrip, []chain.Key{r.tally.set.At(c.gone).Key}, blockA
		r.wish(c.round, 0, 1, 2)
		r.hear(ballot(c.round, chain.Prevote, blockA), 1)
		r.hear(ballot(c.round, chain.Prevote, noBlock), 2)
		r.expect(ballot(c.round, chain.Prevote, blockA))
		r.now = r.expect()
		if r.now.Sub(0) != c.want {
			t.Errorf("%s: it waits for %s, want %s", name, r.now.Sub(0), c.want)
		}
		r.expect(ballot(c.round, chain.Precommit, noBlock))
	}
}
