package sim

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
)

// members follows the registrations, apart from the anchor's own fold, and keeps
// every set within the fault budget.
type members struct {
	stakes []chain.Validator
	nonces map[chain.Key]uint64
	// sets has the set at each cursor. distinct has each run of equal sets once, as they are before suspension.
	sets, distinct []*chain.Set
	// listed are the keys that the next registration leaves suspended.
	listed []chain.Key
	// absentees are keys that register in floods and never run a node.
	absentees []chain.Signer
	// otherSeats are the sizes of set that changes of rules have proposed.
	otherSeats []int
}

func newMembers(g *chain.Genesis) members {
	first := g.Set()
	return members{stakes: g.Validators, nonces: map[chain.Key]uint64{}, sets: []*chain.Set{first}, distinct: []*chain.Set{first}}
}

func (m *members) latest() *chain.Set { return m.distinct[len(m.distinct)-1] }

func (m *members) stakeOf(key chain.Key) chain.Stake {
	if i := slices.IndexFunc(m.stakes, func(v chain.Validator) bool { return v.Key == key }); i >= 0 {
		return m.stakes[i].Stake
	}
	return 0
}

func (m *members) stakesAfter(r *chain.Registration) []chain.Validator {
	others := slices.DeleteFunc(slices.Clone(m.stakes), func(v chain.Validator) bool { return v.Key == r.Key })
	return append(others, r.Validator())
}

func (m *members) admit(r *chain.Registration, maxValidators int) {
	m.stakes = m.stakesAfter(r)
	m.nonces[r.Key]++
	set := chain.NewSet(m.stakes, maxValidators)
	if set.Hash() == m.latest().Hash() {
		set = m.latest()
	} else {
		m.distinct = append(m.distinct, set)
	}
	m.sets = append(m.sets, set.Suspending(func(key chain.Key) bool { return slices.Contains(m.listed, key) }))
}

// withinBudget reports whether less than a third of set's stake is faulty. Some
// plans let lost disks go up to two-thirds: that may halt the chain until a
// reset, but must not make it unsafe, and each quorum still has a copy of its data.
func (w *world) withinBudget(set *chain.Set) bool {
	sound := func(faulty func(*node) bool) chain.Stake {
		return set.StakeOf(func(key chain.Key) bool { return len(w.byKey[key]) > 0 && !faulty(w.byKey[key][0]) })
	}
	if w.plan.manyLostDisks {
		return set.IsQuorum(sound((*node).untrusted)) && set.MeetsEveryQuorum(sound((*node).faulty))
	}
	return set.IsQuorum(sound((*node).faulty))
}

// affords reports whether one of a node's marks of fault may be set. Past sets
// count too, since they hold the data of their blocks.
func (w *world) affords(mark *bool) bool {
	defer func(was bool) { *mark = was }(*mark)
	*mark = true
	return w.allWithinBudget(w.members.distinct) && w.allWithinBudget(w.members.resized(w.members.stakes))
}

func (w *world) allWithinBudget(sets []*chain.Set) bool {
	return !slices.ContainsFunc(sets, func(set *chain.Set) bool { return !w.withinBudget(set) })
}

// register posts a registration, unless the set that it brings would be over the fault budget.
func (w *world) register(key chain.Signer, stake chain.Stake) (posted bool) {
	if nodes := w.byKey[key.Public()]; len(nodes) > 0 && nodes[0].ownKey != nil && nodes[0].ownKey.Public() == key.Public() {
		return false // no command registers the key that a node stands by under
	}
	after := w.members.stakesAfter(&chain.Registration{Key: key.Public(), Stake: stake})
	return w.withinBudget(chain.NewSet(after, w.plan.maxValidators)) && w.allWithinBudget(w.members.resized(after)) && w.post(key, stake)
}

// post posts a registration, whatever set it brings.
func (w *world) post(key chain.Signer, stake chain.Stake) (posted bool) {
	r := chain.Registration{Stake: stake, Address: peerAddress, Nonce: w.members.nonces[key.Public()]}
	r.Sign(w.chainID, key)
	before := len(w.members.sets)
	if w.group != nil {
		w.group.registerNow(r)
		return len(w.members.sets) > before
	}
	_ = w.callAnchor(func(a *authority.Authority) error { // only the log can tell whether a crash lost it
		_, err := a.Direct().Register(w.now, r)
		return err
	})
	return len(w.members.sets) > before
}

// nudgeStake posts a registration that changes the set a little.
func (w *world) nudgeStake() bool {
	for _, n := range shuffled(w.dice, w.nodes) {
		if !n.faulty() && w.members.latest().Has(n.id) {
			return w.register(n.key, w.members.stakeOf(n.id)+1)
		}
	}
	return false
}

func (w *world) flood(count int) {
	for len(w.members.absentees) < 6 {
		w.members.absentees = append(w.members.absentees, w.newKey())
	}
	for range count {
		w.register(pick(w.dice, w.members.absentees...), chain.Stake(w.dice.between(0, 3)))
	}
}

// replaceSet has every honest spare join and every validator leave. It returns those that left.
func (w *world) replaceSet() (left []*node) {
	old := w.members.latest()
	for _, n := range w.nodesWhere(func(n *node) bool { return !n.faulty() && !n.retired && !old.Has(n.id) }) {
		if w.register(n.key, 5*usualStake) {
			n.start()
		}
	}
	// The faulty leave first, or they would be too great a share of those that remain.
	for _, faulty := range []bool{true, false} {
		for _, n := range w.nodes {
			if n.faulty() == faulty && old.Has(n.id) && w.register(n.key, 0) {
				left = append(left, n)
			}
		}
	}
	return left
}
