package spread

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

func TestVoterDraftsWhatTheProposerDoesAndChecksEachSignatureOnce(t *testing.T) {
	voter, leader := newEqualRig(), newRigOf(proposer, maxBatch, equalStakes...)
	first, later, withheld := runOf(0, 10, 0), runOf(0, 10, 1), runOf(10, 5, 0)
	for _, r := range []*rig{voter, leader} {
		r.Runs.OnRun(peerstest.Key(2), wire.Run{Body: later, After: new(pack.Name(first))}) // it overtook the relays
		r.show(2, first)
	}
	leader.show(9, withheld)
	if err := leader.Tray.OnOffer(peerstest.Key(7), wire.Offered{Payments: appendPayments(nil, []chain.Payment{pay(20, 1), pay(20, 0), pay(21, 1)})}); err != nil {
		t.Fatal(err)
	}
	voter.takePart(t, leader.lastPart())
	ours := leader.follow(nil)
	got := voter.execute(voter.follow(func(s Send) {
		leader.Runs.Serve(self, s.Message.WantRuns, func(m *wire.Message) bool { return voter.Runs.OnPulled(s.To, m.Pulled) > 0 })
	}))
	if !slices.Equal(got, leader.execute(ours)) || len(got) != 10+10+5+2 || voter.verified != len(got) || leader.verified != len(got)+1 {
		t.Errorf("the voter has %d payments for %d checks, and the proposer made %d", len(got), voter.verified, leader.verified)
	}
}

func TestAForgeryIsNeverExecutedHoweverItCame(t *testing.T) {
	for _, way := range []string{"spread", "pulled", "spelled"} {
		voter, body := newEqualRig(), packed(forgery(1))
		step := &pack.Step{Parent: voter.state.Head().Tip, Last: true, Picks: []pack.Pick{{Run: pack.Name(body)}}}
		switch way {
		case "spread":
			voter.show(1, body)
		case "spelled":
			step.Picks, step.Spelled = nil, body
		}
		plan := Planner{}.part(step.Encode())
		voter.takePart(t, plan.shardsUnder(&wire.Part{Streamer: proposer, Height: 1, Shards: plan.layout}).ToAll)
		w := voter.follow(func(s Send) { voter.Runs.OnPulled(s.To, [][]byte{body}) })
		if len(voter.execute(w)) > 0 || voter.verified == 0 {
			t.Errorf("%s: it is executed, after %d checks", way, voter.verified)
		}
	}
}

func TestAProposerNamesOnTrustOnlyWhatIsYoungAndEarned(t *testing.T) {
	for name, c := range map[string]struct {
		confirmed, unconfirmed, want int
		age                          time.Duration
	}{
		"little":           {1, leastTrust, 1 + leastTrust, 0},
		"much":             {1, 600, 1, 0},
		"earned":           {250, 600, 850, 0},
		"long unconfirmed": {250, 10, 250, confirmTime},
	} {
		r := newRigOf(proposer, 8192, equalStakes...)
		r.show(2, runOf(0, c.confirmed, 0))
		r.confirm()
		r.show(2, runOf(1000, c.unconfirmed, 0))
		r.Wait(c.age)
		if got := r.commitUnconfirmed(); got != c.want {
			t.Errorf("%s: the batch took %d, want %d", name, got, c.want)
		}
	}
}

func TestARunIsConfirmedByAQuorumOfStakeAndNotByRepeats(t *testing.T) {
	leader, voter, body := newRigOf(proposer, maxBatch, equalStakes...), newEqualRig(), runOf(0, 10, 0)
	leader.show(2, body)
	voter.show(2, body)
	round := Round{Due: voter.Clock.Now(), NextDue: voter.Clock.Now().Add(time.Second)}
	if sends := voter.Witness.Next(round); len(sends) > 0 {
		t.Fatal("it vouches for a run that it has not checked")
	}
	voter.checkRuns()
	sends := voter.Witness.Next(round)
	if len(sends) != 1 || sends[0].To != proposer || len(voter.Witness.Next(round)) > 0 {
		t.Fatalf("it tells %v", sends)
	}
	witnesses := 1
	for ; !leader.Runs.live[0].confirmed; witnesses++ {
		for _, key := range []chain.Key{peerstest.Key(1 + witnesses), peerstest.Key(2), peerstest.Key(100 + witnesses)} {
			leader.Runs.OnChecked(key, sends[0].Message.Checked)
		}
	}
	if witnesses != 14 {
		t.Errorf("it took %d of 20", witnesses)
	}
}

func TestRunsOutliveHostileTurnsButNotTheClock(t *testing.T) {
	for blocks, kept := range map[int]bool{0: false, mostStill: true, mostStill + 1: false} {
		r := newEqualRig()
		for owner := 2; owner < 12; owner++ {
			r.show(owner, runOf(owner, 1, 0))
		}
		for range blocks {
			r.commitEmpty()
		}
		if blocks == 0 {
			r.Wait(longestLife)
			r.Runs.Age()
		}
		if got := r.commit(); (got == 10) != kept {
			t.Errorf("after %d empty batches, the next took %d", blocks, got)
		}
		r.Wait(time.Minute)
		r.Runs.Age()
		if len(r.Runs.byName)+len(r.Runs.spent)+r.Runs.ready+r.Runs.credit.held != 0 {
			t.Errorf("after %d empty batches, something is never forgotten", blocks)
		}
	}
}

