package wallclock

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

func TestNoTimeIsBorneOutUntilTheAnchorTellsIt(t *testing.T) {
	c := New(func() (time.Time, time.Duration) { return time.Unix(7300, 0), 0 })
	before := c.BorneOut()
	if c.Confirm(time.Unix(100, 0)); before != 0 || c.BorneOut() != 105_000 {
		t.Errorf("two hours ahead, it went by %d ms and then by %d", before, c.BorneOut())
	}
}

func TestTheClockGoesOnlyAsFarAsTheAnchorBearsOut(t *testing.T) {
	var wall, elapsed int64
	c := New(func() (time.Time, time.Duration) { return time.Unix(wall, 0), time.Duration(elapsed) * time.Second })
	for _, step := range []struct {
		wall, elapsed, anchor, want int64
		ahead                       bool
	}{
		{wall: 100, anchor: 100, want: 100},
		{wall: 101, elapsed: 1, want: 101},
		{wall: 99, elapsed: 3, want: 102}, // set back by 4 s
		{wall: 101, elapsed: 5, want: 103},
		{wall: 111, elapsed: 11, want: 111},
		{wall: 3712, elapsed: 12, anchor: 112, want: 117}, // an hour ahead
		{wall: 114, elapsed: 14, want: 118},
		{wall: 130, elapsed: 30, anchor: 5, want: 130},    // the anchor's is behind
		{wall: 131, elapsed: 31, anchor: 3731, want: 131}, // and then ahead
		{wall: 500, elapsed: 32, want: 137},               // woken from sleep
		{wall: 501, elapsed: 33, anchor: 501, want: 501},
		{wall: 400, elapsed: 35, want: 502, ahead: true},
	} {
		if wall, elapsed = step.wall, step.elapsed; step.anchor != 0 {
			c.Confirm(time.Unix(step.anchor, 0))
		}
		if got := c.Now(); got != chain.Time(1000*step.want) || (c.Check() != nil) != step.ahead {
			t.Fatalf("%+v: got %d ms and %v", step, got, c.Check())
		}
	}
}

func TestANodeThatRestartsUnderASlowAnchorKeepsUpWithTheChain(t *testing.T) {
	var elapsed int64
	c := New(func() (time.Time, time.Duration) {
		return time.Unix(1000+elapsed, 0), time.Duration(elapsed) * time.Second
	})
	expect := func(seconds chain.Time) {
		t.Helper()
		if c.Rewind(); c.Now() != 1000*seconds {
			t.Fatalf("got %d ms, want %d s", c.Now(), seconds)
		}
	}
	c.Committed(500_000) // the newest batch on its disk
	expect(1000)
	c.Confirm(time.Unix(900, 0))
	expect(905)
	c.Committed(990_000)
	expect(990)
	elapsed = 2
	c.Committed(992_000) // a batch that it dated itself takes it no further
	expect(992)
	c.Committed(2_000_000)
	expect(1002)
}
