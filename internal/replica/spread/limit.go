package spread

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// WorkInATurn is how long executing a batch may take. Votes and the ledger's move take about as long whatever its size, so less would cost throughput.
const WorkInATurn = 700 * time.Millisecond

// Limit returns the most entries that this node's batch may hold: what it and a quorum say that they execute in a turn. So a
// backlog can't make the batches that would drain it fail, and no proposer's failure outlasts its height. See journal/a-batchs-limit.md.
// Rounds that fail all the same may do so for want of links, so each halves the limit. From the third, the
// proposer may be sending every payment itself, and each quarters that.
func (s *Streamer) Limit(failedRounds int) int {
	if at := s.Turns.Present(); s.fitsAt != at {
		s.fits, s.fitsAt = s.fitsInATurn(), at
	}
	limit := min(s.fits, s.maxBatch()) >> min(failedRounds, 4)
	if s.strained(failedRounds) {
		failedRounds = max(failedRounds, 4)
	}
	if failedRounds > 2 {
		limit = min(limit, s.mostSpelled()>>min(2*(failedRounds-2), 10))
	}
	return max(limit, 1)
}

// fitsInATurn has a floor, from which one batch shows that machines are quick again.
func (s *Streamer) fitsInATurn() int {
	turn := max(WorkInATurn, s.Turns.Interval())
	return max(int(float64(s.Peers.QuorumSpeed(s.Turns.Set()))*turn.Seconds()), s.unit()/4)
}

// strained reports that rounds keep failing while a validator is swamped. That one may be the only way to others,
// and passes a batch on only once it has checked it. Each try then takes seconds, so the next must be small.
func (s *Streamer) strained(failedRounds int) bool {
	return failedRounds >= 2 && slices.ContainsFunc(s.Turns.Set().Voters(), func(v chain.Validator) bool { return s.Peers.Swamped(v.Key) })
}

// RunsWouldSwamp reports that the next batch must be smaller than runs would make it.
// A voter that gets no parts checks all their payments, and every voter checks their stand-ins.
func (s *Streamer) RunsWouldSwamp(failedRounds int) bool {
	return s.strained(failedRounds) && s.runs.ready > s.Limit(failedRounds)
}
