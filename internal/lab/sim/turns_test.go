package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/spread"
)

// A turn is the height after the head, and who proposes around it.
type turn struct {
	height chain.Height
	due    chain.Time
	// standIn has round 1, and next has round 0 of the next height.
	proposer, standIn, next *node
}

func noWallets(p *plan) { p.paymentGap = 24 * time.Hour }

func anyTurn(turn) bool { return true }

// awaitTurn returns just after a commit, with the turn that follows if it suits.
func (w *world) awaitTurn(suits func(turn) bool) turn {
	for {
		w.commitBlocks(1)
		head, grid := w.model.head(), chain.Time(w.plan.blockInterval.Milliseconds())
		leader := func(ahead chain.Height, round chain.Round) *node {
			return w.byKey[w.rota(head.Fork, head.Height+ahead).Proposer(round)][0]
		}
		t := turn{
			height: head.Height + 1, due: (w.model.batch(head.Tip.ID).header.Time/grid + 1) * grid,
			proposer: leader(1, 0), standIn: leader(1, 1), next: leader(2, 0),
		}
		if t.due.Sub(w.now) > w.plan.blockInterval/2 && suits(t) {
			return t
		}
	}
}

func (w *world) runToDue(t turn, offset time.Duration) { w.runFor(t.due.Add(offset).Sub(w.now)) }

func (w *world) bystander(t turn) *node {
	return w.nodesWhere(func(n *node) bool { return n != t.proposer && n != t.standIn && n != t.next })[0]
}

// loseProposals fails a turn's first rounds, while their proposers go on voting.
func (w *world) loseProposals(t turn, rounds chain.Round) {
	w.untilHealed(w.drop(func(_, _ *node, m *wire.Message) bool {
		return m.Proposal != nil && m.Proposal.Header.Height == t.height && m.Proposal.Round < rounds
	}))
}

// payAt gives a node one sender's first payments.
func (w *world) payAt(n *node, sender, count int) (last *payment) {
	for nonce := range uint64(count) {
		last = w.newPaymentFor(sender, nonce, longLife)
		n.process.submit(last)
	}
	return last
}

// senderOwnedBy returns an extra wallet whose first owner is a node, after some others that are.
func (w *world) senderOwnedBy(n *node, skip int) int {
	for sender := payingWallets; sender < len(w.wallets.keys); sender++ {
		if w.firstOwnerOf(sender) != n.id {
			continue
		}
		if skip == 0 {
			return sender
		}
		skip--
	}
	w.fail("the script", "%s owns too few of the plan's extra wallets", n)
	return 0
}

func (w *world) firstOwnerOf(sender int) chain.Key {
	return spread.OwnersOf(w.members.latest(), w.wallets.keys[sender].Public())[0]
}

func (w *world) expectNextBatchOf(count int) {
	w.commitBlocks(1)
	tip := w.model.batch(w.model.head().Tip.ID).header
	w.expect(int(tip.Count) == count, "batch %d holds %d payments, want %d", tip.Seq, tip.Count, count)
}

func TestAPaymentIsOfferedOnceToEachTurnThatCanStillTakeIt(t *testing.T) {
	t.Parallel()
	play(t, 3, noWallets, func(w *world) {
		turn := w.awaitTurn(func(t turn) bool { return t.next != t.proposer && t.next != t.standIn })
		w.loseProposals(turn, 1)
		sentTo := map[chain.Payment][]*node{}
		defer w.drop(func(_, to *node, m *wire.Message) bool {
			for raw := range slices.Chunk(m.Payments, chain.PaymentSize) {
				pay := chain.DecodePayment(raw)
				sentTo[pay] = append(sentTo[pay], to)
			}
			return false
		})()
		w.runToDue(turn, -100*time.Millisecond)
		early := w.payAt(w.bystander(turn), 1, 1)
		w.runToDue(turn, 50*time.Millisecond)
		late := w.payAt(w.bystander(turn), 2, 1)
		w.runToDue(turn, 900*time.Millisecond)
		for name, pay := range map[string]*payment{"early": early, "late": late} {
			to := sentTo[pay.Payment]
			w.expect(slices.Equal(to, []*node{turn.proposer, turn.next}), "the %s one went to %v, want %s and %s", name, to, turn.proposer, turn.next)
		}
		w.expectNextBatchOf(2) // the stand-in gets both
	})
}

