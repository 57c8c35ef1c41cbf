package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
)

// The large runs of TestUnobtainableRunsHaltTheChain are beyond a proposer's trust, so it names none. These it does name.
// Just under a third of the stake shows each proposer alone a run that it takes on trust, or shows a larger one to the
// fewest that can confirm it. The liar answers no pull. Each run is copies of one good payment, so it is never barred.
func TestRunsThatAreNamedAndWithheldCostNoRound(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name         string
		size, others int
	}{{"on trust", 6000, 0}, {"confirmed", 16_000, 2}} {
		t.Run(c.name, func(t *testing.T) {
			withSeatedLiar(t, 1999, func(w *world, honest []*node, liar *node) {
				pulls := 0
				w.drop(func(from, _ *node, m *wire.Message) bool {
					if from != liar && len(m.Lacks) > 0 {
						pulls++
					}
					return from == liar && len(m.Pulled) > 0
				})
				for nonce := range uint64(6) {
					turn := w.awaitTurn(func(t turn) bool { return t.proposer != liar })
					expectNoSetback, pullsBefore := w.expectNoSetback(), pulls
					good := w.signPayment(payingWallets, chain.Payment{To: w.genesis.FeeAccount, Amount: 1, Nonce: nonce, Expires: w.now.Add(longLife).Seconds()})
					run, _ := liar.process.store.Pack(nil, slices.Repeat([]chain.Payment{good.Payment}, c.size), 0)
					name := pack.Name(run)
					shown := slices.DeleteFunc(slices.Clone(honest), func(n *node) bool { return n == turn.proposer })[:c.others]
					w.runToDue(turn, -480*time.Millisecond)
					w.transmit(liar.process, turn.proposer, &wire.Message{Run: run})
					w.runFor(50 * time.Millisecond)
					each(shown, func(n *node) { w.transmit(liar.process, n, &wire.Message{Run: run}) })
					w.transmit(liar.process, turn.proposer, &wire.Message{Checked: name[:]})
					pay := w.newPaymentFor(1, nonce, longLife)
					honest[0].process.submit(pay)
					w.commitBlocks(1)
					w.expect(w.hasCommitted(good) && pulls > pullsBefore, "the run was not named, or no voter lacked it")
					w.expect(w.hasCommitted(pay), "the batch lacks the honest payment")
					expectNoSetback()
				}
			})
		})
	}
}

// withSeatedLiar plays a chain of four honest validators, large batches and no wallets, once a liar has joined them.
func withSeatedLiar(t *testing.T, stake chain.Stake, play func(w *world, honest []*node, liar *node)) {
	shape := func(p *plan) {
		noWallets(p)
		p.spares, p.maxBatch, p.rich, p.extraWallets, p.snapshotEvery, p.epoch = 1, 1<<19, true, 1, 1024, time.Minute
	}
	once(t, 0, shape, func(w *world) {
		honest, liar := w.nodes[:4], w.nodes[4]
		w.register(liar.key, stake)
		w.within(commitLimit, "the liar is seated", func() bool { return w.model.head().SetCursor == 1 })
		liar.byzantine = true
		play(w, honest, liar)
	})
}
