package spread

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

// takeBundle gives the rig the later half of a bundle's shards.
func (r *rig) takeBundle(t *testing.T, shards []Send) {
	t.Helper()
	for _, s := range shards[len(shards)/2:] {
		if _, open, err := r.runs.OnBundle(s.To, s.Message); err != nil {
			t.Fatal(err)
		} else if open != nil {
			open()()
		}
	}
}

// A liar shows the proposer alone a run with one real payment, which is picked, and a forgery. The proposer then
// sends that run on. Were it taken as the proposer's own, everyone would ignore that one's clients for a minute.
func TestProposerIsNotBarredForTheRunThatItSendsAgain(t *testing.T) {
	leader, voter := newRigOf(proposer, maxBatch, equalStakes...), newEqualRig()
	forged := pay(2, 0)
	forged.Signature[0] = 1
	body := forged.Append(leader.runOf(1, 1, 0))
	leader.runs.OnRun(peerstest.Key(2), body)
	voter.takePart(t, leader.lastPart())
	for i := 3; i < 10; i++ {
		leader.runs.OnLacks(peerstest.Key(i), []wire.RunName{pack.Name(body)})
	}
	voter.takeBundle(t, leader.runs.NextResend(leader.planner)()().ToRelays)
	if got := voter.follow(t, func(Send) { t.Error("the voter still pulls the run") }).Gathered.Payments; len(got) != 1 {
		t.Errorf("the voter lined up %d payments", len(got))
	}
	voter.nonces[pay(1, 0).From]++
	voter.runs.OnRun(proposer, voter.runOf(100, 10, 0))
	if taken := voter.commit(maxBatch); taken != 10 {
		t.Errorf("the next batch took %d of the 10 payments that the honest proposer spread", taken)
	}
}

func TestOnlyAProposerCanSendRunsAgainUnasked(t *testing.T) {
	liar, voter := newRigOf(peerstest.Key(2), maxBatch, equalStakes...), newEqualRig()
	body := liar.runOf(0, 10, 0)
	liar.runs.pulls.lacked = [][]byte{body}
	voter.takeBundle(t, liar.runs.NextResend(liar.planner)()().ToRelays)
	if _, standing := voter.runs.need(pack.Name(body)); standing != absent {
		t.Error("any seat can fill the room that is kept for proposals")
	}
}

// The smallest seat sends 8,000 runs of one payment as each block commits, so they are older than any honest run.
// Whether those wait behind a gap or can pay, the batch has room for the honest payments too.
func TestManyTinyRunsDoNotHideTheHonestOnes(t *testing.T) {
	const batch, tiny, honest = 1 << 17, 8000, 100
	stakes := append(slices.Clone(equalStakes), 1)
	for name, nonce := range map[string]uint64{"behind a gap": 5, "paying": 0} {
		leader, voter := newRigOf(proposer, batch, stakes...), newRigOf(self, batch, stakes...)
		for _, r := range []*rig{leader, voter} {
			for i := range tiny + 300 {
				r.runs.OnRun(peerstest.Key(20), r.runOf(1000+i, 1, nonce))
			}
			r.runs.OnRun(peerstest.Key(3), r.runOf(0, honest, 0))
			r.checkRuns()
		}
		due := Batch{Parent: leader.state.Head().Tip, Time: leader.Clock.Now(), Limit: batch}
		voter.takePart(t, NewStreamer(leader.receiver).LastPart(due, Planner{})()().ToAll)
		got := slices.DeleteFunc(voter.follow(t, nil).Gathered.Payments, func(p chain.Payment) bool {
			return int(p.From[0])|int(p.From[1])<<8 >= honest
		})
		if len(got) != honest {
			t.Errorf("%s: the batch holds %d of the %d honest payments", name, len(got), honest)
		}
	}
}

// Tiny parts stay far below a stream's bytes, so only their number bounds them.
func TestAStreamTakesOnlySoManyTinyParts(t *testing.T) {
	r, taken := newEqualRig(), 0
	for i := range uint32(2 * maxParts) {
		layout, shards := shard.Split([]byte{byte(i)}, 1)
		part := &wire.Part{Streamer: proposer, Height: 1, Index: i, Shards: layout}
		if _, open, _ := r.receiver.OnPart(proposer, &wire.Message{Part: part, Shard: &shards[0]}); open != nil {
			taken++
		}
	}
	if taken != maxParts {
		t.Errorf("it took %d parts", taken)
	}
}

// A proposer that is due at once sends only a last part, which must read on past any junk.
func TestJunkBehindAGapDoesNotHideRunsFromALastPart(t *testing.T) {
	const honest = 10
	leader := newRigOf(proposer, maxBatch, equalStakes...)
	leader.runs.OnRun(peerstest.Key(2), leader.runOf(1000, 2*maxBatch, 5))
	leader.runs.OnRun(peerstest.Key(3), leader.runOf(0, honest, 0))
	leader.lastPart()
	if got := len(leader.follow(t, nil).Gathered.Payments); got != honest {
		t.Errorf("the batch holds %d of the %d honest payments", got, honest)
	}
}

// Liars get their copies of a run to a node before its origin does, and then have themselves barred.
func TestBarredLiarsDoNotTakeAnHonestRunWithThem(t *testing.T) {
	const honest = 10
	r := newEqualRig()
	body, liars := r.runOf(0, honest, 0), []chain.Key{peerstest.Key(2), peerstest.Key(3)}
	for i, liar := range liars {
		forged := pay(100+i, 0)
		forged.Signature[0] = 1
		r.runs.OnRun(liar, forged.Append(nil))
	}
	checkForgeries := r.runs.NextCheck(false, true)
	for _, from := range append(liars, peerstest.Key(4)) {
		r.runs.OnRun(from, body)
	}
	checkForgeries()()
	if taken := r.commit(maxBatch); taken != honest {
		t.Errorf("the next batch took %d of the %d honest payments", taken, honest)
	}
}
