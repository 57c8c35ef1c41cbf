package view

import (
	"maps"
	"time"

	"harbor.example/kestrel/chain"
)

// Credit is the time that orphans can buy back with no fee, for the carry and the replay together. A hostile old
// set can make any number at little cost, and drip them. So they get as long as an honest one had to make them in.
type Credit struct {
	opened bool
	left   time.Duration
	// overrun is how long the carry has waited beyond its wait for reports, which every carry with no holder takes.
	overrun time.Duration
}

// spareWait is less than a carry may overrun. The replay's pauses get what it leaves of that, so the two have one bound.
const spareWait = 8 * time.Second

// NoteOverrun takes the carry's so far.
func (c *Credit) NoteOverrun(overrun time.Duration) { c.overrun = max(overrun, 0) }

// Spare returns what is left of spareWait. A node that did not see the carry agrees with those that found no holder.
func (c *Credit) Spare() time.Duration { return max(spareWait-c.overrun, 0) }

// Open waits for the header of the batch that the carry begins at, which a cold node must fetch.
func (c *Credit) Open(v *View) { c.open(v, v.Fork) }

func (c *Credit) open(v *View, fork chain.Fork) {
	if c.opened {
		return
	}
	if origin, found := v.Batches.Find(v.originOf(fork).Tip.ID); found {
		c.opened, c.left = true, v.OpenedAt(fork).Sub(origin.Header.Time)
	}
}

// BuyBack returns how far behind a download still is, once its payments have earned some time, and its batches asked for more on credit.
func (c *Credit) BuyBack(behind, earned, asked time.Duration) time.Duration {
	behind = max(behind-earned, 0)
	return behind - c.Lend(min(behind, asked))
}

// Lend returns as much of some time as is left.
func (c *Credit) Lend(asked time.Duration) time.Duration {
	lent := max(min(asked, c.left), 0)
	c.left -= lent
	return lent
}

// Left returns what has not been lent.
func (c *Credit) Left() time.Duration { return max(c.left, 0) }

// Credits keeps each reset's Credit, so that a later reset neither takes it from that reset's orphans nor hands it to its own.
type Credits struct {
	// Present is for the view's fork.
	Present Credit
	earlier map[chain.Fork]*Credit
}

// Leave files the Credit of a fork that the node is leaving.
func (c *Credits) Leave(fork chain.Fork) {
	*c.of(fork), c.Present = c.Present, Credit{}
}

// For returns the Credit of an abandoned fork's orphans.
func (c *Credits) For(v *View, abandoned chain.Fork) *Credit {
	last := abandoned + 1 // of the resets that could have carried them
	for last < v.Fork && v.originOf(last+1).Fork <= abandoned {
		last++
	}
	if last >= v.Fork {
		return &c.Present
	}
	c.of(last).open(v, last)
	return c.of(last)
}

// Expire forgets those of the forks before one.
func (c *Credits) Expire(firstLive chain.Fork) {
	maps.DeleteFunc(c.earlier, func(fork chain.Fork, _ *Credit) bool { return fork <= firstLive })
}

func (c *Credits) of(fork chain.Fork) *Credit {
	if c.earlier == nil {
		c.earlier = map[chain.Fork]*Credit{}
	}
	if c.earlier[fork] == nil {
		c.earlier[fork] = &Credit{}
	}
	return c.earlier[fork]
}
