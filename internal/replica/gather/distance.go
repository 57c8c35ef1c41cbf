package gather

import (
	"cmp"
	"math"
	"time"
)

// Large reports that the set has enough validators for collectors, and so for distances to be measured.
func (g *Gatherer) Large() bool { return g.cfg.Set().Len() > cmp.Or(g.cfg.From, gatherFrom) }

// QuorumTrip returns the round trip within which a quorum lies, if that has been measured.
func (g *Gatherer) QuorumTrip() (trip time.Duration, known bool) {
	set := g.cfg.Set()
	nearness := set.Reached(set.IsQuorum, func(seat int) uint64 {
		key := set.At(seat).Key
		if trip, measured := g.RoundTrip(key); measured || key == g.self.key {
			return uint64(math.MaxInt64 - trip)
		}
		return 0
	})
	return time.Duration(math.MaxInt64 - nearness), g.on && nearness != 0
}
