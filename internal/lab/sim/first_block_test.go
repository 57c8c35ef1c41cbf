package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// resetAStalledChain stops the old fork's proposals until a deadline has passed, and returns the fork block's height.
// All that had committed is anchored by then, so there is nothing to carry.
func (w *world) resetAStalledChain() chain.Height {
	w.commitBlocks(2)
	w.drop(func(_, _ *node, m *wire.Message) bool { return m.Proposal != nil && m.Proposal.Header.Fork == 0 })
	w.runFor(time.Second)
	w.expect(w.nudgeStake(), "the anchor refused a registration")
	w.awaitReset()
	w.expect(w.model.forks[0].head == w.model.checkpoint(), "a block was not anchored")
	return w.model.checkpoint().Height + 1
}

// firstBlockAfterAReset gives the first turns after a fork block to liars, and the other liars the last places in
// the draw. It returns the time from the deadline to the first block after the fork block.
func (w *world) firstBlockAfterAReset(liarCount, firstTurns int, play func(*puppets)) time.Duration {
	forkHeight := w.resetAStalledChain()
	began, order := w.now, w.byFirstTurn(1, forkHeight+1)
	var liars []*node
	for _, key := range slices.Concat(order[:firstTurns], order[len(order)-liarCount+firstTurns:]) {
		liars = append(liars, w.nodeOf(key))
	}
	z := w.takeOver(liars, func() bool { return w.model.head().Fork == 1 })
	// A liar that is the first to commit the fork block would otherwise propose as an honest node does.
	w.drop(func(from, _ *node, m *wire.Message) bool { return from.byzantine && m.Proposal != nil && !z.mute() })
	w.within(commitLimit, "the fork block", func() bool { return w.model.head().Fork == 1 })
	each(liars, func(n *node) { n.cutFromAnchor = true }) // or their nodes would prove what only they have seen commit
	play(z)
	w.runUntil(time.Minute, func() bool { return w.model.head().Height > forkHeight })
	return w.now.Sub(began)
}

// 49 of 150 equal validators lie, and one of them has the first turn after the fork block. No other liar has a turn.
// It gets a lock on a batch of 8,000 payments that 49 honest voters have not seen. Every later round must offer that
// block, and needs all 49. They ask one backer at a time, half of the backers are liars, and each liar costs 1.2 s.
// Round trips take 150 to 300 ms, and all see the deadline at once.
//
// Seeds 0 to 11 gave 6.5 to 10.8 s, so the test also holds the turn to the 3.1 s that docs/promises.md states.
// In the control the liars are silent.
func TestALockedBatchDelaysTheFirstBlockAfterAReset(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	for name, play := range map[string]func(*puppets){"control": func(*puppets) {}, "attack": (*puppets).lockOnAHiddenBatch} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape := func(p *plan) {
				noWallets(p)
				p.validators, p.maxValidators, p.latency, p.snapshotEvery = 150, 150, 150*time.Millisecond, 1024
				p.maxBatch, p.rich, p.extraWallets = 8000, true, 1
			}
			once(t, 11, shape, func(w *world) {
				// A second for the fork block, and one for the honest round.
				const statedTurn, others = 3100 * time.Millisecond, 2 * time.Second
				took := w.firstBlockAfterAReset(49, 1, play)
				if took > statedTurn+others {
					t.Errorf("one hostile turn cost over %s, and the stated most is %s", took-others, statedTurn)
				}
				if t.Logf("the first block took %s", took); took > commitLimit {
					t.Errorf("the first block took %s, and promise 5 says %s", took, commitLimit)
				}
			})
		})
	}
}

// 5 of 16 equal validators lie, and the draw gives them the first turns after the fork block. Each splits the votes.
// Round trips take 150 to 300 ms. No rule with a drawn proposer meets 10 s for every such draw, as journal/halts.md
// argues, so this holds the chain to what docs/promises.md states: 2 s, and 3.1 s for each hostile turn.
func TestHostileTurnsDelayTheFirstBlockAfterAReset(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const statedTurn, others, turnsWithinThePromise = 3100 * time.Millisecond, 2 * time.Second, 3
	for turns := range 6 {
		t.Run(strconv.Itoa(turns), func(t *testing.T) {
			shape := func(p *plan) { noWallets(p); p.validators, p.latency, p.snapshotEvery = 16, 150*time.Millisecond, 1024 }
			onceSuited(t, shape, func(w *world) bool {
				took, limit := w.firstBlockAfterAReset(5, turns, (*puppets).splitTheVotes), others+time.Duration(turns)*statedTurn
				if w.isByzantine(w.rota(1, w.model.current().base.Height+2)[turns]) {
					return false // a liar was drawn twice, so they had more turns than this case is about
				}
				if turns <= turnsWithinThePromise {
					limit = min(limit, commitLimit)
				}
				t.Logf("the first block took %s", took)
				w.expect(took <= limit, "the first block took %s, and the limit is %s", took, limit)
				return true
			})
		})
	}
}

