package authority

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// RollCallTime covers several of a node's retries, so every node that can reach the anchor has.
const RollCallTime = 3 * time.Second

// A RollCall decides when an anchor that has just started may sign. Its own disk
// can't show that it is not an old copy, but the validators hold what it signed.
type RollCall struct {
	authority *Authority
	log       *anchor.Log
	// agree holds the readers whose logs are part of this one, and differ those that showed another.
	agree, differ map[chain.Key]bool
	// newest is the highest proof that anyone has shown, and signers is its block's set.
	newest  *anchor.Entry
	signers *chain.Set
}

// NewRollCall begins one for a log that was just loaded. A new chain needs one
// too, since its empty log may be a copy from before the first start.
func NewRollCall(a *Authority) *RollCall {
	return &RollCall{authority: a, log: a.log, agree: map[chain.Key]bool{}, differ: map[chain.Key]bool{}}
}

// Show notes a checked proof. It is the anchor's own word, so it counts whoever shows it.
func (c *RollCall) Show(proof *anchor.Entry, signers *chain.Set) {
	if c.newest == nil || proof.Proof.Height > c.newest.Proof.Height {
		c.newest, c.signers = proof, signers
	}
}

// Lacks reports that the anchor has anchored a block past this log's checkpoint.
func (c *RollCall) Lacks() bool {
	return c.newest != nil && c.newest.Proof.Height > c.log.Checkpoint().Height
}

// Agrees notes a validator that holds nothing that the anchor lacks.
func (c *RollCall) Agrees(validator chain.Key) { c.agree[validator] = true }

// HasAgreed reports whether Agrees has noted a key.
func (c *RollCall) HasAgreed(key chain.Key) bool { return c.agree[key] }

// Differs notes a validator that holds another history, and reports whether over
// a third of the stake does. No block could be anchored on this one then.
func (c *RollCall) Differs(validator chain.Key) bool {
	c.differ[validator] = true
	return c.OverAThird(c.HasDiffered)
}

// HasDiffered reports whether Differs has noted a key.
func (c *RollCall) HasDiffered(key chain.Key) bool { return c.differ[key] }

// Complete reports whether the anchor may sign, given how long it has listened since it started or last
// got an entry back. A quorum of the required set saved the first notice that the log could lack, and one of the pending block's
// set the next. So no less will do, and a higher proof that they know nothing of is of a second history.
func (c *RollCall) Complete(listened time.Duration) bool {
	return !slices.ContainsFunc(c.needed(), func(set *chain.Set) bool {
		agreed := set.StakeOf(c.HasAgreed)
		return !set.IsQuorum(agreed) || (listened < RollCallTime && (agreed < set.Total() || c.Lacks()))
	})
}

func (c *RollCall) needed() []*chain.Set {
	sets := []*chain.Set{c.log.SetAt(c.log.Required())}
	if pending := c.authority.Pending(); pending != nil {
		sets = append(sets, c.log.SetAt(pending.Block.Cursor))
	}
	return sets
}

// IsValidator reports that a key's answer counts.
func (c *RollCall) IsValidator(key chain.Key) bool {
	return slices.ContainsFunc(c.sets(), func(set *chain.Set) bool { return set.Has(key) })
}

// Quorum reports that some keys have over two-thirds of a set.
func (c *RollCall) Quorum(has func(chain.Key) bool) bool {
	return slices.ContainsFunc(c.sets(), func(set *chain.Set) bool { return set.IsQuorum(set.StakeOf(has)) })
}

// OverAThird reports that some keys have over a third of a set.
func (c *RollCall) OverAThird(has func(chain.Key) bool) bool {
	return slices.ContainsFunc(c.sets(), func(set *chain.Set) bool { return set.StakeOf(has) > set.Total()/3 })
}

// sets returns each that can be signing now, or after a reset. An old copy of the log may know none of the present validators.
func (c *RollCall) sets() []*chain.Set {
	sets := append(c.needed(), c.log.SetAt(c.log.Checkpoint().Cursor), c.log.SetAt(c.log.Registrations()))
	if c.Lacks() {
		sets = append(sets, c.signers)
	}
	return sets
}
