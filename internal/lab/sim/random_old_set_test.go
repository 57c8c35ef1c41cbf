package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

var oldSetSeeds = flag.Uint64("old-set-seeds", 2, "how many seeds TestARandomOldSet runs")

// improvise mixes the old set's moves by the seed. It makes one at each proposal of the carry, and at random times.
// Each goes to some of the new set: served batches on any branch, hidden ones, dead ends, or a higher certificate for a known tip.
func (o *oldSet) improvise() {
	dice, honest := o.w.dice, o.w.nodesWhere((*node).honest)
	var tips []chain.BatchRef
	var moves []func(chain.Height) []chain.Certificate
	certify := func(tip chain.BatchRef, height chain.Height) []chain.Certificate {
		return []chain.Certificate{o.certifyAs(pick(dice, chain.Prevote, chain.Precommit), tip, height)}
	}
	grow := func(from func() chain.BatchRef) func(chain.Height) []chain.Certificate {
		return func(height chain.Height) []chain.Certificate {
			tip := from()
			for range dice.between(1, 3) {
				tip = o.build(tip, o.w.now).Header.Ref()
			}
			tips = append(tips, tip)
			return certify(tip, height)
		}
	}
	all := []func(chain.Height) []chain.Certificate{
		grow(func() chain.BatchRef { return pick(dice, tips...) }),
		grow(func() chain.BatchRef { return tips[len(tips)-1] }),
		func(height chain.Height) []chain.Certificate { return certify(pick(dice, tips...), height) },
		func(height chain.Height) []chain.Certificate { return []chain.Certificate{o.unmade(height)} },
		func(height chain.Height) []chain.Certificate { return o.deadEnds(8, height) },
	}
	for range 4 {
		moves = append(moves, pick(dice, all...))
	}
	heights := map[*node]chain.Height{}
	for _, n := range honest {
		heights[n] = 100 + pick[chain.Height](dice, 0, 0, 1<<20, 1<<21)
	}
	move := func() {
		if head := o.w.model.head(); len(tips) == 0 || (head.Fork == 1 && !head.Carrying) {
			return
		}
		first := pick(dice, honest...)
		heights[first] += 10
		m := &wire.Message{Report: &wire.Report{Fork: 1, Orphans: pick(dice, moves...)(heights[first] - pick[chain.Height](dice, 0, 0, 55))}}
		share := pick(dice, 0, 0.5, 1)
		each(honest, func(to *node) {
			if to == first || dice.chance(share) {
				o.send(pick(dice, o.nodes...), to, m)
			}
		})
	}
	gap := pick(dice, 200*time.Millisecond, time.Second, 3*time.Second)
	var again func()
	again = func() { move(); o.w.after(dice.span(0, gap), again) }
	var opening []chain.Certificate
	o.script(func() {
		tips, opening = []chain.BatchRef{o.tip}, []chain.Certificate{o.unmade(40)}
		o.w.after(0, again)
	}, func(*node, time.Duration) []chain.Certificate { return opening })
	var answered chain.Position
	o.w.drop(func(from, _ *node, m *wire.Message) bool {
		if p := m.Proposal; p != nil && !from.byzantine && p.Vote().Position != answered {
			answered = p.Vote().Position
			o.w.after(0, move)
		}
		return false
	})
}

// In the odd seeds the quorum needs every validator that is up, and one of those has under 1% of the turns.
func TestARandomOldSet(t *testing.T) {
	t.Parallel()
	for seed := range *oldSetSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			once(t, seed, newSetOf(5), func(w *world) {
				w.sufferOldSet(t, func(o *oldSet) {
					if seed%2 == 1 {
						o.needTheSmallest()
					}
					o.improvise()
				}, false)
			})
		})
	}
}
