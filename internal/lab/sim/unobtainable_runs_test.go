package sim

import (
	"math"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/wire"
)

// One validator with a stake of 1 in 4,001 sends each honest node 13 runs that no other node gets, and then leaves.
// Each run has one good payment, so every honest proposer names all 13. They take more room than a voter gives to
// what it pulls for one proposer, so no voter ever has them all. A voter that lacks only runs takes the batch to be
// still arriving, and so does not pull it whole. Every round fails, and runs age only when a batch commits.
//
// The liar first has one run of ordinary payments committed, which earns it the room. max_batch is the default.
// In the control it shows one set of those runs to everyone.
func TestUnobtainableRunsHaltTheChain(t *testing.T) {
	const watched = 5 * time.Minute
	for _, c := range []struct {
		name          string
		hidden, reset bool
	}{{"control", false, false}, {"attack", true, false}, {"attack, and then a reset", true, true}} {
		t.Run(c.name, func(t *testing.T) {
			shape := func(p *plan) {
				noWallets(p)
				p.spares, p.maxBatch, p.rich, p.extraWallets, p.snapshotEvery, p.epoch = 1, 1<<19, true, 1, 1024, time.Minute
			}
			once(t, 0, shape, func(w *world) {
				honest, liar := w.nodes[:4], w.nodes[4]
				w.register(liar.key, 1)
				w.within(commitLimit, "the liar is seated", func() bool { return w.model.head().SetCursor == 1 })
				liar.byzantine = true
				const sender = payingWallets
				spend := func(nonce uint64) *payment {
					return w.signPayment(sender, chain.Payment{
						To: w.genesis.FeeAccount, Amount: 1, Nonce: nonce, Expires: w.now.Add(longLife).Seconds(), Reference: math.MaxUint64,
					})
				}
				show := func(to []*node, payments []chain.Payment) {
					run, _ := liar.process.store.Pack(nil, payments, 0)
					each(to, func(n *node) { w.transmit(liar.process, n, &wire.Message{Run: run}) })
				}

				payments, last := make([]chain.Payment, pool.MaxRun), (*payment)(nil)
				for i := range payments {
					last = spend(uint64(i))
					payments[i] = last.Payment
				}
				w.commitBlocks(1)
				show(honest, payments)
				w.within(commitLimit, "the liar's payments commit", func() bool { return w.hasCommitted(last) })
				w.runFor(200 * time.Millisecond)

				// The rest of each run has a used nonce, so nobody checks it.
				for k := range uint64(13) {
					good := spend(pool.MaxRun + k).Payment
					for i, n := range honest {
						for at := range payments {
							payments[at] = chain.Payment{From: last.From, To: last.From, Amount: math.MaxUint64, Reference: math.MaxUint64 - uint64(i)}
						}
						if payments[0] = good; c.hidden {
							show([]*node{n}, payments)
						} else if i == 0 {
							show(honest, payments)
						}
					}
				}
				w.runFor(100 * time.Millisecond)
				liar.kill()

				if c.reset {
					w.resetNow()
				}
				began, from := w.now, w.model.head()
				pay := w.payThrough(honest[0], 2, 1)
				w.runUntil(watched, func() bool { return w.hasCommitted(pay) })
				took, head := w.now.Sub(began), w.model.head()
				t.Logf("after %s: committed %t, %d more blocks, %d more batches, round %d",
					took, w.hasCommitted(pay), head.Height-from.Height, head.Tip.Seq-from.Tip.Seq, w.roundReached(head.Height+1))
				if took > commitLimit {
					t.Errorf("with all the honest stake up and no hostile turn, a payment waited %s, and the limit is %s", took, commitLimit)
				}
			})
		})
	}
}