func TestProposerSendsARunAgainOnlyOnceOverAThirdLacksIt(t *testing.T) {
	leader, voter, body := newRigOf(proposer, maxBatch, equalStakes...), newEqualRig(), runOf(0, 10, 0)
	leader.show(2, body)
	leader.lastPart()
	var job SendJob
	lacking := 0
	for ; job == nil && lacking < 18; lacking++ {
		for _, key := range []chain.Key{peerstest.Key(2 + lacking), peerstest.Key(2), peerstest.Key(100 + lacking)} {
			leader.Runs.OnLacks(key, []wire.RunName{pack.Name(body)})
		}
		job = leader.Runs.NextResend(leader.planner)
	}
	if lacking != 7 {
		t.Fatalf("it was sent again once %d of 20 lacked it", lacking)
	}
	voter.takeBundle(t, job()().ToEach)
	voter.Runs.need(pack.Name(body), voter.Present())
	voter.checkRuns()
	if got, standing := voter.Runs.need(pack.Name(body), voter.Present()); standing != ready || got.lot.Len() != 10 {
		t.Error("half of the shards did not bring the run")
	}
}

// Such a key has no guest's budget, so nothing else bounds what it can draw.
func TestARunIsServedOnceToAKeyOfAnotherSet(t *testing.T) {
	r, body, served := newEqualRig(), runOf(0, 10, 0), 0
	r.Follow(r.Set(), chain.NewSet([]chain.Validator{{Key: peerstest.Key(50), Stake: 1}}, 1))
	r.Say(50, wire.Status{})
	r.show(2, body)
	for range 3 {
		r.Runs.Serve(peerstest.Key(50), []wire.RunName{pack.Name(body)}, func(*wire.Message) bool { served++; return true })
	}
	if served != 1 {
		t.Errorf("it was served %d times", served)
	}
}

// A long run can feed more batches than a voter keeps what it has pulled.
func TestAVoterThatHasForgottenARunCanPullItAgain(t *testing.T) {
	r, body := newEqualRig(), runOf(0, 10, 0)
	r.show(2, body)
	serves := func() (served bool) {
		r.Runs.Serve(peerstest.Key(3), []wire.RunName{pack.Name(body)}, func(*wire.Message) bool { served = true; return true })
		return served
	}
	for pull := range 3 {
		if !serves() {
			t.Fatalf("pull %d was refused", pull)
		}
		r.Wait(afterlife - time.Second)
		if serves() {
			t.Fatalf("pull %d was served again while the voter still had it", pull)
		}
		r.Wait(time.Second)
	}
}

// A quorum may need a validator that has no link to the proposer or the owner, and then no run is ever confirmed.
func TestABatchWithRoomTakesSmallRunsThatStayUnconfirmed(t *testing.T) {
	r := newRigOf(proposer, 8192, equalStakes...)
	r.show(2, runOf(0, 10, 0), runOf(0, 10, 1))
	r.show(3, runOf(100, leastTrust, 0))
	r.Wait(confirmTime)
	if got := r.commitUnconfirmed(); got != 20 {
		t.Errorf("the batch took %d, want 20", got)
	}
}

// Its first cut has ended, and the run that followed that is still here.
func TestARunThatIsCutAgainDoesNotWaitForItsOwnFollower(t *testing.T) {
	leader := newRigOf(proposer, maxBatch, equalStakes...)
	first, later := runOf(0, 10, 0), runOf(0, 10, 1)
	leader.show(2, first)
	leader.Runs.OnRun(peerstest.Key(2), wire.Run{Body: later, After: new(pack.Name(first))})
	leader.Runs.endWhere(func(held *run) bool { return held.name == pack.Name(first) })
	leader.Runs.OnRun(peerstest.Key(2), wire.Run{Body: first, After: new(pack.Name(later))})
	leader.show(2, first)
	leader.lastPart()
	if got := len(leader.execute(leader.follow(nil))); got != 20 {
		t.Errorf("the batch has %d of the 20 payments", got)
	}
}

func TestRunsAreNotLostWhileTheCoresAreBehind(t *testing.T) {
	r := newEqualRig()
	for owner := 2; owner < 12; owner++ {
		r.show(owner, runOf(owner, 1, 0))
	}
	check := r.Runs.NextCheck(false, true)
	for range 3 * mostStill {
		r.commitEmpty()
	}
	check()()
	if got := r.commit(); got != 10 {
		t.Errorf("the next batch took %d of 10", got)
	}
}

func TestOnlyAPileOfRunsIsCheckedBesideABlockAndOnlyOnSpareCores(t *testing.T) {
	for _, c := range []struct{ cores, runs, want int }{{2, 18, 0}, {4, 7, 0}, {4, 18, 8}} {
		r := newRigOf(self, 8000, equalStakes...)
		r.Runs.Cores = c.cores
		each := r.cfg.checkAtMost() / 8
		for owner := range c.runs {
			r.show(2+owner, runOf(owner*each, each, 0))
		}
		if job := r.Runs.NextCheck(true, true); job != nil {
			job()()
		}
		if r.verified != c.want*each {
			t.Errorf("on %d cores it checked %d of %d runs, want %d", c.cores, r.verified/each, c.runs, c.want)
		}
	}
}
