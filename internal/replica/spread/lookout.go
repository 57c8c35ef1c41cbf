package spread

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
)

// A lookout is a resting proposer's search of its offers. Every turn is offered all that waits, so one
// payment behind a gap would keep an idle chain at full pace if any offer counted.
type lookout struct {
	lineup *pool.Lineup
	found  bool
}

// FindsPayments reports that a batch would not be empty. Until then it may return a job that looks at the new offers.
// The ledger's head must be at the parent.
func (s *Streamer) FindsPayments(batch Batch) (found bool, look Job) {
	t := s.present()
	if t.lookout.found || slices.ContainsFunc(s.runs.live, s.runs.mayPropose) {
		return true, nil
	}
	// Reading under another name leaves the offers new to the turn itself.
	reader := t.at
	reader.Step = chain.Prevote
	if s.busy || s.Pool.Paused() || s.tray.waiting+s.tray.unread(reader) == 0 {
		return false, nil
	}
	if t.lookout.lineup == nil {
		t.lookout.lineup = s.Pool.NewLineup(batch.Time, 1, s.OfferedRation(batch))
	}
	s.busy = true
	at, lineup, read := t.at, t.lookout.lineup, s.tray.read(reader, s.checkAtMost())
	return false, func() func() {
		lots, done := read()
		lineup.Add(lots...)
		full := lineup.Full()
		return func() {
			s.busy = false
			done()
			if t := s.present(); t.at == at {
				t.lookout.found = full
			}
		}
	}
}
