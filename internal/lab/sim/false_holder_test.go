package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A validator with 1 of 20,001 stake says that it serves every orphan, and answers for none, or with junk.
// The true holders have left the set, and are all up and connected.
func TestFalseSalvagerStopsTheFallback(t *testing.T) {
	t.Parallel()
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
					if !lie || from != liar || z.allowed[m] {
						return false
					}
					if m.Status != nil && m.Status.Fork == 1 {
						z.send(from, to, &wire.Message{Report: &wire.Report{Fork: 1, Serves: wire.Span{From: 1, To: 1 << 40}}})
					}
					if m.Batch != nil && m.Proposal == nil && w.dice.chance(0.5) {
						z.send(from, to, &wire.Message{Batch: &chain.Batch{Header: m.Batch.Header, Body: z.as(liar).flip(m.Batch.Body)}})
					}
					return m.Report != nil || len(m.BatchHeaders) > 0 || (m.Batch != nil && m.Proposal == nil)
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
