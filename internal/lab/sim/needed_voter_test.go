package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// seemToVote lets the honest nodes have the liars' statuses, and nothing that would commit a block.
func (w *world) seemToVote(liars []*node) (heal func()) {
	return w.drop(func(from, to *node, m *wire.Message) bool {
		decisive := len(m.Votes) > 0 || len(m.Commits) > 0 || m.Valid != nil || m.Proposal != nil || m.Envelope != nil || m.Survey != nil
		lost := decisive && slices.Contains(liars, from) && !slices.Contains(liars, to)
		if lost && m.Status != nil {
			w.transmit(from.process, to, &wire.Message{Status: m.Status})
		}
		return lost
	})
}

// Two liars of seven keep the fork block's commit to themselves, and anchor it just before a joiner hears of the
// reset. No honest node has a certificate to serve, so the joiner waits out its lag again. The quorum needs its vote.
func TestALateForkBlockDoesNotRestartTheGuardsWait(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.validators, p.spares, p.lateSpares, p.relay = 6, 1, 1, false }, func(w *world) {
		liars, joiner := w.nodes[:2], w.nodes[6]
		w.commitBlocks(2)
		release := w.holdProofs()
		w.expect(w.register(joiner.key, 1000), "the anchor refused a registration")
		w.untilHealed(w.seemToVote(liars))
		w.awaitReset()
		began, forkBlock := w.now, w.model.checkpoint().Height+1
		joiner.lag = 4 * time.Second
		joiner.start()
		w.runFor(joiner.lag - 200*time.Millisecond)
		w.must(w.proveThrough(liars[0], forkBlock))
		release()
		w.within(commitLimit-w.now.Sub(began), "a block follows the fork block", func() bool { return w.model.head().Height > forkBlock })
		t.Logf("after %s", w.now.Sub(began))
	})
}

// One validator alone sees a commit, votes above it, and loses its data folder. Its record
// then bars it from the height that the others are at, and a liar keeps back the vote that they lack.
func TestARecordAheadOfTheChainBringsAFork(t *testing.T) {
	t.Parallel()
	play(t, 3, nil, func(w *world) {
		liar, ahead := w.nodes[0], w.nodes[1]
		w.commitBlocks(2)
		w.runFor(300 * time.Millisecond)
		ahead.takeBackup()
		release, stuck := w.holdProofs(), w.model.head().Height+1
		heal := w.drop(func(_, to *node, m *wire.Message) bool {
			return to != ahead && (carries(m, chain.Precommit) || len(m.Commits) > 0 || m.Envelope != nil)
		})
		w.awaitSent(func(from, _ *node, m *wire.Message) bool {
			return from == ahead && slices.ContainsFunc(m.Votes, func(v chain.Vote) bool { return v.Height > stuck })
		})
		ahead.replaceDisks(ahead.backup.data.Clone(), nil)
		w.untilHealed(w.seemToVote([]*node{liar}))
		w.untilHealed(w.drop(func(_, to *node, m *wire.Message) bool { return to == liar && len(m.Votes) > 0 }))
		ahead.start()
		heal()
		release()
		w.within(time.Minute+3*w.plan.epoch, "a reset", func() bool { return w.model.fork() == 1 })
		w.commitBlocks(4)
	})
}

// One validator of four is down. Another alone sees the fork block's commit, votes above it, and loses
// its newest data before anyone has its precommit. In the control it loses nothing.
func TestARecordAboveTheForkBlockStillSignsIt(t *testing.T) {
	t.Parallel()
	for name, loses := range map[string]bool{"control": false, "old data": true} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, nil, func(w *world) {
				ahead := w.nodes[1]
				w.commitBlocks(2)
				release := w.holdProofs()
				w.expect(w.nudgeStake(), "the anchor refused a registration")
				ahead.takeBackup()
				w.nodes[0].kill()
				heal := w.drop(func(from, _ *node, m *wire.Message) bool {
					saysItHasSaved := m.Status != nil && !m.Status.SavedReset.IsZero() && ahead.signatures.first[1] == 0
					return from == ahead && !saysItHasSaved
				})
				w.awaitReset()
				forkBlock := w.model.checkpoint().Height + 1
				w.within(commitLimit, "a vote above the fork block", func() bool {
					return slices.ContainsFunc(slices.Collect(maps.Keys(ahead.signatures.left)), func(at chain.Position) bool {
						return at.Fork == 1 && at.Height > forkBlock
					})
				})
				ahead.cutPower()
				if loses {
					ahead.replaceDisks(ahead.backup.data.Clone(), nil)
				}
				heal()
				release()
				ahead.start()
				w.within(time.Minute+3*w.plan.epoch, "a block is anchored after the reset", func() bool {
					return w.model.checkpoint().Fork > 0 && !w.model.checkpoint().Carrying
				})
				w.nodes[0].start()
			})
		})
	}
}
