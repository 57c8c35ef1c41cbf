package prover

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

var rota = chain.Rota{{1}, {2}, {1}, {3}, {4}}

func viewOf(self byte) *View {
	return &View{
		Now: 100_000, Self: chain.Key{self}, Head: 500, Checkpoint: 10,
		Rota: func(uint64) chain.Rota { return rota }, Present: func(chain.Key) bool { return true },
		Cedes: func(chain.Key) bool { return false },
	}
}

func expect(t *testing.T, p *Prover, v *View, want Range) {
	t.Helper()
	if got, _ := p.Step(v); got != want {
		t.Fatalf("at %d: got %+v, want %+v", v.Now, got, want)
	}
}

func TestWhoProves(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*Prover, *View)
		provers string
	}{
		"the first three drawn":            {func(*Prover, *View) {}, "123"},
		"the next, if one is gone":         {func(_ *Prover, v *View) { v.Present = func(k chain.Key) bool { return k[0] != 1 } }, "1234"},
		"a follower when all are gone":     {func(_ *Prover, v *View) { v.Present = func(chain.Key) bool { return false } }, "12345"},
		"a quick one too, if all are slow": {func(_ *Prover, v *View) { v.Cedes = func(k chain.Key) bool { return k[0] <= 3 } }, "1234"},
		"no more if one is quick":          {func(_ *Prover, v *View) { v.Cedes = func(k chain.Key) bool { return k[0] <= 2 } }, "123"},
		"no fourth that is slow":           {func(_ *Prover, v *View) { v.Cedes = func(chain.Key) bool { return true } }, "123"},
		"nobody when all is anchored":      {func(_ *Prover, v *View) { v.Checkpoint = v.Head }, ""},
	} {
		provers := ""
		for self := byte(1); self <= 5; self++ {
			p, v := &Prover{}, viewOf(self)
			test.change(p, v)
			if blocks, _ := p.Step(v); blocks.Limit > 0 {
				provers += string('0' + self)
			}
		}
		if provers != test.provers {
			t.Errorf("%s: got %q, want %q", name, provers, test.provers)
		}
	}
}

func TestAFullProofIsFollowedAtOnceAndAShortOneByTheNextBlock(t *testing.T) {
	p, v := &Prover{}, viewOf(1)
	expect(t, p, v, Range{From: 11, Limit: anchor.MaxProof})
	expect(t, p, v, Range{})
	p.Accepted(anchor.MaxProof, 0)
	expect(t, p, v, Range{From: 11 + anchor.MaxProof, Limit: anchor.MaxProof})
	p.Accepted(5, 0)
	blocks, wake := p.Step(v)
	if blocks != (Range{}) || wake != v.Now.Add(repeatAfter) {
		t.Fatalf("got %+v and a wake at %d", blocks, wake)
	}
	v.Head++
	expect(t, p, v, Range{From: 16 + anchor.MaxProof, Limit: anchor.MaxProof})
}

func TestAProofThatANewLeaderLacksIsSentAgain(t *testing.T) {
	p, v := &Prover{}, viewOf(1)
	v.Head = 11
	expect(t, p, v, Range{From: 11, Limit: anchor.MaxProof})
	p.Accepted(1, 0)
	expect(t, p, v, Range{})
	v.Head = 12 // with the next block
	expect(t, p, v, Range{From: 11, Limit: anchor.MaxProof})
	p.Accepted(2, 0)
	v.Now = v.Now.Add(repeatAfter) // or if none comes
	expect(t, p, v, Range{From: 11, Limit: anchor.MaxProof})
}

func TestAProofThatLacksCustodyIsSoonTriedAgain(t *testing.T) {
	p, v := &Prover{}, viewOf(1)
	p.Step(v)
	p.LacksCustody(v.Now)
	p.Skipped()
	expect(t, p, v, Range{})
	v.Now = v.Now.Add(urgentRetry)
	expect(t, p, v, Range{From: 11, Limit: anchor.MaxProof})
}

func TestSlowFailuresShortenProofsAndQuickSuccessesLengthenThem(t *testing.T) {
	p, v := &Prover{}, viewOf(1)
	for _, limit := range []int{128, 64, 32, 16, 8, 4, 2, 1, 1} {
		expect(t, p, v, Range{From: 11, Limit: limit})
		p.Failed(v.Now, limit, Timeout)
		v.Now = v.Now.Add(repeatAfter)
	}
	expect(t, p, v, Range{From: 11, Limit: 1})
	p.Accepted(1, 0)
	expect(t, p, v, Range{From: 12, Limit: 2})
}

