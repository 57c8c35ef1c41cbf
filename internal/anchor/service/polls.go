package service

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
)

// A Poll numbers a node's read of the log, so that the end of an earlier one is not taken for its own.
type Poll uint64

var errCalling = retrySoon("the anchor is about to hold a roll call")

// AwaitRoll calls done once the group's roll call has a name, which is a new group's first command.
// A poll waits for that, since a refusal would cost a slow reader one more round trip.
func (s *Service) AwaitRoll(done func(error)) {
	if s.state.Stage != Founded {
		done(nil)
		return
	}
	s.submit(done, last(func() { done(nil) }))
}

// Hear takes a node's signed holding that View.Check has passed, as its answer to the roll call and as its word on
// what it has saved. It returns the roll call that the node must answer first, if there is one.
func (s *Service) Hear(h *remote.Holding) (_ Poll, roll *chain.Hash, err error) {
	if s.turn == nil {
		return 0, nil, ErrNotLeading
	}
	defer s.advance()
	s.turn.call.Matches(h.Reader)
	switch stage := s.state.Stage; {
	case s.isOutranked(h) || stage == Founded || (stage == Calling && s.seating.lacksMembers()):
		return 0, nil, errCalling
	case stage == Calling && h.Roll != s.state.Roll:
		return 0, new(s.state.Roll), nil
	case stage == Calling:
		if err := s.turn.call.answerRoll(h); err != nil {
			return 0, nil, err
		}
	}
	s.authority.Proofs.CountSaver(h.Reader, SavedBy(h))
	s.turn.suspending.noteAttendance(h)
	return s.turn.readers.note(h), nil, nil
}

// Acknowledge takes a signed holding that View.Check has passed, from a node that has saved a commit, or a notice that no poll brought.
// It answers no roll call.
func (s *Service) Acknowledge(h *remote.Holding) error {
	if err := s.mustSign(); err != nil {
		return err
	}
	defer s.advance()
	if s.isOutranked(h) {
		return errCalling
	}
	s.authority.Proofs.CountSaver(h.Reader, SavedBy(h))
	s.turn.suspending.noteAttendance(h)
	return nil
}

// HearOffer takes a signed holding that may be longer than the log.
func (s *Service) HearOffer(h *remote.Holding) {
	if s.turn == nil || s.state.Stage.Signs() {
		return
	}
	call := s.turn.call
	if call.IsValidator(h.Reader) {
		call.offers[h.Reader] = offer{call.offers[h.Reader].first, h.Len, s.clock.Steady()}
	}
	if h.Len > s.authority.Log().Len() {
		call.HoldsMore(h.Reader)
	}
}

// HangUp notes that a node has dropped its poll, as one that is killed does.
func (s *Service) HangUp(reader chain.Key, poll Poll) {
	if s.turn != nil {
		s.turn.readers.hangUp(reader, poll)
	}
}

// SavedBy returns what a holding says of its reader's disk.
func SavedBy(h *remote.Holding) authority.Saved {
	return authority.Saved{Entries: h.Len, Synced: min(h.Saved, h.Len), Noted: h.Noted, Kept: h.Kept}
}
