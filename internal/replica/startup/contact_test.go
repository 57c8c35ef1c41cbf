package startup

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/signer"
)

var (
	cutOff    = State{Ready: true, Voting: true, CutOff: true}
	heartbeat = wire.Message{Status: &wire.Status{Height: 10, Oldest: 1}}
)

func running(t *testing.T) *rig {
	r := newRig(t, signer.Marks{})
	r.answer(wire.Survey{Height: 10, Unconfirmed: true}, 1, 2, 3)
	r.pass(2*time.Second, wire.Message{}, 1, 2, 3)
	r.expect(voting)
	return r
}

func TestSilenceCutsOffOnlyWhenItIsAQuorums(t *testing.T) {
	r := running(t)
	unheard := r.pass(5*time.Second, wire.Message{}, 1)
	if r.expect(voting); !slices.Contains(unheard, r.key(2)) || slices.Contains(unheard, r.key(1)) || slices.Contains(unheard, r.key(4)) {
		t.Error("only the nodes that fell silent should be told")
	}
	r.pass(1700*time.Millisecond, wire.Message{})
	r.expect(cutOff)
	r.pass(time.Second, heartbeat, 1)
	r.expect(cutOff)
	r.pass(lookEvery, heartbeat, 1, 2)
	r.expect(voting)
}

func TestCommitsExcuseSilenceButNotPeersThatHearNothing(t *testing.T) {
	r := running(t)
	commits := func(m wire.Message, peers ...int) {
		for range 3 {
			r.HeadCert = r.commitAt(10)
			r.pass(time.Second, m, peers...)
		}
	}
	commits(wire.Message{Unheard: true}, 1) // one may be lying
	r.expect(voting)
	commits(wire.Message{Unheard: true}, 1, 2)
	r.expect(cutOff)
	commits(heartbeat, 1, 2)
	r.expect(voting)
}

func TestStatusesFromBeforeACutDoNotEndIt(t *testing.T) {
	r := running(t)
	r.pass(2*time.Second, wire.Message{})
	r.pass(time.Second, wire.Message{}, 1, 2, 3) // shards or pings, say
	r.expect(cutOff)
	r.HeadCert = r.commitAt(10)
	r.pass(lookEvery, wire.Message{Status: &wire.Status{Height: 15}}, 1)
	r.expect(cutOff)
	r.moveTo(15)
	r.pass(lookEvery, wire.Message{}, 1)
	r.expect(voting)
}

func TestReadinessEndsWhenFarBehindOrPaused(t *testing.T) {
	r, far := running(t), wire.Message{Status: &wire.Status{Height: 11 + fewBlocks}}
	r.pass(lookEvery, far, 1)
	r.expect(voting)
	r.pass(lookEvery, far, 2)
	r.expect(State{Voting: true})
	r.moveTo(11)
	r.expect(voting)

	stale := wire.Survey{Challenge: r.question().ID, Height: 11}
	r.Paused()
	for i := 1; i <= 3; i++ {
		r.Answered(r.key(i), &stale, r.Last.Position)
	}
	r.expect(State{Voting: true})
	r.answer(wire.Survey{Height: 11}, 1, 2, 3)
	r.expect(voting)
}

func TestACutBeforeReadinessIsKnownOnceReady(t *testing.T) {
	r := newRig(t, signer.Marks{})
	r.LedgerLevel = false
	r.answer(wire.Survey{Height: 10, Unconfirmed: true}, 1, 2, 3)
	r.pass(2*time.Second, wire.Message{}, 1, 2, 3)
	r.pass(2*time.Second, wire.Message{})
	r.LedgerLevel = true
	r.pass(lookEvery, wire.Message{})
	r.expect(cutOff)
}

// The anchor may be holding its proofs, so nothing tells a dead set from one that goes on out of sight.
func TestANodeThatHearsOnlyTheComingSetIsCutOffUntilThatSetTakesOver(t *testing.T) {
	r := running(t)
	r.Registrations, r.Checkpoint = 1, r.Published
	r.pass(2*time.Second, heartbeat, 4, 5, 6)
	r.expect(cutOff)
	r.Set = r.sets[1]
	r.pass(lookEvery, heartbeat, 4, 5, 6)
	r.expect(ready)
}

func TestReadinessEndsWhenAHigherForkGoesOn(t *testing.T) {
	// The reset cut the chain far below this node's head.
	at := func(height chain.Height) wire.Message {
		return wire.Message{Status: &wire.Status{Fork: 1, ForkBlock: 2, Height: height}}
	}
	r := running(t)
	r.pass(lookEvery, at(1+fewBlocks), 1, 2, 3)
	r.expect(voting)
	r.pass(lookEvery, at(2+fewBlocks), 1)
	r.expect(voting)
	r.pass(lookEvery, at(2+fewBlocks), 2)
	r.expect(State{Voting: true})
}

func TestQuickBlocksExcuseALagOnlyOnTheSameFork(t *testing.T) {
	r := running(t)
	r.cfg.BlockInterval = func() time.Duration { return 100 * time.Millisecond }
	r.pass(lookEvery, wire.Message{Status: &wire.Status{Height: 29}}, 1, 2, 3)
	r.expect(voting)
	r.pass(lookEvery, wire.Message{Status: &wire.Status{Fork: 1, ForkBlock: 2, Height: 2 + fewBlocks}}, 1, 2, 3)
	r.expect(State{Voting: true})
}

func TestReadinessEndsWhenALowerForkGoesOn(t *testing.T) {
	at := func(height chain.Height) wire.Message { return wire.Message{Status: &wire.Status{Height: height}} }
	r := running(t)
	r.moveTo(100)
	r.step()
	r.Fork = 1
	r.Head.Height, r.Published = 10, 10
	r.pass(time.Minute, at(100+fewBlocks), 1, 2, 3) // they have yet to read of the reset, and get no further
	r.expect(voting)
	r.pass(lookEvery, at(101+fewBlocks), 1)
	r.expect(voting)
	r.pass(lookEvery, at(101+fewBlocks), 2)
	r.expect(State{Voting: true})
}
