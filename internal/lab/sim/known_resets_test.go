package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
)

func TestRollBackToEitherSideOfASetChange(t *testing.T) {
	t.Parallel()
	for offset := -2; offset <= 2; offset++ {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			play(t, 2, func(p *plan) { p.spares, p.epoch = 1, 12*time.Second }, func(w *world) {
				release := w.holdProofs()
				w.commitBlocks(3)
				w.register(w.nodes[4].key, 2*usualStake)
				w.within(commitLimit, "the joiner is included", func() bool { return w.model.head().Cursor == 1 })
				checkpoint := chain.Height(int(w.model.head().Height) + offset)
				w.commitBlocks(3)
				w.register(w.nodes[0].key, 0)
				w.runFor(200 * time.Millisecond)
				w.must(w.proveThrough(w.nodes[1], checkpoint))
				w.awaitReset()
				release()
				w.expect(w.model.current().base.Height == checkpoint, "the fork builds on another block")
				w.demandProgress(payments)
				w.expectNoneRevoked()
			})
		})
	}
}

func TestDeadlineMissedWhileConsensusIsSilent(t *testing.T) {
	t.Parallel()
	play(t, 3, nil, func(w *world) {
		w.commitBlocks(3)
		for i := range w.nodes {
			w.untilHealed(w.cut(w.nodes[i:i+1], false, true))
		}
		w.nudgeStake()
		w.awaitReset()
		w.runFor(time.Second)
		for _, n := range w.nodes {
			w.expect(n.savedFork == 1, "%s has not saved the reset", n)
		}
		w.endFaults()
		w.within(time.Second, "all sign the fork block", func() bool {
			return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.signatures.first[1] == 0 })
		})
		w.demandProgress(payments)
	})
}

func TestAnotherDeadlinePassesDuringAReset(t *testing.T) {
	t.Parallel()
	play(t, 3, nil, func(w *world) {
		w.commitBlocks(3)
		release := w.holdProofs()
		w.resetNow()
		w.resetNow()
		release()
		w.expect(w.counts["reset during a reset"] == 1, "the first fork block was anchored")
		w.demandProgress(payments)
		w.expectNoneRevoked()
	})
}

func TestResetWhileABlockIsBuiltExecutedOrProved(t *testing.T) {
	t.Parallel()
	// Jobs take so long that each node has some under way when its view of the deadline comes.
	shape := func(p *plan) { p.jobTime, p.maxLag, p.relay = 150*time.Millisecond, time.Second, false }
	play(t, 15, shape, func(w *world) {
		w.resetNow()
		w.demandProgress(payments)
		w.expectNoneRevoked()
	})
}

func TestReceiptsAllThroughARollbackWithEmptyBlocks(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.paymentGap, p.maxLag, p.relay = 1500*time.Millisecond, time.Second, false }, func(w *world) {
		w.commitBlocks(2)
		w.resetNow()
		empty := 0
		for _, block := range w.model.forks[0].blocks[w.model.checkpoint().Height:] {
			if w.model.batch(block.Tip.ID).header.Count == 0 {
				empty++
			}
		}
		for range 500 {
			w.runFor(5 * time.Millisecond)
			for _, n := range w.nodes {
				w.must(n.process.watch.drain())
				for _, pay := range w.wallets.payments {
					n.process.askReceipt(pay)
				}
			}
		}
		w.expect(empty > 0 && w.counts["receipt reverted"] > 0, "%d empty blocks, and none was ever reverted", empty)
		w.expectNoneRevoked()
	})
}

// Here every defence but the signer's has failed: the node has lost its data,
// and a stale copy of the anchor and all its peers tell it that an earlier fork is the present one.
func TestSignerRefusesALowerForkThatAStaleAnchorAsksFor(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.relay = false }, func(w *world) {
		n := w.nodes[0]
		w.commitBlocks(2)
		n.kill()
		release := w.holdProofs()
		w.resetNow()
		stale, err := authority.Open(w.genesis, w.anchor.key, w.verifier(), w.anchor.disk.Clone(), w.now)
		w.must(err)
		w.resetNow()
		release()
		n.start()
		w.within(commitLimit, "it signs for fork 2", func() bool { return n.signatures.first[2] > 0 })

		n.replaceDisks(disk.NewMemory(), nil)
		n.staleAnchor = stale
		n.start()
		w.runFor(5 * time.Second)
		w.expect(n.process.replica.Status().Fork == 1, "the stale anchor did not fool it")
		saved := &wire.Message{Status: &wire.Status{Fork: 1, SavedReset: n.process.replica.Anchor().OpeningHash(1)}}
		for range 20 {
			for _, peer := range w.nodes[1:] {
				w.transmit(peer.process, n, saved)
			}
			w.runFor(50 * time.Millisecond)
		}
		n.staleAnchor = nil
		w.readAnchor(n.process)
	})
}
