package chainstate

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

func TestTempoFollowsTheBatchesDatesWithinTheRule(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		interval, apart time.Duration
		inEightSeconds  uint64
	}{
		"a block a second":           {time.Second, time.Second, 8},
		"slower blocks":              {time.Minute, time.Minute, 8},
		"a busy chain":               {100 * ms, 100 * ms, 80},
		"one across sites":           {100 * ms, 125 * ms, 64},
		"an idle one":                {100 * ms, time.Second, 8},
		"dates that a liar bunched":  {time.Second, ms, 8},
		"the same, with no interval": {0, ms, 800},
	} {
		s, header := New(), chain.BatchHeader{}
		for range 300 {
			header = chain.BatchHeader{Seq: header.Seq + 1, Parent: header.ID(), Time: header.Time.Add(c.apart)}
			s.Note(header)
		}
		s.JumpTo(chain.Header{Tip: header.Ref()})
		s.MeasureTempo(c.interval)
		// A head whose batch has yet to come says nothing new.
		s.JumpTo(chain.Header{Tip: chain.BatchRef{Seq: header.Seq + 1}})
		s.MeasureTempo(c.interval)
		if got := s.Tempo().In(8 * time.Second); got != c.inEightSeconds {
			t.Errorf("%s: 8 s bring %d batches, want %d", name, got, c.inEightSeconds)
		}
	}
}

func TestADateFarAheadLeavesHalfOfTheTempo(t *testing.T) {
	const interval = 100 * time.Millisecond
	s, header := New(), chain.BatchHeader{}
	commit := func(after time.Duration) {
		header = chain.BatchHeader{Seq: header.Seq + 1, Parent: header.ID(), Time: header.Time.Add(after)}
		s.Note(header)
		s.JumpTo(chain.Header{Tip: header.Ref()})
		s.MeasureTempo(interval)
	}
	for range 50 {
		commit(interval)
	}
	commit(10 * time.Second)
	for i := range 100 {
		if commit(0); s.Tempo() < 5 {
			t.Fatalf("%d batches later it is %d", i+1, s.Tempo())
		}
	}
	for range 20 {
		commit(time.Second)
	}
	if s.Tempo() != 1 {
		t.Errorf("an idle chain's is %d", s.Tempo())
	}
}
