package spread

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

// takeBundle gives the rig the later half of a bundle's shards.
func (r *rig) takeBundle(t *testing.T, shards []Send) {
	t.Helper()
	for _, s := range shards[len(shards)/2:] {
		if _, open, err := r.Runs.OnBundle(s.To, s.Message.AsBundle()); err != nil {
			t.Fatal(err)
		} else if open != nil {
			open()()
		}
	}
}

func TestAForgeryBarsItsOwnerAndHidesNoRealPayment(t *testing.T) {
	r := newEqualRig()
	r.show(2, packed(forgery(1)))
	r.checkRuns()
	r.show(2, runOf(100, 10, 0))
	r.show(3, runOf(1, 1, 0))
	r.show(99, runOf(200, 10, 0)) // a guest
	if taken := r.commit(); taken != 1 {
		t.Errorf("the batch took %d payments, want the honest owner's one", taken)
	}
}

func rivalsOf(first, senders, count int, nonce uint64, serial *uint64) []byte {
	payments := make([]chain.Payment, count)
	for i := range payments {
		*serial++
		payments[i] = pay(first+i%senders, nonce)
		payments[i].Reference = *serial
	}
	return packed(payments...)
}

// A fifth of the stake sends junk behind nonce gaps, rivals for one nonce, or copies of the honest runs, as fast as it is taken.
func TestFloodsCostBoundedChecksAndLeaveHonestOwnersTheirRoom(t *testing.T) {
	slow.Test(t)
	const batch, blocks, honestEach = 8192, 16, 200
	for _, junk := range []string{"gaps", "rivals", "copies"} {
		r := newRigOf(self, batch, equalStakes...)
		serial, paid := uint64(0), 0
		for block := range uint64(blocks) {
			for owner := 6; owner < 20; owner++ {
				r.show(owner, runOf(owner*honestEach, honestEach, block))
			}
			for i := range 40 {
				serial++
				body := runOf(100_000, 500, 1000+serial)
				switch junk {
				case "rivals":
					body = rivalsOf(100_000, 1, 500, block, &serial)
				case "copies":
					body = runOf(6*honestEach+int(serial%100), 500, block)
				}
				r.show(2+i%4, body)
			}
			paid += r.commit()
		}
		honest, most := blocks*14*honestEach, blocks*batch/4
		if wasted := r.verified - honest; paid < honest || wasted > most {
			t.Errorf("%s: %d of %d honest payments committed, and %d checks were wasted", junk, paid, honest, wasted)
		}
	}
}

// A seat with a stake of 1 in 2,001 has nine payments commit in each block, and fills its runs with rivals for those.
func TestRivalsEarnNoCredit(t *testing.T) {
	const batch, blocks, senders = 4096, 8, 9
	for _, runLength := range []int{senders, 2 * senders, 900} {
		r := newRigOf(self, batch, append(slices.Clone(equalStakes), 1)...)
		serial, committed := uint64(0), 0
		for block := range blocks {
			for sent := 0; sent < 10_000; sent += runLength {
				r.show(20, rivalsOf(block*senders, senders, runLength, 0, &serial))
			}
			committed += r.commit()
		}
		// That is its credit once, with the leeway, and what comes back in eight seconds.
		base := batch / 1800.0
		if allowance := committed + int(leeway*17*base+2*base) + 1; r.verified > allowance || (runLength < 900 && committed == 0) {
			t.Errorf("for %d payments that committed, the node checked %d signatures, and the allowance is %d", committed, r.verified, allowance)
		}
	}
}

// A liar shows the proposer alone a run with one real payment and a forgery. The proposer then sends that
// run on. Were it taken as the proposer's own, everyone would ignore that one's runs for a minute.
func TestProposerIsNotBarredForTheRunThatItSendsAgain(t *testing.T) {
	leader, voter, body := newRigOf(proposer, maxBatch, equalStakes...), newEqualRig(), packed(pay(1, 0), forgery(2))
	leader.show(2, body)
	voter.takePart(t, leader.lastPart())
	for i := 3; i < 10; i++ {
		leader.Runs.OnLacks(peerstest.Key(i), []wire.RunName{pack.Name(body)})
	}
	voter.takeBundle(t, leader.Runs.NextResend(leader.planner)()().ToEach)
	if got := voter.execute(voter.follow(func(Send) { t.Error("the voter still pulls the run") })); len(got) != 1 {
		t.Errorf("the voter drafted %d payments", len(got))
	}
	voter.commitEmpty()
	voter.show(1, runOf(100, 10, 0))
	if taken := voter.commit(); taken != 10 {
		t.Errorf("the next batch took %d of the 10 payments that the honest proposer spread", taken)
	}
}

