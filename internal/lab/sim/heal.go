package sim

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// A demand is the progress that a healed quorum owes.
type demand uint8

const (
	nothing demand = iota
	blocks
	// payments needs a quorum of every set so far, since only they are sure to hold the ledger.
	payments
)

// healQuorum ends every fault, and then takes away as many honest nodes as the
// sets can spare. Byzantine validators carry on. It returns what can now be demanded.
func (w *world) healQuorum() demand {
	w.endFaults()
	up := map[chain.Key]bool{}
	for _, n := range w.nodes {
		up[n.id] = !n.faulty() && !n.retired
	}
	quorumOfAll := func(sets []*chain.Set) bool {
		return !slices.ContainsFunc(sets, func(set *chain.Set) bool {
			return !set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return up[key] }))
		})
	}
	owed, sets := payments, w.members.distinct
	if !quorumOfAll(sets) || w.dice.chance(0.3) {
		owed, sets = blocks, slices.Compact(slices.Clone(w.members.sets[w.model.checkpoint().SetCursor:]))
	}
	oldSetDead := !quorumOfAll(sets)
	if oldSetDead {
		sets = sets[len(sets)-1:]
	}
	if !quorumOfAll(sets) {
		return nothing
	}
	var absent []*node
	spare := pick(w.dice, 0, 0.5, 1, 1)
	for _, n := range shuffled(w.dice, w.nodesWhere((*node).honest)) {
		was := up[n.id]
		if up[n.id] = false; quorumOfAll(sets) && w.dice.chance(spare) {
			absent = append(absent, n)
		} else {
			up[n.id] = was
			n.start()
		}
	}
	w.connect(func(n *node) bool { return up[n.id] })
	w.note("quorum healed", "without", absent)
	for _, n := range absent {
		if w.dice.chance(0.5) {
			w.untilHealed(crash(n))
		} else {
			w.untilHealed(w.cut([]*node{n}, false, true))
		}
	}
	if oldSetDead && !w.awaitResetToLatestSet() {
		return nothing
	}
	if fork := w.model.current(); owed == payments {
		fork.calmFrom = max(fork.reached, fork.base.Height) + 2
	}
	return owed
}

// awaitResetToLatestSet reports false if the old set anchored its own replacement
// before it died. Then no reset comes, and the new set may lack the data to go on.
func (w *world) awaitResetToLatestSet() bool {
	m, posted := w.model, uint64(len(w.model.postedIn))
	w.runUntil(3*w.plan.epoch, func() bool { return m.overdue() == posted })
	if m.current().cutoff == posted && m.checkpoint().Fork < m.fork() {
		w.note("dead old set removed")
		return true
	}
	return false
}
