package service

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
)

const (
	// minorityTime is how long under a third of the stake is waited for, if it holds entries that the rest lack.
	minorityTime = 15 * time.Second
	// entryCredit is the patience that each entry earns from under a third of the stake, which may be dripping them.
	entryCredit = 20 * time.Millisecond
	// OfferLife outlasts one slow request.
	OfferLife = remote.TransferTimeout + 5*time.Second
)

// An offer is a validator's word that it holds the entries from first, and before end.
type offer struct {
	first, end uint64
	heard      time.Time
}

// anyReader stands for all who were told to wait with entries that go on from the log. The anchor's signature speaks for them, whatever their stake.
var anyReader chain.Key

// wantsSummary reports that a reader whose log starts at an entry has a better summary than any received.
func (s *Service) wantsSummary(first uint64) bool {
	return !s.state.Stage.Signs() && first > s.authority.Log().Len() && (s.turn.call.ahead == nil || first+1 < s.turn.call.ahead.Len())
}

// isHandingBack reports that a validator is in touch, and has something that the anchor needs.
func (s *Service) isHandingBack(key chain.Key) bool {
	o, held := s.turn.call.offers[key], s.authority.Log().Len()
	return o.end > held && (o.first <= held || s.wantsSummary(o.first)) && s.clock.since(o.heard) < OfferLife && !s.turn.call.HasDiffered(key)
}

func (s *Service) hasAnswered(key chain.Key) bool {
	return s.turn.call.HasAgreed(key) || s.turn.call.offers[key].end > 0
}

// isArriving reports that the anchor should wait for entries that it lacks. Over a third
// of the stake includes an honest validator, and so is waited for however slow it is.
func (s *Service) isArriving() bool {
	call := s.turn.call
	if call.OverAThird(s.isHandingBack) {
		return true
	}
	if s.clock.since(call.answered) >= minorityTime+time.Duration(call.takenBack)*entryCredit {
		return false
	}
	for key := range call.offers {
		if s.isHandingBack(key) {
			return true
		}
	}
	return s.clock.since(call.listening) < authority.RollCallTime
}

// consider takes a checked summary that lies past the log.
func (s *Service) consider(summary *anchor.Summary) error {
	if err := s.checkAhead(summary); err != nil {
		return err
	}
	if s.wantsSummary(summary.Last.Index) {
		s.turn.call.ahead = summary
	}
	return nil
}

// draftSkip goes on from the summary ahead, and leaves the entries before it to refill. Anyone can
// show a summary, so the validators must first have had their chance, as for signing.
func (s *Service) draftSkip() *authority.Change {
	call, held := s.turn.call, s.authority.Log().Len()
	summary := call.ahead
	if summary == nil || summary.Len() <= held {
		call.ahead = nil
		return nil
	}
	if call.answered.IsZero() || s.clock.since(call.answered) < authority.RollCallTime || s.isArriving() {
		return nil
	}
	call.ahead, call.listening = nil, s.clock.Steady()
	if s.checkAhead(summary) != nil { // more has been heard since it came
		return nil // the validators will send theirs
	}
	s.log.Warn("the disk lacks entries that are older than the validators keep, so the log goes on from a summary", "lost_from", held, "lost_until", summary.Last.Index)
	change, _ := s.authority.DraftSkip(s.now(), summary) // it has passed those checks
	return change
}
