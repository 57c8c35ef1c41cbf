package server

import (
	"fmt"
	"time"

	"harbor.example/kestrel/internal/anchor"
)

// A skip loses the entries before a summary for good, and anyone can show one. So the anchor first
// waits for them until none has come for gapPatience, or for longestGapWait in all, since entries and summaries could be dripped.
const (
	gapPatience    = 3 * time.Second
	longestGapWait = 15 * time.Second
)

// consider takes a checked summary that lies past the log. Once the anchor signs, such a one is of another history.
func (s *service) consider(summary *anchor.Summary) error {
	switch start := &s.start; {
	case start.over:
		return fmt.Errorf("%w (it signs from %d entries, and a summary has %d)", anchor.ErrDiverged, s.authority.Log().Len(), summary.Len())
	case start.aheadSince.IsZero():
		start.ahead, start.aheadSince = summary, time.Now()
	case start.ahead == nil || summary.Len() < start.ahead.Len():
		start.ahead = summary
	}
	return nil
}

// skipGap goes on from the summary ahead, once the entries before it are not coming.
func (s *service) skipGap() error {
	start, held := &s.start, s.authority.Log().Len()
	summary := start.ahead
	if summary == nil || summary.Len() <= held {
		start.ahead = nil
		return nil
	}
	if time.Since(start.listening) < gapPatience && time.Since(start.aheadSince) < longestGapWait {
		return nil
	}
	start.ahead, start.listening = nil, time.Now()
	s.log.Warn("the disk lacks entries that are older than the validators keep, so the log goes on from a summary", "lost_from", held, "lost_until", summary.Last.Index)
	return s.authority.SkipTo(summary)
}
