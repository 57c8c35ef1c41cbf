package gather

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// leastRadius is a round trip that any one site is within.
	leastRadius = 5 * time.Millisecond
	// mostSites bounds the collectors that a sender has for one track, however scattered the validators are.
	mostSites = 16
	// mostAudience is as many as one collector should have to send to.
	mostAudience = 64
	// resurveyEvery is how long a validator's second and later trips may wait to count.
	resurveyEvery = time.Second
)

// sites is how this node has last divided the others by distance.
type sites struct {
	// near could collect for this node, and far are in other sites. The nearest come first.
	near, far []*validator
	// groupBits are those of a validator's group that part this node's site.
	groupBits uint64
	// surveyedAt is 0 once they must be divided anew.
	surveyedAt chain.Time
}

func (g *Gatherer) survey() (near, far []*validator) {
	if !g.on {
		return nil, nil
	}
	g.followStakes()
	if s := &g.sites; s.surveyedAt == 0 || g.now().Sub(s.surveyedAt) >= resurveyEvery {
		s.near, s.far = g.divide()
		s.surveyedAt = g.now()
	}
	return g.sites.near, g.sites.far
}

func (g *Gatherer) divide() (near, far []*validator) {
	measured := slices.DeleteFunc(slices.Clone(g.others), func(v *validator) bool { return !v.measured() })
	slices.SortFunc(measured, func(a, b *validator) int { return cmp.Or(cmp.Compare(a.trip, b.trip), a.place-b.place) })
	median, known := g.medianTrip(measured)
	if !known {
		return nil, nil
	}
	nearest := measured[len(measured)/mostSites].trip
	radius := max(leastRadius, median/4, nearest*5/4)
	if measured[len(measured)*9/10].trip <= 2*nearest {
		radius = max(radius, 2*nearest) // most are about equally far, and noise would decide
	}
	for _, v := range measured {
		// One on the edge must not come and go with each measurement.
		v.near = v.trip <= radius || (v.near && v.trip <= radius*5/4)
		if v.near {
			near = append(near, v)
		} else {
			far = append(far, v)
		}
	}
	g.sites.groupBits = uint64(1)<<bits.Len(uint(len(near)/mostAudience)) - 1
	return slices.DeleteFunc(near, func(v *validator) bool { return !g.inGroup(v) }), far
}

func (g *Gatherer) inGroup(v *validator) bool { return (v.group^g.self.group)&g.sites.groupBits == 0 }

// medianTrip goes by stake, so that it lies between two honest validators' trips.
func (g *Gatherer) medianTrip(nearestFirst []*validator) (trip time.Duration, known bool) {
	sum := g.self.stake
	for _, v := range nearestFirst {
		if sum += v.stake; 2*sum > g.staked.Total() {
			return v.trip, true
		}
	}
	return 0, false
}
