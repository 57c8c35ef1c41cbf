package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// hideARival holds the carry open, and then certifies a batch that it serves, and a higher one that it never made.
// Just before, it sends so many validators a full list of certificates that lead nowhere.
func (o *oldSet) hideARival(filled int) {
	unmade := func(id byte, seq uint64, heightsOn chain.Height) chain.Certificate {
		return o.certify(chain.BatchRef{ID: chain.Hash{id}, Seq: seq}, heightsOn)
	}
	opening := []chain.Certificate{unmade(1, o.tip.Seq+9, 50)}
	var fillers []chain.Certificate
	for i := range byte(8) {
		fillers = append(fillers, unmade(10+i, 0, 60+chain.Height(i)))
	}
	var rivals []chain.Certificate
	honest := o.w.nodes[4:]
	var began chain.Time
	o.reported = func(to *node) []chain.Certificate {
		if began == 0 {
			began, o.tip = o.w.now, o.w.model.forks[0].head.Tip
			rivals = []chain.Certificate{o.certify(o.extend(1), 100), unmade(2, o.tip.Seq+1, 200)}
		}
		switch {
		case o.w.now.Sub(began) < 7*time.Second:
			return opening
		case slices.Contains(honest[:filled], to):
			return slices.Concat(fillers, rivals)
		}
		return rivals
	}
}

// crowdOut holds the carry open, and then certifies a branch. So many validators get instead a full list of higher certificates that lead nowhere.
func (o *oldSet) crowdOut(crowded int) {
	honest := o.w.nodes[4:]
	opening := []chain.Certificate{o.certify(chain.BatchRef{ID: chain.Hash{99}, Seq: o.tip.Seq + 9}, 40)}
	var branch, fillers []chain.Certificate
	var began chain.Time
	o.reported = func(to *node) []chain.Certificate {
		if branch == nil {
			began, o.tip = o.w.now, o.w.model.forks[0].head.Tip
			branch = []chain.Certificate{o.certify(o.extend(5), 50)}
			for i := range byte(8) {
				fillers = append(fillers, o.certify(chain.BatchRef{ID: chain.Hash{1 + i}}, 60+chain.Height(i)))
			}
		}
		switch {
		case o.w.now.Sub(began) < 2*time.Second:
			return opening
		case slices.Contains(honest[:crowded], to):
			return fillers
		}
		return branch
	}
}

// Half of the new set insists on a batch that the other half has no room or time left for. In the controls none is misled.
func TestVotersThatWaitForNoMoreOrphansTakeAnothersCarry(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, attack := range map[string]func(*oldSet, int){"a hidden rival": (*oldSet).hideARival, "a full list": (*oldSet).crowdOut} {
		for _, misled := range []int{0, 2} {
			t.Run(fmt.Sprint(name, " at ", misled), func(t *testing.T) {
				once(t, 0, newSetOf(4), func(w *world) { w.sufferOldSet(t, func(o *oldSet) { attack(o, misled) }, false) })
			})
		}
	}
}

// A third of the new set is down, so the quorum needs a validator that has under 1% of the turns. In the control it is not misled.
func TestAMisledVoterNeedsNoTurnToLearnOfACarry(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for _, misled := range []int{0, 1} {
		t.Run(fmt.Sprint("misled=", misled), func(t *testing.T) {
			once(t, 0, newSetOf(5), func(w *world) {
				w.sufferOldSet(t, func(o *oldSet) {
					o.needTheSmallest()
					o.crowdOut(misled)
				}, false)
			})
		})
	}
}

func newSetOf(size int) func(*plan) {
	return func(p *plan) { noWallets(p); p.spares, p.extraWallets, p.rich, p.snapshotEvery = size, 1, true, 1024 }
}

// splitRoutes holds the carry open, and then gives two validators a commit of one branch, in a list that is full of higher
// certificates. The other two get what rival makes, which ranks in between.
func (o *oldSet) splitRoutes(fillers byte, rival func() []chain.Certificate) {
	opening := []chain.Certificate{o.certify(chain.BatchRef{ID: chain.Hash{99}, Seq: o.tip.Seq + 9}, 1)}
	var own, full, others []chain.Certificate
	var began chain.Time
	split := false
	// One lost proposal stands in for the timing that the old set would choose.
	o.w.drop(func(_, _ *node, m *wire.Message) bool {
		return !split && own != nil && m.Proposal != nil && m.Proposal.Header.Tip == own[0].Header.Tip
	})
	holds := func(n *node) bool {
		carry := statusOf(n).Carry
		return carry != nil && carry.Held == own[0].Header.Tip.Seq
	}
	o.reported = func(to *node) []chain.Certificate {
		if began == 0 {
			began, o.tip = o.w.now, o.w.model.forks[0].head.Tip
			own = []chain.Certificate{o.certify(o.build(o.tip, o.w.now).Header.Ref(), 50)}
			for i := range fillers {
				full = append(full, o.certifyAs(chain.Prevote, chain.BatchRef{ID: chain.Hash{1 + i}}, 60+chain.Height(i)))
			}
			others = rival()
		}
		first := slices.Contains(o.w.nodes[4:6], to)
		split = split || (holds(o.w.nodes[4]) && holds(o.w.nodes[5]))
		switch {
		case split && first:
			return full
		case split:
			return others
		case first && o.w.now.Sub(began) > time.Second:
			return own
		}
		return opening
	}
}

// Each half of the new set insists on its own branch, and one has no room for the other's. In the controls it has.
func TestVotersWithRivalRoutesTakeTheHigherOne(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, rival := range map[string]func(*oldSet) []chain.Certificate{
		"a prevote quorum": func(o *oldSet) []chain.Certificate {
			return []chain.Certificate{o.certifyAs(chain.Prevote, o.extend(2), 55)}
		},
		"a lower certificate leads on from it": func(o *oldSet) []chain.Certificate {
			o.tip = o.extend(2)
			return []chain.Certificate{o.certifyAs(chain.Prevote, o.tip, 55), o.certifyAs(chain.Prevote, o.extend(1), 45)}
		},
	} {
		for _, fillers := range []byte{0, 8} {
			t.Run(fmt.Sprint(name, " under ", fillers), func(t *testing.T) {
				once(t, 0, newSetOf(4), func(w *world) {
					w.sufferOldSet(t, func(o *oldSet) { o.splitRoutes(fillers, func() []chain.Certificate { return rival(o) }) }, false)
				})
			})
		}
	}
}
