package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A hostile proposer has some voters lock on a block without payments, as late as it can. The round fails, and the
// honest proposer of the next must offer that block again. So the hostile turn is all that pays for the height.
func TestLocksOnEmptyBlocksKeepToTheTimeForHostileTurns(t *testing.T) {
	t.Parallel()
	for _, idle := range []bool{false, true} {
		for _, lockers := range []int{1, 2} {
			t.Run(fmt.Sprintf("idle %t, %d lock", idle, lockers), func(t *testing.T) {
				const run = 4
				withRunOfTurns(t, run, func(z *puppets) {
					began := z.w.now
					z.lockOnEmptyBlock(idle, lockers)
					first := z.w.now.Sub(began)
					for range run - 1 {
						z.lockOnEmptyBlock(idle, lockers)
					}
					// At this pace, the longest run that luck gives and an honest height after it must keep the promise.
					later := (z.w.now.Sub(began) - first) / (run - 1)
					whole := first + (longestLuck-1)*later + 2*z.w.plan.blockInterval
					t.Logf("the first turn took %s, and later ones %s", first, later)
					z.w.expect(whole <= commitLimit+longestLuck*hostileTurnLimit, "the longest run would take %s", whole)
				})
			})
		}
	}
}

// docs/promises.md gives this limit for the slowest network that it allows.
func TestLocksOnEmptyBlocksKeepToTheStatedTimeAtTheLongestRoundTrips(t *testing.T) {
	t.Parallel()
	const run, hop, statedTurn = 4, 150 * time.Millisecond, 3100 * time.Millisecond
	for _, lockers := range []int{1, 2} {
		withRunOfTurns(t, run, func(z *puppets) {
			z.w.plan.latency, z.w.jitter = 2*hop, -hop // delays run from half the latency to its sum with the jitter
			z.lockOnEmptyBlock(false, lockers)         // this one also waits for its due time
			for range run - 1 {
				began := z.w.now
				z.lockOnEmptyBlock(false, lockers)
				took := z.w.now.Sub(began)
				t.Logf("with %d locked, a turn took %s", lockers, took)
				z.w.expect(took <= statedTurn, "the turn took %s", took)
			}
		})
	}
}

func TestPaymentsCommitInTimeAfterALongRunOfLocksOnEmptyBlocks(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const run = 10
	withRunOfTurns(t, run, func(z *puppets) {
		w, began := z.w, z.w.now
		pay := w.payThrough(w.nodes[1], 2, 1)
		for range run {
			z.lockOnEmptyBlock(false, 1)
		}
		z.mute = func() bool { return false }
		w.runUntil(time.Minute, func() bool { return w.hasCommitted(pay) })
		took := w.now.Sub(began)
		t.Logf("the payment took %s", took)
		w.expect(took <= commitLimit+run*hostileTurnLimit, "the payment took %s", took)
	})
}

// withRunOfTurns finds a chain on which a puppet with just under a third of the stake opens so many heights
// in a row, and plays a script from the commit before them. Round trips take up to 300 ms.
func withRunOfTurns(t *testing.T, run int, script func(*puppets)) {
	const lastHeight = 1500
	shape := func(p *plan) { noWallets(p); p.latency, p.snapshotEvery = 150*time.Millisecond, 1024 }
	onceSuited(t, shape, func(w *world) bool {
		w.commitBlocks(2)
		liar := w.nodes[0]
		w.register(liar.key, usualStake*149/100)
		for first := w.model.head().Height + 30; first < lastHeight; first++ {
			if w.opensAll(liar, first, run) {
				w.commitBlocks(int(first - 1 - w.model.head().Height))
				script(w.takeOver([]*node{liar}, func() bool { return true }))
				return true
			}
		}
		return false
	})
}

func (w *world) opensAll(n *node, first chain.Height, count int) bool {
	for i := range chain.Height(count) {
		if w.rota(0, first+i)[0] != n.id {
			return false
		}
	}
	return true
}

// lockOnEmptyBlock plays the height after the head, whose first turn is the puppet's. An empty batch
// is dated ahead, so that the next is due as late as can be.
func (z *puppets) lockOnEmptyBlock(idle bool, lockers int) {
	w, liar, parent := z.w, z.nodes[0], z.w.model.head()
	w.runFor(400 * time.Millisecond)
	m := &wire.Message{Proposal: &wire.Proposal{Header: w.anchor.authority.Log().Child(parent, parent.Cursor)}}
	if !idle {
		tip := w.model.batch(parent.Tip.ID).header
		m.Batch = chain.NewBatch(w.chainID, parent.Tip, w.now.Add(8*time.Second), nil, tip.LedgerRoot)
		m.Proposal.Header.Tip, m.Proposal.Batch = m.Batch.Header.Ref(), &m.Batch.Header
		w.model.bodies[m.Batch.Header.ID()] = m.Batch
	}
	z.signed(liar, m.Proposal)
	honest := w.nodesWhere((*node).honest)
	// The third gives up on the proposal, which shows when the round began.
	left := honest[2]
	each(honest[:2], func(n *node) { z.send(liar, n, m) })
	malformed := &wire.Proposal{Header: m.Proposal.Header}
	malformed.Header.Cursor += 1 << 20
	z.send(liar, left, &wire.Message{Proposal: z.signed(liar, malformed)})
	at := chain.Position{Height: parent.Height + 1, Step: chain.Prevote}
	w.awaitSent(func(from, _ *node, m *wire.Message) bool {
		return from == left && slices.ContainsFunc(m.Votes, func(v chain.Vote) bool { return v.Position == at })
	})
	w.runFor(650 * time.Millisecond)
	z.vote(honest[:lockers], at, m.Proposal.Header.Hash())
	w.commitBlocks(1)
	w.expect(w.model.head() == m.Proposal.Header, "another block committed")
}
