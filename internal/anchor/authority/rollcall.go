package authority

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
)

const (
	// rollCallTime covers several of a node's retries, so every node that can reach the anchor has.
	rollCallTime = 3 * time.Second
	// minorityTime is how long a quorum is waited for. A reset must be possible without one.
	minorityTime = 15 * time.Second

	// unusedName marks a folder whose anchor has never signed.
	unusedName = "unused"
)

// MarkUnused records that dir belongs to a new chain. A folder with no log and
// no such mark has lost its log.
func MarkUnused(dir disk.Dir) error {
	return disk.Replace(dir, unusedName, disk.Bytes([]byte("This anchor has signed nothing yet.\n")))
}

// A RollCall decides when an anchor that has just started may sign. Its own disk
// can't show that it is not an old copy, but the validators hold what it signed.
type RollCall struct {
	log    *anchor.Log
	dir    disk.Dir
	unused bool
	// agree holds the readers whose logs are part of this one, and differ those that showed another.
	agree, differ map[chain.Key]bool
}

// NewRollCall begins one for a log that was loaded from dir.
func NewRollCall(log *anchor.Log, dir disk.Dir) (*RollCall, error) {
	names, err := dir.List()
	return &RollCall{
		log: log, dir: dir, unused: slices.Contains(names, unusedName),
		agree: map[chain.Key]bool{}, differ: map[chain.Key]bool{},
	}, err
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
	// Until a block is anchored there may be no validator to ask.
	young := c.log.Checkpoint().Height == 0 && (c.unused || c.log.Len() > 0)
	switch {
	case stakeOf(set, c.agree) == set.Total():
		return true
	case listened < rollCallTime:
		return false
	case young || c.anySet(c.agree, (*chain.Set).IsQuorum):
		return true
	}
	return listened >= minorityTime && c.anySet(c.agree, overAThird)
}

// End must come before the first signature.
func (c *RollCall) End() error {
	if !c.unused {
		return nil
	}
	c.unused = false
	return c.dir.Remove(unusedName)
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
