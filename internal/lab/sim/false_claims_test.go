package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// The old validators are out of reach at the moment of the reset, so their certificates must be pulled. A liar
// with almost no stake claims the same ones behind one of its own making, and never sends any.
func TestFalseClaimantDoesNotHideTheOrphans(t *testing.T) {
	t.Parallel()
	invented := chain.Certificate{Header: chain.Header{Height: 1000, Tip: chain.BatchRef{ID: chain.Hash{1}, Seq: 1000}}, Step: chain.Precommit}
	hideOrphans(t, 1, 1, false, []chain.Certificate{invented})
}

// hideOrphans has liars of some stake each add whatever the holders claim to their own claims.
// Several liars face one small holder.
func hideOrphans(t *testing.T, liarCount int, stake chain.Stake, claimBatches bool, claims []chain.Certificate, tricks ...trickOfLiars) {
	shape := func(p *plan) {
		p.spares, p.lateSpares, p.maxValidators, p.paymentGap, p.snapshotEvery = 4+liarCount, 4+liarCount, 64, 24*time.Hour, 1024
	}
	once(t, 0, shape, func(w *world) {
		w.wallets.stopped = true
		old, joiners, liars := w.nodes[:4], w.nodes[4:8], w.nodes[8:]
		holders := old
		if liarCount > 1 {
			holders = old[:1]
			w.expect(w.register(old[0].key, usualStake/100), "the anchor refused a registration")
			w.within(time.Minute, "the holder's stake is small", func() bool { return w.model.checkpoint().SetCursor == 1 })
		}
		release := w.holdProofs()
		// Wallets pick any node, and most are off, so the orphans could otherwise all be empty.
		for nonce := range uint64(4) {
			w.commitBlocks(1)
			old[0].process.submit(w.newPaymentFor(4, nonce, longLife))
		}
		w.commitBlocks(3)
		w.expect(len(w.committedPayments()) >= 4, "the orphans lack their payments")
		z := w.takeOver(liars, func() bool { return false })
		for _, trick := range tricks {
			trick(z)
		}
		each(joiners, func(n *node) { w.register(n.key, 5*usualStake) })
		each(liars, func(n *node) { w.expect(w.register(n.key, stake), "over the fault budget") })
		each(old, func(n *node) { w.register(n.key, 0) })
		each(old, (*node).cutPower)
		each(w.nodes[4:], (*node).start)
		w.awaitReset()
		release()

		inReach, invented := false, len(claims)
		lie := func() {
			m := &wire.Message{Report: &wire.Report{Fork: 1, Orphans: slices.Clone(claims)}}
			each(liars, func(liar *node) { each(joiners, func(n *node) { z.send(liar, n, m) }) })
		}
		w.drop(func(from, to *node, m *wire.Message) bool {
			if z.allowed[m] {
				return false
			}
			if from.byzantine && m.Status != nil && claimBatches {
				changed, status := *m, *m.Status
				changed.Status, changed.Report, changed.BatchHeaders, status.Held = &status, nil, nil, 1<<20
				z.send(from, to, &changed)
				return true
			}
			if m.Report == nil {
				return from.byzantine && m.Batch != nil && m.Proposal == nil && claimBatches
			}
			for _, claim := range m.Report.Orphans {
				if !slices.ContainsFunc(claims, func(c chain.Certificate) bool { return c.Ballot() == claim.Ballot() }) {
					claim.Signers, claim.Signatures = nil, nil
					claims = append(claims, claim)
				}
			}
			return from.byzantine || (slices.Contains(old, from) && !inReach)
		})
		each(liars, func(liar *node) {
			each(joiners, func(n *node) { z.send(liar, n, &wire.Message{Report: &wire.Report{Fork: 1}}) })
		})
		each(holders, (*node).start)
		w.within(2*time.Second, "an old validator reports", func() bool { return len(claims) > invented })
		w.runFor(500 * time.Millisecond)
		lie()
		w.runFor(100 * time.Millisecond)
		inReach = true
		for range 30 {
			lie()
			w.runFor(time.Second)
		}
		w.expect(!w.model.head().Carrying, "the carry has not ended")
		w.expectNoneRevoked()
	})
}

// One small old validator is left to tell of the orphans. Many liars, with nearly a third of the new set, claim
// its certificates and batches too and never send them, so asking one claimant after another would take too long.
func TestManyFalseClaimantsDoNotHideTheOnlyTrueOne(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	t.Run("certificates", func(t *testing.T) { hideOrphans(t, 24, 400, false, nil) })
	t.Run("and batches", func(t *testing.T) { hideOrphans(t, 24, 400, true, nil) })
}

// The only holder of the orphans is heard once the carry has given up, and a respend follows. Many liars
// claim to serve the orphans too, so that one try for each would outlast the hold on other payments.
func TestManyFalseHoldersDoNotLetARespendWin(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	raceARespend(t)
}

func raceARespend(t *testing.T, tricks ...trickOfLiars) {
	shape := func(p *plan) {
		p.spares, p.lateSpares, p.maxValidators, p.paymentGap, p.snapshotEvery = 28, 28, 64, 24*time.Hour, 1024
	}
	for seed := range uint64(2) {
		once(t, seed, shape, func(w *world) {
			w.wallets.stopped = true
			old, joiners, liars := w.nodes[:4], w.nodes[4:8], w.nodes[8:]
			w.register(old[0].key, 10)
			w.within(time.Minute, "the holder's stake is small", func() bool { return w.model.checkpoint().SetCursor == 1 })
			release := w.holdProofs()
			w.commitBlocks(2)
			paid, respend := w.twoSpends()
			old[0].process.submit(paid)
			w.commitBlocks(3)
			z := w.takeOver(liars, func() bool { return false })
			for _, trick := range tricks {
				trick(z)
			}
			each(joiners, func(n *node) { w.register(n.key, 5*usualStake) })
			each(liars, func(n *node) { w.register(n.key, 400) })
			each(old, func(n *node) { w.register(n.key, 0) })
			each(old[1:], (*node).cutPower)
			each(w.nodes[4:], (*node).start)
			hide := w.drop(func(from, to *node, m *wire.Message) bool {
				return from == old[0] && (m.Report != nil || m.Batch != nil && m.Batch.Header.Count > 0)
			})
			w.drop(func(from, to *node, m *wire.Message) bool {
				if !from.byzantine || z.allowed[m] {
					return false
				}
				if m.Status != nil && m.Status.Fork == 1 {
					z.send(from, to, &wire.Message{Report: &wire.Report{Fork: 1, Serves: wire.Span{From: 1, To: 1 << 40}}})
				}
				return m.Report != nil || len(m.BatchHeaders) > 0 || (m.Batch != nil && m.Proposal == nil)
			})
			w.awaitReset()
			release()
			w.within(2*time.Minute, "the carry gives up", func() bool { return !w.model.head().Carrying && w.model.head().Fork == 1 })
			hide()
			w.runFor(2 * time.Second)
			joiners[0].process.submit(respend)
			w.runFor(10 * time.Second)
			w.expect(slices.Contains(w.committedPayments(), paid.Payment), "the respend won")
		})
	}
}
