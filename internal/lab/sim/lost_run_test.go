//go:build faults

package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

// An owner's run holds eight batches, and reaches nobody. It should end after 4 s, and its payments take 4 s more.
func TestItsOwnersTurnsKeepNoLostRunAlive(t *testing.T) {
	t.Parallel()
	const payments, limit = 16, 12 * time.Second
	shape := func(p *plan) {
		noWallets(p)
		p.maxBatch, p.blockInterval, p.extraWallets, p.rich, p.epoch = 2, 500*time.Millisecond, 1, true, time.Minute
	}
	play(t, 40, shape, func(w *world) {
		w.commitBlocks(3)
		owner := w.byKey[w.firstOwnerOf(payingWallets)][0]
		var handed []byte
		for nonce := range uint64(payments) {
			handed = w.signFeePayment(payingWallets, nonce, 1, longLife).Append(handed)
		}
		heal := w.drop(func(_, _ *node, m *wire.Message) bool { return len(m.Run) > 0 })
		owner.process.receive(w.nodes[(owner.index+1)%len(w.nodes)].id, &wire.Message{Handed: handed})
		w.runFor(time.Second)
		heal()
		w.runFor(limit - time.Second)
		paid := w.headAccount(w.wallets.keys[payingWallets].Public()).Nonce
		w.expect(paid == payments, "%d of %d paid in %s", paid, payments, limit)
	})
}
