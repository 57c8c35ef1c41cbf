package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/peer/wire"
)

// spreadLags has the nodes see the anchor from 0 to 4 s late, in their order.
func (w *world) spreadLags() {
	for i, n := range w.nodes {
		n.lag = 4 * time.Second * time.Duration(i) / time.Duration(len(w.nodes)-1)
		n.learnsLag = true
	}
}

// finalWithin gives each of some blocks so long from its commit until all the nodes that run have its entry.
func (w *world) finalWithin(limit time.Duration, blocks int) {
	for range blocks {
		w.commitBlocks(1)
		block := w.model.head()
		w.within(limit, "the block is final everywhere", func() bool {
			return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.running() && !n.process.replica.Anchor().Covers(block) })
		})
	}
}

func isPush(m *wire.Message) bool {
	return m.Status == nil && (m.AnchorNotice != nil || len(m.Entries) > 0)
}

func TestOnePromptNodeMakesEveryBlockFinalAtOnce(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.validators, p.epoch = 13, time.Minute }, func(w *world) {
		w.spreadLags()
		w.commitBlocks(8)
		w.finalWithin(500*time.Millisecond, 10)
		w.nodes[0].kill()
		w.finalWithin(500*time.Millisecond+2*w.nodes[1].lag, 5)
	})
}

func TestEachNodeGetsAFewCopiesOfTheAnchorsNews(t *testing.T) {
	t.Parallel()
	play(t, 1, func(p *plan) { p.validators, p.epoch = 16, time.Minute }, func(w *world) {
		const blocks = 8
		w.commitBlocks(2)
		pushes := 0
		w.untilHealed(w.drop(func(_, _ *node, m *wire.Message) bool {
			if isPush(m) {
				pushes++
			}
			return false
		}))
		w.commitBlocks(blocks)
		w.expect(pushes > 0 && pushes <= 2*4*blocks*len(w.nodes), "%d pushes", pushes)
	})
}

func TestLiarsThatClaimNoLagAndPushNothingSoonLoseTheirPlace(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.validators, p.epoch = 10, 2*time.Minute }, func(w *world) {
		w.spreadLags()
		w.untilHealed(w.drop(func(from, to *node, m *wire.Message) bool {
			if from.index < 7 || m.Status == nil || m.Status.Lag == 0 {
				return from.index >= 7 && isPush(m)
			}
			lie, status := *m, *m.Status
			status.Lag, lie.Status = 0, &status
			w.transmit(from.process, to, &lie)
			return true
		}))
		w.commitBlocks(25)
		w.finalWithin(700*time.Millisecond, 10)
	})
}

// Blocks come faster than their notices are saved, and stakes change, so each restore finds several notices out.
func TestRestoresWithSeveralNoticesOutKeepEveryFinalBlock(t *testing.T) {
	needsFaultsTag(t)
	for _, anchors := range []int{1, 3} {
		playWithGroup(t, 2, anchors, byNotices(func(p *plan) { p.blockInterval = 250 * time.Millisecond }), func(w *world, g *anchorGroup) {
			each(w.nodes, func(n *node) { n.lag = w.dice.span(600*time.Millisecond, time.Second) })
			for range 3 {
				g.backUpSome()
				w.nudgeStake()
				w.runFor(w.dice.span(time.Second, 4*time.Second))
				w.within(commitLimit, "several notices are out", func() bool { return len(g.leader().life.Authority().Proofs.Notices()) > 1 })
				restart := loseEveryDisk(w)
				w.runFor(4 * time.Second)
				restart()
				w.runFor(10 * time.Second)
				w.within(wholeLimit, "the group is restored", g.isWhole)
				w.finalizeBlock()
			}
			w.expect(w.counts["hand-back"] > 0, "nothing was handed back")
		})
	}
}

// The leader answers the proof of a due registration, and dies before the group has agreed on its notice.
func TestAProofThatDiesWithItsLeaderAtTheDeadlineBringsNoReset(t *testing.T) {
	playWithGroup(t, 2, 3, nil, func(w *world, g *anchorGroup) {
		release := w.holdProofs()
		w.expect(w.nudgeStake(), "the anchor refused a registration")
		due := w.model.epoch + 1
		w.within(2*w.plan.epoch, "its epoch comes", func() bool { return w.model.epoch == due })
		w.runFor(w.plan.epoch - 300*time.Millisecond)
		leader, head := g.leader(), w.model.head().Height-1
		checker, err := leader.life.Checker()
		w.must(err)
		run := w.certificates(w.nodes[0], head)
		proof, err := checker.Check(run)
		w.must(err)
		leader.life.Prove(proof, &run[len(run)-1], func(_ remote.Checkpoint, err error) { w.must(err) })
		leader.kill()
		w.untilHealed(leader.start)
		release()
		w.within(w.plan.epoch, "the epoch ends", func() bool { return w.model.epoch > due })
		w.expect(w.model.fork() == 0, "there was a reset")
	})
}

// Commits alone make these blocks final, and nodes read of that up to a second late, so each restore loses the newest proofs.
func TestRestoresAtTenBlocksASecondKeepEveryFinalBlock(t *testing.T) {
	needsFaultsTag(t)
	for _, anchors := range []int{1, 3} {
		fast := func(p *plan) {
			p.blockInterval, p.maxLag, p.relay, p.epoch = 100*time.Millisecond, time.Second, false, time.Minute
		}
		playWithGroup(t, 2, anchors, fast, func(w *world, g *anchorGroup) {
			each(w.nodes, func(n *node) { n.lag = w.dice.span(500*time.Millisecond, time.Second) })
			for round := range 3 {
				g.backUpSome()
				w.finalizeBlock()
				w.runFor(w.dice.span(time.Second, 3*time.Second))
				restart := loseEveryDisk(w)
				if w.runFor(4 * time.Second); round == 1 { // so they go by their disks
					each(w.nodes, func(n *node) { n.kill(); n.start() })
				}
				restart()
				w.runFor(10 * time.Second)
				w.within(wholeLimit, "the group is restored", g.isWhole)
				w.finalizeBlock()
			}
			// This backup has all that the nodes have read, so nothing but their commits can hold the roll call up.
			g.each((*anchorMember).takeBackup)
			backedUp := w.model.checkpoint().Height
			w.within(commitLimit, "a later block is final", func() bool { return w.model.checkpoint().Height > backedUp })
			g.checks.mayLoseFrom, _ = w.copiedEntries()
			onGroup((*anchorGroup).restoreAll)(w)()
			w.within(wholeLimit, "the group is restored", g.isWhole)
			w.finalizeBlock()
			w.expect(w.counts["commit handed back"] > 0, "no commit was handed back")
		})
	}
}

func TestACommitMakesABlockFinalWithNoNotice(t *testing.T) {
	playWithGroup(t, 2, 3, func(p *plan) { p.epoch = time.Minute }, func(w *world, _ *anchorGroup) {
		w.finalizeBlock()
		for range 5 {
			w.commitBlocks(1)
			block := w.model.head()
			w.within(time.Second, "the block is final", func() bool {
				w.expect(!slices.ContainsFunc(w.nodes, func(n *node) bool { return n.process.replica.Poll.Feed.Noted() >= block.Height }), "a notice was sent")
				return w.model.checkpoint().Height >= block.Height
			})
		}
	})
}
