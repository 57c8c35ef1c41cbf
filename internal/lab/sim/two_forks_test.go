package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// aLoneValidatorForEachFork has two spares, which take over in turn.
func aLoneValidatorForEachFork(p *plan) {
	noWallets(p)
	p.validators, p.spares, p.lateSpares, p.snapshotEvery = 1, 2, 2, 1024
}

// revokeAFork has the lone validator's successor see all that is anchored, and nothing of what the validator then commits.
func (w *world) revokeAFork(commit func()) {
	from, to := w.nodes[w.model.fork()], w.nodes[w.model.fork()+1]
	w.wallets.stopped = true
	release := w.holdProofs()
	to.start()
	w.commitBlocks(2)
	w.awaitLevel(to, commitLimit)
	to.kill()
	commit()
	from.kill()
	w.post(to.key, usualStake)
	w.post(from.key, 0)
	release()
	w.awaitReset()
	to.start()
	w.within(anchoringLimit, "the new fork goes on", func() bool { return w.freshBatchIsAnchored() && w.model.checkpoint().Fork == w.model.fork() })
}

func (w *world) commitAt(n *node, pay *payment) {
	w.within(commitLimit, "it is taken", func() bool { return n.process.submit(pay) })
	w.within(commitLimit, "it commits", func() bool { return w.hasCommitted(pay) })
}

func (w *world) hasPaid(pay *payment) bool {
	at, entered := pay.placeIn(w.model.batch(w.model.head().Tip.ID))
	return entered && at.paid()
}

// The second reset discards the replay's batches too, and the first holder never returns.
func TestAReplayThatASecondFallbackRevokesIsReplayed(t *testing.T) {
	t.Parallel()
	play(t, 2, aLoneValidatorForEachFork, func(w *world) {
		payments := []*payment{w.smallPayment(1, 0), w.smallPayment(2, 0), w.smallPayment(1, 1)}
		w.revokeAFork(func() { w.commitAt(w.nodes[0], payments[0]) })
		w.revokeAFork(func() {
			w.commitAt(w.nodes[1], payments[1])
			w.nodes[0].start()
			w.commitAt(w.nodes[1], payments[2])
			w.nodes[0].kill()
		})
		w.expect(!slices.ContainsFunc(payments, w.hasCommitted), "some were carried")
		replayed := w.counts["payment replayed"]
		w.nodes[1].start()
		w.within(time.Minute, "all are back", func() bool { return w.allEntered(payments) })
		w.expect(w.counts["payment replayed"] == replayed+len(payments), "%d came in instalments", w.counts["payment replayed"]-replayed)
	})
}

// The rent fails on the first fork, and pays on the second, after the wage. The later fork's holder returns first, but its orphans take 3 s.
func TestAPaymentThatFailedOnOneForkAndPaidOnTheNextPays(t *testing.T) {
	t.Parallel()
	play(t, 2, aLoneValidatorForEachFork, func(w *world) {
		wage, _ := w.twoSpends()
		rent := w.signPayment(2, chain.Payment{To: w.genesis.FeeAccount, Amount: openingBalance + 100, Expires: wage.Expires})
		w.revokeAFork(func() {
			w.commitAt(w.nodes[0], rent)
			w.expect(!w.hasPaid(rent), "it paid without the wage")
		})
		w.revokeAFork(func() {
			w.commitAt(w.nodes[1], wage)
			w.commitAt(w.nodes[1], rent)
			w.expect(w.hasPaid(rent), "it failed with the wage")
		})
		heal := w.drop(func(from, _ *node, m *wire.Message) bool { return from == w.nodes[1] && m.Batch != nil })
		w.nodes[1].start()
		w.within(time.Minute, "the later fork's orphans are on their way", w.nodes[2].process.replica.Orphans.Replay.Busy)
		w.nodes[0].start()
		w.runFor(3 * time.Second)
		heal()
		w.within(time.Minute, "both are back", func() bool { return w.allEntered([]*payment{wage, rent}) })
		w.expect(w.hasPaid(rent), "the earlier fork's result has won")
	})
}

// The later fork's holder tells of its orphans, and never sends one.
func TestAnotherForksMissingOrphansHoldUpNoHolder(t *testing.T) {
	t.Parallel()
	play(t, 2, aLoneValidatorForEachFork, func(w *world) {
		held := w.smallPayment(1, 0)
		w.revokeAFork(func() { w.commitAt(w.nodes[0], held) })
		w.revokeAFork(func() { w.commitAt(w.nodes[1], w.smallPayment(2, 0)) })
		w.untilHealed(w.drop(func(from, _ *node, m *wire.Message) bool { return from == w.nodes[1] && m.Batch != nil }))
		w.nodes[1].start()
		w.within(time.Minute, "the later fork's orphans are asked for", w.nodes[2].process.replica.Orphans.Replay.Busy)
		w.nodes[0].start()
		w.within(time.Minute, "the earlier fork's payment is back", func() bool { return w.entered(held) })
	})
}

// Both forks had the later payment, each after another payment with the nonce before it.
func TestNoNonceWaitsBehindItsSendersLaterOneFromAnotherFork(t *testing.T) {
	t.Parallel()
	play(t, 2, aLoneValidatorForEachFork, func(w *world) {
		first, later := w.smallPayment(1, 0), w.smallPayment(1, 1)
		rival := first.Payment
		rival.Amount++
		next := w.signPayment(1, rival)
		for _, before := range []*payment{first, next} {
			w.revokeAFork(func() {
				w.commitAt(w.nodes[w.model.fork()], before)
				w.commitAt(w.nodes[w.model.fork()], later)
			})
		}
		w.nodes[0].start()
		w.nodes[1].start()
		w.within(time.Minute, "the later payment pays", func() bool { return w.hasPaid(later) })
	})
}
