package sim

import (
	"math"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// No validator is faulty. A client posts many rivals for one nonce to every validator, and pays one fee for them all.
// An origin counts each rival as a payment that a block took from it, so its own window grows with each block, while
// the others give it no room back for rivals. The client then posts once more, with one good payment in a thousand.
// Each validator's own runs are now more than any other node will take or pull, and each names its own when it
// proposes. So every round fails, and runs age only when a batch commits. The client sends nothing more.
//
// In the control the client posts the payments that can commit, and leaves out their rivals.
func TestRivalsFromAClientHaltTheChain(t *testing.T) {
	t.Parallel()
	for _, c := range []rivalry{
		{name: "control", maxBatch: 8192, senders: 1, each: 30_000, blocks: 3},
		{name: "max_batch 8192", maxBatch: 8192, senders: 1, each: 30_000, blocks: 3, rivals: true},
		{name: "default max_batch", maxBatch: 1 << 19, senders: 3, each: 108_000, blocks: 4, rivals: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			if c.maxBatch > 8192 && !slowCases {
				t.Skip("it takes a minute and several gigabytes; pass -tags faults")
			}
			shape := func(p *plan) {
				noWallets(p)
				p.spares, p.maxBatch, p.rich, p.extraWallets = 1, c.maxBatch, true, (p.validators+1)*c.senders
				p.snapshotEvery, p.epoch = 1024, time.Minute
			}
			once(t, 0, shape, func(w *world) { c.play(t, w) })
		})
	}
}

// A rivalry has some senders post so many payments each to every validator, in each of some blocks and then once more.
type rivalry struct {
	name                            string
	maxBatch, senders, each, blocks int
	rivals                          bool
}

func (c rivalry) play(t *testing.T, w *world) {
	const watched = 2 * time.Minute
	validators, follower, reference := w.nodes[:w.plan.validators], w.nodes[w.plan.validators], uint64(math.MaxUint64)
	spend := func(group, sender int, nonce uint64) *payment {
		reference--
		return w.signPayment(payingWallets+group*c.senders+sender, chain.Payment{
			To: chain.Key{1}, Amount: 1, Nonce: nonce, Expires: w.now.Add(longLife).Seconds(), Reference: reference,
		})
	}
	w.commitBlocks(2)
	for nonce := range uint64(c.blocks) {
		var winner *payment
		for sender := range c.senders {
			for i := 0; c.rivals && i < c.each; i++ {
				rival := spend(len(validators), sender, nonce)
				// Each validator gets a slightly different list, so that their runs differ.
				each(validators[:min(i+1, len(validators))], func(n *node) { n.process.submit(rival) })
			}
			winner = spend(len(validators), sender, nonce)
			follower.process.submit(winner)
		}
		w.within(commitLimit, "the nonce is used", func() bool { return w.hasCommitted(winner) })
		w.runFor(50 * time.Millisecond)
	}
	for group, n := range validators {
		for sender := range c.senders {
			for i := range uint64(c.each) {
				if c.rivals || i%1000 == 0 {
					n.process.submit(spend(group, sender, i/1000))
				}
			}
		}
	}
	w.runFor(1500 * time.Millisecond)

	began, from := w.now, w.model.head()
	pay := w.payThrough(follower, 2, 1)
	w.runUntil(watched, func() bool { return w.hasCommitted(pay) })
	took, head := w.now.Sub(began), w.model.head()
	t.Logf("after %s: committed %t, %d more blocks, round %d", took, w.hasCommitted(pay), head.Height-from.Height, w.roundReached(head.Height+1))
	if took > commitLimit {
		t.Errorf("with no faulty validator, a payment waited %s, and the limit is %s", took, commitLimit)
	}
}
