package sim

import (
	"math"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
)

func (w *world) awaitSpan() {
	w.within(time.Minute, "a span begins", func() bool {
		return w.model.head().Height > 2*anchor.DrawSpan && w.model.head().Height%anchor.DrawSpan == 0
	})
}

// moveCursorTwice leaves the span's first turns to a cursor that the head does not show.
func (w *world) moveCursorTwice() {
	for range 2 {
		cursor := w.model.head().Cursor
		w.expect(w.nudgeStake(), "the anchor refused a registration")
		w.within(commitLimit, "the cursor moves", func() bool { return w.model.head().Cursor > cursor })
	}
}

func (w *world) expectAgreedTurnsInThisSpan() {
	left := anchor.DrawSpan - int(w.model.head().Height%anchor.DrawSpan)
	w.expect(left >= 2 && left < anchor.DrawSpan-4, "%d blocks are left in the span", left)
	for range left {
		head := w.model.head()
		w.awaitSent(func(from, _ *node, m *wire.Message) bool {
			proposes := m.Proposal != nil && m.Shard == nil && m.Proposal.Header.Parent == head.Hash()
			w.expect(!proposes || from.id == w.rotaAfter(head).Proposer(m.Proposal.Round), "%s proposes out of turn", from)
			return w.model.head() != head
		})
		w.expect(w.roundReached(head.Height+1) == 0, "height %d lost a round", head.Height+1)
	}
}

// prunesUpTo has the nodes prune within a few blocks, as far as a batch.
func prunesUpTo(batch *uint64) func(*plan) {
	return func(p *plan) {
		*batch = math.MaxUint64 - 1
		p.epoch, p.snapshotEvery, p.mayPrune = 8*time.Second, 2, func() uint64 { return *batch }
	}
}

// The others keep the blocks that moved the cursor, or prune them meanwhile.
func TestANodeThatJumpsIntoASpanAgreesOnItsTurns(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for _, othersKeep := range []bool{true, false} {
		var prunable uint64
		play(t, 8, prunesUpTo(&prunable), func(w *world) {
			late := w.nodes[3]
			late.kill()
			w.awaitSpan()
			if othersKeep {
				prunable = w.model.head().Tip.Seq - 2
			}
			w.moveCursorTwice()
			moved := w.model.head().Height
			w.within(commitLimit, "a snapshot has the moves", func() bool { return statusOf(w.nodes[0]).FinalHeight > moved+1 })
			late.start()
			w.within(commitLimit, "it votes", func() bool { return hasRejoined(late) })
			if w.plan.seed%2 == 1 { // it then has nothing below the snapshot, and no gap to fill
				late.kill()
				late.start()
				w.within(commitLimit, "it votes again", func() bool { return hasRejoined(late) })
			}
			w.commitBlocks(1)
			w.expect(late.process.history.Chain().FirstHeight > moved, "it has the blocks that moved the cursor")
			w.expectAgreedTurnsInThisSpan()
			prunable = math.MaxUint64 - 1
		})
	}
}
