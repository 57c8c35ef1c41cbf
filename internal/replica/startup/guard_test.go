package startup

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/signer"
)

func TestNothingHappensUntilTheAnchorIsFresh(t *testing.T) {
	r := newRig(t, signer.Marks{})
	r.Fresh = false
	r.answer(wire.Survey{Height: 10, Unconfirmed: true}, 1, 2, 3)
	r.expect(waiting)
	r.Fresh = true
	r.expect(voting)
}

func TestNodeSitsOutOneHeightOrTwoIfTheNextMayBeCommitted(t *testing.T) {
	for rank, last := range []chain.Height{11, 12} {
		r := newRig(t, signer.Marks{})
		if rank > 0 {
			r.Valid = &chain.Certificate{}
		}
		r.answer(wire.Survey{Height: 10, Valid: uint64(rank)}, 1, 2, 3)
		r.moveTo(last - 1)
		if r.expect(ready); r.vouches() {
			t.Error("it vouches from a doubtful height")
		}
		r.moveTo(last)
		if r.expect(voting); !r.vouches() || r.lossesOnDisk() != (signer.Marks{}) {
			t.Errorf("vouches: %t, marks: %+v", r.vouches(), r.onDisk)
		}
	}
}

func TestNodeTrustsItsRecordOnlyWhenTheChainNeedsIt(t *testing.T) {
	t.Run("a peer is absent", func(t *testing.T) {
		r := newRig(t, signer.Marks{})
		r.answer(wire.Survey{Height: 10}, 1, 2)
		r.pass(patience-100*time.Millisecond, wire.Message{}, 1, 2)
		r.expect(waiting)
		r.pass(100*time.Millisecond, wire.Message{}, 1, 2)
		r.expect(voting)
	})
	t.Run("a peer is replaying", func(t *testing.T) {
		r := newRig(t, signer.Marks{})
		r.answer(wire.Survey{Height: 10}, 1, 2, 3)
		status := wire.Status{Height: 10, Oldest: 1, Voting: true, Replaying: true, Held: 1}
		r.pass(50*time.Millisecond, wire.Message{Status: &status}, 3)
		r.expect(ready) // it can still vote on a carry
		status.Held = 0
		r.pass(50*time.Millisecond, wire.Message{Status: &status}, 3)
		r.expect(voting)
	})
	t.Run("the chain stalls", func(t *testing.T) {
		r := newRig(t, signer.Marks{})
		r.answer(wire.Survey{Height: 10}, 1, 2, 3)
		r.pass(2900*time.Millisecond, wire.Message{}, 1, 2, 3)
		r.expect(ready)
		r.pass(100*time.Millisecond, wire.Message{}, 1, 2, 3)
		r.expect(voting)
	})
	t.Run("only this node stalls", func(t *testing.T) {
		r := newRig(t, signer.Marks{})
		r.answer(wire.Survey{Height: 10}, 1, 2, 3)
		r.pass(time.Minute, wire.Message{Status: &wire.Status{Height: 11, Voting: true}}, 1, 2, 3)
		r.expect(ready)
	})
}

func TestLostRecordNeedsAQuorumThatVouches(t *testing.T) {
	for name, third := range map[string]wire.Survey{
		"unconfirmed":                {Height: 10, Unconfirmed: true},
		"recovering":                 {Height: 10, Recovering: true},
		"ahead":                      {Height: 11},
		"with a better prevote":      {Height: 10, Valid: 1},
		"on a fork that is not ours": {Fork: 1, Height: 3},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, lost)
			r.answer(wire.Survey{Height: 10}, 1, 2)
			r.answer(third, 3)
			r.pass(time.Minute, wire.Message{}, 1, 2, 3)
			r.expect(waiting)
			r.answer(wire.Survey{Height: 10}, 3)
			r.pass(time.Minute, wire.Message{}, 1, 2, 3)
			if r.expect(ready); r.lossesOnDisk() != (signer.Marks{Floor: 11, LostData: true}) {
				t.Fatalf("saved %+v", r.onDisk)
			}
			r.moveTo(11)
			if r.expect(voting); r.onDisk.LostData {
				t.Fatal("a newer commit did not make up for the loss")
			}
		})
	}
}

func TestTheSetThatAPrevotedBlockWouldBringMustVouchToo(t *testing.T) {
	r := newRig(t, lost)
	r.Valid = &chain.Certificate{Header: chain.Header{Cursor: 1}}
	r.answer(wire.Survey{Height: 10, Valid: 1}, 1, 2, 3, 4)
	r.expect(waiting)
	if r.answer(wire.Survey{Height: 10}, 5); r.onDisk.Recovering || r.onDisk.Floor != 12 {
		t.Fatalf("saved %+v", r.onDisk)
	}
}

func TestANewForkFreesTheNodeButNotItsReport(t *testing.T) {
	r := newRig(t, lost)
	r.Fork, r.NewFork, r.Carrying = 1, true, true
	if r.expect(State{Voting: true}); !r.LostData() || !r.onDisk.LostData {
		t.Fatal("the loss was forgotten")
	}
}

func TestASignatureShownLateEndsTheTrust(t *testing.T) {
	witness, r := newRig(t, signer.Marks{}), newRig(t, signer.Marks{})
	cert := witness.commitAt(11)
	witness.Certified(cert, cert.Position())
	r.answer(wire.Survey{Height: 10}, 1, 2)
	r.pass(patience, wire.Message{}, 1, 2)
	shown := *witness.Answer(witness.View, r.key(0), chain.Hash{}, nil).Yours
	forged := shown
	forged.Height++
	r.answer(wire.Survey{Height: 11, Yours: &forged}, 3)
	r.expect(voting)
	r.answer(wire.Survey{Height: 11, Yours: &shown}, 3)
	if r.expect(ready); r.vouches() || r.lossesOnDisk() != (signer.Marks{Recovering: true, Floor: 11, LostData: true}) {
		t.Fatalf("vouches: %t, saved %+v", r.vouches(), r.onDisk)
	}
}

