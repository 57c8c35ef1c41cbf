package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/replica/signer"
)

// playWitnessedPowerCut returns how long after the power a fresh batch is final. One validator and one member stay
// off, and only one node reads the anchor promptly.
func playWitnessedPowerCut(w *world, g *anchorGroup) time.Duration {
	w.commitBlocks(3)
	w.runFor(w.dice.span(0, time.Second))
	starts := len(w.anchor.authority.Log().Lineage())
	cutAllPower(w, g)
	was, began := w.model.head().Tip.Seq, w.now
	w.within(10*time.Second, "a bare majority has held its roll call", g.signs)
	w.expect(len(w.anchor.authority.Log().Lineage()) == starts+1, "the group signs without exactly one roll call")
	w.within(4*time.Second, "a fresh batch is final", func() bool { return w.model.checkpoint().Tip.Seq > was })
	w.expect(w.model.fork() == 0, "there was a reset")
	return w.now.Sub(began)
}

// cutAllPower leaves one node and one member off, and all nodes but one slow to read the anchor.
func cutAllPower(w *world, g *anchorGroup) {
	each(w.nodes[2:], func(n *node) { n.lag = 4 * time.Second })
	each(w.nodes, func(n *node) { n.cutPower(); n.signer.cutPower() })
	g.cutPower()
	w.runFor(5 * time.Second)
	each(w.nodes[1:], (*node).start)
	for _, m := range g.members[1:] {
		m.start()
	}
	w.untilHealed(g.members[0].start)
}

func (w *world) awaitNoticeAt(nodes []*node) {
	w.within(commitLimit, "they have saved a notice, or a commit in its place", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool {
			held := n.process.replica.Poll.Holding()
			return max(held.Noted, held.Kept) <= w.model.checkpoint().Height
		})
	})
}

// byNotices has every block wait for its notice.
func byNotices(shape func(*plan)) func(*plan) {
	return func(p *plan) {
		shape(p)
		p.protocol = release.KeptCommits - 1
	}
}

func withDeclaredSigners(validators int) func(*plan) {
	return func(p *plan) {
		p.validators, p.maxValidators, p.epoch = validators, validators, 10*time.Minute
		p.signers, p.neverRestored = true, true
	}
}

// In a quarter of the seeds, slow readers' polls come before the new leader has named its roll call.
func TestSignersOnDeclaredVolumesSpareAPowerCutItsReset(t *testing.T) {
	t.Parallel()
	for validators, seeds := range map[int]int{7: 40, 150: 1} {
		t.Run(fmt.Sprint(validators), func(t *testing.T) {
			if validators > 7 {
				needsFaultsTag(t)
			}
			playWithGroup(t, seeds, 3, withDeclaredSigners(validators), func(w *world, g *anchorGroup) {
				t.Log("final after", playWitnessedPowerCut(w, g))
			})
		})
	}
}

func TestANoticeThatIsOutAtAPowerCutWaitsForNoSlowReader(t *testing.T) {
	t.Parallel()
	for _, shape := range []func(*plan){withDeclaredSigners(7), byNotices(withDeclaredSigners(7))} {
		playWithGroup(t, 6, 3, shape, func(w *world, g *anchorGroup) {
			w.awaitNoticeAt(w.nodes)
			cutAllPower(w, g)
			w.within(10*time.Second, "the roll call ends", g.signs)
			was := w.model.checkpoint()
			w.within(2*time.Second, "a block is final after the roll call", func() bool { return w.model.checkpoint() != was })
		})
	}
}

func TestOpenANoticeThatOnlySlowReadersHoldCostsARollCallAnotherRound(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 1, 3, byNotices(withDeclaredSigners(7)), func(w *world, g *anchorGroup) {
		w.nodes[1].kill()
		w.finalizeBlock()
		w.awaitNoticeAt(w.nodes[2:])
		cutAllPower(w, g)
		began := w.now
		w.within(20*time.Second, "the roll call ends", g.signs)
		var wrong error
		if took := w.now.Sub(began); took > 10*time.Second {
			wrong = fmt.Errorf("the roll call ended after %s", took)
		}
		openbug.Expect(t, wrong)
	})
}

func TestOpenAWitnessedPowerCutStopsFinalityForOverFourSeconds(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 1, 3, withDeclaredSigners(7), func(w *world, g *anchorGroup) {
		var wrong error
		if took := playWitnessedPowerCut(w, g); took > 4*time.Second {
			wrong = fmt.Errorf("a fresh batch was final after %s", took)
		}
		openbug.Expect(t, wrong)
	})
}

// The quorum needs the node, and a liar waits for its second vote.
func TestNoSnapshotCommitsASecondBlockBesideASigner(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		neverRestored bool
		goBack        func(n *node)
	}{
		"the node, with its memory":          {goBack: func(n *node) { n.become(n.backup.whole) }},
		"the same, beside a declared volume": {neverRestored: true, goBack: func(n *node) { n.become(n.backup.whole) }},
		"the node's disk":                    {neverRestored: true, goBack: func(n *node) { n.cutPower(); n.replaceDisks(n.backup.data, n.backup.signerDisk) }},
		"the signer with its memory, and the node's data": {goBack: func(n *node) {
			n.replaceSigner(n.backup.signer)
			n.replaceDisks(n.backup.data, nil)
		}},
		"both disks": {goBack: func(n *node) {
			n.replaceSigner(n.backup.signer)
			n.become(n.backup.whole)
			n.cutPower()
			n.signer.cutPower()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(6) {
				once(t, seed, func(p *plan) { withTwins(4, 1)(p); p.signers, p.neverRestored = true, c.neverRestored }, func(w *world) {
					restored, _ := w.voteOutOfSight(nil)
					c.goBack(restored)
					restored.start()
					w.expectTheOtherSideToGoOn()
				})
			}
		})
	}
}

