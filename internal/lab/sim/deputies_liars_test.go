package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/cede"
)

// claimToBeQuickest has a node always offer to serve, and never cede.
func (n *node) claimToBeQuickest() { n.believeTrips(0, 0) }

// seemSlowest is the opposite, and so the most that liars could gain by disturbing a node's timing.
func (n *node) seemSlowest() { n.believeTrips(time.Second, 1) }

func (n *node) believeTrips(own time.Duration, othersMillis uint64) {
	h := &n.process.replica.Height
	*h.Ceding = *cede.New(cede.Config{
		Clock: h.Clock, QuorumTrip: func() (time.Duration, bool) { return own, true }, Takes: func(chain.Key) uint64 { return othersMillis },
	})
}

// dawdle holds back all that some nodes send of their first turns as deputies.
func (w *world) dawdle(liars []*node, by func() time.Duration) {
	held, delays := map[*wire.Message]bool{}, map[chain.Height]time.Duration{}
	w.drop(func(from, to *node, m *wire.Message) bool {
		var at chain.Position
		if m.Part != nil {
			at = m.Part.Position()
		} else if m.Proposal != nil {
			at = m.Proposal.Vote().Position
		}
		h := &from.process.replica.Height
		if held[m] || !slices.Contains(liars, from) || at.Round > 0 || at.Height < h.Number || at.Height > h.Number+1 ||
			h.ProposerAt(at.Height, 0) != from.id || h.RotaAt(at.Height).Proposer(0) == from.id {
			return false
		}
		if _, chosen := delays[at.Height]; !chosen {
			delays[at.Height] = by()
		}
		late := new(*m)
		held[late] = true
		w.after(delays[at.Height], func() { w.transmit(from.process, to, late) })
		return true
	})
}

// No honest validator serves here. Deputies may add one lap and two heights to a streak, however long it is.
func TestLiarsThatHaveEveryCededTurnKeepToTheBoundOnHostileTurns(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	const hostileTurn = 2500 * time.Millisecond
	for name, delays := range map[string][]time.Duration{
		"at once":                   {0},
		"just within a lap":         {150 * time.Millisecond},
		"just within a height":      {400 * time.Millisecond},
		"with a stall now and then": {0, 0, 0, 300 * time.Millisecond, 300 * time.Millisecond, 300 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 2, withDeputies, func(w *world) {
				d, liars, turns := w.beginDay(nil), w.nodes[:3], w.watchFirstTurns()
				each(liars, (*node).claimToBeQuickest)
				each(w.nodes[3:], (*node).seemSlowest)
				w.commitBlocks(30)
				w.dawdle(liars, func() time.Duration { return pick(w.dice, delays...) })
				since, drawnSince, ceded := w.now, 0, 0
				var slowest, longest time.Duration
				for range 200 {
					rota, rounds, began := w.rotaAfter(w.model.head()), d.failedRounds(), w.now
					drawn, proposer := turns.next()
					slowest, longest = max(slowest, w.now.Sub(began)), max(longest, w.now.Sub(since))
					w.expect(w.now.Sub(since) <= time.Duration(drawnSince+1)*hostileTurn+2*slowest, "a streak with %d drawn turns has taken %s", drawnSince, w.now.Sub(since))
					if proposer != drawn {
						ceded++
					} else if cede.IsKept(w.model.head().Height) || !w.nodes[3].process.replica.Height.Cedes(w.nodes[3].id) {
						drawnSince++
					}
					if d.failedRounds() > rounds {
						proposer, drawnSince = w.nodeOf(rota[1]), drawnSince+1
					}
					if !slices.Contains(liars, proposer) {
						since, drawnSince, slowest = w.now, 0, 0
					}
				}
				t.Logf("liars had %d of 200 turns as deputies, and the longest streak took %s", ceded, longest)
				w.expect(ceded >= 100 || (ceded >= 30 && slices.Max(delays) > 150*time.Millisecond), "%d turns were ceded", ceded)
				d.crowd.stopped = true
			})
		})
	}
}

// A node without its link to a near liar is further from a quorum, so for that moment it is in the slower half.
func TestLiarsThatFlapTheirLinksLeaveHonestDeputies(t *testing.T) {
	t.Parallel()
	play(t, 1, withDeputies, func(w *world) {
		d, liars, quickest := w.beginDay(nil), w.nodes[:3], w.site(0)[1:]
		each(liars, (*node).claimToBeQuickest)
		w.severed = map[pair]bool{}
		flap := func(n *node) {
			for _, severed := range []bool{true, false} {
				w.severed[pairOf(liars[0], n)] = severed
				w.relink(n)
				w.commitBlocks(2)
			}
		}
		for range 5 {
			each(quickest, flap)
		}
		turns, first := w.watchFirstTurns(), w.model.head().Height+1
		for range 8 {
			each(quickest, flap)
		}
		hostile, all := 0, int(w.model.head().Height-first)+1
		for height := first; height <= w.model.head().Height; height++ {
			if slices.Contains(liars, turns.by[slot{0, height}]) {
				hostile++
			}
		}
		t.Logf("liars with 30%% of the stake had %d of %d first turns", hostile, all)
		w.expect(5*hostile <= 4*all, "liars had %d of %d first turns", hostile, all)
		d.crowd.stopped = true
	})
}
