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

// noteJoiner takes the checked entry that a reader shows as its own registration, or nil.
func (s *service) noteJoiner(reader chain.Key, joined *anchor.Entry) {
	if start := &s.start; start.joinerHeard.IsZero() && joined != nil && joined.Index >= s.authority.Log().Len() && !start.roll.IsValidator(reader) &&
		joined.Registration != nil && joined.Registration.Key == reader && joined.Registration.Stake > 0 {
		start.joinerHeard = time.Now()
	}
}

// hasHeardEnough reports that the anchor may take back what it lacks. That needs a quorum, unless
// a reset may have shrunk or replaced every set that it knows, which only those entries can show.
func (s *service) hasHeardEnough(heard func(chain.Key) bool) bool {
	start := &s.start
	if start.alone || start.roll.Quorum(heard) {
		return true
	}
	return (time.Since(start.began) >= minorityTime && start.roll.OverAThird(heard)) || (!start.joinerHeard.IsZero() && time.Since(start.joinerHeard) >= minorityTime)
}

// isGivenUp reports that over a third of the stake goes on from this log in another way than a longer one does.
func (s *service) isGivenUp(lineage anchor.Lineage, length uint64) bool {
	log := s.authority.Log()
	return s.start.roll.OverAThird(func(key chain.Key) bool {
		held := s.start.shown[key]
		return held.lineage.Parts(lineage, min(held.length, length)) && !held.lineage.Parts(log.Lineage(), min(held.length, log.Len()))
	})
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
