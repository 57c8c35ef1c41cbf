package coalition

import (
	"time"

	"harbor.example/kestrel/chain"
)

// divisionPatience is how long the camp ahead gets to commit, and the camp behind to answer it.
const divisionPatience = 8 * time.Second

// A division cuts the cluster in two. The coalition helps one camp to commit
// alone, and then tries to give the other a quorum too, with nodes from the
// first camp that have been made to forget.
type division struct {
	set *chain.Set
	// ahead has the camp that commits first as its few.
	ahead split
	// turnAt is the height at which nodes are moved across.
	turnAt slot
	turned bool
	// horizon is the last block that the coalition itself hands to the camp behind.
	horizon chain.Height
	// leaks are the kinds of message that cross the cut.
	leaks   traffic
	release func()
}

func (c *Coalition) division() *division {
	if c.siege == nil {
		return nil
	}
	return c.siege.division
}

func (c *Coalition) divide(h *height) {
	lead := chain.Height(pick(c.dice, 1, 1, 2, 3, 3, 4))
	d := &division{
		set: h.Set, ahead: c.choose(h.Set, c.shuffled(c.live(h.Set)), fewestCompleting),
		turnAt: slot{h.fork, h.number + lead - 1}, horizon: h.number - 1,
		leaks: pick(c.dice, 0, 0, surveys, others, surveys|others, prevotes), release: c.siege.fate.HoldProofs(),
	}
	c.world.Played(splitChain)
	c.siege.division = d
	c.world.After(0, func() {
		for _, key := range c.honestIn(d.set, d.ahead, theFew) {
			if c.division() == d {
				c.siege.fate.Backup(key)
			}
		}
	})
	c.world.After(divisionPatience, func() {
		if !d.turned {
			c.endDivision(d)
		}
	})
}

// pressSiege turns nodes once the whole camp ahead has committed its lead.
func (c *Coalition) pressSiege() {
	d := c.division()
	if d == nil || d.turned {
		return
	}
	for _, key := range c.honestIn(d.set, d.ahead, theFew) {
		if s := c.rivals[key].status; d.turnAt.after(slot{s.Fork, s.Height}) {
			return
		}
	}
	d.turned = true
	c.world.After(pick(c.dice, 0, 100*time.Millisecond, time.Second), func() { c.turn(d) })
	c.world.After(divisionPatience, func() { c.endDivision(d) })
}

// turn moves enough nodes to give the camp behind a quorum, and may restart those that stay.
// It may move one more, whose word the others may take before it knows what it has lost.
func (c *Coalition) turn(d *division) {
	if c.division() != d {
		return
	}
	fate, spare := c.siege.fate, c.dice.IntN(2)
	for _, key := range c.shuffled(c.honestIn(d.set, d.ahead, theFew)) {
		behind := d.set.StakeOf(func(key chain.Key) bool { return d.ahead[key] == theRest })
		needed := !d.set.IsQuorum(behind)
		if !needed {
			spare--
		}
		if (needed || spare == 0) && fate.Strike(key, pick(c.dice, Restart, WipeSigner, WipeAll, WipeAll, RestoreData, RestoreAll, RestoreAll, RestoreAll)) {
			c.world.Played(turnedNode)
			delete(d.ahead, key)
		} else if c.dice.IntN(2) == 0 {
			fate.Strike(key, Restart)
		}
	}
	// A node that has started again may sit out some heights, so the coalition may later hand those over.
	horizon := d.horizon + chain.Height(c.dice.IntN(int(d.turnAt.number-d.horizon)))
	horizon = pick(c.dice, horizon, d.turnAt.number-1)
	c.world.After(pick(c.dice, 0, 2*time.Second), func() { d.horizon = horizon })
}

func (c *Coalition) endDivision(d *division) {
	if d != nil && c.division() == d {
		c.siege.division = nil
		d.release()
	}
}
