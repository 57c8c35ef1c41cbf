package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// Many small liars get a lock on an empty batch that some honest voters have never seen, and then all claim to hold it.
// The next round needs those voters, and they need the batch's header. It would fail if they asked one liar after another.
func TestFalseHoldersOfALockedBatchCostNoSecondRound(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	withRunOfSmallLiars(t, 8, 2, func(z *puppets) {
		for range 2 {
			began, height := z.w.now, z.w.model.head().Height+1
			z.hideLockedBatch()
			t.Logf("the turn took %s", z.w.now.Sub(began))
			z.w.expect(z.w.roundReached(height) == 1, "the height took until round %d", z.w.roundReached(height))
		}
	})
}

func TestPaymentsCommitInTimeAfterARunOfHiddenHeaders(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const run = 5
	withRunOfSmallLiars(t, 20, run, func(z *puppets) {
		w, began := z.w, z.w.now
		pay := w.payThrough(w.nodesWhere((*node).honest)[0], 2, 1)
		for range run {
			z.hideLockedBatch()
		}
		z.mute = func() bool { return false }
		w.runUntil(time.Minute, func() bool { return w.hasCommitted(pay) })
		took := w.now.Sub(began)
		t.Logf("the payment took %s", took)
		w.expect(took <= commitLimit+run*hostileTurnLimit, "the payment took %s", took)
	})
}

// withRunOfSmallLiars is withRunOfTurns for many puppets that share just under a third of the stake, and
// overstate the batches that they hold. Each of their turns is followed by an honest one.
func withRunOfSmallLiars(t *testing.T, honest int, run chain.Height, script func(*puppets)) {
	const lastHeight = 300
	liarCount := 2 * honest
	shape := func(p *plan) {
		noWallets(p)
		p.validators, p.maxValidators, p.latency, p.snapshotEvery = honest+liarCount, honest+liarCount, 150*time.Millisecond, 1024
		p.gatherFrom = p.validators // the script needs each honest vote to arrive within the latency
	}
	onceSuited(t, shape, func(w *world) bool {
		liars := w.nodes[honest:]
		each(liars, func(n *node) { w.register(n.key, usualStake*245/1000) })
		for first, next := w.model.head().Height+30, w.model.head().Height+30; next < lastHeight; next++ {
			if rota := w.rota(0, next); !slices.Contains(liars, w.nodeOf(rota[0])) || slices.Contains(liars, w.nodeOf(rota[1])) {
				first = next + 1
			} else if next+1-first == run {
				w.commitBlocks(int(first - 1 - w.model.head().Height))
				z := w.takeOver(liars, func() bool { return true })
				w.drop(func(_, _ *node, m *wire.Message) bool {
					if z.allowed[m] && m.Status != nil {
						m.Status.Held++
					}
					return false
				})
				script(z)
				return true
			}
		}
		return false
	})
}

// hideLockedBatch shows an empty batch to just enough honest voters for a prevote quorum, and the quorum to one of them.
func (z *puppets) hideLockedBatch() {
	w, parent := z.w, z.w.model.head()
	liar, honest := w.nodeOf(w.rota(0, parent.Height+1)[0]), w.nodesWhere((*node).honest)
	w.runFor(400 * time.Millisecond)
	batch := chain.NewBatch(w.chainID, parent.Tip, w.now.Add(8*time.Second), nil, w.model.batch(parent.Tip.ID).header.LedgerRoot)
	w.model.bodies[batch.Header.ID()] = batch
	p := &wire.Proposal{Header: w.anchor.authority.Log().Child(parent, parent.Cursor), Batch: &batch.Header}
	p.Header.Tip = batch.Header.Ref()
	shown, left := honest[:len(honest)/2+1], honest[len(honest)/2+1:]
	each(shown, func(n *node) { z.send(liar, n, &wire.Message{Proposal: z.signed(liar, p), Batch: batch}) })
	malformed := &wire.Proposal{Header: p.Header}
	malformed.Header.Cursor += 1 << 20
	each(left, func(n *node) { z.send(liar, n, &wire.Message{Proposal: z.signed(liar, malformed)}) })
	at := chain.Position{Height: parent.Height + 1, Step: chain.Prevote}
	w.awaitSent(func(from, _ *node, m *wire.Message) bool {
		return from == left[0] && slices.ContainsFunc(m.Votes, func(v chain.Vote) bool { return v.Position == at })
	})
	w.runFor(650 * time.Millisecond)
	z.vote(shown[:1], at, p.Header.Hash())
	w.commitBlocks(1)
	w.expect(w.model.head() == p.Header, "another block committed")
}
