package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
)

// One of four stops, and the rest lose their data at the next height. Their records still hold their votes there.
func TestABatchThatNobodyHasIsNeverAnchored(t *testing.T) {
	t.Parallel()
	for name, precommits := range map[string]int{"it commits again": 3, "two are locked on it": 2} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(p *plan) { p.manyLostDisks = true }, func(w *world) {
				survivor, losers := w.nodes[0], w.nodes[1:]
				w.commitBlocks(3)
				release := w.holdProofs()
				w.awaitLevel(survivor, commitLimit)
				w.runFor(100 * time.Millisecond)
				survivor.kill()
				head, sent := w.model.head(), map[*node]bool{}
				heal := w.drop(func(from, to *node, m *wire.Message) bool {
					if slices.ContainsFunc(m.Votes, func(v chain.Vote) bool {
						return v.Step == chain.Precommit && v.Height > head.Height && !v.Value.IsZero()
					}) {
						sent[from] = true
						return true
					}
					return carries(m, chain.Prevote) && slices.Contains(losers[precommits:], to)
				})
				w.within(commitLimit, "they precommit", func() bool { return len(sent) == precommits })
				each(losers, func(n *node) { n.replaceDisks(disk.NewMemory(), nil) })
				heal()
				release()
				each(w.nodes, (*node).start)
				w.within(40*time.Second, "a fresh batch anchors", func() bool { return w.model.checkpoint().Tip.Seq > head.Tip.Seq+1 })
			})
		})
	}
}