// A proposer drops its offers when it builds, so one sent early for its second turn would miss that too.
func TestProposerWithTwoTurnsInARowGetsWhatItsFirstLeftOut(t *testing.T) {
	t.Parallel()
	play(t, 3, noWallets, func(w *world) {
		turn := w.awaitTurn(func(t turn) bool { return t.next == t.proposer })
		w.payAt(w.bystander(turn), 1, w.plan.maxBatch)
		w.runToDue(turn, -50*time.Millisecond)
		resume := pause(turn.proposer)
		w.runToDue(turn, 50*time.Millisecond)
		w.payAt(w.bystander(turn), 2, 1)
		w.payAt(turn.standIn, 3, 1)
		w.runToDue(turn, 300*time.Millisecond)
		resume()
		w.expectNextBatchOf(w.plan.maxBatch)
		w.expectNextBatchOf(2)
	})
}

func (w *world) signPart(streamer *node, height chain.Height, index int, step []byte, count int) (*wire.Part, []shard.Shard) {
	layout, shards := shard.Split(step, count)
	part := &wire.Part{Streamer: streamer.id, Height: height, Index: uint32(index), Shards: layout}
	part.Round = chain.Round(max(0, slices.Index(w.rota(0, height), streamer.id)))
	part.Signature = streamer.key.Sign(part.Claim(w.chainID).Digest)
	return part, shards
}

func TestVotersWaitLongerOnlyWhileTheProposersPartsKeepComing(t *testing.T) {
	t.Parallel()
	const ms, partGap = time.Millisecond, 300 * time.Millisecond
	// A voter's timeout runs from an interval after its last commit, a little after the due time.
	const leeway = 300 * ms
	for name, c := range map[string]struct {
		parts     int
		byStandIn bool
		ahead     chain.Height
		wait      time.Duration
	}{
		"no parts":                {wait: 1000 * ms},
		"silent after one part":   {parts: 1, wait: partGap + 1000*ms},
		"parts without end":       {parts: 12, wait: 1600 * ms},
		"another node's parts":    {parts: 12, byStandIn: true, wait: 1000 * ms},
		"parts for a later block": {parts: 12, ahead: 1, wait: 1000 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 2, noWallets, func(w *world) {
				turn := w.awaitTurn(anyTurn)
				w.loseProposals(turn, 1)
				streamer := turn.proposer
				if c.byStandIn {
					streamer = turn.standIn
				}
				for i := range time.Duration(c.parts) {
					part, shards := w.signPart(streamer, turn.height+c.ahead, int(i), (&pack.Step{Parent: w.model.head().Tip}).Encode(), 1)
					w.at(turn.due.Add((i+1)*partGap), func() { streamer.process.Broadcast(&wire.Message{Part: part, Shard: &shards[0]}) })
				}
				voter, isNil := w.bystander(turn), func(v chain.Vote) bool { return v.Height == turn.height && v.Value.IsZero() }
				w.awaitSent(func(from, _ *node, m *wire.Message) bool { return from == voter && slices.ContainsFunc(m.Votes, isNil) })
				waited := w.now.Sub(turn.due)
				w.expect(waited >= c.wait && waited < c.wait+leeway, "the voter gave up after %s, want %s", waited, c.wait)
			})
		})
	}
}

func TestEachRoundThatFailsWithItsProposerPresentHalvesOneBatch(t *testing.T) {
	t.Parallel()
	const maxBatch = 64
	shape := func(p *plan) { p.validators, p.maxBatch, p.paymentGap, p.rich = 7, maxBatch, 24*time.Hour, true }
	for failed, want := range map[chain.Round]int{1: maxBatch / 2, 2: maxBatch / 4, 5: maxBatch / 16} {
		play(t, 1, shape, func(w *world) {
			turn := w.awaitTurn(anyTurn)
			w.loseProposals(turn, failed)
			w.payAt(w.bystander(turn), 1, 3*maxBatch)
			w.within(time.Minute, "the last round begins", func() bool { return w.nodes[0].process.replica.Status().Round == failed })
			w.expectNextBatchOf(want)
			w.expectNextBatchOf(maxBatch)
		})
	}
}

func TestRoundOfAnAbsentProposerLeavesTheBatchFull(t *testing.T) {
	t.Parallel()
	play(t, 3, noWallets, func(w *world) {
		turn := w.awaitTurn(anyTurn)
		turn.proposer.kill()
		w.payAt(w.bystander(turn), 1, 2*w.plan.maxBatch)
		w.expectNextBatchOf(w.plan.maxBatch)
	})
}

func TestStandInThatAlsoHasTheNextTurnGetsAgainWhatItDropped(t *testing.T) {
	t.Parallel()
	play(t, 3, noWallets, func(w *world) {
		turn := w.awaitTurn(func(t turn) bool { return t.next == t.standIn })
		w.loseProposals(turn, 1)
		w.runToDue(turn, 50*time.Millisecond)
		w.payAt(w.bystander(turn), 1, 2*w.plan.maxBatch)
		w.expectNextBatchOf(w.plan.maxBatch / 2)
		w.expectNextBatchOf(w.plan.maxBatch)
	})
}
