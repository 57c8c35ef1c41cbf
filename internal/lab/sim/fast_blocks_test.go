package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
)

func atDefaultPace(p *plan) {
	p.blockInterval, p.epoch, p.snapshotEvery = chain.DefaultBlockInterval, time.Minute, 1000
	p.latency, p.jobTime = 20*time.Millisecond, time.Millisecond
}

func idleAtDefaultPace(p *plan) {
	atDefaultPace(p)
	noWallets(p)
	p.extraWallets, p.rich = 20, true
}

// busyAtDefaultPace has a payment for every block.
func busyAtDefaultPace(p *plan) {
	atDefaultPace(p)
	noWallets(p)
	p.extraWallets, p.rich, p.maxBatch = 200, true, 1000
}

// countOver returns the blocks and the messages of some time.
func (w *world) countOver(span time.Duration) (blocks, messages int) {
	first := w.model.head().Height
	defer w.drop(func(_, _ *node, _ *wire.Message) bool { messages++; return false })()
	w.runFor(span)
	return int(w.model.head().Height - first), messages
}

func (w *world) expectNoFailedRound() {
	for _, n := range w.nodes {
		w.expect(statusOf(n).Counters.ExtraRounds == 0, "%s has seen rounds fail", n)
	}
}

func TestAnIdleChainCostsNoMoreAtTheDefaultPace(t *testing.T) {
	t.Parallel()
	var blocks, messages [2]int
	for i, interval := range []time.Duration{time.Second, chain.DefaultBlockInterval} {
		once(t, 1, func(p *plan) { idleAtDefaultPace(p); p.blockInterval = interval }, func(w *world) {
			w.runFor(5 * time.Second)
			blocks[i], messages[i] = w.countOver(30 * time.Second)
			w.expectNoFailedRound()
		})
	}
	if blocks != [2]int{30, 30} || messages[1] > messages[0]*21/20 {
		t.Errorf("30 s took %v blocks and %v messages, at a second and at the default", blocks, messages)
	}
}

func TestAPaymentThatCannotEnterLeavesTheChainAtRest(t *testing.T) {
	t.Parallel()
	play(t, 3, idleAtDefaultPace, func(w *world) {
		w.nodes[0].process.submit(w.smallPayment(payingWallets, 1))
		blocks, _ := w.countOver(20 * time.Second)
		w.expect(blocks <= 21, "20 s took %d blocks", blocks)
		w.nodes[1].process.submit(w.smallPayment(payingWallets, 0))
	})
}

func TestAPaymentDoesNotWaitForTheIdleBeat(t *testing.T) {
	t.Parallel()
	for name, busy := range map[string]bool{"offered": false, "in a run": true} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(p *plan) { idleAtDefaultPace(p); p.alwaysBusy = busy }, func(w *world) {
				w.runFor(5 * time.Second)
				for i := range w.plan.extraWallets {
					pay := w.smallPayment(payingWallets+i, 0)
					w.nodes[i%len(w.nodes)].process.submit(pay)
					w.within(chain.DefaultBlockInterval+10*w.plan.latency, "it commits", func() bool { return w.entered(pay) })
					w.runFor(w.dice.span(time.Second, 2*time.Second))
				}
				w.expectNoFailedRound()
			})
		})
	}
}

func TestAChainDoesNotRestBesideBuildsThatWouldNotWait(t *testing.T) {
	t.Parallel()
	once(t, 1, func(p *plan) { idleAtDefaultPace(p); p.protocol = release.Rests - 1 }, func(w *world) {
		w.runFor(5 * time.Second)
		blocks, _ := w.countOver(5 * time.Second)
		w.expect(blocks >= 49, "5 s took %d blocks", blocks)
	})
}

// A follower tells its height about once a second, which is ten blocks behind.
func TestANewcomerIsSeatedPromptlyAmongQuickBlocks(t *testing.T) {
	t.Parallel()
	once(t, 1, func(p *plan) { busyAtDefaultPace(p); p.spares = 1 }, func(w *world) {
		w.gatherCrowd().offer(50, 5*time.Second)
		joiner, cursor := w.nodes[w.plan.validators], w.model.head().Cursor
		w.expect(w.register(joiner.key, 1000), "the anchor refused a registration")
		w.within(4*time.Second, "the quorum's new member is seated", func() bool { return w.model.head().Cursor > cursor })
		blocks, _ := w.countOver(5 * time.Second)
		w.expect(blocks >= 45, "5 s took %d blocks", blocks)
	})
}

