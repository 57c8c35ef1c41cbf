package gather

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// leastRadius is a round trip that any one site is within.
	leastRadius = 5 * time.Millisecond
	// mostSites bounds the collectors that a sender has for one track, however scattered the validators are.
	mostSites = 16
	// mostAudience is as many as one collector should have to send to.
	mostAudience = 64
	// mostPassedOver is how many failed collectors a node looks past. Liars can make honest ones fail, and would be all that is left.
	mostPassedOver = 2
	// servesOn lets an audience hear that its collector has been spared the track, and find another.
	servesOn = time.Second
)

// A track is how this node gets one.
type track struct {
	// collector is nil if it comes straight.
	collector *validator
	since     chain.Time
	// servesUntil is kept ahead while this node tells others that it takes the track straight.
	servesUntil chain.Time
}

// Spared returns the tracks that peers need not send to this node.
func (g *Gatherer) Spared() (spared wire.Tracks) {
	for t := range g.tracks {
		if g.tracks[t].collector != nil && !g.late {
			spared |= wire.Track(t)
		}
	}
	return spared
}

// choose finds the collector for each track. The last stays until the next has confirmed, if it still can.
func (g *Gatherer) choose() {
	near, far := g.survey()
	for _, v := range g.others {
		v.needed = 0
	}
	var twin *validator
	for t := range g.tracks {
		own, bit := &g.tracks[t], wire.Track(t)
		if t%2 == 0 {
			twin = nil
		}
		best := g.bestCollector(near, t, twin)
		switch last := own.collector; {
		case best != nil && best.gives&bit != 0:
			if best != last {
				own.collector, own.since = best, g.now()
			}
		case best == nil || last == nil || last.gives&bit == 0 || !g.offers(last, t):
			own.collector = nil
		}
		for _, v := range []*validator{best, own.collector, g.detour(far, t)} {
			if v != nil {
				v.needed |= bit
			}
		}
		twin = best
		if own.collector == nil || g.late {
			own.servesUntil = g.now().Add(servesOn)
		}
	}
	g.inUse = g.on && (g.Spared() != 0 || slices.ContainsFunc(g.others, func(v *validator) bool {
		p := g.cfg.Table.Get(v.key)
		return p != nil && p.Status.Spared != 0
	}))
}

// survey returns the validators that could collect for this node, and those of other sites, the nearest first.
func (g *Gatherer) survey() (near, far []*validator) {
	measured := slices.DeleteFunc(slices.Clone(g.others), func(v *validator) bool { return !v.measured() })
	slices.SortStableFunc(measured, func(a, b *validator) int { return cmp.Compare(a.trip(), b.trip()) })
	median, known := g.medianTrip(measured)
	if !g.on || !known {
		return nil, nil
	}
	nearest := measured[len(measured)/mostSites].trip()
	radius := max(leastRadius, median/4, nearest*5/4)
	if measured[len(measured)*9/10].trip() <= 2*nearest {
		radius = max(radius, 2*nearest) // most are about equally far, and noise would decide
	}
	for _, v := range measured {
		// One on the edge must not come and go with each measurement.
		v.near = v.trip() <= radius || (v.near && v.trip() <= radius*5/4)
		if v.near {
			near = append(near, v)
		} else {
			far = append(far, v)
		}
	}
	groups := uint64(1) << bits.Len(uint(len(near)/mostAudience))
	return slices.DeleteFunc(near, func(v *validator) bool { return v.group%groups != g.self.group%groups }), far
}

// medianTrip goes by stake, so that it lies between two honest validators' trips.
func (g *Gatherer) medianTrip(nearestFirst []*validator) (trip time.Duration, known bool) {
	sum := g.stakeOf(g.self)
	for _, v := range nearestFirst {
		if sum += g.stakeOf(v); 2*sum > g.cfg.Set().Total() {
			return v.trip(), true
		}
	}
	return 0, false
}

func (g *Gatherer) stakeOf(v *validator) chain.Stake {
	set := g.cfg.Set()
	if seat, member := set.Index(v.key); member {
		return set.At(seat).Stake
	}
	return 0
}

// rank puts tiny seats last, since anyone can have many and can choose their keys.
// The rest are drawn evenly, since a large validator has no wider a link than others.
func (g *Gatherer) rank(v *validator, track int) uint64 {
	if set := g.cfg.Set(); g.stakeOf(v) < set.Total()/chain.Stake(4*set.Len()) {
		return v.ranks[track] >> 1
	}
	return v.ranks[track] | 1<<63
}

// bestCollector returns nil unless one outranks this node. So in each site just the best takes a track straight.
func (g *Gatherer) bestCollector(near []*validator, track int, twin *validator) (best *validator) {
	var failed []uint64
	top := g.rank(g.self, track)
	for _, v := range near {
		switch rank := g.rank(v, track); {
		case rank <= top || v == twin:
		case g.failed.Has(g.now(), v.key):
			failed = append(failed, rank)
		case g.offers(v, track):
			best, top = v, rank
		}
	}
	if len(slices.DeleteFunc(failed, func(rank uint64) bool { return rank < top })) > mostPassedOver {
		return nil
	}
	return best
}

// offers reports that a validator takes a track straight, and is fit to pass it on.
func (g *Gatherer) offers(v *validator, track int) bool {
	if g.find(v.key) != v || !g.answers(v) || g.failed.Has(g.now(), v.key) || g.forgers.Has(g.now(), v.key) {
		return false
	}
	s := &g.cfg.Table.Get(v.key).Status
	return s.Stamp != 0 && s.Spared&wire.Track(track) == 0 && !s.Slow
}

// detour returns the collector in another site that this one listens to as well, or nil. Twin tracks
// have theirs in different sites, so two sites that lose only each other are heard through a third at once.
func (g *Gatherer) detour(far []*validator, track int) (chosen *validator) {
	listens := func(v *validator) bool { return v.near && v.takes&wire.Track(track) != 0 }
	if g.tracks[track].collector != nil || (g.Spared() == 0 && !slices.ContainsFunc(g.others, listens)) {
		return nil
	}
	for _, v := range far {
		if !g.offers(v, track) || (chosen != nil && v.trip() < chosen.trip()+leastRadius) {
			continue
		}
		if chosen != nil || track%2 == 0 {
			return v
		}
		chosen = v
	}
	return chosen
}

// audience returns those that this node passes some tracks on to. Twins begin at opposite ends, which halves the longest wait.
func (g *Gatherer) audience(tracks wire.Tracks) (keys []chain.Key) {
	served := g.served(tracks)
	var far []chain.Key
	for _, v := range g.others {
		switch {
		case v.takes&served == 0:
		case v.near:
			keys = append(keys, v.key)
		default:
			far = append(far, v.key)
		}
	}
	if bits.TrailingZeros16(uint16(served))%2 == 1 {
		slices.Reverse(keys)
	}
	return append(keys, far...)
}

// collects reports that some tracks have an audience here.
func (g *Gatherer) collects(tracks wire.Tracks) bool {
	served := g.served(tracks)
	return served != 0 && slices.ContainsFunc(g.others, func(v *validator) bool { return v.takes&served != 0 })
}

// served leaves out the tracks that this node is spared, or liars could make everyone a collector.
func (g *Gatherer) served(tracks wire.Tracks) wire.Tracks {
	for t := range g.tracks {
		if g.now() >= g.tracks[t].servesUntil {
			tracks &^= wire.Track(t)
		}
	}
	return tracks
}
