package service

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

var errGivenUp = errors.New("these entries are of a second history, which the validators have given up")

// A history is what a validator says of its log.
type history struct {
	lineage anchor.Lineage
	length  uint64
}

func (c *call) hasShown(key chain.Key) bool {
	_, shown := c.shown[key]
	return shown || c.HasAgreed(key) || c.AwaitsPartner(key)
}

// hasHeardEnough reports that the anchor may take back what it lacks. That needs a quorum. One of a set
// that the log does not know may be a second history's, so the known sets get time to speak first.
func (c *call) hasHeardEnough(heard func(chain.Key) bool) bool {
	return c.isAlone() || c.Known().Quorum(heard) || (!c.namedHeard.IsZero() && c.clock.since(c.namedHeard) >= minorityTime)
}

// isGivenUp reports that over a third of the stake goes on from this log in another way than a longer one does,
// or that the only quorum to be heard does.
func (c *call) isGivenUp(lineage anchor.Lineage, length uint64) bool {
	log := c.authority.Log()
	parts := func(key chain.Key) bool {
		held := c.shown[key]
		return held.lineage.Parts(lineage, min(held.length, length)) && !held.lineage.Parts(log.Lineage(), min(held.length, log.Len()))
	}
	if c.OverAThird(parts) {
		return true
	}
	if c.isAlone() || c.namedHeard.IsZero() || c.Known().Quorum(c.hasShown) {
		return false
	}
	return !c.Named().Quorum(func(key chain.Key) bool { return c.hasShown(key) && !parts(key) })
}

// checkAhead checks a summary past the log against that, and against the validators' logs.
func (c *call) checkAhead(summary *anchor.Summary) error {
	if err := c.authority.Log().CheckSkip(summary); err != nil {
		return err
	}
	lineage, err := summary.Lineage()
	if err == nil && c.isGivenUp(lineage, summary.Len()) {
		return errGivenUp
	}
	return err
}
