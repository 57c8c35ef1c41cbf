package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/peer/pack"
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

// holdPrecommits keeps a height from committing.
func (w *world) holdPrecommits(height chain.Height) (release func()) {
	isHeld := func(at chain.Position) bool { return at.Height == height && at.Step == chain.Precommit }
	return w.drop(func(_, _ *node, m *wire.Message) bool {
		return slices.ContainsFunc(m.Votes, func(v chain.Vote) bool { return isHeld(v.Position) }) ||
			(m.Collection != nil && slices.ContainsFunc(m.Collection.Sheets, func(s wire.Sheet) bool { return isHeld(s.Position) }))
	})
}

func TestPaymentsThatComeAfterAnEarlyCutMissOnlyThatBlock(t *testing.T) {
	t.Parallel()
	play(t, 3, withDeputies, func(w *world) {
		d := w.beginDay(nil)
		height := w.model.head().Height + 4
		release := w.holdPrecommits(height - 1)
		for cut := chain.Height(0); cut < height; {
			_, cut = w.awaitCutAhead()
		}
		began := w.now
		w.runFor(2 * time.Second)
		w.expect(w.model.head().Height < height-1, "the parent was not held up")
		release()
		w.commitThrough(height-1, commitLimit)
		waited := w.now.Sub(began)
		w.commitThrough(height+1, 600*time.Millisecond)
		d.crowd.offer(0, 2*time.Second)
		late := d.crowd.wait(0.9, began, began.Add(200*time.Millisecond)) - waited
		w.expect(late <= 600*time.Millisecond, "payments waited for %s after the parent", late)
		d.crowd.stopped = true
	})
}

// Registrations rest for some blocks after each move of the cursor. One that has long been read must enter the first block after that.
func TestAnEarlyCutLeavesOutNoRegistrationThatVotersInsistOn(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { withDeputies(p); p.epoch = 10 * time.Minute }, func(w *world) {
		d := w.beginDay(nil)
		w.expect(w.nudgeStake(), "the anchor refused a registration")
		w.within(commitLimit, "the cursor moves", func() bool { return w.model.head().Cursor == 1 })
		moved := w.model.head().Height
		w.expect(w.nudgeStake(), "the anchor refused a registration")
		for _, held := range []chain.Height{moved + 2, moved + 4} {
			release := w.holdPrecommits(held)
			w.commitThrough(held-1, commitLimit)
			w.runFor(6 * time.Second)
			release()
		}
		const rest = 16
		w.drop(func(from, _ *node, m *wire.Message) bool {
			w.expect(m.Proposal == nil || m.Proposal.Header.Height != moved+rest || m.Proposal.Header.Cursor == 2, "%s sent a block that voters must refuse", from)
			return false
		})
		w.commitThrough(moved+rest-1, commitLimit)
		w.expect(w.model.head().Cursor == 1, "the cursor has not rested")
		w.commitThrough(moved+rest, time.Second)
		d.crowd.stopped = true
	})
}

// plantParts has whoever was drawn for the next height send a part as soon as the present one has a batch, if it has ceded that turn.
func (w *world) plantParts(step func(parent chain.BatchRef) pack.Step, reaches func(to, deputy *node) bool) (planted *[]chain.Height) {
	planted = new([]chain.Height)
	w.drop(func(from, _ *node, m *wire.Message) bool {
		h := &from.process.replica.Height
		prop, next := h.ProposalAt(0), h.Number+1
		drawn, deputy := w.nodeOf(h.RotaAt(next).Proposer(0)), w.nodeOf(h.ProposerAt(next, 0))
		if prop == nil || drawn == deputy || slices.Contains(*planted, next) {
			return false
		}
		*planted = append(*planted, next)
		part := forger{w.adversary, drawn.process}.part(wire.Part{Height: next}, new(step(prop.Signed.Header.Tip)).Encode())
		w.after(w.dice.span(0, 100*time.Millisecond), func() {
			for _, to := range w.nodes {
				if to != drawn && reaches(to, deputy) {
					w.transmit(drawn.process, to, part)
				}
			}
		})
		return false
	})
	return planted
}

func TestPartsForACededTurnCostNoMoreThanAHostileTurn(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	for audience, reaches := range map[string]func(to, deputy *node) bool{
		"all":        func(_, _ *node) bool { return true },
		"the deputy": func(to, deputy *node) bool { return to == deputy },
		"the voters": func(to, deputy *node) bool { return to != deputy },
	} {
		for kind, last := range map[string]bool{"a first part": false, "a last part": true} {
			t.Run(kind+" to "+audience, func(t *testing.T) {
				t.Parallel()
				play(t, 2, withDeputies, func(w *world) {
					d := w.beginDay(nil)
					planted := w.plantParts(func(parent chain.BatchRef) pack.Step {
						return pack.Step{Parent: parent, Time: w.now, Last: last, Proposes: last}
					}, reaches)
					for len(*planted) < 10 {
						began := w.now
						w.commitBlocks(1)
						took, height := w.now.Sub(began), w.model.head().Height
						w.expect(took <= time.Second || (slices.Contains(*planted, height) && took <= 2500*time.Millisecond), "height %d took %s", height, took)
					}
					d.crowd.stopped = true
				})
			})
		}
	}
}

// The part is planted in the name of a proposer that then stalls, so no signed proposal follows.
func TestAPartThatPromisesNoBlockGetsNoVote(t *testing.T) {
	t.Parallel()
	play(t, 2, withDeputies, func(w *world) {
		d := w.beginDay(nil)
		w.commitBlocks(1)
		height, parent := w.model.head().Height+1, w.model.head().Tip
		proposer := w.nodeOf(w.nodes[0].process.replica.Height.ProposerAt(height+1, 0))
		release := w.drop(func(_, _ *node, m *wire.Message) bool {
			if m.Proposal != nil && m.Proposal.Header.Height == height {
				parent = m.Proposal.Header.Tip
			}
			return (m.Part != nil && m.Part.Height == height+1 && m.Part.Round == 0 && m.Part.Shards.Count > 1) ||
				(m.Proposal != nil && m.Proposal.Header.Height == height+1 && m.Proposal.Round == 0)
		})
		w.commitThrough(height, commitLimit)
		part := forger{w.adversary, proposer.process}.part(wire.Part{Height: height + 1}, (&pack.Step{Parent: parent, Time: w.now, Last: true}).Encode())
		each(w.nodes, func(to *node) { w.transmit(proposer.process, to, part) })
		rounds := d.failedRounds()
		w.commitThrough(height+2, commitLimit)
		w.expect(d.failedRounds() > rounds, "the round has not failed")
		release()
		d.crowd.stopped = true
	})
}

func TestBatchesAreCutAheadFromTheSecondAfterARest(t *testing.T) {
	t.Parallel()
	play(t, 3, withDeputies, func(w *world) {
		w.runFor(5*time.Second + w.dice.span(0, time.Second))
		crowd, idle := w.gatherCrowd(), w.model.head().Height
		crowd.rate = 500
		_, height := w.awaitCutAhead()
		w.expect(height <= idle+3, "the chain rested until height %d, and the first early cut was for %d", idle, height)
		crowd.stopped = true
	})
}
