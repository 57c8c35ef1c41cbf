//go:build faults

package sim

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/peer/wire"
)

// cancelLoses has a script deliver a void and two payments: one that closes the gap below it, and the one that it cancels.
func cancelLoses(t *testing.T, script func(w *world, owner *node, others []*node, pay, cancel func(*node))) error {
	shape := func(p *plan) {
		noWallets(p)
		p.maxBatch, p.extraWallets, p.rich, p.epoch, p.alwaysBusy = 2000, 1, true, time.Minute, true
	}
	return firstMiss(t, 20, "", shape, func(w *world) error {
		w.commitBlocks(3)
		owner, payer := w.byKey[w.firstOwnerOf(payingWallets)][0], w.wallets.keys[payingWallets].Public()
		before := w.headAccount(payer).Balance
		script(w, owner, w.nodesWhere(func(n *node) bool { return n != owner }), func(n *node) {
			n.process.post(w.signFeePayment(payingWallets, 0, 0, longLife))
			n.process.post(w.signFeePayment(payingWallets, 1, 1, longLife))
		}, func(n *node) {
			n.process.post(w.signPayment(payingWallets, chain.Payment{To: payer, Nonce: 1, Expires: w.now.Add(longLife).Seconds()}))
			w.runFor(3 * time.Second)
		})
		w.within(time.Minute, "the last nonce", func() bool { return w.headAccount(payer).Nonce == 2 })
		if w.headAccount(payer).Balance < before-2*w.genesis.Fee {
			return errors.New("the cancelled payment paid")
		}
		return nil
	})
}

// Three of four validators restart, and find each other some seconds before the one that holds the void.
func TestOpenARestartedQuorumOutrunsACancel(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, cancelLoses(t, func(w *world, owner *node, others []*node, pay, cancel func(*node)) {
		holder, restarted := others[0], []*node{owner, others[1], others[2]}
		cancel(holder)
		each(restarted, func(n *node) { n.kill(); w.sever(holder, n) })
		each(restarted, (*node).start)
		w.within(commitLimit, "a ready owner", owner.process.answers)
		pay(owner)
		w.runFor(3 * time.Second)
		w.severed = nil
		w.relink(holder)
	}))
}

// The owner's run waits in its stalled links while the others take the void.
func TestOpenARunInAStalledLinkBeatsACancel(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, cancelLoses(t, func(w *world, owner *node, others []*node, pay, cancel func(*node)) {
		var run *wire.Message
		heal := w.drop(func(from, _ *node, m *wire.Message) bool {
			if from == owner && run == nil && len(m.Run) > 0 {
				run = m
			}
			return from == owner
		})
		pay(owner)
		w.within(time.Second, "the run", func() bool { return run != nil })
		cancel(others[0])
		heal()
		each(others, func(n *node) { n.process.receive(owner.id, run) })
	}))
}
