package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A liar answers each ping twice at once, and keeps answering one from decades ago that was never sent.
// If that counted as a quorum's round trip, the waits that grow with it would be endless, or overflow and be over at once.
func TestFalsePongsDoNotBendTheTimeouts(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { p.epoch = time.Hour }, func(w *world) {
		w.commitBlocks(2)
		liar, answered := w.nodes[3], 0
		z := w.takeOver([]*node{liar}, func() bool { return true })
		w.drop(func(from, to *node, m *wire.Message) bool {
			if to == liar && m.Ping != 0 {
				answered++
				for _, soon := range []time.Duration{time.Millisecond, 10 * time.Millisecond} {
					w.after(soon, func() { from.process.receive(liar.id, &wire.Message{Pong: m.Ping}) })
				}
			}
			return false
		})
		var lie func()
		lie = func() {
			each(w.nodes[:3], func(n *node) { z.send(liar, n, &wire.Message{Pong: 1}) })
			w.after(100*time.Millisecond, lie)
		}
		lie()
		// Pings begin when a block is late.
		resume := pause(w.nodes[0])
		w.runFor(5 * time.Second)
		resume()
		w.commitBlocks(1)
		gap := longestGap(w, 2*time.Minute, func() chain.BatchRef { return w.model.head().Tip })
		w.expect(answered > 0, "nobody pinged")
		w.expect(gap <= w.plan.blockInterval+hostileTurnLimit, "no fresh batch for %s, with at most one hostile turn in it", gap)
	})
}
