package group

import (
	"testing"
	"time"
)

func TestTheLeadMovesOnlyForALastingGainAndEverMoreSeldom(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	first := w.leader()
	second := w.others(first, 1)[0]
	favour := func(h *host, by, span time.Duration, want *host) {
		t.Helper()
		for _, other := range w.hosts {
			other.quorumTrip = 200 * time.Millisecond
		}
		h.quorumTrip -= by
		if w.run(span); w.leader() != want {
			w.failf("%s does not lead, after %s was nearer by %s for %s", want.name, h.name, by, span)
		}
	}
	favour(second, nearerBy/2, 2*nearerFor, first)
	favour(second, 2*nearerBy, nearerFor-time.Second, first)
	favour(first, 0, time.Second, first)
	favour(second, 2*nearerBy, nearerFor-time.Second, first)
	favour(second, 2*nearerBy, 3*time.Second, second)
	favour(first, 2*nearerBy, nearerFor+2*time.Second, first)
	favour(second, 2*nearerBy, nearerFor+2*time.Second, first)
	favour(second, 2*nearerBy, nearerFor, second)
}
