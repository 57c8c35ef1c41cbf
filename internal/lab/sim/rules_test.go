package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

func TestBlocksKeepToANewInterval(t *testing.T) {
	playWithGroup(t, 2, 3, func(p *plan) { p.epoch, p.relay = time.Minute, false }, func(w *world, _ *anchorGroup) {
		w.nodes[0].lag = 4 * time.Second
		for _, interval := range []time.Duration{15 * time.Second, 500 * time.Millisecond} {
			w.changeRules(chain.Settings{"block_interval": interval.String()})
			w.runFor(20 * time.Second)
			from := w.model.current().head.Height
			w.runUntil(10*interval, func() bool {
				for _, n := range w.nodes {
					w.expect(!n.process.replica.Ready.State().CutOff, "%s takes itself to be cut off", n)
				}
				return false
			})
			made := w.model.current().head.Height - from
			w.expect(made >= 9 && made <= 11 && w.model.fork() == 0, "ten intervals of %s brought %d blocks, and fork %d", interval, made, w.model.fork())
		}
	})
}

func TestAResetBringsASetOfAnotherSizeAndAJoinerLearnsOfItFromASummary(t *testing.T) {
	playWithGroup(t, 2, 3, func(p *plan) { p.validators, p.spares, p.lateSpares, p.summaries.Batches = 6, 1, 1, 8 }, func(w *world, _ *anchorGroup) {
		for _, seats := range []int{4, 5} {
			release := w.holdProofs()
			w.changeRules(chain.Settings{"max_validators": fmt.Sprint(seats)})
			w.awaitReset()
			release()
			w.finalizeBlock()
			w.expect(w.members.sets[w.model.checkpoint().SetCursor].Len() == seats, "the fork's set is not of %d", seats)
		}
		w.runFor(40 * time.Second)
		joiner := w.nodes[6]
		joiner.start()
		w.awaitLevel(joiner, time.Minute)
		w.checkNodesRules()
		log := joiner.process.replica.Anchor()
		w.expect(log.First() > log.Rulebook().LastStep() && log.Approvers().Len() == 5, "the joiner read from entry %d, and has a set of %d", log.First(), log.Approvers().Len())
		w.expectNoneRevoked()
	})
}

// The checks see that no change which has begun is lost, and that none begins twice in one history.
func TestAChangeOfRulesOutlivesARestoreAtEachStep(t *testing.T) {
	seen := map[string]int{}
	playWithGroup(t, 2, 1, func(p *plan) { p.epoch, p.maxLag, p.relay = time.Hour, time.Second, false }, func(w *world, g *anchorGroup) {
		for i, step := range []string{"rules-proposed", "rules-approved", "rules-enacted", "rules-begun"} {
			before, set := w.counts[step], chain.Settings{"block_interval": fmt.Sprint(600+i, "ms")}
			g.each((*anchorMember).takeBackup)
			var strike func()
			strike = func() {
				if w.counts[step] == before {
					w.after(time.Millisecond, strike)
					return
				}
				g.checks.mayLoseFrom, _ = w.copiedEntries()
				w.after(time.Second, onGroup((*anchorGroup).restoreAll)(w))
			}
			strike()
			w.changeRules(set)
			w.runFor(30 * time.Second)
			w.changeRules(set)
			w.demandWholeGroup()
			w.finalizeBlock()
			w.checkNodesRules()
		}
		w.expect(len(w.model.rules.enacted) == 4, "%d changes were enacted", len(w.model.rules.enacted))
		for event, count := range w.counts {
			seen[event] += count
		}
	})
	for _, event := range []string{"restore lost an enactment", "restore lost a change's beginning"} {
		if seen[event] == 0 {
			t.Errorf("no %s", event)
		}
	}
}

// The larger set's quorum needs keys that are further back in line than the reserve, whose nodes are plain followers.
func TestASetGrowsByManyWhoHaveOnlyFollowed(t *testing.T) {
	playWithGroup(t, 2, 1, func(p *plan) { p.validators, p.epoch = 6, time.Minute }, func(w *world, _ *anchorGroup) {
		for _, seats := range []int{2, 6} {
			w.changeRules(chain.Settings{"max_validators": fmt.Sprint(seats)})
			w.runFor(40 * time.Second)
			w.finalizeBlock()
			w.expect(w.members.sets[w.model.checkpoint().SetCursor].Len() == seats && w.model.fork() == 0, "the set is not of %d, or came by a reset", seats)
		}
	})
}

// A fresh batch follows a change at once, so its proposer must have been offered the payments by then.
func TestAChangeOfRulesCostsNoPaymentAnInterval(t *testing.T) {
	shape := func(p *plan) {
		noWallets(p)
		p.validators, p.epoch, p.maxBatch, p.rich, p.extraWallets = 7, time.Minute, 2000, true, 200
	}
	playWithGroup(t, 2, 3, shape, func(w *world, _ *anchorGroup) {
		w.commitBlocks(2)
		crowd, began := w.gatherCrowd(), w.now
		crowd.rate, crowd.overdrafts, crowd.swapped, crowd.copied = 20, 0, 0, 0
		for _, most := range []string{"3000", "4000", "5000"} {
			w.changeRules(chain.Settings{"max_batch": most})
			w.runFor(3 * time.Second)
		}
		crowd.offer(0, 3*time.Second)
		longest := crowd.wait(1, began, w.now)
		w.expect(longest <= 1500*time.Millisecond, "a payment waited %s", longest)
		crowd.stopped = true
	})
}
