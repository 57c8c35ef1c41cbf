package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/attendance"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/peer/wire"
)

// rescueLimit is the target for payments to be final again.
const rescueLimit = 30 * time.Second

func ofValidators(count int) func(*plan) {
	return func(p *plan) { p.validators, p.epoch = count, time.Minute }
}

// suspended returns the nodes that the checkpoint's set leaves out.
func (w *world) suspended() []*node {
	return w.nodesWhere(func(n *node) bool { return w.isSuspendedAt(n, w.model.checkpoint().Cursor) })
}

func (w *world) awaitSuspended(limit time.Duration, nodes ...*node) {
	w.within(limit, fmt.Sprint("just ", nodes, " are suspended"), func() bool { return slices.Equal(w.suspended(), nodes) })
}

// finalizePayment runs until a payment is final that no block holds yet.
func (w *world) finalizePayment(limit time.Duration) {
	defer w.keepProbing()()
	m, from := w.model, w.model.head().Tip.Seq+1
	w.within(limit, "a new payment is final", func() bool {
		for b := m.batch(m.checkpoint().Tip.ID); b.header.Seq > from; b = b.parent {
			if b.body.Len() > 0 {
				return true
			}
		}
		return false
	})
}

func (w *world) suspendSoon() {
	w.changeRules(chain.Settings{"suspend_after": chain.MinSuspendAfter.String()})
}

// lose has machines go silent, and close no connection.
func (w *world) lose(nodes ...*node) { each(nodes, (*node).halt) }

func TestPaymentsAreFinalSoonAfterAnyTwoSitesAreLost(t *testing.T) {
	t.Parallel()
	for a := range 4 {
		for b := range a {
			t.Run(fmt.Sprintf("sites %d and %d", b, a), func(t *testing.T) {
				if a+b != 2 { // that pair has the most stake
					needsFaultsTag(t)
				}
				playWithGroup(t, 2, 5, func(p *plan) {
					ofValidators(10)(p)
					p.geography, p.blockInterval = fourSites, pick(newDice(p.seed, 0), chain.DefaultBlockInterval, time.Second)
				}, func(w *world, g *anchorGroup) {
					lost := w.nodesWhere(func(n *node) bool { return siteOf(n.index) == a || siteOf(n.index) == b })
					w.runFor(w.dice.span(0, 5*time.Second))
					w.lose(lost...)
					for _, m := range []*anchorMember{g.follower(), g.leader()} {
						w.untilHealed(set(&m.frozen, true))
					}
					began := w.now
					w.finalizePayment(rescueLimit)
					t.Logf("final again after %s", w.now.Sub(began))
					w.runFor(time.Minute)
					w.awaitSuspended(0, lost...)
					w.expect(w.model.fork() == 1, "a steady outage cost %d resets", w.model.fork())
					w.expectNoneRevoked()

					each(lost, (*node).start)
					w.awaitSuspended(attendance.ReturnAfter + rescueLimit)
					w.finalizePayment(commitLimit)
					w.expect(w.model.fork() == 1, "their return cost a reset")
				})
			})
		}
	}
}

func TestValidatorsThatDieOneByOneCostNoReset(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 2, 3, ofValidators(10), func(w *world, _ *anchorGroup) {
		w.suspendSoon()
		for dead := 1; dead <= 5; dead++ {
			w.lose(w.nodes[dead-1])
			w.finalizePayment(commitLimit)
			w.awaitSuspended(chain.MinSuspendAfter+commitLimit, w.nodes[:dead]...)
		}
		w.expect(w.model.fork() == 0, "there were %d resets", w.model.fork())

		w.lose(w.nodes[5]) // with half suspended, the quorum needs it
		w.finalizePayment(rescueLimit)
		w.lose(w.nodes[6])
		w.runFor(2 * rescueLimit)
		w.expect(w.model.fork() == 1 && w.group.leader().life.View().Stalled != "", "under a third was rescued, or the anchor does not say why not")
		each(w.nodes[:3], (*node).start)
		w.finalizePayment(rescueLimit)
	})
}

// The anchor still counts on the second validator, so its list leaves no quorum.
func TestAChainGoesOnIfOneValidatorDiesAsAnotherIsSuspendedAndReturns(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	playWithGroup(t, 3, 3, ofValidators(4), func(w *world, _ *anchorGroup) {
		w.suspendSoon()
		w.lose(w.nodes[0])
		w.within(chain.MinSuspendAfter+commitLimit, "it is listed", func() bool { return len(w.members.listed) > 0 })
		w.nodes[0].start()
		w.runFor(w.dice.span(0, 3*time.Second))
		w.lose(w.nodes[1])
		w.finalizePayment(rescueLimit)
	})
}

