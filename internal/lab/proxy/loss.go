package proxy

import (
	"math/rand/v2"
	"time"
)

const (
	packetBytes = 1460
	// leastTimeout is what Linux adds to a round trip before it sends a packet again unprompted.
	leastTimeout = 200 * time.Millisecond
	// prompts is how many later packets make it do so at once.
	prompts = 3
	// After mostTries an end would have given the link up.
	mostTries = 8
)

// lossDelay draws how long TCP takes to make good the packets that a chunk loses. It leaves out TCP's smaller window.
func lossDelay(bytes int, loss float64, roundTrip time.Duration, draw func() float64) (longest time.Duration) {
	for after := (bytes - 1) / packetBytes; after >= 0 && loss > 0; after-- {
		var delay time.Duration
		timeout := leastTimeout + roundTrip
		for try := 0; try < mostTries && draw() < loss; try++ {
			if try == 0 && after >= prompts {
				delay += roundTrip
			} else {
				delay, timeout = delay+timeout, 2*timeout
			}
		}
		longest = max(longest, delay)
	}
	return longest
}

// travelTime is how long a chunk takes, unless the link is cut or delayed.
func (n *Network) travelTime(link Link, bytes int) time.Duration {
	distance := n.distance(link)
	return distance + lossDelay(bytes, n.Condition(link).Loss, 2*distance, rand.Float64)
}
