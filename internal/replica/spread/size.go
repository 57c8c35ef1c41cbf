package spread

import "time"

const (
	// slowBlock is how long a block may take, beyond the network's round trips, before its batch counts as too large.
	slowBlock = 1500 * time.Millisecond
	// leastLimit is so small that size is not what holds a block up.
	leastLimit = 8192
	// mostChange is the factor by which one block can move the limit.
	mostChange = 4
	// afterFailure is how many times what has lately been carried a batch may hold, once a round has failed.
	afterFailure = 4
)

// A Sizer keeps batches to what the cluster has lately carried. Every node watches every block, so the
// next proposer knows what the last one found out.
type Sizer struct {
	most, limit int
	// carried is the largest batch that has lately been on time. The limit stays above it, so that
	// a hostile proposer that drags out its own turns can't shrink the others'.
	carried int
	// failed says that a round has lowered carried since the last commit. Only one may, since hostile turns come in runs.
	failed bool
}

// NewSizer starts at the chain's own limit.
func NewSizer(maxBatch int) *Sizer { return &Sizer{most: maxBatch, limit: maxBatch} }

// Limit returns the most payments for the next batch.
func (s *Sizer) Limit() int { return s.limit }

// Full reports that a batch had no room to spare.
func (s *Sizer) Full(count int) bool { return count >= s.limit*3/4 }

// Committed takes a block's payments, and the time from when it was due to its commit.
func (s *Sizer) Committed(count int, took, roundTrip time.Duration) {
	slow := slowBlock + 3*roundTrip
	s.carried, s.failed = s.carried*7/8, false
	// fits is the batch that would just have been on time, were all the time spent on its payments.
	fits := int(float64(count) * float64(slow) / float64(max(took, slow/mostChange)))
	switch {
	case took <= slow:
		s.carried = max(s.carried, count)
		if s.set(max(s.limit, fits)); took < slow/2 && count < s.limit/2 {
			s.set(2 * s.limit) // so that a light load too finds that the trouble has passed
		}
	case count >= leastLimit:
		s.set(min(s.limit, max(fits, s.limit/mostChange)))
	}
}

// Failed takes a round that failed with its proposer present, and the payments of its batch if that was seen.
func (s *Sizer) Failed(count int) {
	if count >= leastLimit {
		if !s.failed {
			s.carried, s.failed = s.carried*3/4, true
		}
		s.limit = min(s.limit, max(count/2, s.limit/mostChange))
	}
	s.set(min(s.limit, afterFailure*s.carried))
}

func (s *Sizer) set(limit int) { s.limit = min(max(limit, s.carried, leastLimit), s.most) }