func TestSnapshotsComeByTheClockAmongQuickBlocks(t *testing.T) {
	t.Parallel()
	once(t, 1, func(p *plan) { busyAtDefaultPace(p); p.snapshotEvery = 8 }, func(w *world) {
		w.gatherCrowd().offer(50, 27*time.Second)
		taken := w.nodes[0].process.store.Snapshots()
		w.expect(len(taken) == 2 && taken[1]-taken[0] >= 75 && taken[1]-taken[0] <= 85, "snapshots are at %v, and not 8 s apart", taken)
		for _, n := range w.nodes {
			w.expect(slices.Equal(n.process.store.Snapshots(), taken), "%s has other snapshots than %v", n, taken)
		}
	})
}

func TestThousandsOfUnanchoredBlocksSlowNeitherALatecomerNorAReset(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	const blocks = 2500
	shape := func(p *plan) {
		busyAtDefaultPace(p)
		p.validators, p.geography, p.epoch, p.bulky = 7, fourSites, 6*time.Second, true
	}
	once(t, 1, shape, func(w *world) {
		late := w.nodes[2]
		w.gatherCrowd().offer(40, 3*time.Second)
		late.kill()
		release := w.holdProofs()
		w.within(blocks*time.Second/4, "the blocks pile up", func() bool { return w.model.head().Height >= w.model.checkpoint().Height+blocks })
		late.start()
		t.Log(w.eventually(10*time.Second, "the latecomer holds them all, and votes", func() bool {
			return statusOf(late).Voting && statusOf(late).Height+2 >= w.model.head().Height
		}))

		w.expect(w.nudgeStake(), "the anchor refused a registration")
		carried := w.model.head().Tip
		w.awaitReset()
		release()
		t.Log(w.eventually(1500*time.Millisecond, "a fresh batch is final", func() bool {
			return w.model.checkpoint().Tip.Seq > carried.Seq && !w.model.checkpoint().Carrying
		}))
		w.expectNoneRevoked()
	})
}

func TestEachOfManyOwnersCutsOneRunForEachQuickBlock(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	const validators = 32
	shape := func(p *plan) {
		referenceSet(validators, fourSites)(p)
		p.blockInterval, p.alwaysBusy = chain.DefaultBlockInterval, true
	}
	once(t, 1, shape, func(w *world) {
		crowd := w.gatherCrowd()
		crowd.overdrafts, crowd.swapped = 0, 0
		crowd.offer(1500, 4*time.Second)
		began, first, runs, confirmations := w.now, w.model.head().Height, 0, 0
		stop := w.drop(func(_, to *node, m *wire.Message) bool {
			if to == w.nodes[0] && m.Run != nil {
				runs++
			}
			confirmations += min(len(m.Checked), 1)
			return false
		})
		w.runFor(3 * time.Second)
		stop()
		ended, blocks := w.now, int(w.model.head().Height-first)
		w.runFor(time.Second)
		block, wait := ended.Sub(began)/time.Duration(blocks), crowd.wait(0.99, began, ended)
		t.Logf("%d runs in %d blocks of %s, and a p99 of %s", runs, blocks, block, wait)
		w.expect(runs > 0 && runs <= (blocks+1)*(validators-1), "%d blocks took %d runs", blocks, runs)
		w.expect(confirmations > 0 && confirmations <= blocks*validators*5/4, "%d blocks took %d confirmations", blocks, confirmations)
		// A payment may wait for its node's beat, cross to its owner, just miss a run, and cross again.
		w.expect(wait < 200*time.Millisecond+3*block, "the p99 is %s, with blocks %s apart", wait, block)
	})
}

func TestTheRateAndNotOneSlowBlockMakesAQuickChainBusy(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	// With this max_batch, a chain is busy from 1,024 payments in half a second.
	shape := func(p *plan) { busyAtDefaultPace(p); p.maxBatch, p.extraWallets, p.bulky = 4096, 2000, true }
	once(t, 1, shape, func(w *world) {
		busy := func() bool { return statusOf(w.nodes[0]).Payments.Busy }
		crowd := w.gatherCrowd()
		crowd.overdrafts = 0
		crowd.offer(800, 3*time.Second)
		heal := w.drop(func(_, _ *node, m *wire.Message) bool { return len(m.Votes) > 0 })
		w.runFor(1500 * time.Millisecond)
		heal()
		largest := 0
		w.expect(!w.runUntil(4*time.Second, func() bool {
			largest = max(largest, int(w.model.batch(w.model.head().Tip.ID).header.Count))
			return busy()
		}), "a stall made it busy")
		w.expect(largest >= 1024, "the stall left only %d payments", largest)

		crowd.rate = 3000
		w.within(1500*time.Millisecond, "it turns busy", busy)
		crowd.rate = 800
		w.within(7*time.Second, "it turns quiet", func() bool { return !busy() })
	})
}
