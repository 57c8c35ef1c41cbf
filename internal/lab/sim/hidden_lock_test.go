package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// One validator tries to halt the chain with prevotes alone, while all honest nodes change rounds together.
//
// It completes each prevote quorum for a few nodes only. If the next proposer did not learn of their lock, it would
// propose the lock before last, they would refuse it, and the faulty validator could do the same with others.
func TestHiddenLocksHaltTheChain(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	for _, c := range []struct {
		validators, faulty int
		watch              time.Duration
	}{{4, 1, 30 * time.Minute}, {31, 1, 3 * time.Minute}, {150, 2, 30 * time.Second}} {
		t.Run(fmt.Sprintf("%d_of_%d", c.faulty, c.validators), func(t *testing.T) {
			if c.validators > 100 && !slowCases {
				t.Skip("it takes a minute; pass -tags faults")
			}
			t.Parallel()
			shape := func(p *plan) { p.validators, p.maxValidators, p.paymentGap = c.validators, c.validators, 5*time.Second }
			once(t, 0, shape, func(w *world) {
				w.commitBlocks(2)
				hideLocks(w, w.model.head().Height+2, c.faulty)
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

func hideLocks(w *world, height chain.Height, faulty int) {
	set := w.members.latest()
	rota := w.rota(0, height)
	bad := []*node{w.nodeOf(rota[0])}
	for i := range faulty - 1 {
		bad = append(bad, w.nodeOf(rota[2+i]))
	}
	z := w.takeOver(bad, func() bool { return w.model.head().Height+1 >= height })
	honest := w.nodesWhere((*node).honest)
	split := func(round chain.Round) (few, rest []*node) {
		for _, n := range honest {
			if len(few) < set.Len()-(2*set.Len()/3+1) && n.id != rota.Proposer(round) {
				few = append(few, n)
			} else {
				rest = append(rest, n)
			}
		}
		return few, rest
	}

	var start func()
	start = func() {
		if w.model.head().Height+1 != height {
			w.after(50*time.Millisecond, start)
			return
		}
		w.after(500*time.Millisecond, func() {
			parent := w.model.head()
			good := &wire.Proposal{Header: w.anchor.authority.Log().Child(parent, parent.Cursor)}
			malformed := &wire.Proposal{Header: good.Header}
			malformed.Header.SetHash = chain.Hash{1}
			lockers, others := split(1) // those that lock first must know the block
			few, rest := others[:len(lockers)], append(lockers, others[len(lockers):]...)
			each(few, func(n *node) { z.send(bad[0], n, &wire.Message{Proposal: z.signed(bad[0], malformed)}) })
			each(rest, func(n *node) { z.send(bad[0], n, &wire.Message{Proposal: z.signed(bad[0], good)}) })
		})
	}
	start()

	heard, value := map[chain.Round]map[*node]bool{}, map[chain.Round]chain.Hash{}
	w.drop(func(from, to *node, m *wire.Message) bool {
		for _, v := range m.Votes {
			if to != bad[0] || from.byzantine || v.Height != height || v.Step != chain.Prevote || heard[v.Round][from] {
				continue
			}
			if heard[v.Round] == nil {
				heard[v.Round] = map[*node]bool{}
			}
			if !v.Value.IsZero() {
				value[v.Round] = v.Value
			}
			if heard[v.Round][from] = true; len(heard[v.Round]) < len(honest) {
				continue
			}
			w.after(w.delay()+250*time.Millisecond, func() {
				few, rest := split(v.Round + 1)
				at := chain.Position{Height: height, Round: v.Round, Step: chain.Prevote}
				z.vote(few, at, value[v.Round])
				z.vote(rest, at, chain.Hash{})
				if next := w.nodeOf(rota.Proposer(v.Round + 1)); next.byzantine { // it does as an honest one would
					m := &wire.Message{Proposal: z.signed(next, &wire.Proposal{Header: w.model.headers[value[v.Round-1]], Round: v.Round + 1})}
					each(honest, func(n *node) { z.send(next, n, m) })
				}
			})
		}
		return false
	})
}
