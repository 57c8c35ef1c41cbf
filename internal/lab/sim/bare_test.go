package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

func TestANodeWithNoOpeningBalancesJoinsAYoungChain(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string]func(*plan){
		"a first validator": func(*plan) {},
		"a follower":        func(p *plan) { p.spares = 1 },
		"an idle chain":     func(p *plan) { p.paymentGap = 24 * time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 2, func(p *plan) {
				p.spares, p.lateSpares, p.bareLast, p.snapshotEvery = 0, 0, 1, 1024
				shape(p)
			}, func(w *world) {
				bare := w.nodes[len(w.nodes)-1]
				w.within(30*time.Second, "it answers", func() bool { return bare.running() && bare.process.answers() })
				w.expect(len(bare.process.store.Snapshots()) > 0, "it fetched no snapshot")
				w.commitBlocks(3)
				w.awaitLevel(bare, 5*time.Second)
			})
		})
	}
}

func TestAColdThirdNeedsNoOpeningBalances(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) {
		slowToReplay(p)
		p.bareLast, p.snapshotEvery = p.spares, 1024
	}, func(w *world) {
		c := w.coldThirdAfter(10, usualStake)
		each(c.joiners, (*node).start)
		c.awaitFreshBatch(coldThirdWait)
		each(c.joiners, func(n *node) { w.awaitLevel(n, 15*time.Second) })
		w.expectNoneRevoked()
	})
}

func TestTheEscrowOpensWhileAValidatorHasNoLedger(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) {
		p.anchors, p.validators, p.spares, p.lateSpares, p.bareLast, p.snapshotEvery = 1, 4, 0, 0, 1, 1024
	}, func(w *world) {
		bare := w.nodes[len(w.nodes)-1]
		heal := w.drop(func(_, to *node, m *wire.Message) bool { return to == bare && m.Piece != nil })
		w.demandWholeGroup()
		w.switchEscrowOn(1 << 40)
		w.runFor(10 * time.Second)
		w.expect(bare.process.store.Bare() && bare.process.replica.Anchor().Rules().Escrow, "it had a ledger before it read of the escrow")
		heal()
		w.awaitLevel(bare, 30*time.Second)
	})
}
