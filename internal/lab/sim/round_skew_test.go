package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A few validators try to split the honest ones between rounds, on a network that loses and delays nothing.
//
// Each precommit goes only to whom its sender likes. If those it is shown to left the round without the rest, they
// would time out in the next one and prevote nil. That round would be lost, and the trick could be repeated.
func TestRoundSkewHaltsTheChain(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	run := inParts(t)
	for _, c := range []struct {
		validators, faulty int
		latency, watch     time.Duration
	}{
		{4, 1, 40 * time.Millisecond, 30 * time.Minute},
		{31, 1, 40 * time.Millisecond, 5 * time.Minute},
		{31, 6, 150 * time.Millisecond, 5 * time.Minute},
		{150, 2, 40 * time.Millisecond, 125 * time.Second},
	} {
		run(fmt.Sprintf("%d_of_%d", c.faulty, c.validators), func(t *testing.T) {
			if c.validators > 100 && !slowCases {
				t.Skip("it takes a minute; pass -tags faults")
			}
			t.Parallel()
			shape := func(p *plan) {
				p.validators, p.maxValidators, p.latency, p.paymentGap = c.validators, c.validators, c.latency, 5*time.Second
			}
			once(t, 0, shape, func(w *world) {
				w.commitBlocks(2)
				height := w.model.head().Height + 2
				skewRounds(w, height, c.faulty)
				w.commitBlocks(1)
				gap := longestGap(w, c.watch, w.model.head)
				s := w.nodesWhere((*node).honest)[0].process.replica.Status()
				if gap > commitLimit {
					t.Errorf("no block for %s of the %s watched: height %d is in round %d", gap, c.watch, s.HeadHeight+1, s.Round)
				}
			})
		})
	}
}

// skewRounds corrupts the first proposer of a height, and faulty-1 others.
func skewRounds(w *world, height chain.Height, faulty int) {
	set := w.members.latest()
	rota := w.rota(0, height)
	bad := []*node{w.nodeOf(rota[0])}
	bad = append(bad, w.nodesWhere(func(n *node) bool { return n != bad[0] })[:faulty-1]...)
	z := w.takeOver(bad, func() bool { return w.model.head().Height+1 >= height })
	honest := w.nodesWhere((*node).honest)

	// early(r) are the honest nodes that are let into round r first. The rest, with the puppets, are a quorum.
	size := set.Len() - (2*set.Len()/3 + 1) - (faulty-1)/2
	split := func(round chain.Round) (early, rest []*node) {
		for _, n := range honest {
			if len(early) < size && n.id != rota.Proposer(round) {
				early = append(early, n)
			} else {
				rest = append(rest, n)
			}
		}
		return early, rest
	}
	idle := func(round chain.Round) *wire.Proposal {
		parent := w.model.head()
		return &wire.Proposal{Header: w.anchor.authority.Log().Child(parent, parent.Cursor), Round: round}
	}

	// The start: in its own round 0, a puppet gives the early nodes a malformed proposal.
	var start func()
	start = func() {
		if w.model.head().Height+1 != height {
			w.after(50*time.Millisecond, start)
			return
		}
		w.after(500*time.Millisecond, func() {
			malformed := idle(0)
			malformed.Header.SetHash = chain.Hash{1}
			early, _ := split(0)
			m := &wire.Message{Proposal: z.signed(bad[0], malformed)}
			each(early, func(n *node) { z.send(bad[0], n, m) })
		})
	}
	start()

	// Each round, the puppets act once one of them has heard the early nodes prevote.
	heard := map[chain.Round]map[*node]bool{}
	w.drop(func(from, to *node, m *wire.Message) bool {
		for _, v := range m.Votes {
			if to != bad[0] || v.Height != height || v.Step != chain.Prevote || heard[v.Round][from] {
				continue
			}
			early, rest := split(v.Round)
			if !slices.Contains(early, from) {
				continue
			}
			if heard[v.Round] == nil {
				heard[v.Round] = map[*node]bool{}
			}
			if heard[v.Round][from] = true; len(heard[v.Round]) < len(early) {
				continue
			}
			w.after(w.delay(), func() {
				if proposer := w.nodeOf(rota.Proposer(v.Round)); proposer.byzantine {
					m := &wire.Message{Proposal: z.signed(proposer, idle(v.Round))}
					each(rest, func(n *node) { z.send(proposer, n, m) })
				}
				nextEarly, nextRest := split(v.Round + 1)
				z.vote(nextRest, chain.Position{Height: height, Round: v.Round, Step: chain.Prevote}, chain.Hash{})
				z.vote(nextEarly, chain.Position{Height: height, Round: v.Round, Step: chain.Precommit}, chain.Hash{})
			})
		}
		return false
	})
}
