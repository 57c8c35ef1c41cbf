package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// awaitCutAhead runs until a node has begun to send the batch of the height after its own.
func (w *world) awaitCutAhead() (proposer *node, height chain.Height) {
	w.awaitSent(func(from, _ *node, m *wire.Message) bool {
		if proposer == nil && m.Part != nil && m.Part.Streamer == from.id && m.Part.Height > from.process.replica.Height.Number {
			proposer, height = from, m.Part.Height
		}
		return proposer != nil
	})
	return proposer, height
}

func (w *world) commitThrough(height chain.Height, limit time.Duration) {
	w.within(limit, "the height commits", func() bool { return w.model.head().Height >= height })
}

func TestBatchesCrossWhileTheirParentsArePrecommitted(t *testing.T) {
	t.Parallel()
	play(t, 2, withDeputies, func(w *world) {
		d, spelled := w.beginDay(nil), map[chain.Height]int{}
		d.crowd.offer(500, time.Second)
		noSetback, first := w.expectNoSetback(), w.model.head().Height+3
		w.drop(func(from, _ *node, m *wire.Message) bool {
			if m.Part != nil && m.Part.Streamer == from.id && m.Part.Height > from.process.replica.Height.Number {
				spelled[m.Part.Height] = int(m.Part.Shards.Size)
			}
			return false
		})
		w.commitThrough(first+40, 6*time.Second)
		noSetback()
		ahead, bytes, payments := 0, 0, 0
		for height := first; height < first+40; height++ {
			if tip := w.model.batch(w.model.decided[slot{0, height}].Tip.ID); spelled[height] > 0 {
				ahead, bytes, payments = ahead+1, bytes+spelled[height], payments+int(tip.header.Count)
			}
		}
		t.Log(ahead, bytes/payments)
		w.expect(ahead >= 20, "%d of 40 batches were cut ahead", ahead)
		w.expect(bytes <= payments*chain.PaymentSize, "%d payments took %d bytes, so their parents' were sent again", payments, bytes)
		d.crowd.stopped = true
	})
}

func TestAProposerThatStallsAfterItsPartHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	play(t, 3, withDeputies, func(w *world) {
		d := w.beginDay(nil)
		proposer, height := w.awaitCutAhead()
		w.drop(func(_, _ *node, m *wire.Message) bool {
			w.expect(m.Proposal == nil || m.Proposal.Signature != chain.Signature{}, "a proposal with no signature was sent")
			return false
		})
		w.runFor(5 * time.Millisecond)
		w.untilHealed(freeze([]*node{proposer}))
		w.commitThrough(height, 450*time.Millisecond)
		w.expect(w.model.batch(w.model.head().Tip.ID).header.Count > 0, "the block is empty")
		d.crowd.stopped = true
	})
}

// The far site misses a batch, and the next proposer's prevote is lost. So only that one sees a quorum, and the next round has another batch.
func TestABatchThatIsCutAfterOneThatLosesCostsNoRound(t *testing.T) {
	t.Parallel()
	onceSuited(t, withDeputies, func(w *world) bool {
		d, turns := w.beginDay(nil), w.watchFirstTurns()
		viewer, lost := &w.nodes[0].process.replica.Height, w.model.head().Height+5
		w.within(time.Second, "the turns are in view", func() bool { return viewer.Number == lost-1 })
		first, next := w.nodeOf(viewer.ProposerAt(lost, 0)), w.nodeOf(viewer.ProposerAt(lost+1, 0))
		if slices.Contains([]*node{first, w.nodeOf(w.rota(0, lost)[1])}, next) || siteOf(first.index) == 3 || siteOf(next.index) == 3 {
			return false
		}
		cut, loser := false, chain.BatchRef{}
		w.drop(func(from, to *node, m *wire.Message) bool {
			cut = cut || (m.Part != nil && m.Part.Height == lost+1 && from.process.replica.Height.Number == lost)
			if w.model.head().Height >= lost || to.process.replica.Height.Round() > 1 {
				return false
			}
			isLost := func(at chain.Position) bool { return at.Height == lost && at.Round == 0 }
			hasVote := slices.ContainsFunc(m.Votes, func(v chain.Vote) bool { return isLost(v.Position) }) ||
				(m.Collection != nil && slices.ContainsFunc(m.Collection.Sheets, func(s wire.Sheet) bool { return isLost(s.Position) }))
			if m.Proposal != nil && isLost(m.Proposal.Vote().Position) {
				loser = m.Proposal.Header.Tip
			}
			hasBatch := (m.Part != nil && isLost(m.Part.Position())) || (m.Proposal != nil && isLost(m.Proposal.Vote().Position))
			return (from == next && (hasVote || m.Valid != nil)) || (siteOf(to.index) == 3 && hasBatch)
		})
		w.commitThrough(lost, commitLimit)
		if !cut || w.model.head().Tip == loser || saysSlow(next) {
			return false
		}
		w.commitThrough(lost+1, 500*time.Millisecond)
		block := w.model.head()
		w.expect(turns.by[slot{0, lost + 1}] == next && w.model.batch(block.Tip.ID).header.Count > 0, "%s has not proposed what waited", next)
		d.crowd.offer(0, 2*time.Second)
		w.expect(d.crowd.unpaid == 0, "%d are unpaid", d.crowd.unpaid)
		return true
	})
}
