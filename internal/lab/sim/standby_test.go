package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
)

func withStandby(validators int) func(*plan) {
	return func(p *plan) {
		p.validators, p.maxValidators, p.spares, p.standbys, p.signers, p.epoch = validators, validators, 1, 1, true, 10*time.Minute
	}
}

// pairOfFirst returns the first validator's two nodes, once the standby follows the chain.
func (w *world) pairOfFirst() (active, standby *node) {
	active, standby = w.nodes[0], w.nodes[w.plan.validators]
	w.commitBlocks(3)
	if active.standsBy() { // it started second
		active, standby = standby, active
	}
	w.within(commitLimit, "the standby follows", func() bool { return standby.running() && statusOf(standby).Ready })
	return active, standby
}

func (w *world) awaitTakeover(by *node, limit time.Duration) {
	began := w.now
	w.within(limit, "the standby votes", func() bool { return by.running() && statusOf(by).Voting })
	w.note("takeover took", w.now.Sub(began))
}

func TestAStandbyThatTheQuorumNeedsTakesOverWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	for _, validators := range []int{1, 4, 7} {
		t.Run(fmt.Sprint(validators), func(t *testing.T) {
			play(t, 8, withStandby(validators), func(w *world) {
				active, standby := w.pairOfFirst()
				each(w.nodes[validators-(validators-1)/3:validators], (*node).kill)
				for range 3 {
					w.commitBlocks(2)
					w.runFor(w.dice.span(0, time.Second))
					active.cutPower()
					w.awaitTakeover(standby, 2*time.Second)
					w.commitBlocks(2)
					active.start()
					w.within(commitLimit, "the first node stands by", func() bool { return active.standsBy() && statusOf(active).Ready })
					active, standby = standby, active
				}
				w.expect(w.model.fork() == 0, "there was a reset")
				w.expectNoneRevoked()
			})
		})
	}
}

func TestATakeoverAtAnyMomentOfAResetRevokesNoReceipt(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{-600, -100, 0, 20, 50, 100, 200} {
		t.Run(fmt.Sprint(int(after)), func(t *testing.T) {
			play(t, 3, func(p *plan) { withStandby(4)(p); p.epoch = 5 * time.Second }, func(w *world) {
				active, standby := w.pairOfFirst()
				w.nodes[3].kill()
				release := w.holdProofs()
				w.expect(w.nudgeStake(), "the anchor refused a registration")
				w.after(w.anchor.authority.Log().NextDeadline().Sub(w.now)+after*time.Millisecond, active.cutPower)
				w.awaitReset()
				release()
				w.within(commitLimit, "a fresh block", func() bool { return !standby.standsBy() && w.model.head().Fork == 1 && !w.model.head().Carrying })
				w.commitBlocks(2)
				w.expect(w.model.fork() == 1, "%d forks", w.model.fork())
				w.expectNoneRevoked()
			})
		})
	}
}

// Only the active node and its signer know of the prevote quorum. A standby that lacked it would have to report in part.
func TestAStandbyThatInheritsALockHoldsUpNoReset(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{-900, -100} {
		play(t, 4, func(p *plan) { withStandby(4)(p); p.epoch = 5 * time.Second }, func(w *world) {
			active, standby := w.pairOfFirst()
			w.nodes[3].kill()
			release := w.holdProofs()
			w.expect(w.nudgeStake(), "the anchor refused a registration")
			deadline := w.anchor.authority.Log().NextDeadline()
			w.runFor(deadline.Sub(w.now) - 2500*time.Millisecond)
			w.drop(func(_, to *node, m *wire.Message) bool {
				return w.model.fork() == 0 && (carries(m, chain.Precommit) || (to == standby && carries(m, chain.Prevote)))
			})
			w.after(deadline.Sub(w.now)+after*time.Millisecond, active.cutPower)
			w.awaitReset()
			release()
			w.within(2*time.Second, "a fresh block", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
			w.expectNoneRevoked()
		})
	}
}

// A start then takes longer than a holder may be unwell.
func TestNodesThatReadTheAnchorLateDoNotTakeOverInTurns(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { withStandby(4)(p); p.relay = false }, func(w *world) {
		active, standby := w.pairOfFirst()
		active.lag, standby.lag = 8*time.Second, 8*time.Second
		active.signer.handOver = true
		w.runFor(time.Minute)
		w.expect(w.counts["a standby took over"] == 1 && statusOf(standby).Voting, "%d takeovers", w.counts["a standby took over"])
	})
}

// Reports carry no signature. For all that the node knows, another has had the lease and has helped to commit more.
func TestANodeReportsInFullOnlyOnceItsSignerHasConfirmedItSinceTheReset(t *testing.T) {
	t.Parallel()
	play(t, 6, func(p *plan) { p.signers, p.maxLag = true, 0 }, func(w *world) {
		w.commitBlocks(3)
		n, inFull := w.nodes[0], false
		w.drop(func(from, _ *node, m *wire.Message) bool {
			inFull = inFull || (from == n && m.Report != nil && !m.Report.Partial)
			return false
		})
		w.resetNow()
		n.cutFromSigner = true
		w.runFor(3 * time.Second)
		w.expect(!inFull, "it reported in full")
		n.cutFromSigner = false
		w.commitBlocks(3)
		w.resetNow()
		w.within(time.Second/10, "it reports in full", func() bool { return inFull })
	})
}

