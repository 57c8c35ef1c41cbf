package anchor

import (
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
)

// leastEpochs must pass whatever close_after is, since one outage or one slow block can fill an epoch.
const leastEpochs = 3

// A standstill measures how long money has not moved. It adds up the lengths of whole epochs and reads no date, so an outage
// of the anchor or a jump of its clock counts for one epoch at most. A copy never changes.
type standstill struct {
	// Epoch is the length of the present one, or 0 once a new batch has become final in it.
	Epoch time.Duration `json:"epoch"`
	// Tip is the checkpoint's batch, and Idle the length of the epochs since the one in which that became final.
	Tip  uint64        `json:"tip"`
	Idle time.Duration `json:"idle"`
	// Waits are those of the movements that are not settled, the longest first.
	Waits []movementsWait `json:"waits,omitempty"`
}

// A movementsWait is that of the movements which one epoch brought.
type movementsWait struct {
	// Until is the number after the last of them.
	Until uint64 `json:"until"`
	// Lasted leaves out the present epoch, whose length is Epoch.
	Lasted time.Duration `json:"lasted"`
	Epoch  time.Duration `json:"epoch"`
}

// after returns nil for a chain that can't close, so that the summaries of earlier protocols keep their bytes.
func (s *standstill) after(e *Entry, escrow *Escrow, protocol release.Protocol) *standstill {
	if protocol < release.Closings || escrow.Settled == 0 {
		return nil
	}
	var next standstill
	if s != nil {
		next = *s
	}
	for len(next.Waits) > 0 && next.Waits[0].Until <= escrow.Settled {
		next.Waits = next.Waits[1:]
	}
	if e.Proof != nil && e.Proof.Tip.Seq > next.Tip && !e.Proof.Carrying { // a hostile set can carry orphans without end
		next.Epoch, next.Tip, next.Idle = 0, e.Proof.Tip.Seq, 0
	}
	if e.Epoch != nil {
		next.beginEpoch(max(e.Epoch.Ends.Sub(e.Time), 0), escrow)
	}
	return &next
}

func (s *standstill) beginEpoch(length time.Duration, escrow *Escrow) {
	s.Idle, s.Epoch, s.Waits = s.Idle+s.Epoch, length, slices.Clone(s.Waits)
	counted := escrow.Settled
	for i, w := range s.Waits {
		s.Waits[i], counted = movementsWait{w.Until, w.Lasted + w.Epoch, length}, w.Until
	}
	if logged := escrow.Supply().Movements; logged > counted {
		s.Waits = append(s.Waits, movementsWait{Until: logged, Epoch: length})
	}
}

// MayCloseBy reports that an anchor which ran on from this log could have closed the chain by a date.
func (l *Log) MayCloseBy(date chain.Time) bool {
	s := l.standstill
	if s == nil {
		return false
	}
	lasted := s.Idle
	if len(s.Waits) > 0 {
		lasted = max(lasted, s.Waits[0].Lasted)
	}
	lasted += l.EpochLength() + date.Sub(l.Time()) // the present epoch counts whole
	closes := func(r chain.Rules) bool { return r.CloseAfter > 0 && lasted >= closingLimit(r) }
	return closes(l.Rules()) || closes(l.Rulebook().Newest())
}

func closingLimit(r chain.Rules) time.Duration { return max(r.CloseAfter, leastEpochs*r.Epoch) }

// Standstill says how near the chain is to closing.
func (l *Log) Standstill() api.Standstill {
	s, limit := l.standstill, closingLimit(l.Rules())
	if s == nil || l.Rules().CloseAfter == 0 || l.Closing() != nil {
		return api.Standstill{}
	}
	cause, lasted := api.NoFinalBatch, s.Idle
	if len(s.Waits) > 0 && s.Waits[0].Lasted > lasted {
		cause, lasted = api.UnsettledMovement, s.Waits[0].Lasted
	}
	if lasted == 0 {
		return api.Standstill{}
	}
	return api.Standstill{Cause: cause, LastedMS: lasted.Milliseconds(), LeftMS: max(limit-lasted, 0).Milliseconds()}
}
