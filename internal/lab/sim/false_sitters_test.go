package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/peer/wire"
)

// neverAnchored is the head that a liar claims, so that no proof ends its request.
const neverAnchored chain.Height = 1 << 60

// claimToSitOut has liars say that they sit out, and sign only fork blocks.
func (w *world) claimToSitOut(liars []*node) {
	w.untilHealed(w.drop(func(from, to *node, m *wire.Message) bool {
		if !slices.Contains(liars, from) || (m.Status != nil && m.Status.SitsOut) {
			return false
		}
		if m.Status != nil {
			status := *m.Status
			status.Voting, status.SitsOut = false, true
			w.transmit(from.process, to, &wire.Message{Status: &status})
			return true
		}
		return !slices.ContainsFunc(m.Votes, func(v chain.Vote) bool { return v.Fork > 0 && v.Height == w.model.current().base.Height+1 })
	}))
}

// askForForks has liars ask the anchor for a renewal every second.
func (w *world) askForForks(liars []*node, d time.Duration) {
	for range d / time.Second {
		each(liars, func(n *node) {
			n.process.Request(anchortest.Request(w.anchor.authority.Log(), anchor.NeedFork, n.key, chain.Hash{}, neverAnchored))
		})
		w.runFor(time.Second)
	}
}

// Until the slow reader hears of each fork, the quorum there seems to need the liar.
func TestALiarAndASlowReaderBringNoForkAfterFork(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.relay = false }, func(w *world) {
		w.commitBlocks(2)
		w.nodes[3].lag = 4 * time.Second
		w.claimToSitOut(w.nodes[:1])
		w.resetNow()
		w.askForForks(w.nodes[:1], 30*time.Second)
		w.expect(w.model.fork() == 1, "%d renewals", w.model.fork()-1)
	})
}
