package peers

import "harbor.example/kestrel/chain"

// SetSlow says whether this node should be passed over, as its status tells others.
func (t *Table) SetSlow(slow bool) { t.slow = slow }

// SaysSlow returns a node's own word on that.
func (t *Table) SaysSlow(key chain.Key) bool {
	if key == t.self {
		return t.slow
	}
	p := t.byKey[key]
	return p != nil && p.Status.Slow
}

// SetSwamped says whether work is queueing for this node's cores, as its status tells others.
func (t *Table) SetSwamped(swamped bool) { t.swamped = swamped }

// Swamped returns a node's own word on that.
func (t *Table) Swamped(key chain.Key) bool {
	if key == t.self {
		return t.swamped
	}
	p := t.byKey[key]
	return p != nil && p.Status.Swamped
}

// Excused reports that a validator says that it is slow, and that those which don't are a quorum. Its work then goes
// to them. Only its own word counts, so a liar can give up nothing but its own turns and senders, as it could by leaving.
func (t *Table) Excused(set *chain.Set, key chain.Key) bool { return t.standsOut(set, key, t.SaysSlow) }

// Silent reports that a validator is unheard, or has only just returned, while a quorum is heard. So the fault is not with this node's link.
func (t *Table) Silent(set *chain.Set, key chain.Key) bool {
	return t.standsOut(set, key, func(key chain.Key) bool {
		return t.Unheard(key) || (key != t.self && t.clock.Now() < t.byKey[key].silence.heldUntil)
	})
}

// Dispensable reports that the other live voters are a quorum without this node.
func (t *Table) Dispensable(set *chain.Set) bool {
	return t.standsOut(set, t.self, func(key chain.Key) bool { return key == t.self })
}

// standsOut reports that a validator has a fault, and that a quorum of live voters is free of it.
func (t *Table) standsOut(set *chain.Set, key chain.Key, faulty func(chain.Key) bool) bool {
	return faulty(key) && set.IsQuorum(set.StakeOf(func(other chain.Key) bool {
		p := t.byKey[other]
		return !faulty(other) && (other == t.self || (t.Live(p) && p.Status.Voting && p.silence.missedAt == 0))
	}))
}
