package pool

import (
	"sync/atomic"

	"harbor.example/kestrel/chain"
)

// voidsBelow are owed to the followers that hold their losers. A follower sends its payment up until the nonce
// is used, so it would outlast a void that only the nodes above had, and that a restart made them forget.
type voidsBelow struct {
	any        atomic.Bool
	byFollower map[chain.Key][]*entry
}

// noteBelow takes a follower that has passed up a rival of the payment on top, or that payment itself, and no void.
func (p *Pool) noteBelow(top *entry, follower *holders) {
	switch {
	case top == nil:
	case top.IsVoid():
		p.oweVoid(top, follower.key)
	default:
		top.holders = top.holders.with(follower)
	}
}

// passBelowOn gives a new entry the followers of the rival that it ousts.
func (p *Pool) passBelowOn(rival, e *entry) {
	for h := rival.holders; h != nil; h = h.rest {
		if h.below {
			p.noteBelow(e, &holders{key: h.key, below: true})
		}
	}
}

func (p *Pool) oweVoid(void *entry, follower chain.Key) {
	owed := &p.voidsBelow
	if owed.byFollower == nil {
		owed.byFollower = map[chain.Key][]*entry{}
	}
	if len(owed.byFollower[follower]) < p.limit {
		owed.byFollower[follower] = append(owed.byFollower[follower], void)
		owed.any.Store(true)
	}
}

// OwesVoidsBelow reports that VoidsBelow may return any.
func (p *Pool) OwesVoidsBelow() bool { return p.voidsBelow.any.Load() }

// VoidsBelow takes up to so many voids for each follower. Each goes once, since one that loses its link sends all its payments again.
func (p *Pool) VoidsBelow(most int) map[chain.Key][]byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	owed, taken := &p.voidsBelow, map[chain.Key][]byte{}
	for follower, voids := range owed.byFollower {
		for _, e := range voids[:min(len(voids), most)] {
			if !e.gone {
				taken[follower] = e.Append(taken[follower])
			}
		}
		if len(voids) > most {
			owed.byFollower[follower] = voids[most:]
		} else {
			delete(owed.byFollower, follower)
		}
	}
	owed.any.Store(len(owed.byFollower) > 0)
	return taken
}
