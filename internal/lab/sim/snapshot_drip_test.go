package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

// A follower with no stake offers a snapshot to a validator that hears nobody else for five seconds, and then
// sends one piece every 1.8 s. The validator must fetch batches beside it once it hears its peers again.
// 4,000 accounts make as many pieces here as 4 million do live.
func TestDrippedSnapshotStopsCatchingUp(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { p.spares, p.extraWallets, p.snapshotEvery, p.paymentGap = 1, 4000, 1024, 2*time.Second }
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(3)
		victim, guest := w.nodes[0], w.nodes[4]
		w.linkAsGuest(guest, victim)
		z := w.takeOver([]*node{guest}, func() bool { return false })
		next, asked := w.now, map[uint64]bool{}
		w.drop(func(from, to *node, m *wire.Message) bool {
			if from != guest || to != victim || z.allowed[m] {
				return false
			}
			if m.Piece != nil && !asked[m.Piece.Index] {
				asked[m.Piece.Index] = true
				w.at(next, func() { z.send(guest, victim, m) })
				next = max(next, w.now).Add(1800 * time.Millisecond)
			} else if m.Status != nil {
				s := *m.Status
				s.Oldest = 0
				z.send(guest, victim, &wire.Message{Status: &s})
			}
			return true
		})
		heal := w.drop(func(from, to *node, _ *wire.Message) bool {
			return (to == victim && from != guest) || (from == victim && to != guest)
		})
		w.runFor(3500 * time.Millisecond)
		w.must(guest.process.store.Snapshot())
		w.runFor(1500 * time.Millisecond)
		heal()
		healed, at := w.now, victim.process.watch.head.Height
		w.runUntil(10*time.Minute, func() bool { return victim.process.watch.head.Height > at })
		if wait := w.now.Sub(healed); wait > commitLimit {
			t.Errorf("after the heal, the validator took no batch for %s", wait)
		}
	})
}
