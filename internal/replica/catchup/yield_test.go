package catchup

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
)

func TestHistoryWaitsForTimelyBlocksButNotForEver(t *testing.T) {
	for gap, want := range map[time.Duration]time.Duration{time.Second: calmFor, 2 * time.Second: longestPause} {
		made, state := chainstatetest.New(40)
		var clock alarm.Alarm
		m := New(Config{Clock: &clock, Chain: state})
		const start chain.Time = 1000
		clock.Set(start)
		for height := 1; m.yields(Goal{Pace: time.Second}); height++ {
			clock.Set(clock.Now().Add(gap))
			made.Commit(state, height)
		}
		if waited := clock.Now().Sub(start); waited != want {
			t.Errorf("with a block each %s it waited %s, want %s", gap, waited, want)
		}
	}
}
