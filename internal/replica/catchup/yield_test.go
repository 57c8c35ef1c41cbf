package catchup

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
)

func TestHistoryWaitsForTimelyBlocksButNotForEver(t *testing.T) {
	for late, want := range map[int]time.Duration{0: time.Second, 1: 2*time.Second + calmFor, 40: longestPause} {
		made, state := chainstatetest.New(40)
		var clock alarm.Alarm
		m := New(Config{Clock: &clock, Chain: state})
		const start chain.Time = 1000
		clock.Set(start)
		for height := 1; m.yields(Goal{Pace: time.Second}); height++ {
			clock.Set(clock.Now().Add(time.Second))
			if height <= late {
				clock.Set(clock.Now().Add(time.Second))
			}
			made.Commit(state, height)
		}
		if waited := clock.Now().Sub(start); waited != want {
			t.Errorf("after %d late blocks it waited %s, want %s", late, waited, want)
		}
	}
}