func (w *world) expectTheOtherSideToGoOn() {
	w.runFor(30 * time.Second)
	w.anchor.renewsNothing = false
	w.within(2*commitLimit, "the other side goes on, on a new fork", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
}

// Both copies are then as they were when the home was copied, and the old machine's memory vouches for its own.
func TestAMoveThatIsRolledBackCommitsNoSecondBlock(t *testing.T) {
	t.Parallel()
	seeds := uint64(6)
	if slowCases { // in most seeds a certificate gives the old record away too
		seeds = 40
	}
	for seed := range seeds {
		once(t, seed, func(p *plan) { withTwins(4, 1)(p); p.signers = true }, func(w *world) {
			var moveBack func()
			var before image
			moved, _ := w.voteOutOfSight(func(n *node) {
				n.kill()
				before, moveBack = n.signer.image(), n.moveToNewMachine(true)
				w.within(commitLimit, "it votes again", func() bool { return statusOf(n).Voting })
			})
			moved.replaceSigner(before)
			moved.signer.cutPower()
			w.hideOwnVotes()
			moveBack()
			w.expectTheOtherSideToGoOn()
		})
	}
}

// These are the limits in docs/promises.md. They show that the scripts above would find a second block.
func TestAKeyWhoseEveryCopyGoesBackWithAMemoryIsFaulty(t *testing.T) {
	t.Parallel()
	for _, signers := range []bool{false, true} {
		second := firstMiss(t, 10, checkAgreement, func(p *plan) { withTwins(4, 1)(p); p.signers = signers }, func(w *world) error {
			w.model.outcomesOnly = true
			restored, memory := w.voteOutOfSight(nil)
			restored.become(image{restored.backup.data, restored.backup.signerDisk, memory})
			if signers {
				restored.replaceSigner(restored.backup.signer)
			}
			restored.start()
			w.runFor(time.Minute)
			return nil
		})
		if second == nil {
			t.Errorf("with signers %t, no second block was committed", signers)
		}
	}
}

func TestARebootOfNodeOrSignerThatTheQuorumNeedsCostsNoReset(t *testing.T) {
	t.Parallel()
	for name, reboot := range map[string]func(*node){
		"node":   func(n *node) { n.cutPower(); n.start() },
		"signer": func(n *node) { n.signer.cutPower() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 4, func(p *plan) { p.epoch, p.signers = 10*time.Minute, true }, func(w *world) {
				w.commitBlocks(3)
				n := w.nodes[0]
				w.nodes[3].kill()
				n.lag = 4 * time.Second
				for range 3 {
					w.runFor(w.dice.span(0, time.Second))
					reboot(n)
					w.runFor(2 * signer.RenewEvery)
					w.within(3*time.Second, "it votes", func() bool { return n.running() && statusOf(n).Voting })
					w.commitBlocks(2)
				}
				w.expect(w.model.fork() == 0, "there was a reset")
			})
		})
	}
}

func TestANodeWhoseSignerIsDeadSaysSoAndFollowsTheChain(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.epoch, p.signers = 10*time.Minute, true }, func(w *world) {
		w.commitBlocks(3)
		n := w.nodes[0]
		process := n.process
		w.runFor(w.dice.span(0, time.Second))
		n.signer.kill()
		n.signer.off = true
		w.commitBlocks(8)
		s := statusOf(n)
		w.expect(!s.Voting && s.Waiting == "its signer" && s.Height+2 >= w.model.head().Height, "it says %+v", s)
		n.signer.off = false
		w.nodes[3].kill()
		w.commitBlocks(3)
		w.expect(w.model.fork() == 0 && n.process == process, "it took a reset or a restart")
	})
}

func TestAKeyMovesToASignerWhileTheChainRuns(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.epoch = 10 * time.Minute }, func(w *world) {
		w.commitBlocks(3)
		for _, n := range w.nodes {
			n.kill()
			n.giveSigner()
			n.start()
			w.within(commitLimit, "it votes", func() bool { return statusOf(n).Voting })
		}
		w.commitBlocks(3)
		w.expect(w.model.fork() == 0, "there was a reset")
	})
}

func TestARestartedValidatorDoesNotWaitOutItsLagIfAPeerIsPrompt(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.epoch = 10 * time.Minute }, func(w *world) {
		w.commitBlocks(3)
		n := w.nodes[0]
		w.nodes[3].kill()
		n.lag = 4 * time.Second
		n.kill()
		w.runFor(5 * time.Second)
		n.start()
		w.within(2*time.Second, "it votes", func() bool { return statusOf(n).Voting })
		w.commitBlocks(2)
		w.expect(w.model.fork() == 0, "there was a reset")
	})
}
