package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
)

// A node that has lost data marks its report as partial, however often it restarts.
//
// Once it has signed the fork block, its last signature no longer shows the loss, so only the saved mark does.
// Nobody lies here, one disk of four is lost, and the two holders are out of reach for the first 3 s of the new fork.
func TestSecondRestartForgetsALostDisk(t *testing.T) {
	t.Parallel()
	for _, again := range []bool{false, true} {
		t.Run(map[bool]string{false: "control", true: "restarts again"}[again], func(t *testing.T) {
			shape := func(p *plan) { p.spares, p.lateSpares, p.paymentGap, p.snapshotEvery = 4, 4, 24*time.Hour, 1024 }
			once(t, 0, shape, func(w *world) {
				w.wallets.stopped = true
				w.commitBlocks(3)
				release := w.holdProofs()
				w.commitBlocks(1)
				old, joiners := w.nodes[:4], w.nodes[4:]
				holders, amnesiac, behind := old[:2], old[2], old[3]
				rejoin := w.cut([]*node{behind}, false, true)
				spend := func(to int) *payment {
					return w.signPayment(1, chain.Payment{To: w.wallets.keys[to].Public(), Amount: 300, Expires: w.now.Add(longLife).Seconds()})
				}
				paid, respend := spend(2), spend(3)
				status := func() chain.Receipt { r, _ := holders[0].process.history.Receipt(paid.id); return r }
				holders[0].process.submit(paid)
				w.within(commitLimit, "the payment commits", func() bool { return status().Status == chain.StatusCommitted })

				amnesiac.replaceDisks(disk.NewMemory(), nil)
				heal := w.cut(holders, false, true)
				rejoin()
				each(joiners, func(n *node) { w.register(n.key, 5*usualStake) })
				for _, n := range append([]*node{amnesiac}, old...) {
					w.register(n.key, 0)
				}
				w.awaitReset()
				release()
				w.after(3*time.Second, heal)
				whole := false
				w.drop(func(from, _ *node, m *wire.Message) bool {
					whole = whole || (from == amnesiac && m.Report != nil && !m.Report.Partial && !slices.ContainsFunc(m.Report.Orphans,
						func(c chain.Certificate) bool { return c.Header.Height >= w.model.forks[0].head.Height }))
					return false
				})
				each(joiners, (*node).start)
				amnesiac.start()
				if w.runFor(300 * time.Millisecond); again {
					amnesiac.kill()
					amnesiac.start()
				}
				for range 30 {
					w.runFor(100 * time.Millisecond)
					each(joiners, func(n *node) { n.process.submit(respend) })
				}
				w.runFor(20 * time.Second)
				if whole {
					t.Error("the node that lost its data sent a report that lacks the block it signed, and is not marked partial")
				}
				if after := status(); !after.Status.Paid() {
					t.Errorf("a committed payment is now %s (%s), with %d carry timeouts", after.Status, after.Reason, w.counts["receipts revoked: the carry timed out"])
				}
			})
		})
	}
}
