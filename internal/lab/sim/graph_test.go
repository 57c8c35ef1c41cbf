package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

func TestTwoValidatorsBehindNATCommitWithAThirdStopped(t *testing.T) {
	t.Parallel()
	play(t, 5, func(p *plan) { p.validators = 6 }, func(w *world) {
		w.sever(w.nodes[0], w.nodes[1])
		w.commitBlocks(3)
		w.nodes[2].kill()
		w.commitBlocks(10)
		// A start needs answers from a quorum, and a reset needs reports from one.
		crash(w.nodes[0])()
		w.commitBlocks(3)
		w.resetNow()
		w.demandProgress(payments)
		w.expectNoneRevoked()
	})
}

// keepOnly severs every other link.
func (w *world) keepOnly(linked func(low, high int) bool) {
	for high := range w.nodes {
		for low := range high {
			if !linked(low, high) {
				w.sever(w.nodes[low], w.nodes[high])
			}
		}
	}
}

func TestEveryConnectedGraphCommits(t *testing.T) {
	t.Parallel()
	const size = 7
	for name, linked := range map[string]func(low, high int) bool{
		"a line":                   func(low, high int) bool { return high == low+1 },
		"a star":                   func(low, _ int) bool { return low == 0 },
		"two cliques and a bridge": func(low, high int) bool { return (low < 3) == (high < 3) || (low == 2 && high == 3) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 2, func(p *plan) { p.validators = size }, func(w *world) {
				w.keepOnly(linked)
				w.commitBlocks(5)
				w.resetNow()
				w.demandProgress(payments)
				w.expectNoneRevoked()
			})
		})
	}
}

func TestAStarOf150CommitsPayments(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	shape := func(p *plan) { noWallets(p); p.validators, p.maxValidators, p.snapshotEvery = 150, 150, 1024 }
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(1)
		height := w.splitAfterABlock()
		w.keepOnly(func(low, _ int) bool { return low == 0 })
		w.within(commitLimit, "a block commits", func() bool { return w.model.head().Height > height })
		w.resetNow()
		forkHeight := w.model.current().base.Height + 1
		w.within(commitLimit, "a block follows the fork block", func() bool { return w.model.head().Fork == 1 && w.model.head().Height > forkHeight })
		pay := w.smallPayment(1, 0)
		w.nodes[149].process.submit(pay)
		w.within(commitLimit, "a payment commits", func() bool { return w.hasCommitted(pay) })
		w.expectNoneRevoked()
	})
}

// All are honest, and each hop takes 75 to 150 ms. The other links fail at the deadline, so the way has yet to be found.
func TestALineOfSlowLinksCommitsInTimeAfterAReset(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for seed := range uint64(5) {
		shape := func(p *plan) { noWallets(p); p.validators, p.latency, p.snapshotEvery = 16, 150*time.Millisecond, 1024 }
		once(t, seed, shape, func(w *world) {
			forkHeight := w.resetAStalledChain()
			w.keepOnly(func(low, high int) bool { return high == low+1 })
			w.within(commitLimit, "a block follows the fork block", func() bool { return w.model.head().Fork == 1 && w.model.head().Height > forkHeight })
		})
	}
}

// The liars are linked to everyone, and pass on only what makes them look like a good way.
func TestLiarsOnTheShortestWayDoNotStopBlocks(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	play(t, 2, func(p *plan) { p.validators = 13 }, func(w *world) {
		z := w.takeOver(w.nodes[9:], func() bool { return true })
		for a := range 4 {
			for b := 5; b < 9; b++ {
				w.sever(w.nodes[a], w.nodes[b])
			}
		}
		w.drop(func(from, to *node, m *wire.Message) bool {
			if e := m.Envelope; e != nil && to.byzantine && !from.byzantine && len(e.Content) < 120 {
				each(w.nodes[:9], func(n *node) { z.send(to, n, m) })
			}
			return false
		})
		w.commitBlocks(20)
		w.filters = nil
	})
}

func TestSlowNetworkCommitsWithinAFewRounds(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.epoch, p.paymentGap = time.Hour, 10*time.Second }, func(w *world) {
		w.commitBlocks(2)
		const delay = 5 * time.Second
		slow := w.drop(func(from, to *node, m *wire.Message) bool {
			w.after(delay, func() { to.process.receive(from.id, m) })
			return true
		})
		w.runFor(delay)
		for range 5 {
			head := w.model.head()
			w.within(12*delay, "a block commits", func() bool { return w.model.head() != head })
		}
		slow()
		w.runFor(delay)
		// The waits are short again at once.
		w.untilHealed(pause(w.nodeOf(w.rota(0, w.model.head().Height+3)[0])))
		w.commitBlocks(5)
	})
}

// One validator holds the orphans. The next in line takes the state in their place, and is the only way to the third.
func TestOrphansCrossANodeThatBorrowedTheState(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { noWallets(p); p.validators, p.spares, p.lateSpares, p.snapshotEvery = 1, 2, 2, 1024 }
	once(t, 0, shape, func(w *world) {
		holder, middle, last := w.nodes[0], w.nodes[1], w.nodes[2]
		w.wallets.stopped = true
		w.commitBlocks(2)
		release := w.holdProofs()
		for nonce := range uint64(10 * w.plan.maxBatch) {
			holder.process.submit(w.smallPayment(1, nonce))
		}
		w.commitBlocks(11)
		w.drop(func(_, _ *node, m *wire.Message) bool { return m.Proposal != nil && m.Proposal.Header.Fork == 0 })
		holder.cutFromAnchor = true
		w.register(middle.key, usualStake/2)
		w.register(last.key, usualStake)
		w.awaitReset()
		release()
		holder.cutFromAnchor = false
		holder.askAnchorAgain()
		w.sever(holder, last)
		each(w.nodes, (*node).start)
		borrowed := false
		w.within(commitLimit, "the carry ends", func() bool {
			_, lent := middle.process.store.Loan()
			borrowed = borrowed || lent
			return w.model.head().Fork == 1 && !w.model.head().Carrying
		})
		w.expect(borrowed, "the middle node did not borrow")
		w.expectNoneRevoked()
	})
}

// The hub owns every sender, and its runs are large enough for relays. But a spoke can pass its shard to nobody.
func TestAHubsRunsReachItsSpokes(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { noWallets(p); p.validators, p.alwaysBusy, p.directBytes = 7, true, 1 }
	play(t, 2, shape, func(w *world) {
		w.keepOnly(func(low, _ int) bool { return low == 0 })
		w.commitBlocks(5)
		for nonce := range uint64(5) {
			pay := w.smallPayment(1, nonce)
			w.nodes[6].process.submit(pay)
			w.within(3*time.Second, "a payment commits", func() bool { return w.hasCommitted(pay) })
		}
	})
}