func ballotAt(fork chain.Fork, height chain.Height, step chain.Step) chain.Ballot {
	return chain.Ballot{Position: chain.Position{Fork: fork, Height: height, Round: 2, Step: step}, Value: chain.Hash{1}}
}

func TestAnswerCountsWhatTheRecordProves(t *testing.T) {
	r := newRig(t, signer.Marks{})
	r.Last, r.Lock = ballotAt(0, 20, chain.Precommit), ballotAt(0, 20, chain.Precommit)
	if a := r.Answer(r.View, r.key(1), chain.Hash{}, nil); a.Height != 19 || a.Valid != 3 {
		t.Fatalf("got %+v", a)
	}
}

func TestInspectFindsWhatTheDataFolderLacks(t *testing.T) {
	lock := ballotAt(0, 11, chain.Precommit)
	behind, held := map[chain.Fork]chain.Position{0: ballotAt(0, 10, chain.Precommit).Position}, map[chain.Fork]chain.Position{0: ballotAt(0, 11, chain.Prevote).Position}
	for name, test := range map[string]struct {
		fork   chain.Fork
		record signer.Record
		best   map[chain.Fork]chain.Position
		lost   bool
	}{
		"nothing":                   {0, signer.Record{Last: lock, Lock: lock}, held, false},
		"an anchored lock's quorum": {0, signer.Record{Lock: ballotAt(0, 5, chain.Precommit)}, nil, false},
		"a commit":                  {0, signer.Record{Last: ballotAt(0, 12, chain.Prevote)}, held, true},
		"a fork":                    {0, signer.Record{Last: ballotAt(1, 6, chain.Precommit)}, held, true},
		"the lock's quorum":         {0, signer.Record{Last: lock, Lock: lock}, behind, true},
		"the prior lock's quorum":   {1, signer.Record{PriorLock: lock}, behind, true},
	} {
		r := newRig(t, signer.Marks{})
		r.Fork, r.Carrying = test.fork, test.fork > 0
		if marks := r.Inspect(r.View, test.record, test.best); (marks != nil && marks.LostData) != test.lost {
			t.Errorf("%s: got %+v", name, marks)
		}
	}
}

func TestARecordAheadOfTheChainIsReported(t *testing.T) {
	for last, ahead := range map[chain.Ballot]bool{ballotAt(0, 12, chain.Prevote): false, ballotAt(0, 900, chain.Prevote): true, ballotAt(3, 1, chain.Prevote): true} {
		r := newRig(t, signer.Marks{})
		r.Last = last
		r.answer(wire.Survey{Height: 10, Unconfirmed: true}, 1, 2, 3)
		if r.expect(ready); (r.RecordAhead(r.View) != nil) != ahead || r.Waiting(r.View) == "" {
			t.Errorf("%s: got %v, waiting for %q", last.Position, r.RecordAhead(r.View), r.Waiting(r.View))
		}
	}
}

func TestTheWaitForALateBlockRunsThroughTheForkBlock(t *testing.T) {
	r := newRig(t, signer.Marks{})
	r.Fork, r.ForkBlock = 1, 11
	r.answer(wire.Survey{Fork: 1, Height: 11}, 1, 2)
	r.answer(wire.Survey{Height: 10}, 3)
	r.pass(time.Second, wire.Message{}, 1, 2, 3)
	r.answer(wire.Survey{Fork: 1, Height: 11}, 3)
	r.pass(time.Second, wire.Message{}, 1, 2, 3)
	r.moveTo(11)
	r.pass(900*time.Millisecond, wire.Message{}, 1, 2, 3)
	r.expect(ready)
	r.pass(100*time.Millisecond, wire.Message{}, 1, 2, 3)
	r.expect(voting)
}

func TestPeersOnTheOldForkDoNotStartThatWait(t *testing.T) {
	r := newRig(t, signer.Marks{})
	r.Fork, r.ForkBlock = 1, 11
	r.answer(wire.Survey{Height: 10}, 1, 2, 3)
	r.pass(time.Minute, wire.Message{}, 1, 2, 3)
	r.moveTo(11)
	r.answer(wire.Survey{Fork: 1, Height: 11}, 1, 2, 3)
	r.pass(2900*time.Millisecond, wire.Message{}, 1, 2, 3)
	r.expect(ready)
}

func TestAFloorOnAResetThatWasLostGivesWayToANewRecovery(t *testing.T) {
	r := newRig(t, signer.Marks{FloorFork: 1})
	if r.step(); !r.onDisk.Recovering {
		t.Fatalf("it saved %+v", r.onDisk)
	}
	r.answer(wire.Survey{Height: 10}, 1, 2, 3)
	r.expect(ready)
	r.moveTo(11)
	r.expect(voting)
}

func TestAFloorOnAForkThatWasSignedForStays(t *testing.T) {
	for _, record := range []signer.Record{
		{Marks: signer.Marks{FloorFork: 1, Floor: 6}},
		{Marks: signer.Marks{FloorFork: 1}, Last: chain.Ballot{Position: chain.Position{Fork: 1, Height: 6}}},
	} {
		r := newRig(t, record.Marks)
		r.Last = record.Last
		r.answer(wire.Survey{Height: 10}, 1, 2, 3)
		r.moveTo(20)
		if r.expect(ready); r.onDisk.FloorFork != 1 {
			t.Errorf("it saved %+v", r.onDisk)
		}
	}
}
