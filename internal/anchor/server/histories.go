package server

import (
	"errors"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

var errGivenUp = errors.New("these entries are of a second history, which the validators have given up")

// A history is what a validator says of its log.
type history struct {
	lineage anchor.Lineage
	length  uint64
}

func (s *service) hasShown(key chain.Key) bool {
	_, shown := s.start.shown[key]
	return shown || s.start.roll.HasAgreed(key)
}

// hasHeardEnough reports that the anchor may take back what it lacks. That needs a quorum. One of a set
// that the log does not know may be a second history's, so the known sets get time to speak first.
func (s *service) hasHeardEnough(heard func(chain.Key) bool) bool {
	start := &s.start
	return start.alone || start.roll.Known().Quorum(heard) || (!start.namedHeard.IsZero() && time.Since(start.namedHeard) >= minorityTime)
}

// isGivenUp reports that over a third of the stake goes on from this log in another way than a longer one does,
// or that the only quorum to be heard does.
func (s *service) isGivenUp(lineage anchor.Lineage, length uint64) bool {
	start, log := &s.start, s.authority.Log()
	parts := func(key chain.Key) bool {
		held := start.shown[key]
		return held.lineage.Parts(lineage, min(held.length, length)) && !held.lineage.Parts(log.Lineage(), min(held.length, log.Len()))
	}
	if start.roll.OverAThird(parts) {
		return true
	}
	if start.alone || start.namedHeard.IsZero() || start.roll.Known().Quorum(s.hasShown) {
		return false
	}
	return !start.roll.Named().Quorum(func(key chain.Key) bool { return s.hasShown(key) && !parts(key) })
}

// checkAhead checks a summary past the log against that, and against the validators' logs.
func (s *service) checkAhead(summary *anchor.Summary) error {
	if err := s.authority.Log().CheckSkip(summary); err != nil {
		return err
	}
	lineage, err := summary.Lineage()
	if err == nil && s.isGivenUp(lineage, summary.Len()) {
		return errGivenUp
	}
	return err
}
