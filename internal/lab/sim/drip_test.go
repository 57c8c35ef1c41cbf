package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

// A proposer hands its batch whole to just enough honest nodes to commit it with its own votes. The others
// get one shard every 250 ms, for as long as there are any. They must pull the batch regardless, since the
// faulty stay silent from then on and the next quorum needs them.
func TestDrippedShardsBlockThePull(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	for _, c := range []struct {
		validators, faulty int
		watch              time.Duration
	}{{4, 1, 3 * time.Minute}, {31, 1, 20 * time.Minute}, {150, 1, 125 * time.Second}} {
		t.Run(fmt.Sprintf("%d_of_%d", c.faulty, c.validators), func(t *testing.T) {
			t.Parallel()
			shape := func(p *plan) {
				p.validators, p.maxValidators, p.maxBatch, p.paymentGap, p.snapshotEvery = c.validators, c.validators, 100, time.Second, 1024
			}
			once(t, 0, shape, func(w *world) {
				w.commitBlocks(2)
				set, height := w.members.latest(), w.model.head().Height+2
				z := w.takeOver([]*node{w.nodeOf(w.rota(0, height)[0])}, func() bool { return w.model.head().Height+1 >= height })
				leader := z.nodes[0]
				w.commitBlocks(1)
				w.runFor(500 * time.Millisecond)

				// The starved are the honest nodes that come last in the next height's draw.
				var starved, fed []*node
				for _, key := range slices.Backward(w.byFirstTurn(0, height+1)) {
					if n := w.nodeOf(key); n.byzantine {
					} else if len(starved) < set.Len()-(2*set.Len()/3+1) {
						starved = append(starved, n)
					} else {
						fed = append(fed, n)
					}
				}

				parent := w.model.head()
				p := &wire.Proposal{Header: w.anchor.authority.Log().Child(parent, parent.Cursor)}
				nonce := w.model.batch(parent.Tip.ID).accounts[w.wallets.keys[1].Public()].Nonce
				batch := z.as(leader).freshBatch(p, []chain.Payment{w.newPaymentFor(1, nonce, longLife).Payment})
				w.model.bodies[batch.Header.ID()] = batch
				p.Header.Tip, p.Batch = batch.Header.Ref(), &batch.Header
				var drops, first []*wire.Message
				for i := range 32 { // 32 parts of 256 shards, and each stays one shard short
					layout, shards := shard.Split(slices.Repeat([]byte{byte(i)}, chain.PaymentSize), shard.MaxCount)
					part := &wire.Part{Streamer: leader.id, Height: height, Index: uint32(i), Shards: layout}
					part.Signature = leader.key.Sign(part.Claim(w.chainID).Digest)
					p.Parts, first = append(p.Parts, layout), append(first, &wire.Message{Part: part, Shard: &shards[0]})
					for k := 1; k < layout.Needed()-1; k++ {
						drops = append(drops, &wire.Message{Part: part, Shard: &shards[k]})
					}
				}
				z.signed(leader, p)
				each(fed, func(n *node) { z.send(leader, n, &wire.Message{Proposal: p, Batch: batch}) })
				for _, m := range append(first, &wire.Message{Proposal: p}) {
					each(starved, func(n *node) { z.send(leader, n, m) })
				}
				for i, m := range drops {
					w.after(time.Duration(i)*250*time.Millisecond, func() { each(starved, func(n *node) { z.send(leader, n, m) }) })
				}
				for _, step := range []chain.Step{chain.Prevote, chain.Precommit} {
					z.vote(w.nodesWhere((*node).honest), chain.Position{Height: height, Step: step}, p.Header.Hash())
				}
				w.commitBlocks(1)
				w.expect(w.model.head() == p.Header, "the dripped block did not commit")

				began, last, gap := w.now, w.now, time.Duration(0)
				for w.model.head().Tip == p.Header.Tip && w.now.Sub(began) < c.watch {
					head := w.model.head()
					w.runUntil(began.Add(c.watch).Sub(w.now), func() bool { return w.model.head() != head })
					gap, last = max(gap, w.now.Sub(last)), w.now
				}
				if stall := w.now.Sub(began); stall > commitLimit {
					t.Errorf("no payments for %s (watched %s); longest wait for any block %s", stall, c.watch, gap)
				}
			})
		})
	}
}
