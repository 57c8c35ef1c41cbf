package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// No validator is faulty. A client posts other payments to each node, all behind gaps, and they go to their owners. It then
// posts them all to every node after each block. No fee is paid. In the control each node gets only its first ones again.
func TestCopiesPostedToTheirOwnersCannotCloseEveryDoor(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const sendersEach, chainLength, wallets, gap = 40, 500, 200, 100 * time.Millisecond
	for name, toAll := range map[string]bool{"control": false, "attack": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape := func(p *plan) {
				noWallets(p)
				p.maxBatch, p.rich, p.bulky, p.extraWallets = 2000, true, true, p.validators*sendersEach+wallets
				p.snapshotEvery, p.epoch = 1024, time.Minute
			}
			once(t, 0, shape, func(w *world) {
				w.commitBlocks(2)
				var junk []*payment
				for i, n := range w.nodes {
					for nonce := range uint64(chainLength) {
						for sender := range sendersEach {
							pay := w.signPayment(payingWallets+i*sendersEach+sender, chain.Payment{
								To: w.genesis.FeeAccount, Amount: 1, Nonce: 1 + nonce, Expires: w.now.Add(longLife).Seconds(),
							})
							n.process.post(pay)
							junk, pay.holder = append(junk, pay), nil
						}
					}
				}
				w.runFor(3 * time.Second)
				refused, tip := 0, chain.BatchRef{}
				for wallet := range wallets {
					if head := w.model.head().Tip; head != tip {
						tip = head
						w.runFor(gap) // so that every node has the block
						for i, n := range w.nodes {
							for at, pay := range junk {
								if toAll || at/(sendersEach*chainLength) == i {
									n.process.post(pay)
									pay.holder = nil // a node may keep these for as long as it likes
								}
							}
						}
					}
					if !w.nodes[wallet%len(w.nodes)].process.post(w.smallPayment(payingWallets+len(w.nodes)*sendersEach+wallet, 0)) {
						refused++
					}
					w.runFor(gap)
				}
				w.expect(refused == 0, "%d of %d wallets were refused their next payment", refused, wallets)
			})
		})
	}
}