// Whoever proposes, two voters that the quorum needs can get the batch only from the suspended validator.
func TestBatchesCrossASuspendedValidatorBetweenTwoGroupsOfVoters(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	playWithGroup(t, 3, 3, ofValidators(5), func(w *world, _ *anchorGroup) {
		bridge := w.nodes[0]
		w.suspendSoon()
		bridge.kill()
		w.awaitSuspended(chain.MinSuspendAfter+commitLimit, bridge)
		bridge.start()
		w.awaitLevel(bridge, commitLimit)
		for _, a := range w.nodes[1:3] {
			each(w.nodes[3:], func(b *node) { w.sever(a, b) })
		}
		w.runFor(5 * time.Second)
		defer w.keepProbing()()
		failed, tip := statusOf(bridge).Counters.ExtraRounds, w.model.head().Tip.Seq
		w.commitBlocks(10)
		w.awaitSuspended(0, bridge)
		failed, batches := statusOf(bridge).Counters.ExtraRounds-failed, w.model.head().Tip.Seq-tip
		w.expect(failed == 0 && batches == 10, "10 blocks brought %d batches, and %d rounds failed", batches, failed)
	})
}

func TestTheDefaultSuspendsADeadValidatorAfterFiveMinutes(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	playWithGroup(t, 1, 3, ofValidators(4), func(w *world, _ *anchorGroup) {
		w.lose(w.nodes[0])
		w.runFor(chain.DefaultSuspendAfter - commitLimit)
		w.awaitSuspended(0)
		w.awaitSuspended(2*commitLimit, w.nodes[0])
	})
}

func TestSuspendedValidatorsComeBackWithEmptyDisks(t *testing.T) {
	t.Parallel()
	for name, halted := range map[string]bool{"to a running chain": false, "to a chain that needs them": true} {
		t.Run(name, func(t *testing.T) {
			needsFaultsTag(t)
			playWithGroup(t, 3, 3, func(p *plan) { ofValidators(8)(p); p.manyLostDisks = true }, func(w *world, _ *anchorGroup) {
				w.lose(w.nodes[:4]...)
				w.finalizePayment(rescueLimit)
				var away []*node
				if halted {
					away = w.nodes[4:6]
					w.lose(away...)
					w.runFor(rescueLimit)
				}
				each(w.nodes[:4], func(n *node) { wipe(n)() })
				w.awaitSuspended(attendance.ReturnAfter+rescueLimit, away...)
				w.finalizePayment(rescueLimit)
				w.expectNoneRevoked()
			})
		})
	}
}

// The liars play every trick, and have honest validators cut off from the anchor in turns.
func TestAHostileThirdGainsNothingByGettingHonestKeysSuspended(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 6, 3, func(p *plan) {
		ofValidators(10)(p)
		p.byzantine, p.coalition, p.tricks = 3, p.seed%2 == 0, trickNames
	}, func(w *world, _ *anchorGroup) {
		for _, count := range []int{4, 6, 5} {
			var mend []func()
			for _, n := range shuffled(w.dice, w.nodesWhere((*node).honest))[:count] {
				mend = append(mend, w.untilHealed(cutFromAnchor(n)))
			}
			w.runFor(45 * time.Second)
			for _, undo := range mend {
				undo()
			}
		}
		w.expect(w.counts["rescue"] > 0, "nobody was suspended")
		w.within(anchoringLimit, "every honest key is back", func() bool { return !slices.ContainsFunc(w.suspended(), (*node).honest) })
		w.finalizePayment(anchoringLimit)
	})
}

// Three of ten poll and never vote. Without the suspended key the rest are no quorum, and on a halted chain it is never able to vote.
func TestAChainThatNeedsASuspendedKeyTakesItBack(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 3, 3, ofValidators(10), func(w *world, _ *anchorGroup) {
		w.suspendSoon()
		w.nodes[0].cutPower()
		w.awaitSuspended(rescueLimit, w.nodes[0])
		mute := w.nodes[7:]
		w.untilHealed(w.drop(func(from, _ *node, m *wire.Message) bool {
			return slices.Contains(mute, from) && (carries(m, chain.Prevote) || carries(m, chain.Precommit))
		}))
		w.runFor(commitLimit)
		halted := w.model.checkpoint()
		w.runFor(rescueLimit)
		w.expect(w.model.checkpoint() == halted && w.model.fork() == 0, "the chain went on")
		w.nodes[0].start()
		w.finalizePayment(rescueLimit)
	})
}

