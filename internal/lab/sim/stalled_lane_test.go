package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/replica/jobs"
)

// The nodes read the log late, so that entries reach them after the lane has stalled. The model fails an anchor that signs on without a final block.
func TestARestoreKeepsEveryFinalBlockWhicheverLaneHadStalled(t *testing.T) {
	t.Parallel()
	for name, stalled := range map[string]jobs.Lane{"Durable": jobs.Durable, "Ledger": jobs.Ledger, "Final": jobs.Final, "Saving": jobs.Saving} {
		t.Run(name, func(t *testing.T) {
			playWithGroup(t, 3, 1, func(p *plan) { p.validators, p.spares, p.snapshotEvery, p.relay, p.maxLag = 4, 0, 1, false, 0 }, func(w *world, g *anchorGroup) {
				each(w.nodes, func(n *node) { n.lag = 3 * time.Second })
				w.runFor(5 * time.Second)
				each(w.nodes, func(n *node) { n.process.stalled = &n.process.lanes[stalled] })
				w.runFor(16 * time.Second)
				g.checks.mayCall, g.checks.mayLoseFrom = true, w.nodes[0].process.replica.Poll.Copy.Saved()
				each(w.nodes, func(n *node) {
					g.checks.mayLoseFrom, n.lag = min(g.checks.mayLoseFrom, n.process.replica.Poll.Copy.Saved()), 0
					n.kill()
				})
				g.each(func(m *anchorMember) { m.putBack(emptyDisks()) })
				g.each((*anchorMember).start)
				each(w.nodes, (*node).start)
				w.within(commitLimit, "the anchor signs", g.signs)
				w.finalizeBlock()
			})
		})
	}
}
