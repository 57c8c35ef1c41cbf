package sim

import (
	"slices"
	"testing"

	"harbor.example/kestrel/internal/replica"
)

func TestAValidatorThatLacksTheBatchesIsSeenAsStranded(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.snapshotEvery = 1024 }, func(w *world) {
		slow := w.nodes[3]
		seenBy := func() int {
			return len(w.nodesWhere(func(n *node) bool {
				return slices.ContainsFunc(n.process.replica.Report.Validators(), func(v replica.Voter) bool { return v.Stranded && v.Key == slow.id })
			}))
		}
		w.commitBlocks(2)
		w.expect(seenBy() == 0, "it is called stranded while it keeps up")
		slow.ledgerBusyUntil = w.now.Add(4 * commitLimit)
		w.within(3*commitLimit, "all see that it is stranded", func() bool { return seenBy() == 4 })
		w.within(4*commitLimit, "it catches up", func() bool { return seenBy() == 0 })
	})
}
