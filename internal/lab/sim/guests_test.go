package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

// asGuest hands a node a message from a key that has no stake.
func asGuest(n *node, guest byte, m *wire.Message) {
	if p := n.process; p != nil {
		p.input(func() {
			if key := (chain.Key{0xee, guest}); m == nil {
				p.replica.PeerUp(key)
			} else {
				p.replica.Receive(key, m)
			}
		})
	}
}

func TestGuestsThatClaimEverythingDoNotSlowASync(t *testing.T) {
	t.Parallel()
	play(t, 5, func(p *plan) { p.snapshotEvery = 1000 }, func(w *world) {
		n := w.nodes[0]
		n.kill()
		w.commitBlocks(20)
		n.start()
		w.runFor(time.Millisecond)
		boast := &wire.Message{Status: &wire.Status{Height: 1 << 60, Held: 1 << 60, Oldest: 1, Valid: 9, Entries: 1 << 60}}
		for guest := range byte(32) {
			asGuest(n, guest, nil)
			for beat := range 20 {
				w.after(time.Duration(beat)*time.Second, func() { asGuest(n, guest, boast) })
			}
		}
		w.awaitLevel(n, 5*time.Second)
	})
}

func TestGuestsWrongBodiesDoNotStopShardedBatches(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.directBytes = 1 }, func(w *world) {
		each(w.nodes, func(n *node) { asGuest(n, 0, nil) })
		spoiled := 0
		w.untilHealed(w.drop(func(_, to *node, m *wire.Message) bool {
			if p := m.Proposal; p != nil && p.Batch != nil && p.Batch.Count > 0 {
				spoiled++
				junk := &wire.Message{Proposal: p, Batch: &chain.Batch{Header: *p.Batch, Body: []byte("x")}}
				for ms := range 40 {
					w.after(time.Duration(ms)*2*time.Millisecond, func() { asGuest(to, 0, junk) })
				}
			}
			return m.Want != nil && m.Want.Kind == wire.WantBatch // so only shards can bring a batch
		}))
		w.commitBlocks(10)
		w.expect(spoiled > 0, "no batch held a payment")
		for _, n := range w.nodes {
			w.expect(n.process.replica.Status().Counters.ExtraRounds == 0, "a round failed")
		}
	})
}

func TestNobodyRelaysAShardThatIsTheWholeBatch(t *testing.T) {
	t.Parallel()
	play(t, 1, func(p *plan) { p.validators = 9 }, func(w *world) {
		w.commitBlocks(2)
		layout, shards := shard.Split(make([]byte, chain.PaymentSize), 1)
		relayed := false
		defer w.drop(func(_, _ *node, m *wire.Message) bool {
			relayed = relayed || (m.Part != nil && m.Part.Shards == layout)
			return false
		})()
		for _, streamer := range w.nodes[:9] {
			part := &wire.Part{Streamer: streamer.id, Height: w.model.head().Height + 2, Shards: layout}
			part.Signature = streamer.key.Sign(part.Claim(w.genesis.ChainID()).Digest)
			each(w.nodes[:9], func(n *node) {
				if n != streamer {
					n.process.receive(streamer.id, &wire.Message{Part: part, Shard: &shards[0], Relay: true})
				}
			})
		}
		w.commitBlocks(1)
		w.expect(!relayed, "a node passed a lone shard on to all")
	})
}
