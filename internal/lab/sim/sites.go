package sim

import (
	"math"
	"time"
)

// A geography gives the round trip between the nodes with two indexes. A plan with none has everyone its latency apart.
type geography func(a, b int) time.Duration

// siteOf spreads nodes over the reference's four sites, with 30, 10, 30 and 30 of each hundred.
func siteOf(index int) int { return [...]int{0, 2, 3, 0, 2, 3, 1, 0, 2, 3}[index%10] }

func fourSites(a, b int) time.Duration {
	trips := [4][4]time.Duration{{0, 30, 60, 80}, {30, 0, 70, 100}, {60, 70, 0, 140}, {80, 100, 140, 0}}
	return trips[siteOf(a)][siteOf(b)] * time.Millisecond
}

func oneSite(int, int) time.Duration { return 0 }

// scattered puts nodes evenly over a square, whose opposite corners are 200 ms apart.
func scattered(a, b int) time.Duration {
	const plastic, side = 1.324717957244746, 141 * time.Millisecond
	apart := func(step float64) float64 { return math.Mod(float64(a)*step, 1) - math.Mod(float64(b)*step, 1) }
	return time.Duration(math.Hypot(apart(1/plastic), apart(1/plastic/plastic)) * float64(side))
}

// delayBetween is how long a message takes.
func (w *world) delayBetween(from, to *node) time.Duration {
	if w.plan.geography != nil {
		return w.plan.geography(from.index, to.index)/2 + w.dice.span(0, w.jitter)
	}
	return w.delay()
}
