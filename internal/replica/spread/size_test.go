package spread

import (
	"testing"
	"time"
)

const mostBatch = 1 << 19

// carry returns how long a cluster with some rate takes over a full batch.
func carry(s *Sizer, perSecond int) time.Duration {
	took := 300*time.Millisecond + time.Duration(s.Limit())*time.Second/time.Duration(perSecond)
	s.Committed(s.Limit(), took, 0)
	return took
}

func TestBatchesSettleAtWhatTheClusterCarriesAndFollowIt(t *testing.T) {
	s := NewSizer(mostBatch)
	for _, rate := range []int{50_000, 200_000, 20_000} {
		for range 20 {
			carry(s, rate)
		}
		for range 20 {
			if took := carry(s, rate); took < time.Second || took > 1800*time.Millisecond {
				t.Fatalf("at %d a second a batch took %s", rate, took)
			}
		}
	}
}

func TestAFailedRoundIsRememberedAtTheNextHeight(t *testing.T) {
	s := NewSizer(mostBatch)
	s.Committed(3000, 300*time.Millisecond, 0)
	s.Failed(0)
	s.Committed(s.Limit(), 1200*time.Millisecond, 0)
	if s.Limit() > 16_000 {
		t.Errorf("after a stall at 3,000 a second, the limit is %d", s.Limit())
	}
}

func TestSlowHostileTurnsLeaveRoomForWhatIsCarried(t *testing.T) {
	const rate = 200_000
	s := NewSizer(mostBatch)
	for turn := range 50 {
		if turn%5 == 4 {
			s.Committed(leastLimit, 2500*time.Millisecond, 0)
		} else if s.Committed(min(rate, s.Limit()), 600*time.Millisecond, 0); s.Limit() < rate {
			t.Fatalf("after turn %d the limit is %d", turn, s.Limit())
		}
	}
}

// A hostile proposer can announce any size and then send nothing, and a third of the stake has four turns in a row every 81 s.
func TestARunOfFailedHostileRoundsLeavesRoomForWhatIsCarried(t *testing.T) {
	const rate = 200_000
	for _, announced := range []int{0, leastLimit, rate / 2, rate, mostBatch} {
		s := NewSizer(mostBatch)
		s.Committed(rate, time.Second, 0)
		for range 8 {
			s.Failed(announced)
		}
		if s.Limit() < rate*3/4 {
			t.Errorf("after failed batches of %d, the limit is %d", announced, s.Limit())
		}
	}
}
