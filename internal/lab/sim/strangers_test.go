package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// Only the ledger knows who may sign for an account, and a peer's hand-over passes no door.
func TestAStrangersCancelsFromPeersKeepOutNoTransaction(t *testing.T) {
	t.Parallel()
	play(t, 4, func(p *plan) { noWallets(p); *p = withTransactions(*p) }, func(w *world) {
		w.wallets.stopped = true
		w.commitBlocks(3)
		k, stranger := &treasurers{world: w}, w.newKey()
		var victims []*payment
		var cancels []byte
		for len(victims) < 8 {
			b := k.newBill(grantor)
			b.envelope.ID = w.dice.hash()
			if pay := w.signBill(b, b.envelope, []tx.Step{k.drawStep(1)})[0]; pay.Expiry() == b.envelope.Expiry { // some get a short life
				victims = append(victims, pay)
			}
			e := b.envelope
			e.Payer.Keyholders = tx.OneKey(stranger.Public())
			cancels = new(txtest.Sign(e, []tx.Step{{Cancel: true}}, stranger)[0].Handle()).Append(cancels)
		}
		w.runFor(time.Second) // past the bills' dates
		smuggle := func() {
			for _, n := range w.nodes {
				n.process.receive(w.nodes[(n.index+1)%len(w.nodes)].id, &wire.Message{Handed: cancels, Payments: cancels})
			}
		}
		smuggle()
		w.runFor(50 * time.Millisecond)
		for i, pay := range victims {
			w.expect(w.nodes[i%len(w.nodes)].process.submit(pay), "transaction %d was refused", i)
		}
		w.within(3*time.Second, "the payer's own transactions enter", func() bool { smuggle(); return w.allEntered(victims) })
	})
}
