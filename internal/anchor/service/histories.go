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

func (s *Service) hasShown(key chain.Key) bool {
	_, shown := s.turn.call.shown[key]
	return shown || s.turn.call.HasAgreed(key) || s.turn.call.AwaitsPartner(key)
}

// hasHeardEnough reports that the anchor may take back what it lacks. That needs a quorum. One of a set
// that the log does not know may be a second history's, so the known sets get time to speak first.
func (s *Service) hasHeardEnough(heard func(chain.Key) bool) bool {
	call := s.turn.call
	return s.isAlone() || call.Known().Quorum(heard) || (!call.namedHeard.IsZero() && s.clock.since(call.namedHeard) >= minorityTime)
}

// isGivenUp reports that over a third of the stake goes on from this log in another way than a longer one does,
// or that the only quorum to be heard does.
func (s *Service) isGivenUp(lineage anchor.Lineage, length uint64) bool {
	call, log := s.turn.call, s.authority.Log()
	parts := func(key chain.Key) bool {
		held := call.shown[key]
		return held.lineage.Parts(lineage, min(held.length, length)) && !held.lineage.Parts(log.Lineage(), min(held.length, log.Len()))
	}
	if call.OverAThird(parts) {
		return true
	}
	if s.isAlone() || call.namedHeard.IsZero() || call.Known().Quorum(s.hasShown) {
		return false
	}
	return !call.Named().Quorum(func(key chain.Key) bool { return s.hasShown(key) && !parts(key) })
}

// checkAhead checks a summary past the log against that, and against the validators' logs.
func (s *Service) checkAhead(summary *anchor.Summary) error {
	if err := s.authority.Log().CheckSkip(summary); err != nil {
		return err
	}
	lineage, err := summary.Lineage()
	if err == nil && s.isGivenUp(lineage, summary.Len()) {
		return errGivenUp
	}
	return err
}
