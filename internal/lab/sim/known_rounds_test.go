package sim

import (
	"runtime"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// The known_*_test.go files try what has broken other chains. journal/failures-of-other-chains.md has the table.

func TestVoteSignedBeforeACrashGoesOutAgain(t *testing.T) {
	t.Parallel()
	play(t, 5, nil, func(w *world) {
		w.commitBlocks(2)
		w.nodes[3].kill() // so the quorum needs the vote
		w.runFor(3 * time.Second)
		victim, height := w.nodes[0], w.model.head().Height+2
		var lost *chain.Vote
		heal := w.drop(func(from, _ *node, m *wire.Message) bool {
			if from == victim && len(m.Votes) == 1 && m.Votes[0].Height == height && m.Votes[0].Step == chain.Prevote {
				lost = &m.Votes[0]
			}
			return from == victim && lost != nil
		})
		w.within(commitLimit, "the victim prevotes", func() bool { return lost != nil })
		victim.halt()
		heal()
		victim.start()
		w.awaitSent(func(from, _ *node, m *wire.Message) bool {
			// A turn that is passed over has its nil precommit signed at once, which then stands in for the prevote.
			passedOver := chain.Ballot{Position: chain.Position{Height: height, Round: lost.Round, Step: chain.Precommit}}
			return from == victim && len(m.Votes) > 0 && (m.Votes[0] == *lost || (lost.Value.IsZero() && m.Votes[0].Ballot == passedOver))
		})
		w.commitBlocks(2)
	})
}

func TestOverAThirdRestartsAtEachStep(t *testing.T) {
	t.Parallel()
	play(t, 4, nil, func(w *world) {
		for _, count := range []int{2, 4} {
			for _, step := range []chain.Step{chain.Propose, chain.Prevote, chain.Precommit} {
				w.commitBlocks(1)
				w.awaitSent(func(_, _ *node, m *wire.Message) bool { return carries(m, step) })
				w.runFor(w.dice.span(0, w.plan.latency))
				victims := shuffled(w.dice, w.nodes)[:count]
				each(victims, (*node).cutPower)
				each(victims, (*node).start)
				w.commitBlocks(2)
			}
		}
	})
}

func TestSyncedRestartedAndRolledBackNodesPickTheSameProposer(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.unevenStake, p.validators = true, 7 }, func(w *world) {
		w.commitBlocks(3)
		smallest := w.byKey[w.members.latest().At(6).Key][0]
		smallest.kill()
		w.resetNow()
		w.commitBlocks(5)
		smallest.start()
		crash(w.nodes[(smallest.index+1)%7])()
		w.commitBlocks(5)
		w.drop(func(from, _ *node, m *wire.Message) bool {
			for _, vote := range m.Votes {
				w.expect(vote.Round == 0 && !vote.Value.IsZero(), "%s voted at %s for %s", from, vote.Position, short(vote.Value))
			}
			return false
		})
		w.commitBlocks(20)
	})
}

func TestRoundWhoseVotesWereLostMovesWithNothingNewToSend(t *testing.T) {
	t.Parallel()
	play(t, 3, nil, func(w *world) {
		w.wallets.stopped = true
		for _, step := range []chain.Step{chain.Prevote, chain.Precommit} {
			w.commitBlocks(1)
			w.runFor(200 * time.Millisecond)
			heal := w.drop(func(_, _ *node, m *wire.Message) bool {
				return len(m.Votes) > 0 && m.Votes[len(m.Votes)-1].Step >= step
			})
			w.runFor(2 * time.Second)
			stalled := w.model.head()
			w.runFor(20 * time.Second)
			w.expect(w.model.head() == stalled, "blocks committed without votes")
			heal()
			w.commitBlocks(2)
		}
	})
}

func TestPrevoteQuorumShownToOneNodeRoundAfterRound(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { p.byzantine, p.tricks = 1, []string{"propose a rival block", voteForAll} }
	play(t, 10, shape, func(w *world) {
		w.commitBlocks(1)
		var highest chain.Round
		heal := w.drop(func(_, to *node, m *wire.Message) bool {
			for _, vote := range m.Votes {
				highest = max(highest, vote.Round)
				if vote.Step == chain.Prevote && !vote.Value.IsZero() && int(vote.Round)%4 != to.index {
					return w.dice.chance(0.87) // each pulse repeats it
				}
			}
			return m.Valid != nil || (m.Proposal != nil && m.Proposal.Evidence != nil)
		})
		w.runFor(40 * time.Second)
		w.within(10*time.Minute, "a height gets past round 1", func() bool { return highest >= 2 })
		heal()
		w.demandProgress(payments)
	})
}