func TestNobodyIsSuspendedForAShortOutage(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*world, *anchorGroup){
		"half restart": func(w *world, _ *anchorGroup) {
			each(w.nodes[:3], (*node).kill)
			w.runFor(12 * time.Second)
			each(w.nodes, (*node).start)
		},
		"the anchor is frozen": func(w *world, g *anchorGroup) {
			thaw := set(&g.members[0].frozen, true)
			w.runFor(time.Minute)
			thaw()
		},
		"all lose the anchor, and come back one by one": func(w *world, _ *anchorGroup) {
			each(w.nodes, func(n *node) { n.cutFromAnchor = true })
			w.runFor(time.Minute)
			each(w.nodes, func(n *node) { n.cutFromAnchor = false; w.runFor(4 * time.Second) })
		},
		"the anchor's clock jumps": func(w *world, g *anchorGroup) {
			undo := set(&g.members[0].clockOff, 24*time.Hour)
			w.runFor(30 * time.Second)
			undo()
		},
	} {
		t.Run(name, func(t *testing.T) {
			needsFaultsTag(t)
			playWithGroup(t, 2, 1, ofValidators(6), func(w *world, g *anchorGroup) {
				w.suspendSoon()
				story(w, g)
				w.runFor(rescueLimit)
				w.expect(w.counts["suspended"] == 0, "%d keys were suspended", w.counts["suspended"])
			})
		})
	}
}

func TestSuspensionCanBeTurnedOff(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	playWithGroup(t, 1, 3, ofValidators(6), func(w *world, _ *anchorGroup) {
		w.suspendSoon()
		w.lose(w.nodes[0])
		w.awaitSuspended(rescueLimit, w.nodes[0])
		w.changeRules(chain.Settings{"suspend_after": "0s"})
		w.awaitSuspended(rescueLimit)
		w.lose(w.nodes[1:3]...)
		w.runFor(2 * rescueLimit)
		w.expect(w.model.fork() == 0 && len(w.suspended()) == 0, "the chain was rescued")
	})
}

func TestTurningSuspensionOffSeatsNoDeadThatTheChainCannotBear(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	playWithGroup(t, 1, 3, func(p *plan) { p.validators = 5 }, func(w *world, _ *anchorGroup) {
		w.commitBlocks(3)
		w.lose(w.nodes[:2]...)
		w.finalizePayment(rescueLimit)
		w.changeRules(chain.Settings{"suspend_after": "0s"})
		w.runFor(time.Minute)
		w.awaitSuspended(0, w.nodes[:2]...)
		w.finalizePayment(commitLimit)
		w.nodes[0].start()
		w.awaitSuspended(rescueLimit)
	})
}

// splitAfter cuts the validators into sides of these sizes, and a last of the rest. All still reach the anchor.
func (w *world) splitAfter(sizes ...int) (heal func()) {
	w.finalizeBlock()
	rest, heal := w.nodes, func() {}
	for _, size := range sizes {
		rest, heal = rest[size:], both(heal, w.untilHealed(w.cut(rest[:size], false, true)))
	}
	return heal
}

func TestASplitWhoseSidesAllReachTheAnchorIsRescued(t *testing.T) {
	t.Parallel()
	for _, sides := range [][2]int{{3, 2}, {2, 2}} {
		t.Run(fmt.Sprint(sides), func(t *testing.T) {
			needsFaultsTag(t)
			playWithGroup(t, 2, 3, ofValidators(sides[0]+sides[1]), func(w *world, _ *anchorGroup) {
				heal := w.splitAfter(sides[0])
				w.finalizePayment(attendance.RescueUnableAfter + commitLimit)
				w.runFor(time.Minute)
				w.expect(w.model.fork() == 1 && len(w.suspended()) == sides[1], "fork %d suspends %v", w.model.fork(), w.suspended())
				heal()
				w.awaitSuspended(attendance.ReturnAfter + rescueLimit)
				w.expect(w.model.fork() == 1, "their return cost a reset")
			})
		})
	}
}

// A poll says only whether its node hears over half of the stake, so the anchor can't tell the largest of three sides.
func TestOpenASplitWithNoMajorityIsNotRescued(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	var wrong error
	playWithGroup(t, 1, 3, ofValidators(7), func(w *world, g *anchorGroup) {
		w.splitAfter(3, 2)
		w.runFor(2 * rescueLimit)
		if w.model.fork() == 0 {
			wrong = fmt.Errorf("three of seven reach the anchor and each other, and it says: %s", g.leader().life.View().Stalled)
		}
	})
	openbug.Expect(t, wrong)
}

