//go:build findings

package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// One validator stops the fallback for good by setting one bit in its status.
//
// A proposer asks one peer that says it is salvaging, and guests last. The holders have left the set, so they are
// guests, and are never asked. The liar has 1 of 20,001 stake, and all the holders are up and connected.
func TestFindingFalseSalvagerStopsTheFallback(t *testing.T) {
	for _, lie := range []bool{false, true} {
		t.Run(map[bool]string{false: "control", true: "lie"}[lie], func(t *testing.T) {
			shape := func(p *plan) { p.spares, p.lateSpares, p.paymentGap, p.snapshotEvery = 5, 5, 24*time.Hour, 1024 }
			once(t, 0, shape, func(w *world) {
				w.wallets.stopped = true
				release := w.holdProofs()
				w.commitBlocks(2)
				old, liar := w.nodes[:4], w.nodes[8]
				paid := w.signPayment(1, chain.Payment{To: w.wallets.keys[2].Public(), Amount: 300, Expires: w.now.Add(10 * time.Minute).Seconds()})
				status := func() chain.Receipt { r, _ := old[0].process.history.Receipt(paid.id); return r }
				old[0].process.submit(paid)
				w.within(commitLimit, "the payment commits", func() bool { return status().Status == chain.StatusCommitted })

				z := w.takeOver([]*node{liar}, func() bool { return false })
				w.expect(w.register(liar.key, 1), "over the fault budget")
				liar.start()
				w.drop(func(from, to *node, m *wire.Message) bool {
					if !lie || from != liar || m.Status == nil || z.allowed[m] {
						return false
					}
					changed, s := *m, *m.Status
					changed.Status, s.Salvaging = &s, true
					z.send(from, to, &changed)
					return true
				})
				liar.kill()
				each(old, (*node).cutPower)
				each(w.nodes[4:8], func(n *node) { w.register(n.key, 5*usualStake) })
				each(old, func(n *node) { w.register(n.key, 0) })
				each(w.nodes[4:], (*node).start)
				release()
				w.awaitReset()
				w.within(time.Minute, "the carry gives up", func() bool { return !w.model.checkpoint().Carrying && w.model.checkpoint().Fork == 1 })

				each(old, (*node).start)
				back := w.now
				w.runUntil(15*time.Minute, func() bool { return status().Status.Settled() })
				if after := status(); !after.Status.Paid() {
					t.Errorf("%s after its holders came back, a payment that could have paid is %s (%s)", w.now.Sub(back), after.Status, after.Reason)
				}
			})
		})
	}
}
