package coalition

import (
	"math/rand/v2"
	"slices"

	"harbor.example/kestrel/chain"
)

// A camp is one side of a split of the honest validators.
type camp uint8

const (
	theRest camp = iota
	theFew
	camps
)

// A split names the few. Everyone else is of the rest.
type split map[chain.Key]camp

// A threshold sizes the few by stake, just at a point where the protocol changes its mind.
type threshold uint8

const (
	oneNode threshold = iota
	// mostSpared is as many as can be left out of a quorum that has the coalition in it.
	mostSpared
	// fewestBlocking is just enough to hold over a third alone.
	fewestBlocking
	// fewestCompleting is just enough to make a quorum with the coalition.
	fewestCompleting
)

// A campRule draws each round's split.
type campRule struct {
	size threshold
	// nextLeader is the camp that the next round's proposer is put in, if the size allows.
	nextLeader camp
	// rotates prefers nodes that were not among the last round's few.
	rotates bool
}

func drawCampRule(d *rand.Rand) campRule {
	return campRule{
		size:       pick(d, oneNode, mostSpared, mostSpared, mostSpared, fewestBlocking, fewestCompleting),
		nextLeader: pick(d, theRest, theRest, theFew),
		rotates:    d.IntN(2) == 0,
	}
}

func (c *Coalition) drawSplit(h *height, number chain.Round) split {
	rule, order := h.line.camps, c.shuffled(c.live(h.Set))
	if last := h.rounds[number-1]; rule.rotates && last != nil {
		slices.SortStableFunc(order, func(a, b chain.Key) int { return int(last.split[a]) - int(last.split[b]) })
	}
	if i := slices.Index(order, h.Rota.Proposer(number+1)); i >= 0 {
		leader := order[i]
		if order = slices.Delete(order, i, i+1); rule.nextLeader == theFew {
			order = slices.Insert(order, 0, leader)
		}
	}
	return c.choose(h.Set, order, rule.size)
}

// choose takes the few from the front of order.
func (c *Coalition) choose(set *chain.Set, order []chain.Key, size threshold) split {
	few, own := split{}, set.StakeOf(c.isMember)
	var taken, all chain.Stake
	for _, key := range c.live(set) {
		all += stakeOf(set, key)
	}
	for _, key := range order {
		stake, wanted := stakeOf(set, key), false
		switch size {
		case oneNode:
			wanted = taken == 0
		case mostSpared:
			wanted = set.IsQuorum(own + all - taken - stake)
		case fewestBlocking:
			wanted = !set.MeetsEveryQuorum(taken)
		case fewestCompleting:
			wanted = !set.IsQuorum(own + taken)
		}
		if wanted {
			few[key], taken = theFew, taken+stake
		}
	}
	return few
}

func stakeOf(set *chain.Set, key chain.Key) chain.Stake {
	if i, ok := set.Index(key); ok {
		return set.At(i).Stake
	}
	return 0
}

func (c *Coalition) shuffled(keys []chain.Key) []chain.Key {
	c.dice.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys
}

// honestIn lists one camp's validators, in the set's order.
func (c *Coalition) honestIn(set *chain.Set, s split, side camp) (keys []chain.Key) {
	for _, v := range set.Members() {
		if !c.isMember(v.Key) && s[v.Key] == side {
			keys = append(keys, v.Key)
		}
	}
	return keys
}
