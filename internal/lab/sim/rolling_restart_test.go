package sim

import (
	"slices"
	"testing"
	"time"
)

// hasRejoined is what an orchestrator learns from /readyz.
func hasRejoined(n *node) bool {
	s := statusOf(n)
	return s.Ready && !s.Rejoining
}

func TestRollingRebootsThatWaitForEachValidatorBringNoReset(t *testing.T) {
	t.Parallel()
	play(t, 3, nil, func(w *world) {
		w.commitBlocks(2)
		for _, n := range slices.Concat(w.nodes, w.nodes) {
			n.cutPower()
			n.start()
			w.within(commitLimit, "it rejoins", func() bool { return hasRejoined(n) })
		}
		w.commitBlocks(2)
		w.expect(w.model.fork() == 0, "they brought a reset")
	})
}

// Nothing but the orchestrator waits for a node to rejoin, so none waits for another's probe.
func TestNodesThatStartTogetherAllRejoin(t *testing.T) {
	t.Parallel()
	for _, stop := range []func(*node){(*node).kill, (*node).cutPower} {
		play(t, 2, func(p *plan) { p.spares = 1 }, func(w *world) {
			w.commitBlocks(2)
			each(w.nodes, stop)
			each(w.nodes, (*node).start)
			w.within(commitLimit, "all rejoin", func() bool { return !slices.ContainsFunc(w.nodes, func(n *node) bool { return !hasRejoined(n) }) })
		})
	}
}

// A new set must not leave its balancer all at once, for as long as it takes to begin voting.
func TestAFollowerThatGetsASeatDoesNotRejoinAgain(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { withDisjointSpares(p); p.newHomes = true }, func(w *world) {
		followers := w.nodes[w.plan.validators:]
		w.commitBlocks(5)
		release := w.holdProofs()
		w.replaceSet()
		w.runUntil(2*w.plan.epoch+5*time.Second, func() bool {
			if w.model.fork() > 0 && release != nil {
				release()
				release = nil
			}
			each(followers, func(n *node) { w.expect(!statusOf(n).Rejoining, "%s has left its balancer", n) })
			return false
		})
		each(followers, func(n *node) { w.expect(statusOf(n).Voting, "%s does not vote", n) })
	})
}
