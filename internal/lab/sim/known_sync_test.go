package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

func TestNodeRecoversFromEachLogCutAtEveryByteOfItsTail(t *testing.T) {
	t.Parallel()
	for _, log := range []string{"anchor-", "blocks-", "batches-"} {
		t.Run(log, func(t *testing.T) {
			t.Parallel()
			play(t, 1, func(p *plan) { p.spares, p.snapshotEvery, p.paymentGap = 1, 1000, time.Second }, func(w *world) {
				n := w.nodes[0]
				w.commitBlocks(5)
				n.cutPower()
				n.takeBackup()
				names, err := n.data.List()
				w.must(err)
				names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, log) || !strings.HasSuffix(name, ".log") })
				for cut := int64(1); cut <= 400; cut++ {
					n.replaceDisks(n.backup.data.Clone(), nil)
					file, err := n.data.Open(names[len(names)-1])
					w.must(err)
					size, err := file.Size()
					w.must(err)
					w.must(file.Truncate(max(size-cut, 0)))
					n.start()
					if w.runFor(20 * time.Millisecond); cut%40 == 0 {
						w.awaitLevel(n, commitLimit)
					}
				}
			})
		})
	}
}

func withLateJoiner(p *plan) { p.spares, p.lateSpares = 1, 1 }

func TestSyncWhileTheSetChangesAtEveryBlock(t *testing.T) {
	t.Parallel()
	// Only with an epoch this short may the cursor move at every block.
	play(t, 3, func(p *plan) { withLateJoiner(p); p.epoch, p.blockInterval = 15*time.Second, 500*time.Millisecond }, func(w *world) {
		w.untilHealed(w.holdProofs()) // so the joiner must follow the certificates
		for block := range 40 {
			w.nudgeStake()
			w.commitBlocks(1)
			if block == 30 {
				w.nodes[4].start()
			}
		}
		w.expect(w.model.head().SetCursor >= 37, "the set stopped changing")
		w.awaitLevel(w.nodes[4], time.Second)
	})
}

func TestNodePausedFor500BlocksUnderLoad(t *testing.T) {
	t.Parallel()
	play(t, 1, func(p *plan) { p.snapshotEvery = 64 }, func(w *world) {
		w.commitBlocks(3)
		resume, heal := pause(w.nodes[0]), w.cut(w.nodes[:1], false, true)
		w.commitBlocks(500)
		heal()
		resume()
		w.awaitLevel(w.nodes[0], commitLimit)
		w.nodes[1].kill() // so the quorum needs it
		w.commitBlocks(3)
	})
}

// A large batch on a slow link comes after many more peers have been asked for it.
func TestSyncTakesBatchesThatComeLate(t *testing.T) {
	t.Parallel()
	const late = 8 * time.Second
	play(t, 2, func(p *plan) { p.validators, p.snapshotEvery = 25, 1000 }, func(w *world) {
		n := w.nodes[0]
		n.kill()
		w.commitBlocks(8)
		missed := w.model.head().Height
		w.untilHealed(w.drop(func(from, to *node, m *wire.Message) bool {
			pulled := to == n && m.Batch != nil && m.Proposal == nil
			if pulled {
				w.after(late, func() { n.process.receive(from.id, m) })
			}
			return pulled
		}))
		n.start()
		w.within(late+2*time.Second, "the first answers are taken", func() bool { return n.running() && n.process.watch.head.Height >= missed })
	})
}

func TestSyncFromPeersThatOverstateOrHavePruned(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) {
		withLateJoiner(p)
		p.byzantine, p.tricks, p.snapshotEvery = 1, []string{"overstate status", "serve bad sync data"}, 4
	}
	play(t, 5, shape, func(w *world) {
		w.commitBlocks(40)
		w.expect(w.counts["pruning"] > 0, "nobody has pruned")
		w.nodes[4].start()
		w.awaitLevel(w.nodes[4], 20*time.Second)
		w.expect(w.counts["snapshot installed"] > 0, "it needed no snapshot")
	})
}

