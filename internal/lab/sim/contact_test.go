package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica"
)

func isCutOff(n *node) bool { return n.process.replica.Ready.State().CutOff }

func (w *world) expectNeverCutOff(nodes []*node) {
	for _, n := range nodes {
		w.expect(!n.running() || n.process.replica.Status().Counters.CutOffs == 0, "%s thought itself cut off", n)
	}
}

func TestASilentCutIsNoticedOnlyByThoseLeftOut(t *testing.T) {
	t.Parallel()
	play(t, 10, func(p *plan) { p.validators, p.spares = 7, 2 }, func(w *world) {
		w.commitBlocks(2)
		w.runFor(w.dice.span(0, time.Second))
		region := []*node{w.nodes[0], w.nodes[1], w.nodes[8]} // the last is a follower
		heal := w.cut(region, false, false)
		// Otherwise the anchor goes on moving the region's head, which must not pass for contact.
		if w.plan.seed%2 == 0 {
			each(region, func(n *node) { w.untilHealed(cutFromAnchor(n)) })
		}
		w.runFor(2 * time.Second)
		for range 50 {
			each(region, func(n *node) { w.expect(isCutOff(n), "%s has not noticed", n) })
			w.runFor(100 * time.Millisecond)
		}
		missed := w.model.head().Height
		heal()
		w.within(5*time.Second, "the region takes payments again", func() bool {
			for _, n := range region {
				w.expect(isCutOff(n) || n.process.replica.Status().Height+2 >= missed, "%s takes payments while far behind", n)
			}
			return !slices.ContainsFunc(region, isCutOff)
		})
		w.expectNeverCutOff(w.nodes[2:8])
	})
}

func TestAnEvenSplitSendsNoClientAway(t *testing.T) {
	t.Parallel()
	play(t, 3, nil, func(w *world) {
		w.commitBlocks(2)
		w.untilHealed(w.cut(w.nodes[:2], false, true))
		w.runFor(10 * time.Second)
		w.expectNeverCutOff(w.nodes)
	})
}

func TestConnectedNodesAreNeverCutOff(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, test := range map[string]struct {
		shape  func(*plan)
		script func(*world)
	}{
		"one validator and a follower": {shape: func(p *plan) { p.validators, p.spares = 1, 1 }},
		"few payments and slow blocks": {shape: func(p *plan) { p.spares, p.paymentGap, p.blockInterval = 1, time.Minute, 3*time.Second }},
		"a cold start, one by one": {script: func(w *world) {
			each(w.nodes, (*node).kill)
			each(w.nodes, func(n *node) { n.start(); w.runFor(3 * time.Second) })
		}},
		"a skewed reset to a disjoint set": {
			shape: func(p *plan) { p.spares, p.relay, p.maxLag = 4, false, 4*time.Second },
			script: func(w *world) {
				release := w.holdProofs()
				w.runFor(2 * time.Second)
				w.replaceSet()
				w.awaitReset()
				release()
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 5, test.shape, func(w *world) {
				if test.script != nil {
					test.script(w)
				}
				w.runFor(15 * time.Second)
				w.expectNeverCutOff(w.nodes)
			})
		})
	}
}

func TestFollowersThatReplaceADeadSetAreCutOffOnlyUntilTheReset(t *testing.T) {
	t.Parallel()
	play(t, 5, withDisjointSpares, func(w *world) {
		release, followers := w.holdProofs(), w.nodes[w.plan.validators:]
		w.commitBlocks(3)
		w.runFor(300 * time.Millisecond) // the followers have the last block
		killOldSet(w)
		release()
		w.runFor(2 * time.Second)
		each(followers, func(n *node) { w.expect(isCutOff(n), "%s takes the old set for dead", n) })
		w.awaitReset()
		w.within(time.Second, "they take payments", func() bool { return !slices.ContainsFunc(followers, isCutOff) })
		w.runFor(15 * time.Second)
		each(followers, func(n *node) { w.expect(statusOf(n).Counters.CutOffs == 1, "%s was cut off again", n) })
	})
}

func TestAValidatorThatMissedABlockHasOneHeightToShowItsVote(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.blockInterval = 5 * time.Second }, func(w *world) {
		late := w.nodes[3]
		seen := func() replica.Voter {
			voters := w.nodes[0].process.replica.Report.Validators()
			return voters[slices.IndexFunc(voters, func(v replica.Voter) bool { return v.Key == late.id })]
		}
		w.commitBlocks(3)
		w.expect(!seen().NewlyFree, "its word still stands in for its votes")
		w.nodes[0].kill()
		w.nodes[0].start()
		w.runFor(time.Second)
		w.expect(seen().NewlyFree, "a node that has only just linked takes it for silent")
		w.untilHealed(w.drop(func(from, _ *node, m *wire.Message) bool { return from == late && len(m.Votes) > 0 }))
		w.commitBlocks(2)
		w.runFor(time.Second)
		w.expect(!seen().NewlyFree, "its word outlasts a whole height with no vote")
	})
}

func TestANodeThatMissesAResetStopsAnswering(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.relay = false }, func(w *world) {
		late, release := w.nodes[3], w.holdProofs()
		w.commitBlocks(30) // so the new fork stays below its head
		heal := cutFromAnchor(late)
		w.resetNow()
		release()
		w.commitBlocks(10)
		w.runFor(time.Second)
		s := statusOf(late)
		w.expect(s.Fork == 0 && s.HeadHeight > w.model.head().Height, "it is not above the new fork's head")
		w.expect(!s.Ready && strings.Contains(s.Waiting, "another fork"), "it answers as if it were current")
		w.expect(late.process.replica.Report.EntriesBehind() > 0, "it does not see that its peers have read more")
		heal()
		w.awaitLevel(late, commitLimit)
	})
}

// Half of the stake still hear each other, but the anchor rescues the chain with the other half.
func TestAHalfThatLosesTheAnchorTooSaysSoBeforeARescue(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 3, 3, ofValidators(6), func(w *world, _ *anchorGroup) {
		w.finalizeBlock()
		half := w.nodes[:3]
		heals := []func(){w.cut(half, false, w.plan.seed%2 == 0)}
		each(half, func(n *node) { heals = append(heals, cutFromAnchor(n)) })
		w.within(rescueLimit, "the rescue", func() bool { return w.model.fork() == 1 })
		each(half, func(n *node) { w.expect(isCutOff(n), "%s takes payments, while the chain goes on without it", n) })
		w.finalizePayment(rescueLimit)
		w.expectNeverCutOff(w.nodes[3:6])
		for _, heal := range heals {
			heal()
		}
		w.within(commitLimit, "they take payments again", func() bool { return !slices.ContainsFunc(half, isCutOff) })
	})
}

func TestAnAnchorThatIsDownSendsNoClientAwayFromAQuorum(t *testing.T) {
	t.Parallel()
	play(t, 1, nil, func(w *world) {
		w.finalizeBlock()
		each(w.nodes, func(n *node) { w.untilHealed(cutFromAnchor(n)) })
		w.nodes[3].kill()
		w.runFor(30 * time.Second)
		w.expectNeverCutOff(w.nodes)
	})
}
