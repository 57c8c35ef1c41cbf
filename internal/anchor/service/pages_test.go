package service

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
)

func TestReveal(t *testing.T) {
	const ms = time.Millisecond
	registration := &chain.Registration{}
	entries := []anchor.Entry{{Time: 0, Registration: registration}, {Time: 10, Registration: registration}, {Time: 20}}
	for _, c := range []struct {
		entries, visible int
		lag, now, wait   time.Duration
	}{
		{entries: 0, wait: remote.MaxWait},
		{entries: 2, now: 10 * ms, visible: 2, wait: linger - 10*ms},
		{entries: 3, now: 20 * ms, visible: 3, wait: 0},
		{entries: 3, now: -time.Hour, visible: 3, wait: 0},
		{entries: 3, lag: 4000 * ms, now: 3999 * ms, visible: 0, wait: 21 * ms},
		{entries: 3, lag: 4000 * ms, now: 4010 * ms, visible: 2, wait: 10 * ms},
	} {
		if visible, wait := reveal(entries[:c.entries], c.lag, time.UnixMilli(0).Add(c.now), false); len(visible) != c.visible || wait != c.wait {
			t.Errorf("%+v: got %d entries and a wait of %s", c, len(visible), wait)
		}
	}
}

func TestOnlyAProofWaitsForAPollWhoseReaderHasALine(t *testing.T) {
	entries := []anchor.Entry{{Proof: new(chain.Header)}, {Proof: new(chain.Header)}, {Renewal: true}}
	for count, want := range map[int]time.Duration{2: linedLinger, 3: 0} {
		if _, wait := reveal(entries[:count], 0, time.UnixMilli(0), true); wait != want {
			t.Errorf("%d entries wait for %s", count, wait)
		}
	}
}
