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
func (c *call) wantsSummary(first uint64) bool {
	return !c.state.Stage.Signs() && first > c.authority.Log().Len() && (c.ahead == nil || first+1 < c.ahead.Len())
}

// isHandingBack reports that a validator is in touch, and has something that the anchor needs.
func (c *call) isHandingBack(key chain.Key) bool {
	o, held := c.offers[key], c.authority.Log().Len()
	return o.end > held && (o.first <= held || c.wantsSummary(o.first)) && c.clock.since(o.heard) < OfferLife && !c.HasDiffered(key)
}

func (c *call) hasAnswered(key chain.Key) bool {
	return c.HasAgreed(key) || c.offers[key].end > 0
}

// isArriving reports that the anchor should wait for entries that it lacks. Over a third
// of the stake includes an honest validator, and so is waited for however slow it is.
func (c *call) isArriving() bool {
	if c.OverAThird(c.isHandingBack) {
		return true
	}
	if c.clock.since(c.answered) >= minorityTime+time.Duration(c.takenBack)*entryCredit {
		return false
	}
	for key := range c.offers {
		if c.isHandingBack(key) {
			return true
		}
	}
	return c.clock.since(c.listening) < authority.RollCallTime
}

// consider takes a checked summary that lies past the log.
func (c *call) consider(summary *anchor.Summary) error {
	if err := c.checkAhead(summary); err != nil {
		return err
	}
	if c.wantsSummary(summary.Last.Index) {
		c.ahead = summary
	}
	return nil
}

// draftSkip goes on from the summary ahead, and leaves the entries before it to refill. Anyone can
// show a summary, so the validators must first have had their chance, as for signing.
func (c *call) draftSkip() *authority.Change {
	held := c.authority.Log().Len()
	summary := c.ahead
	if summary == nil || summary.Len() <= held {
		c.ahead = nil
		return nil
	}
	if c.answered.IsZero() || c.clock.since(c.answered) < authority.RollCallTime || c.isArriving() {
		return nil
	}
	c.ahead, c.listening = nil, c.clock.Steady()
	if c.checkAhead(summary) != nil { // more has been heard since it came
		return nil // the validators will send theirs
	}
	c.log.Warn("the disk lacks entries that are older than the validators keep, so the log goes on from a summary", "lost_from", held, "lost_until", summary.Last.Index)
	change, _ := c.authority.DraftSkip(c.now(), summary) // it has passed those checks
	return change
}
