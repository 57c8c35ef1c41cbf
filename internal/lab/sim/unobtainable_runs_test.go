package sim

import (
	"math"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/spread"
)

// One validator sends each honest node 13 runs that no other node gets, and then leaves. Each run has one good payment.
// Were an honest proposer to name them all, no voter would get them in time, and every round would fail.
//
// The liar first has one run of ordinary payments committed, and tells each proposer that it has checked all that it
// showed. Its stake is 1 in 4,001, whose credit allows only small runs, or just under a third. max_batch is the default.
// In the control it shows one set of those runs to everyone.
func TestUnobtainableRunsHaltTheChain(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const watched = 5 * time.Minute
	for _, c := range []struct {
		name          string
		hidden, reset bool
		stake         chain.Stake
		size          uint64
	}{
		{"control", false, false, 1999, spread.MaxRun}, {"attack", true, false, 1999, spread.MaxRun},
		{"attack, and then a reset", true, true, 1999, spread.MaxRun},
		{"attack by a cheap seat", true, false, 1, 100}, {"attack by a cheap seat, and then a reset", true, true, 1, 100},
	} {
		t.Run(c.name, func(t *testing.T) {
			withSeatedLiar(t, c.stake, func(w *world, honest []*node, liar *node) {
				const sender = payingWallets
				spend := func(nonce uint64) *payment {
					return w.signPayment(sender, chain.Payment{
						To: w.genesis.FeeAccount, Amount: 1, Nonce: nonce, Expires: w.now.Add(longLife).Seconds(), Reference: math.MaxUint64,
					})
				}
				show := func(to []*node, payments []chain.Payment) {
					run, _ := liar.process.store.Pack(nil, payments, 0)
					name := pack.Name(run)
					each(to, func(n *node) {
						w.transmit(liar.process, n, &wire.Message{Run: run})
						w.transmit(liar.process, n, &wire.Message{Checked: name[:]})
					})
				}

				payments, last := make([]chain.Payment, c.size), (*payment)(nil)
				for i := range payments {
					last = spend(uint64(i))
					payments[i] = last.Payment
				}
				w.commitBlocks(1)
				show(honest, payments)
				w.within(commitLimit, "the liar's payments commit", func() bool { return w.hasCommitted(last) })
				w.runFor(200 * time.Millisecond)

				// The rest of each run has a used nonce.
				for k := range uint64(13) {
					good := spend(c.size + k).Payment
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