// The lock rule alone stands between this adversary and two blocks at one height.
func TestLockHoldsAgainstARivalProposalAfterAHiddenCommit(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.byzantine = 1 }, func(w *world) {
		w.model.outcomesOnly = true
		w.untilHealed(w.holdProofs())
		liar := forger{w.adversary, w.nodesWhere(func(n *node) bool { return n.byzantine })[0].process}
		for w.commitBlocks(1); w.rota(0, w.model.head().Height+1).Proposer(1) != liar.p.id; {
			w.commitBlocks(1)
		}
		w.runFor(200 * time.Millisecond)
		parent, honest := w.model.head(), w.nodesWhere((*node).honest)
		insider, others := honest[0], honest[1:]
		w.untilHealed(pause(liar.p.node))
		tell := func(m *wire.Message) { each(others, func(n *node) { w.transmit(liar.p, n, m) }) }
		vote := func(round chain.Round, step chain.Step, value chain.Hash) chain.Vote {
			return liar.sign(chain.Ballot{Position: chain.Position{Height: parent.Height + 1, Round: round, Step: step}, Value: value})
		}

		// All three precommit, but the insider's precommit is lost, so only it commits.
		w.untilHealed(w.drop(func(from, _ *node, m *wire.Message) bool {
			return from == insider && (carries(m, chain.Precommit) || w.model.head() != parent)
		}))
		w.commitBlocks(1)

		// The liar moves the others to its own round, and backs a rival there.
		rival := &wire.Proposal{Header: w.anchor.authority.Log().Child(parent, 0), Round: 1}
		rival.Signature = liar.sign(rival.Vote().Ballot).Signature
		w.model.sawHeader(rival.Header)
		tell(&wire.Message{Proposal: rival, Votes: []chain.Vote{
			vote(1, chain.Prevote, rival.Header.Hash()), vote(1, chain.Precommit, rival.Header.Hash()),
		}})
		w.runFor(3 * time.Second)
		for _, n := range others {
			_, prevoted := n.signatures.left[vote(1, chain.Prevote, chain.Hash{}).Position]
			w.expect(prevoted, "%s never came to the rival's round", n)
		}
	})
}

func TestLongOutageAndThenDeadProposersInARow(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	outages := map[string]func(*world) func(){
		"partition": func(w *world) func() { return w.cut(w.nodes[:5], false, true) },
		"no proposals": func(w *world) func() {
			return w.drop(func(_, _ *node, m *wire.Message) bool { return m.Proposal != nil })
		},
	}
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			play(t, 1, func(p *plan) { p.validators, p.paymentGap = 10, time.Minute }, func(w *world) {
				w.commitBlocks(2)
				heal := outage(w)
				w.runFor(10 * time.Minute)
				status := w.nodes[0].process.replica.Status()
				rota := w.rota(0, status.HeadHeight+1)
				for i := range chain.Round(3) {
					w.byKey[rota.Proposer(status.Round+1+i)][0].cutPower()
				}
				heal()
				w.commitBlocks(3)
			})
		})
	}
}

// Not parallel, because it measures the heap.
func TestVotesForTheFarFutureKeepMemoryFlat(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	play(t, 1, func(p *plan) { p.byzantine = 1 }, func(w *world) {
		w.commitBlocks(2)
		liar := forger{w.adversary, w.nodesWhere(func(n *node) bool { return n.byzantine })[0].process}
		victim, head := w.nodesWhere((*node).honest)[0].process, w.model.head()
		before := heap()
		for i := range 150_000 {
			at := chain.Position{Height: head.Height + 1, Step: chain.Prevote}
			switch ahead := i/3 + 1; i % 3 {
			case 0:
				at.Round = chain.Round(ahead)
			case 1:
				at.Height += chain.Height(ahead)
			default:
				at.Fork = chain.Fork(ahead)
			}
			proposal := &wire.Proposal{Header: chain.Header{Fork: at.Fork, Height: at.Height, Parent: head.Hash()}, Round: at.Round}
			proposal.Signature = liar.sign(proposal.Vote().Ballot).Signature
			vote := liar.sign(chain.Ballot{Position: at, Value: w.dice.hash()})
			victim.replica.Receive(liar.p.id, &wire.Message{Votes: []chain.Vote{vote}, Proposal: proposal})
		}
		grown := heap() - before
		w.expect(grown < 1<<20, "the heap grew by %d bytes", grown)
		w.commitBlocks(2)
	})
}

func TestProposerWithASlowClockKeepsItsTurn(t *testing.T) {
	t.Parallel()
	play(t, 2, nil, func(w *world) {
		w.nodes[0].kill()
		w.nodes[0].skew = -3 * time.Second
		w.nodes[0].start()
		w.commitBlocks(4)
		before := w.nodes[1].process.replica.Status().Counters.ExtraRounds
		w.commitBlocks(40)
		extra := w.nodes[1].process.replica.Status().Counters.ExtraRounds - before
		w.expect(extra == 0, "%d rounds failed", extra)
	})
}
