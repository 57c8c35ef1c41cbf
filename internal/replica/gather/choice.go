package gather

import (
	"math/bits"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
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
	for _, v := range g.needs {
		v.needed = 0
	}
	g.needs = g.needs[:0]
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
				v.needed, g.needs = v.needed|bit, append(g.needs, v)
			}
		}
		twin = best
		if own.collector == nil || g.late {
			own.servesUntil = g.now().Add(servesOn)
		}
	}
	g.inUse = g.on && (g.Spared() != 0 || slices.ContainsFunc(g.others, func(v *validator) bool {
		p := g.peerOf(v)
		return p != nil && p.Status.Spared != 0
	}))
}

// rank puts tiny seats last, since anyone can have many and can choose their keys.
// The rest are drawn evenly, since a large validator has no wider a link than others.
func (g *Gatherer) rank(v *validator, track int) uint64 {
	if v.stake < g.leastStake {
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
	s := &g.peerOf(v).Status
	return s.Stamp != 0 && s.Spared&wire.Track(track) == 0 && !s.Slow
}

// detour returns the collector in another site that this one listens to as well, or nil. Twin tracks
// have theirs in different sites, so two sites that lose only each other are heard through a third at once.
func (g *Gatherer) detour(far []*validator, track int) (chosen *validator) {
	listens := func(v *validator) bool { return v.near && v.takes&wire.Track(track) != 0 }
	if g.tracks[track].collector != nil || (g.Spared() == 0 && !slices.ContainsFunc(g.listeners, listens)) {
		return nil
	}
	for _, v := range far {
		if (chosen != nil && v.trip < chosen.trip+leastRadius) || !g.offers(v, track) {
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
	for _, v := range g.listeners {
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

func (g *Gatherer) setTakes(v *validator, tracks wire.Tracks) {
	v.takes = tracks
	switch at, listed := slices.BinarySearchFunc(g.listeners, v.place, func(l *validator, place int) int { return l.place - place }); {
	case tracks != 0 && !listed:
		g.listeners = slices.Insert(g.listeners, at, v)
	case tracks == 0 && listed:
		g.listeners = slices.Delete(g.listeners, at, at+1)
	}
}

// collects reports that some tracks have an audience here.
func (g *Gatherer) collects(tracks wire.Tracks) bool {
	served := g.served(tracks)
	return served != 0 && slices.ContainsFunc(g.listeners, func(v *validator) bool { return v.takes&served != 0 })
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
