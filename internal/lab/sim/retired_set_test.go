package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// Keys that the checkpoint has long since removed have nothing to lose. They forge an orphan that outranks
// the real ones and respends a committed payment. Every validator of the present set is honest, up and connected.
func TestRetiredKeysForgeAnOrphan(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { p.spares, p.paymentGap, p.snapshotEvery = 4, 24*time.Hour, 1024 }
	once(t, 0, shape, func(w *world) {
		w.wallets.stopped = true
		w.commitBlocks(3)
		founders, present, firstSet := w.nodes[:4], w.nodes[4:], w.members.latest()
		w.replaceSet()
		w.commitBlocks(20)
		w.expect(w.model.fork() == 0 && w.model.checkpoint().SetCursor == 8, "the founders' leaving is not anchored")

		release := w.holdProofs()
		w.commitBlocks(2)
		spend := func(to int) *payment {
			return w.signPayment(1, chain.Payment{To: w.wallets.keys[to].Public(), Amount: 300, Expires: w.now.Add(longLife).Seconds()})
		}
		paid, respend := spend(2), spend(3)
		status := func() chain.Receipt { r, _ := present[0].process.history.Receipt(paid.id); return r }
		present[0].process.submit(paid)
		w.within(commitLimit, "the payment commits", func() bool { return status().Status == chain.StatusCommitted })
		w.expect(w.nudgeStake(), "the anchor refused a registration")

		z, checkpoint := w.takeOver(founders, func() bool { return false }), w.model.checkpoint()
		batch := z.as(founders[0]).freshBatch(&wire.Proposal{Header: chain.Header{Height: checkpoint.Height + 1}}, []chain.Payment{respend.Payment})
		w.model.bodies[batch.Header.ID()] = batch
		forged := chain.Certificate{Step: chain.Precommit, Header: chain.Header{Height: 1 << 40, SetHash: firstSet.Hash(), Tip: batch.Header.Ref()}}
		for i, v := range firstSet.Members() {
			forged.Signers = append(forged.Signers, uint16(i))
			forged.Signatures = append(forged.Signatures, z.as(w.nodeOf(v.Key)).sign(forged.Ballot()).Signature)
		}
		w.drop(func(from, to *node, m *wire.Message) bool {
			if want := m.Want; want != nil && to.byzantine && want.ID == batch.Header.ID() {
				z.send(to, from, &wire.Message{BatchHeaders: []chain.BatchHeader{batch.Header}, Batch: batch})
			}
			return false
		})
		each(present, func(n *node) {
			z.send(founders[0], n, &wire.Message{Report: &wire.Report{Fork: 1, Orphans: []chain.Certificate{forged}}})
		})
		w.drop(func(from, _ *node, m *wire.Message) bool { return from == founders[0] && m.Report != nil })
		w.awaitReset()
		release()
		for range 400 {
			each(present, func(n *node) { z.send(founders[0], n, &wire.Message{BatchHeaders: []chain.BatchHeader{batch.Header}}) })
			w.runFor(100 * time.Millisecond)
		}
		if after := status(); !after.Status.Paid() {
			t.Errorf("a committed payment is now %s (%s), with %d carry timeouts", after.Status, after.Reason, w.counts["receipts revoked: the carry timed out"])
		}
	})
}