func TestABacklogPassesAnyLimitOnBodiesInOneTurn(t *testing.T) {
	for _, fits := range []int{1, 3, 10, 127} {
		p, v := &Prover{}, viewOf(1)
		anchored, sent := v.Checkpoint, 0
		for blocks, _ := p.Step(v); blocks.Limit > 0 && sent < 1000; blocks, _ = p.Step(v) {
			sent++
			if count := min(blocks.Limit, int(v.Head-blocks.From+1)); count > fits {
				p.Failed(v.Now, count, 0)
			} else {
				p.Accepted(count, 0)
				anchored = blocks.From + chain.Height(count) - 1
			}
		}
		if anchored != v.Head {
			t.Errorf("with room for %d blocks, %d proofs anchored up to %d", fits, sent, anchored)
		}
	}
}

func TestAnOutageIsProbedWithOneBlockAndLeavesProofsLong(t *testing.T) {
	p, v := &Prover{}, viewOf(1)
	for limit := anchor.MaxProof; limit > 0; limit /= 2 {
		expect(t, p, v, Range{From: 11, Limit: limit})
		p.Failed(v.Now, limit, 0)
	}
	expect(t, p, v, Range{})
	v.Now = v.Now.Add(repeatAfter)
	expect(t, p, v, Range{From: 11, Limit: 1})
	p.Accepted(1, 0)
	expect(t, p, v, Range{From: 12, Limit: anchor.MaxProof})
}

func TestAnUrgentProofIsRetriedWithinTheTurn(t *testing.T) {
	p, v := &Prover{}, viewOf(1)
	v.Urgent = true
	p.Step(v)
	p.Failed(v.Now, 1, 0)
	blocks, wake := p.Step(v)
	if blocks != (Range{}) || wake != v.Now.Add(urgentRetry) {
		t.Fatalf("got %+v and a wake at %d", blocks, wake)
	}
	v.Now = wake
	expect(t, p, v, Range{From: 11, Limit: 1})
}

// A block commits each second, and every answer takes 4 s, whatever the proof's size.
func TestALateProverCatchesUpAfterAnOutage(t *testing.T) {
	const lag = 4 * time.Second
	for _, failureTakes := range []time.Duration{lag, Timeout} {
		for failures := 1; failures <= 6; failures++ {
			p, v := &Prover{}, viewOf(1)
			v.Head = v.Checkpoint + 4
			send := func(took time.Duration) int {
				blocks, _ := p.Step(v)
				count := min(blocks.Limit, int(v.Head-blocks.From)+1)
				v.Now, v.Head = v.Now.Add(took), v.Head+chain.Height(took/time.Second)
				return count
			}
			for range failures {
				count := send(failureTakes)
				p.Failed(v.Now, count, failureTakes)
			}
			for range time.Minute / lag {
				p.Accepted(send(lag), lag)
			}
			if behind := v.Head - p.proved; behind > 4 {
				t.Errorf("a minute after %d failures of %s, it is %d blocks behind", failures, failureTakes, behind)
			}
		}
	}
}

func TestANewBlockIsProvedWhileTheLastAnswerIsAwaited(t *testing.T) {
	p, v := &Prover{}, viewOf(1)
	v.Head = 11
	expect(t, p, v, Range{From: 11, Limit: anchor.MaxProof})
	for count := 2; count < 2+mostAhead; count++ {
		v.Head++
		expect(t, p, v, Range{From: 11, Limit: count, Ahead: true})
		expect(t, p, v, Range{})
	}
	v.Head++
	expect(t, p, v, Range{})
	p.AheadEnded(v.Now, 0)
	expect(t, p, v, Range{From: 11, Limit: 5, Ahead: true})
	p.AheadEnded(v.Now, v.Head)
	p.Accepted(1, 0)
	expect(t, p, v, Range{})
}

func TestAProofThatWasLostAheadIsSentAgainInTurn(t *testing.T) {
	p, v := &Prover{}, viewOf(1)
	v.Head = 11
	p.Step(v)
	v.Head++
	expect(t, p, v, Range{From: 11, Limit: 2, Ahead: true})
	p.AheadEnded(v.Now, 0)
	p.Accepted(1, 0)
	expect(t, p, v, Range{From: 11, Limit: anchor.MaxProof})
}

func TestABacklogOfFastBlocksBringsFewerTurns(t *testing.T) {
	for perSecond, want := range map[int]int{1: 64, 10: 8} {
		p, v, turns := &Prover{}, viewOf(1), 0
		for v.PerSecond = perSecond; v.Head < 564; v.Head++ {
			if blocks, _ := p.Step(v); blocks.Limit > 0 {
				turns++
				p.Skipped()
			}
		}
		if turns != want {
			t.Errorf("at %d blocks a second, 64 brought %d turns", perSecond, turns)
		}
	}
}

func TestANewLeaderGetsEveryUnloggedBlockAtOnce(t *testing.T) {
	p, v := &Prover{}, viewOf(1)
	v.Head, v.PerSecond = 96, 10
	p.Step(v)
	p.Accepted(86, 0)
	v.Head++
	expect(t, p, v, Range{})
	p.Forget()
	expect(t, p, v, Range{From: 11, Limit: anchor.MaxProof})
}