func TestSyncAcrossThreeForksWithAPeerOnAnAbandonedOne(t *testing.T) {
	t.Parallel()
	for _, snapshotEvery := range []uint64{8, 1000} {
		shape := func(p *plan) { p.spares, p.lateSpares, p.relay, p.snapshotEvery = 2, 1, false, snapshotEvery }
		play(t, 2, shape, func(w *world) {
			joiner, straggler := w.nodes[4], w.nodes[5]
			w.register(straggler.key, 1) // with seats, the two link to each other
			w.register(joiner.key, 1)
			w.commitBlocks(3)
			w.untilHealed(cutFromAnchor(straggler))
			for range 3 {
				w.resetNow()
				w.commitBlocks(5)
			}
			// The joiner could otherwise be level before it has met the straggler.
			w.untilHealed(w.drop(func(_, to *node, _ *wire.Message) bool { return to == joiner && !joiner.process.linkedTo(straggler.id) }))
			joiner.start()
			w.awaitLevel(joiner, commitLimit)
			w.expect(straggler.process.replica.Status().Fork == 0 && joiner.process.linkedTo(straggler.id), "no peer was on the old fork")
		})
	}
}

func TestPaymentLostByOneNodeCommitsThroughAnother(t *testing.T) {
	t.Parallel()
	play(t, 3, nil, func(w *world) {
		w.wallets.stopped = true
		w.commitBlocks(3)
		first, sender := w.nodes[0], w.wallets.keys[1]
		next, _ := first.process.store.HeadNonce(sender.Public())
		pay := w.newPaymentFor(1, next, longLife)
		heal := w.cut(w.nodes[:1], false, false)
		first.process.submit(pay)
		w.expect(pay.holder == first.process, "the node refused the payment")
		crash(first)()
		heal()
		w.commitBlocks(5)
		first.process.askReceipt(pay) // the model fails a "dropped"
		w.nodes[1].process.submit(pay)
		w.within(commitLimit, "the first node calls it settled", func() bool {
			receipt, _ := first.process.history.Receipt(pay.id)
			return receipt.Status.Settled() && receipt.Reason != chain.ReasonReplaced && receipt.Height > 0
		})
	})
}

func TestRestoredDiskDoesNotSignAgainWhatPeersHaveSeen(t *testing.T) {
	t.Parallel()
	play(t, 20, nil, func(w *world) {
		n := w.nodes[0]
		w.commitBlocks(2)
		n.takeBackup()
		w.commitBlocks(w.dice.IntN(3))
		// With no proposals the height stays open, and its votes are nil or not by chance.
		heal := selectiveLoss(w)
		w.runFor(w.dice.span(0, 4*time.Second))
		heal()
		pause(n)
		w.runFor(2 * w.plan.latency) // peers have all that it sent
		n.replaceDisks(n.backup.data, n.backup.signerDisk)
		n.start()
		w.commitBlocks(6)
		w.expect(n.process.replica.Status().Voting, "it never votes again")
	})
}

func TestWipedValidatorSitsOutTheHeightThatItVotedAt(t *testing.T) {
	t.Parallel()
	play(t, 3, nil, func(w *world) {
		n := w.nodes[0]
		w.commitBlocks(3)
		// Votes are lost on the way, so no peer can show it what it signed.
		heal := w.drop(func(_, _ *node, m *wire.Message) bool { return len(m.Votes) > 0 })
		w.runFor(1500 * time.Millisecond)
		w.expect(n.process.replica.Status().Round == 0, "the round is over")
		wipeSigner(n)()
		blind := w.drop(func(_, to *node, m *wire.Message) bool { return to == n && (m.Proposal != nil || m.Valid != nil) })
		w.runFor(8 * time.Second)
		heal()
		blind()
		w.commitBlocks(5)
		w.expect(n.process.replica.Status().Voting, "it never votes again")
	})
}