func TestTheLeaseMovesOnAHandoverOrFromANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	play(t, 4, withStandby(4), func(w *world) {
		active, standby := w.pairOfFirst()
		w.runFor(20 * time.Second)
		w.expect(standby.standsBy(), "it took over from a node that is well")
		active.signer.handOver = true
		w.awaitTakeover(standby, 4*time.Second) // the chain does without it, so it sits out the doubtful heights
		w.within(commitLimit, "the first node stands by", func() bool { return active.running() && statusOf(active).Ready })
		w.untilHealed(w.cut([]*node{standby}, false, true))
		w.awaitTakeover(active, 20*time.Second)
	})
}

// The active node is there to show its copy, so the standby must not get the old record.
func TestASignerThatGoesBackWithItsMemoryGivesItsStandbyNoOldRecord(t *testing.T) {
	t.Parallel()
	play(t, 8, withStandby(4), func(w *world) {
		active, _ := w.pairOfFirst()
		w.nodes[3].kill()
		old := active.signer.image()
		w.commitBlocks(2)
		w.runFor(w.dice.span(0, time.Second))
		active.signer.become(old)
		w.within(commitLimit, "the record is in doubt", func() bool { return active.running() && statusOf(active).Recovering })
		w.commitBlocks(3)
	})
}

func TestAStandbyRecoversIfItsSignerHasLostTheRecord(t *testing.T) {
	t.Parallel()
	play(t, 4, withStandby(4), func(w *world) {
		active, standby := w.pairOfFirst()
		active.cutPower()
		active.signer.become(image{nil, disk.NewMemory(), disk.NewMemory()})
		w.within(commitLimit, "it takes over, in doubt", func() bool { return !standby.standsBy() && statusOf(standby).Recovering })
		w.awaitTakeover(standby, commitLimit)
	})
}

func TestAStandbyAnswersARollCallOnlyIfItHoldsAllThatItsKeyAcknowledged(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ lags, signerRestarts, signerReboots bool }{
		"level": {}, "behind": {lags: true}, "unknown": {signerRestarts: true}, "in doubt": {lags: true, signerReboots: true},
	} {
		t.Run(name, func(t *testing.T) {
			playWithGroup(t, 4, 3, func(p *plan) { withStandby(4)(p); p.relay, p.maxLag = false, 0 }, func(w *world, g *anchorGroup) {
				active, standby := w.pairOfFirst()
				if c.lags {
					standby.lag = 4 * time.Second
				}
				w.nodes[3].kill()
				w.commitBlocks(3)
				active.cutPower()
				if c.signerRestarts {
					active.signer.kill()
				}
				if c.signerReboots {
					active.signer.cutPower()
				}
				w.within(commitLimit, "it takes over", func() bool { return !standby.standsBy() })
				g.restartAll()
				w.runFor(20 * time.Second)
				w.expect(g.signs() == (!c.lags && !c.signerRestarts), "the anchor signs: %t", g.signs())
				standby.lag = 0
				w.nodes[3].start()
				w.within(commitLimit, "the others answer the roll call", g.signs)
				w.commitBlocks(8)

				w.nodes[3].kill()
				g.restartAll()
				w.within(commitLimit, "the next one counts it", g.signs)
			})
		})
	}
}

func TestAStandbyLeavesTheLeaseAloneWhileTheAnchorIsDown(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 4, 3, withStandby(4), func(w *world, g *anchorGroup) {
		active, standby := w.pairOfFirst()
		w.nodes[3].kill()
		active.cutPower()
		g.cutPower()
		w.runFor(15 * time.Second)
		active.start()
		w.runFor(time.Second)
		g.each((*anchorMember).start)
		w.within(commitLimit, "the first node answers the roll call", g.signs)
		w.commitBlocks(3)
		w.expect(standby.standsBy() && w.model.fork() == 0, "it took over, or there was a reset")
	})
}

// leaveGroup has the active node answer the roll call of a second group, which may lack whatever the first makes final from then on.
// It returns any word that the standby then gives the first.
func leaveGroup(w *world, g *anchorGroup, signerRestarts bool) (wrong error) {
	active, standby := w.pairOfFirst()
	w.finalizeBlock()
	key, later := active.id, anchor.NameRoll(w.chainID, w.anchor.key, anchor.RollNumber(g.leader().life.View().Roll())+1, 0)
	w.untilHealed(set(&active.cutFromAnchor, true))
	g.checks.mayCall = true
	active.process.input(func() { active.process.replica.Poll.Prepare(later) })
	w.runFor(time.Second)
	if active.cutPower(); signerRestarts {
		active.signer.kill()
	}
	w.within(commitLimit, "it takes over", func() bool { return standby.process.replica.Poll.Self == key })
	w.within(commitLimit, "the group holds another roll call", func() bool {
		if held := standby.process.replica.Poll.Holding(); anchor.RollOutranks(later, held.Roll) && max(held.Saved, uint64(held.Noted), uint64(held.Kept)) > 0 {
			wrong = fmt.Errorf("the standby acknowledges block %d to the first group", held.Kept)
		}
		return wrong != nil || anchor.RollOutranks(g.leader().life.View().Roll(), later)
	})
	w.finalizeBlock()
	return wrong
}

func TestAStandbyAcknowledgesNothingForAGroupThatItsKeyHasLeft(t *testing.T) {
	t.Parallel()
	for _, signerRestarts := range []bool{false, true} {
		playWithGroup(t, 2, 3, withStandby(4), func(w *world, g *anchorGroup) { w.must(leaveGroup(w, g, signerRestarts)) })
	}
}
