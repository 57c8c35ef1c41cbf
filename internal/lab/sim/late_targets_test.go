package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// hideARival holds the carry open, and then certifies a batch that it serves, and a higher one that it never made.
// Just before, it uses up the late targets of so many validators, who therefore never wait for the higher one.
func (o *oldSet) hideARival(usedUp int) {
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
		case slices.Contains(honest[:usedUp], to):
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
	t.Parallel()
	for name, attack := range map[string]func(*oldSet, int){"a hidden rival": (*oldSet).hideARival, "a full list": (*oldSet).crowdOut} {
		for _, misled := range []int{0, 2} {
			t.Run(fmt.Sprint(name, " at ", misled), func(t *testing.T) {
				shape := func(p *plan) { noWallets(p); p.spares, p.extraWallets, p.rich, p.snapshotEvery = 4, 1, true, 1024 }
				once(t, 0, shape, func(w *world) { w.sufferOldSet(t, func(o *oldSet) { attack(o, misled) }, false) })
			})
		}
	}
}
