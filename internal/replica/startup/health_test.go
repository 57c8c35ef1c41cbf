package startup

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/signer"
)

func at(height chain.Height) wire.Message {
	return wire.Message{Status: &wire.Status{Height: height, Oldest: 1}}
}

func withQuickBlocks(t *testing.T) *rig {
	r := running(t)
	r.cfg.BlockInterval = func() time.Duration { return 100 * time.Millisecond }
	return r
}

func TestANodeIsUnreadyOnceAQuorumHasBeenPastItForTwoSeconds(t *testing.T) {
	for name, learn := range map[string]func(*rig) wire.Message{
		"from peers":        func(*rig) wire.Message { return at(12) },
		"from its own head": func(r *rig) wire.Message { r.Head.Height = 12; return at(10) },
	} {
		t.Run(name, func(t *testing.T) {
			r := withQuickBlocks(t)
			status := learn(r)
			r.pass(levelWithin-lookEvery, status, 1, 2, 3)
			r.expect(voting)
			r.pass(2*lookEvery, status, 1, 2, 3)
			r.expect(State{Voting: true})
			r.moveTo(11)
			r.expect(voting)
		})
	}
}

func TestManyBlocksThatAreLearnedAtOnceCountByTheirLeastAge(t *testing.T) {
	r := withQuickBlocks(t)
	r.pass(50*time.Millisecond, at(30), 1, 2)
	r.expect(State{Voting: true})
}

func TestASteadyLagCountsByItsLength(t *testing.T) {
	for lag, want := range map[chain.Height]State{9: voting, 13: {Voting: true}} {
		r := withQuickBlocks(t)
		for head := chain.Height(10); head < 100; head++ {
			r.Head.Height, r.Published = head, max(head, 10+lag)-lag
			if r.pass(200*time.Millisecond, at(head), 1, 2, 3); head > 50 {
				r.expect(want)
			}
		}
	}
}

// Every node has the commit and none can save it, so no other would serve clients better.
func TestAStallThatAllShareLeavesANodeReady(t *testing.T) {
	r := withQuickBlocks(t)
	r.Head.Height, r.Stuck = 11, time.Minute
	r.pass(time.Minute, at(11), 1, 2, 3)
	r.expect(ready)
	if h := r.Health(); h.Works() || h.KeepsLease() || h.ClaimsLease() {
		t.Errorf("%+v counts as working", h)
	}
}

func TestOneLiarAheadMakesNoNodeUnready(t *testing.T) {
	r := withQuickBlocks(t)
	for range 100 {
		r.pass(50*time.Millisecond, at(1000), 1)
		r.pass(50*time.Millisecond, at(10), 2, 3)
		r.expect(voting)
	}
}

func TestCommitsPutOffNoFearOfARescue(t *testing.T) {
	r := running(t)
	r.MayRescue, r.AnchorAnswered = true, r.Now
	for range 19 {
		r.HeadCert = r.commitAt(10)
		r.pass(time.Second, heartbeat, 1, 2, 3)
		r.expect(voting)
	}
	r.pass(2*time.Second, heartbeat, 1)
	r.expect(cutOff)
	r.AnchorAnswered = r.Now
	r.expect(voting)
}

// It may lose the anchor just before the rescue, and so never read of it.
func TestTheSmallerSideOfASplitIsCutOffBeforeItsRescue(t *testing.T) {
	r := running(t)
	r.MayRescue, r.Set = true, chain.NewSet(slices.Clone(r.chain.Genesis.Validators[:5]), 5)
	for second := 1; second <= 27; second++ {
		r.AnchorAnswered = r.Now
		r.pass(time.Second, heartbeat, 1)
		if second == 20 {
			r.expect(voting)
		}
	}
	r.expect(cutOff)
	r.pass(lookEvery, heartbeat, 1, 2, 3)
	r.expect(voting)
}

func TestANodeKeepsTheLeaseOnlyOnEvidence(t *testing.T) {
	r := newRig(t, signer.Marks{})
	r.HeadCert = r.commitAt(10)
	expect := func(want bool, when string) {
		t.Helper()
		if r.step(); r.Health().KeepsLease() != want {
			t.Fatalf("%s, it has %+v", when, r.Health())
		}
	}
	expect(false, "with only the certificate from its disk")
	r.pass(time.Minute, heartbeat, 1)
	expect(false, "with no quorum since its start")
	r.pass(lookEvery, heartbeat, 1, 2)
	expect(true, "with a quorum")
	r.Fresh = false
	expect(false, "with no word from the anchor since its start")
}

func TestANodeThatHasSleptIsUnreadyBeforeItsNextStep(t *testing.T) {
	r := running(t)
	if r.Paused(); r.State().Ready {
		t.Error("it says that it is ready")
	}
}

func TestANodeWithAClosedChainsLastBlockIsCurrent(t *testing.T) {
	for _, follows := range []bool{false, true} {
		r := newRig(t, signer.Marks{})
		r.closing, r.Final = &anchor.Closing{Block: chain.Header{Height: 10}}, 9
		r.Follows, r.CompletesQuorum = follows, func() bool { return false }
		r.pass(time.Minute, wire.Message{})
		r.expect(waiting)
		r.Final = 10
		r.expect(ready)
		r.Fresh = false // a restored anchor may have opened it again
		r.expect(waiting)
	}
}

func TestALongJobMakesANodeUnableOnlyIfItHangs(t *testing.T) {
	r := withQuickBlocks(t)
	r.Stuck = time.Minute
	if r.pass(time.Second, at(10), 1, 2, 3); !r.Health().Able() {
		t.Errorf("%+v calls for a rescue", r.Health())
	}
	r.Hung = failingAfter
	if r.pass(time.Second, at(10), 1, 2, 3); r.Health().Able() {
		t.Errorf("%+v counts as able", r.Health())
	}
}
