package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
)

// Only one node sees a prevote quorum, and locks. It then loses its data but not its signing record, and another
// stops for good. The quorum needs the locked node, which refuses any other block, so it must still be able to show why.
func TestLockThatOutlivesTheDataDoesNotHaltTheChain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		once(t, seed, func(p *plan) { p.epoch = time.Hour }, func(w *world) {
			w.commitBlocks(3)
			locked, stopped, height := w.nodes[0], w.nodes[1], w.model.head().Height+2
			at := func(step chain.Step) func(chain.Vote) bool {
				return func(v chain.Vote) bool { return v.Height == height && v.Step == step && !v.Value.IsZero() }
			}
			heal := w.drop(func(_, to *node, m *wire.Message) bool {
				return m.Valid != nil || (to != locked && slices.ContainsFunc(m.Votes, at(chain.Prevote)))
			})
			w.awaitSent(func(from, _ *node, m *wire.Message) bool {
				return from == locked && slices.ContainsFunc(m.Votes, at(chain.Precommit))
			})
			stopped.cutPower()
			locked.replaceDisks(disk.NewMemory(), nil)
			locked.start()
			heal()
			w.within(3*commitLimit, "the height commits", func() bool { return w.model.head().Height >= height })
		})
	}
}