// The chance that docs/promises.md states for such a draw must hold however the liars split their stake.
func TestHostileFirstTurnsAreAsRareAsStated(t *testing.T) {
	t.Parallel()
	const honest, draws, turns = 100, 20_000, 3
	for _, liars := range []int{3, 49, 490} {
		var members []chain.Validator
		for i := range honest + liars {
			v := chain.Validator{Key: chain.Key{0, byte(i), byte(i >> 8)}, Stake: 3 * 490}
			if i >= honest {
				v.Key[0], v.Stake = 1, 49*3*490/chain.Stake(liars)
			}
			members = append(members, v)
		}
		set, d, hostile := chain.NewSet(members, len(members)), newDice(0, 0), 0
		for range draws {
			if !slices.ContainsFunc(set.Draw(d.hash(), 1)[:turns], func(key chain.Key) bool { return key[0] == 0 }) {
				hostile++
			}
		}
		// One in 27 is 741, with a standard deviation of 27.
		if hostile == 0 || hostile > draws/27+3*27 {
			t.Errorf("%d liars with under a third of the stake had the first %d turns in %d of %d draws", liars, turns, hostile, draws)
		}
	}
}

// splitTheVotes plays the liars' turns after the fork block, until an honest one comes. Too few voters prevote
// for the block, and too few against it, so the round runs to its last deadline.
func (z *puppets) splitTheVotes() {
	w := z.w
	parent, honest := w.model.head(), w.nodesWhere((*node).honest)
	for round, key := range w.rota(1, parent.Height+1) {
		liar := w.nodeOf(key)
		if liar.honest() {
			return
		}
		w.within(commitLimit, "the round begins", func() bool { return w.roundReached(parent.Height+1) >= chain.Round(round) })
		w.runFor(300 * time.Millisecond)
		idle := &wire.Proposal{Header: w.anchor.authority.Log().Child(parent, parent.Cursor), Round: chain.Round(round)}
		malformed := &wire.Proposal{Header: idle.Header, Round: idle.Round}
		malformed.Header.Cursor += 1 << 20
		each(honest[1:], func(n *node) { z.send(liar, n, &wire.Message{Proposal: z.signed(liar, idle)}) })
		z.send(liar, honest[0], &wire.Message{Proposal: z.signed(liar, malformed)})
	}
}

// lockOnAHiddenBatch plays the first turn after the fork block, and returns when a block has committed.
func (z *puppets) lockOnAHiddenBatch() {
	w := z.w
	parent := w.model.head()
	liar, honest := w.nodeOf(w.rota(1, parent.Height+1)[0]), w.nodesWhere((*node).honest)
	p := &wire.Proposal{Header: w.anchor.authority.Log().Child(parent, parent.Cursor)}
	var payments []chain.Payment
	for nonce := range uint64(w.plan.maxBatch) {
		payments = append(payments, w.smallPayment(payingWallets, nonce).Payment)
	}
	built := z.as(liar).freshBatch(p, payments)
	batch := &chain.Batch{Header: built.Header, Body: built.Body}
	w.model.bodies[batch.Header.ID()] = batch
	p.Header.Tip, p.Header.Carrying, p.Batch = batch.Header.Ref(), false, &batch.Header
	malformed := &wire.Proposal{Header: p.Header}
	malformed.Header.Cursor += 1 << 20

	// The fewest honest voters that make a quorum with the liars get the batch.
	enough := 2*(len(honest)+len(z.nodes))/3 + 1 - len(z.nodes)
	shown, left := honest[:enough], honest[enough:]
	w.runFor(300 * time.Millisecond)
	each(shown, func(n *node) { z.send(liar, n, &wire.Message{Proposal: z.signed(liar, p), Batch: batch}) })
	each(left, func(n *node) { z.send(liar, n, &wire.Message{Proposal: z.signed(liar, malformed)}) })
	at := chain.Position{Fork: 1, Height: parent.Height + 1, Step: chain.Prevote}
	w.awaitSent(func(from, _ *node, m *wire.Message) bool {
		return from == left[0] && slices.ContainsFunc(m.Votes, func(v chain.Vote) bool { return v.Position == at })
	})
	w.runFor(600 * time.Millisecond)
	z.vote(append(shown[:1:1], left...), at, p.Header.Hash())

	// In each later round the liars prevote for it to those that lack it, and so are asked for it.
	for began := w.now; w.model.head() == parent && w.now.Sub(began) < time.Minute; w.runFor(20 * time.Millisecond) {
		if round := w.roundReached(at.Height); round > at.Round {
			at.Round = round
			z.vote(left, at, p.Header.Hash())
		}
	}
}
