package server

import (
	"time"

	"harbor.example/kestrel/api"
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
	// offerLife outlasts one slow request.
	offerLife = remote.TransferTimeout + 5*time.Second
)

// An offer is a validator's word that it holds the entries from first, and before end.
type offer struct {
	first, end uint64
	heard      time.Time
}

// anyReader stands for all who were told to wait with entries that go on from the log. The anchor's signature speaks for them, whatever their stake.
var anyReader chain.Key

// wantsSummary reports that a reader whose log starts at an entry has a better summary than any received.
func (s *service) wantsSummary(first uint64) bool {
	return !s.start.over && first > s.authority.Log().Len() && (s.start.ahead == nil || first+1 < s.start.ahead.Len())
}

// isHandingBack reports that a validator is in touch, and has something that the anchor needs.
func (s *service) isHandingBack(key chain.Key) bool {
	o, held := s.start.offers[key], s.authority.Log().Len()
	return o.end > held && (o.first <= held || s.wantsSummary(o.first)) && time.Since(o.heard) < offerLife && !s.start.roll.HasDiffered(key)
}

func (s *service) hasAnswered(key chain.Key) bool {
	return s.start.roll.HasAgreed(key) || s.start.offers[key].end > 0
}

// isArriving reports that the anchor should wait for entries that it lacks. Over a third
// of the stake includes an honest validator, and so is waited for however slow it is.
func (s *service) isArriving() bool {
	start := &s.start
	if start.roll.OverAThird(s.isHandingBack) {
		return true
	}
	if time.Since(start.answered) >= minorityTime+time.Duration(start.takenBack)*entryCredit {
		return false
	}
	for key := range start.offers {
		if s.isHandingBack(key) {
			return true
		}
	}
	return time.Since(start.listening) < authority.RollCallTime
}

// consider takes a checked summary that lies past the log.
func (s *service) consider(summary *anchor.Summary) error {
	if err := s.checkAhead(summary); err != nil {
		return err
	}
	if s.wantsSummary(summary.Last.Index) {
		s.start.ahead = summary
	}
	return nil
}

// skipGap goes on from the summary ahead, and leaves the entries before it to refill. Anyone can
// show a summary, so the validators must first have had their chance, as for signing.
func (s *service) skipGap() error {
	start, held := &s.start, s.authority.Log().Len()
	summary := start.ahead
	if summary == nil || summary.Len() <= held {
		start.ahead = nil
		return nil
	}
	if start.answered.IsZero() || time.Since(start.answered) < authority.RollCallTime || s.isArriving() {
		return nil
	}
	start.ahead, start.listening = nil, time.Now()
	if s.checkAhead(summary) != nil { // more has been heard since it came
		return nil //nolint:nilerr // the validators will send theirs
	}
	s.log.Warn("the disk lacks entries that are older than the validators keep, so the log goes on from a summary", "lost_from", held, "lost_until", summary.Last.Index)
	return s.authority.SkipTo(summary)
}

func (s *server) refill(entries []anchor.Entry) error {
	added, err := s.authority.Refill(entries)
	if err != nil {
		return api.Refuse(api.CodeBadRequest, "%v", err)
	}
	if s.metrics.takenBack.Add(float64(added)); added > 0 && s.authority.LostBefore() == 0 {
		s.log.Info("readers have handed back all the entries that a restore skipped")
	}
	return nil
}
