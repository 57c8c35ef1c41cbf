//go:build faults

package sim

import (
	"slices"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// undercutInTurn has the old set make each of five voters in turn refuse batches for a rival.
func undercutInTurn(o *oldSet) {
	voters, began := o.w.nodes[4:9], o.w.now
	o.undercutEachProposal(func(n *node) bool { return n == voters[int(o.w.now.Sub(began)/(20*time.Second))%len(voters)] })
}

func ofSeven(p *plan) { p.spares, p.maxBatch = 7, 200 }

// Two of seven are down, so the quorum needs each of the others.
func TestNeededVotersRefusalsDoNotAddUp(t *testing.T) {
	t.Parallel()
	if err := heldTooLong(t, ofSeven, func(o *oldSet) {
		each(o.w.nodes[9:], (*node).kill)
		undercutInTurn(o)
	}, true); err != nil {
		t.Error(err)
	}
}

// A third of the new set lies, from 20 seats, so the quorum needs a tiny validator with orphans of its own. Each seat
// insists on a higher one that can't be carried.
func TestLiarsThatNameOtherOrphansDoNotDelayACarry(t *testing.T) {
	t.Parallel()
	const seats = 20
	play := func(t *testing.T, orphan falseOrphan) error {
		return heldTooLong(t, func(p *plan) { p.spares, p.maxValidators = 4+seats, 8+seats }, func(o *oldSet) {
			stakes := slices.Concat([]chain.Stake{30, 7333, 7333, 7333}, slices.Repeat([]chain.Stake{11_000 / seats}, seats))
			for i, stake := range stakes {
				o.w.expect(o.w.post(o.w.nodes[4+i].key, stake), "the anchor refused a stake")
			}
			full := o.deadEnds(8, 1000)
			o.showABranchToOne(full)
			z := o.w.takeOver(o.w.nodes[8:], func() bool { return false })
			told, named := map[*node]bool{}, sync.OnceValue(func() (tips []chain.BatchRef) {
				for i := range seats {
					tips = append(tips, orphan(o, i))
				}
				return tips
			})
			// They speak once the lists are full, so that no voter takes their orphans for its own target.
			o.w.drop(func(from, to *node, m *wire.Message) bool {
				if m.Report != nil && len(m.Report.Orphans) == len(full) && from == o.nodes[0] && !told[to] {
					told[to] = true
					o.w.after(100*time.Millisecond, func() { o.keepInsisting(z.nodes, named(), to) })
				}
				return false
			})
		}, false)
	}
	for name, orphan := range falseOrphans {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := play(t, orphan); err != nil {
				t.Error(err)
			}
		})
	}
}

// keepInsisting has each liar name an orphan of its own.
func (o *oldSet) keepInsisting(liars []*node, tips []chain.BatchRef, to *node) {
	o.w.after(time.Second, func() { o.keepInsisting(liars, tips, to) })
	for i, liar := range liars {
		cert := o.certifyAs(chain.Prevote, tips[i], 100+chain.Height(i))
		o.send(liar, to, &wire.Message{Report: &wire.Report{Fork: 1, Insists: true, Orphans: []chain.Certificate{cert}}})
	}
}

type falseOrphan func(o *oldSet, seat int) chain.BatchRef

var falseOrphans = map[string]falseOrphan{
	"never made": func(o *oldSet, seat int) chain.BatchRef { return o.unmade(100 + chain.Height(seat)).Header.Tip },
	"a header with no body": func(o *oldSet, seat int) chain.BatchRef {
		return o.serve(&chain.Batch{Header: chain.BatchHeader{Parent: o.tip.ID, Seq: o.tip.Seq + 1, Time: o.w.now, Count: uint32(1 + seat)}}).Header.Ref()
	},
	"a wrong ledger root": func(o *oldSet, seat int) chain.BatchRef {
		return o.serve(chain.NewBatch(o.w.chainID, o.tip, o.w.now, nil, chain.Hash{byte(1 + seat)})).Header.Ref()
	},
}