func TestOnlyAProposerCanSendRunsAgainUnasked(t *testing.T) {
	liar, voter, body := newRigOf(peerstest.Key(2), maxBatch, equalStakes...), newEqualRig(), runOf(0, 10, 0)
	liar.Runs.pulls.lacked = [][]byte{body}
	voter.takeBundle(t, liar.Runs.NextResend(liar.planner)()().ToEach)
	if _, standing := voter.Runs.need(pack.Name(body), voter.Present()); standing != absent {
		t.Error("any seat can fill the room that is kept for proposals")
	}
}

// Heights repeat after a reset, so an old bundle could otherwise use up an honest owner's credit.
func TestABundleOfAnotherForkIsIgnored(t *testing.T) {
	for fork, want := range []int{1, 0} {
		owner, voter := newRigOf(peerstest.Key(2), maxBatch, equalStakes...), newEqualRig()
		announced := wire.Bundle{Fork: chain.Fork(fork), Height: 1}
		voter.takeBundle(t, owner.cfg.bundled(owner.planner(), announced, runOf(0, 10, 0)).ToEach)
		if len(voter.Runs.live) != want {
			t.Errorf("from fork %d it took %d runs", fork, len(voter.Runs.live))
		}
	}
	if (&wire.Bundle{}).Claim(chain.Hash{}) == (&wire.Bundle{Fork: 1}).Claim(chain.Hash{}) {
		t.Error("the signature leaves out the fork")
	}
}

// A seat sends 8,000 runs of one payment as each block commits, so they are older than any honest run.
// Whether those wait behind a gap or can pay, the batch has room for the honest payments too.
func TestManyTinyRunsDoNotHideTheHonestOnes(t *testing.T) {
	const batch, tiny, honest = 1 << 17, 8000, 100
	for _, stake := range []chain.Stake{1, 999} {
		for name, nonce := range map[string]uint64{"behind a gap": 5, "paying": 0} {
			r := newRigOf(proposer, batch, append(slices.Clone(equalStakes), stake)...)
			for i := range tiny + 300 {
				r.show(20, runOf(1000+i, 1, nonce))
			}
			r.show(3, runOf(0, honest, 0))
			r.commit()
			if r.nonces[pay(honest-1, 0).From] != 1 {
				t.Errorf("%s, with a stake of %d: the batch lacks the honest payments", name, stake)
			}
		}
	}
}

// Tiny parts stay far below a stream's bytes, so only their number bounds them.
func TestAStreamTakesOnlySoManyTinyParts(t *testing.T) {
	r, taken := newEqualRig(), 0
	for i := range uint32(2 * maxParts) {
		layout, shards := shard.Split([]byte{byte(i)}, 1)
		part := &wire.Part{Streamer: proposer, Height: 1, Index: i, Shards: layout}
		if _, open, _ := r.Receiver.OnPart(proposer, wire.PartShare{Part: part, Share: wire.Share{Shard: &shards[0]}}); open != nil {
			taken++
		}
	}
	if taken != maxParts {
		t.Errorf("it took %d parts", taken)
	}
}

// A proposer that is due at once sends only a last part, which must read on past any junk.
func TestJunkBehindAGapDoesNotHideRunsFromALastPart(t *testing.T) {
	r := newRigOf(proposer, maxBatch, equalStakes...)
	r.show(2, runOf(1000, 2*maxBatch, 5))
	r.show(3, runOf(0, 10, 0))
	if got := r.commit(); got != 10 {
		t.Errorf("the batch holds %d of the 10 honest payments", got)
	}
}

// Liars get their copies of a run to a node before its owner does, and then have themselves barred.
func TestBarredLiarsDoNotTakeAnHonestRunWithThem(t *testing.T) {
	r, body := newEqualRig(), runOf(0, 10, 0)
	r.show(2, packed(forgery(100)))
	r.show(3, packed(forgery(101)))
	checkForgeries := r.Runs.NextCheck(false, true)
	for owner := 2; owner <= 4; owner++ {
		r.show(owner, body)
	}
	checkForgeries()()
	if taken := r.commit(); taken != 10 {
		t.Errorf("the next batch took %d of the 10 honest payments", taken)
	}
}
