package authority

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

const (
	// rollCallTime covers several of a node's retries, so every node that can reach the anchor has.
	rollCallTime = 3 * time.Second
	// minorityTime is how long a quorum is waited for. A reset must be possible without one.
	minorityTime = 15 * time.Second
)

// A RollCall decides when an anchor that has just started may sign. Its own disk
// can't show that it is not an old copy, but the validators hold what it signed.
type RollCall struct {
	log *anchor.Log
	// agree holds the readers whose logs are part of this one, and differ those that showed another.
	agree, differ map[chain.Key]bool
}

// NewRollCall begins one for a log that was just loaded. A new chain needs one
// too, since its empty log may be a copy from before the first start.
func NewRollCall(log *anchor.Log) *RollCall {
	return &RollCall{log: log, agree: map[chain.Key]bool{}, differ: map[chain.Key]bool{}}
}

// Agrees notes a validator that holds nothing that the anchor lacks.
func (c *RollCall) Agrees(validator chain.Key) { c.agree[validator] = true }

// Differs notes a validator that holds another history, and reports whether over
// a third of the stake does. No block could be anchored on this one then.
func (c *RollCall) Differs(validator chain.Key) bool {
	c.differ[validator] = true
	return c.anySet(c.differ, overAThird)
}

// Complete reports whether the anchor may sign, given how long it has listened
// since it started or last got an entry back.
func (c *RollCall) Complete(listened time.Duration) bool {
	set := c.log.SetAt(c.log.Checkpoint().Cursor)
	switch {
	case stakeOf(set, c.agree) == set.Total():
		return true
	case listened < rollCallTime:
		return false
	case c.anySet(c.agree, (*chain.Set).IsQuorum):
		return true
	}
	return listened >= minorityTime && c.anySet(c.agree, overAThird)
}

// anySet looks at each set that can be signing now, or after a reset.
func (c *RollCall) anySet(readers map[chain.Key]bool, enough func(*chain.Set, chain.Stake) bool) bool {
	return slices.ContainsFunc([]uint64{c.log.Checkpoint().Cursor, c.log.Overdue(), c.log.Registrations()}, func(cursor uint64) bool {
		set := c.log.SetAt(cursor)
		return enough(set, stakeOf(set, readers))
	})
}

func stakeOf(set *chain.Set, readers map[chain.Key]bool) chain.Stake {
	return set.StakeOf(func(key chain.Key) bool { return readers[key] })
}

func overAThird(set *chain.Set, stake chain.Stake) bool { return stake > set.Total()/3 }
