package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const tinySeats = 24

func withTinySeats(p *plan) { p.spares, p.maxValidators, p.snapshotEvery = tinySeats, 32, 1024 }

// seatTheSpares gives each spare the least stake there is, and returns them once they are in the set.
func (w *world) seatTheSpares() []*node {
	tiny := w.nodes[4:]
	each(tiny, func(n *node) { w.register(n.key, 1) })
	w.within(2*commitLimit, "the seats are taken", func() bool { return w.nodes[0].process.replica.Status().Validators == len(w.nodes) })
	w.commitBlocks(2)
	return tiny
}

// Six seats in seven hold next to no stake. They claim every batch and serve none.
func TestTinySeatsThatServeNothingDoNotSlowASync(t *testing.T) {
	t.Parallel()
	once(t, 0, withTinySeats, func(w *world) {
		w.seatTheSpares()
		n := w.nodes[0]
		n.kill()
		w.commitBlocks(20)
		w.drop(func(from, _ *node, m *wire.Message) bool {
			return from.index >= 4 && m.Proposal == nil && m.Batch != nil
		})
		n.start()
		w.awaitLevel(n, 3*time.Second)
	})
}

// The same seats pass no shard on, and no batch can be pulled.
func TestTinySeatsThatRelayNothingDoNotStopShards(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { withTinySeats(p); noWallets(p); p.directBytes = 1 }, func(w *world) {
		w.seatTheSpares()
		w.drop(func(from, _ *node, m *wire.Message) bool {
			return (from.index >= 4 && m.Shard != nil) || (m.Want != nil && m.Want.Kind == wire.WantBatch)
		})
		paid, first := len(w.committedPayments()), w.model.head().Height+1
		for nonce := range uint64(20) {
			w.expect(w.nodes[0].process.submit(w.smallPayment(1, nonce)), "a payment was refused")
			w.runFor(300 * time.Millisecond)
		}
		w.runFor(4 * time.Second)
		committed := len(w.committedPayments()) - paid
		w.expect(committed >= 20, "only %d payments were committed", committed)
		theirs := uint64(0) // a tiny seat that sends no shard fails its own turn
		for height := first; height <= w.model.head().Height+1; height++ {
			for round := chain.Round(0); w.byKey[w.rota(0, height).Proposer(round)][0].index >= 4; round++ {
				theirs++
			}
		}
		w.expect(w.nodes[0].process.replica.Status().Counters.ExtraRounds <= theirs, "a large seat's round failed")
	})
}

// A guest lists one anchored block as a snapshot, and 1.9 s later another, and sends no piece of either.
// No other status says that it keeps the validator's next batch, so any snapshot looks worth having.
func TestGuestThatAlternatesSnapshotsDoesNotStopCatchingUp(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { p.snapshotEvery = 1024 }, func(w *world) {
		n := w.nodes[0]
		w.commitBlocks(3)
		n.kill()
		w.commitBlocks(100)
		anchored := w.anchor.authority.Log().Anchored()
		passed := map[*wire.Message]bool{}
		w.drop(func(from, to *node, m *wire.Message) bool {
			if to != n || m.Status == nil || passed[m] {
				return false
			}
			changed, status := *m, *m.Status
			status.Oldest, changed.Status, passed[&changed] = 0, &status, true
			w.transmit(from.process, n, &changed)
			return true
		})
		n.start()
		w.runFor(time.Millisecond)
		asGuest(n, 0, nil)
		for i := range 400 {
			listed := []chain.Height{anchored[len(anchored)-1-i/38%2].Height}
			w.after(time.Duration(i)*50*time.Millisecond, func() { asGuest(n, 0, &wire.Message{Status: &wire.Status{Oldest: 1 << 60, Snapshots: listed}}) })
		}
		w.awaitLevel(n, 3*time.Second)
	})
}
