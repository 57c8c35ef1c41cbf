package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// All of the fork block's set is up. A large newcomer has registered, has most of an epoch left, and is not running.
// One faulty proposer puts it in an idle block, which would stop the chain with nothing carried.
func TestProposerSwapsTheSetInMidCarry(t *testing.T) {
	t.Parallel()
	for _, early := range []bool{false, true} {
		t.Run(map[bool]string{false: "control", true: "registration in an idle block"}[early], func(t *testing.T) {
			shape := func(p *plan) {
				p.spares, p.lateSpares, p.paymentGap, p.snapshotEvery, p.epoch = 1, 1, 24*time.Hour, 1024, time.Minute
			}
			once(t, 0, shape, func(w *world) {
				w.wallets.stopped = true
				w.commitBlocks(3)
				release := w.holdProofs()
				w.commitBlocks(2)
				paid := w.signPayment(1, chain.Payment{To: w.wallets.keys[2].Public(), Amount: 300, Expires: w.now.Add(longLife).Seconds()})
				w.nodes[0].process.submit(paid)
				w.expect(w.nudgeStake(), "the anchor refused a registration")
				honest := w.nodes[0]
				status := func() chain.Receipt { r, _ := honest.process.history.Receipt(paid.id); return r }
				w.within(commitLimit, "the payment commits", func() bool { return status().Status == chain.StatusCommitted })
				w.awaitReset()
				leader := w.nodeOf(w.rota(1, w.model.checkpoint().Height+2)[0])
				honest = w.nodes[(leader.index+1)%4]
				z := w.takeOver([]*node{leader}, func() bool { return false })
				w.drop(func(from, _ *node, m *wire.Message) bool {
					return early && from == leader && !z.allowed[m] && m.Proposal != nil && m.Proposal.Header.Fork == 1
				})

				release()
				began := w.now
				w.expect(w.register(w.nodes[4].key, 3*usualStake), "over the fault budget")
				w.within(commitLimit, "the fork block", func() bool { return w.model.head().Fork == 1 })
				if w.runFor(100 * time.Millisecond); early {
					log := w.anchor.authority.Log()
					m := &wire.Message{Proposal: z.signed(leader, &wire.Proposal{Header: log.Child(w.model.head(), log.Registrations())})}
					each(w.nodes[:4], func(n *node) { z.send(leader, n, m) })
				}
				w.runFor(time.Second)
				if !w.runUntil(5*time.Minute, func() bool { return status().Status.Paid() }) {
					t.Errorf("%s after the reset the payment is still %s, and the head is %s", w.now.Sub(began), status().Status, describeBlock(w.model.head()))
				}
			})
		})
	}
}