// Every member gets a disk from before the loss. Until the validators hold the rescue, the roll call needs the lost half.
func TestARestoreAtEachStepOfARescueKeepsEveryFinalBlock(t *testing.T) {
	t.Parallel()
	holdsRescue := func(n *node) bool { return n.running() && n.process.replica.Anchor().Fork() > 0 }
	for name, step := range map[string]struct {
		reached   func(*world) bool
		needsLost bool
	}{
		"the list is logged":      {func(w *world) bool { return w.counts["suspended"] > 0 }, true},
		"the rescue is logged":    {func(w *world) bool { return w.counts["rescue"] > 0 }, true},
		"one node has read it":    {func(w *world) bool { return len(w.nodesWhere(holdsRescue)) > 0 }, true},
		"the fork block commits":  {func(w *world) bool { return w.model.head().Fork > 0 }, false},
		"the fork block is final": {func(w *world) bool { return w.model.checkpoint().Fork > 0 }, false},
		"a fresh batch is final":  {func(w *world) bool { return w.model.checkpoint().Fork > 0 && !w.model.checkpoint().Carrying }, false},
	} {
		t.Run(name, func(t *testing.T) {
			needsFaultsTag(t)
			playWithGroup(t, 6, 3, ofValidators(8), func(w *world, g *anchorGroup) {
				g.each((*anchorMember).takeBackup)
				w.finalizeBlock()
				w.lose(w.nodes[:4]...)
				w.runFor(commitLimit)
				g.checks.mayLoseFrom = w.model.entries
				w.within(rescueLimit, name, func() bool { return step.reached(w) })
				if g.restoreAll(); w.plan.seed%2 == 1 { // the members' notes go too
					g.each((*anchorMember).changeMachine)
				}
				g.each((*anchorMember).start)
				if w.plan.seed%3 == 2 || (step.needsLost && !w.runUntil(rescueLimit, g.signs)) {
					each(w.nodes, (*node).start)
				} else if w.plan.seed%2 == 1 && !step.needsLost { // for all that new machines know, the lost half has had a rescue of its own
					w.expect(!w.runUntil(rescueLimit, g.signs), "it signs with no word from the lost half")
					g.members[0].kill()
					g.members[0].alone = true
					g.members[0].start()
				}
				w.finalizePayment(2 * rescueLimit)
			})
		})
	}
}

// The half that was suspended returns as the voters go. The last but one goes just before the rescue, and may have answered a restored anchor.
func TestNoBlockOfARescueIsFinalUntilItHasWitnesses(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	playWithGroup(t, 2, 3, ofValidators(10), func(w *world, g *anchorGroup) {
		w.lose(w.nodes[:5]...)
		w.finalizePayment(rescueLimit)
		w.lose(w.nodes[5:8]...)
		each(w.nodes[:5], (*node).start)
		w.runFor(attendance.RescueAfter - 2*time.Second)
		w.lose(w.nodes[9])
		w.runFor(rescueLimit)
		w.expect(w.model.head().Fork == 2 && w.model.checkpoint().Fork == 1, "the head is of fork %d, and the checkpoint of %d", w.model.head().Fork, w.model.checkpoint().Fork)
		w.expect(strings.Contains(g.leader().life.View().Stalled, "before the rescue"), "the anchor says %q", g.leader().life.View().Stalled)
		w.nodes[9].start()
		w.finalizePayment(rescueLimit)
	})
}

func TestAKeyThatSignsTwiceIsSuspendedForGood(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 3, 3, func(p *plan) {
		ofValidators(7)(p)
		p.byzantine, p.tricks = 2, []string{twins, voteForAll}
	}, func(w *world, _ *anchorGroup) {
		liars := w.nodesWhere(func(n *node) bool { return n.byzantine })
		// A node hears one twin at a time, so only by luck would it get both their values.
		witness, z := pick(w.dice, w.nodesWhere((*node).honest)...), w.takeOver(liars, func() bool { return false })
		at := chain.Position{Height: statusOf(witness).HeadHeight + 1, Step: chain.Prevote}
		for range 2 {
			z.vote([]*node{witness}, at, w.dice.hash())
		}
		w.awaitSuspended(anchoringLimit, liars...)
		w.runFor(2 * attendance.ReturnAfter)
		w.awaitSuspended(0, liars...)
		w.finalizePayment(commitLimit)
		w.expect(w.model.fork() == 0, "that cost a reset")
	})
}
