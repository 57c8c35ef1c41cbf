package gather

import (
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// probePatience is how long an answer may take before the probe is sent again, and its peer is no longer relied on.
	probePatience = 500 * time.Millisecond
	// The least of tripsKept counts, since a busy core can only add to one. The first few are measured sooner.
	tripsKept                = 3
	remeasureSoon, remeasure = 2 * time.Second, 30 * time.Second
	// overdueAfter is how long past its heartbeat a status may be with the collectors.
	overdueAfter = 400 * time.Millisecond
	// probesAtOnce keeps a set that is short of CPU from adding a message between every pair to its load.
	probesAtOnce = 32
	// A review considers lookedAtOnce for a new measurement, and takes remeasuredAtOnce at most.
	lookedAtOnce, remeasuredAtOnce = 32, 2
)

// probes is where this node has got with its own.
type probes struct {
	// told were needed at the last review.
	told []*validator
	// chaseAt is the earliest time at which an answer or a status can be overdue.
	chaseAt chain.Time
	// turn is the place of the last validator that was considered for a new measurement.
	turn int
}

// A contact is what two validators have told each other over their present link.
type contact struct {
	// trips are the last round trips, trip is the least of them, and near says that it is short.
	trips []time.Duration
	trip  time.Duration
	near  bool

	// probe was first sent at askedAt, and last at sentAt. open says that it has had no answer.
	probe           wire.Probe
	askedAt, sentAt chain.Time
	open            bool
	// This node needs some tracks of it, and it has confirmed those in gives.
	needed, gives wire.Tracks
	// takes are the tracks that it asked of this node, in the probe with the stamp takesAt.
	takes   wire.Tracks
	takesAt wire.Stamp
}

func (c *contact) measured() bool { return len(c.trips) > 0 }

// RoundTrip returns the least of the last few to a validator, if any has been measured.
func (g *Gatherer) RoundTrip(key chain.Key) (time.Duration, bool) {
	if v := g.find(key); v != nil && v.measured() {
		return v.trip, true
	}
	return 0, false
}

// answers reports that a validator has a link, and has not left a probe unanswered.
func (g *Gatherer) answers(v *validator) bool {
	return g.cfg.Table.Serves(g.peerOf(v)) && v.measured() && (!v.open || g.now().Sub(v.askedAt) < probePatience+v.trip)
}

// sendProbes tells collectors what is needed of them, and measures distance.
func (g *Gatherer) sendProbes() {
	for _, v := range slices.Concat(g.needs, g.probes.told) {
		if v.needed != v.probe.Tracks && g.isLinked(v) {
			g.sendProbe(v)
		}
	}
	g.probes.told = append(g.probes.told[:0], g.needs...)
	if g.on && len(g.others) > 0 {
		g.chase()
		g.remeasure()
	}
}

func (g *Gatherer) isLinked(v *validator) bool {
	p := g.peerOf(v)
	return p != nil && p.Up && !p.Indirect
}

// chase probes those that have not answered. It also fetches each status that has not come, so that collectors can't make a validator seem silent.
func (g *Gatherer) chase() {
	now, spared, overdue := g.now(), g.Spared() != 0, g.Heartbeat()+overdueAfter
	if now < g.probes.chaseAt {
		return
	}
	g.probes.chaseAt = now.Add(probePatience)
	room, first := probesAtOnce+len(g.others)/8, g.cfg.Dice.IntN(len(g.others))
	for i := range g.others {
		v := g.others[(first+i)%len(g.others)]
		if !g.isLinked(v) {
			continue
		}
		due, answered := v.sentAt.Add(probePatience), v.measured() && !v.open
		if answered {
			due = max(due, v.peer.StatusAt.Add(overdue))
		}
		if now >= due && room > 0 && (spared || !answered) {
			room--
			g.sendProbe(v)
		} else {
			g.probes.chaseAt = min(g.probes.chaseAt, due)
		}
	}
}

// remeasure goes round the validators. A first trip may be from a busy start, so each gets a second when there is little else to do.
// Only those that could become a collector here get a third soon.
func (g *Gatherer) remeasure() {
	room := remeasuredAtOnce
	for range min(lookedAtOnce, len(g.others)) {
		g.probes.turn = (g.probes.turn + 1) % len(g.others)
		v := g.others[g.probes.turn]
		age := g.now().Sub(v.sentAt)
		if age < remeasureSoon || !v.measured() || v.open || !g.isLinked(v) {
			continue
		}
		if age >= remeasure || (len(v.trips) == 1 && room == remeasuredAtOnce) || (len(v.trips) < tripsKept && g.isCandidate(v)) {
			g.sendProbe(v)
			room--
			if room == 0 {
				return
			}
		}
	}
}

// isCandidate reports that a validator collects for this node, or would if it were near.
func (g *Gatherer) isCandidate(v *validator) bool {
	for t := range g.tracks {
		if g.inGroup(v) && g.rank(v, t) >= g.rank(cmp.Or(g.tracks[t].collector, g.self), t) {
			return true
		}
	}
	return false
}

// Check asks a validator straight if it has not been heard for some time, before collectors could cost it its turn.
func (g *Gatherer) Check(key chain.Key, unheardFor time.Duration) {
	v, p := g.find(key), g.cfg.Table.Get(key)
	if g.Spared() != 0 && v != nil && g.cfg.Table.Serves(p) && g.cfg.Clock.Reached(max(p.Heard, v.sentAt).Add(unheardFor)) {
		g.sendProbe(v)
	}
}

func (g *Gatherer) sendProbe(v *validator) {
	if !v.open {
		v.askedAt = g.now()
	}
	if !v.open || v.needed != v.probe.Tracks {
		v.probe = wire.Probe{Stamp: g.nextStamp(), Nonce: g.cfg.Dice.Uint64(), Tracks: v.needed}
	}
	v.open, v.sentAt, v.gives = true, g.now(), v.gives&v.needed
	g.cfg.SendAll([]chain.Key{v.key}, wire.About(new(v.probe)))
}

// OnProbe answers a validator's probe, or takes its answer.
func (g *Gatherer) OnProbe(link chain.Key, m *wire.Probe) {
	v := g.find(link)
	switch {
	case v == nil:
	case !m.Answers:
		if m.Stamp > v.takesAt {
			g.setTakes(v, m.Tracks)
			v.takesAt = m.Stamp
		}
		answer := &wire.Probe{Stamp: g.nextStamp(), Nonce: m.Nonce, Answers: true}
		g.cfg.SendAll([]chain.Key{link}, wire.News{Status: g.cfg.Status()}.With(answer))
	case v.open && m.Nonce == v.probe.Nonce:
		if v.gives != v.probe.Tracks {
			g.reviewed = 0
		}
		if !v.measured() {
			g.sites.surveyedAt = 0
		}
		v.trips = append(v.trips[max(len(v.trips)+1-tripsKept, 0):], v.probe.Stamp.Age(g.now()))
		v.trip = slices.Min(v.trips)
		v.open, v.gives, v.lag, v.stamp = false, v.probe.Tracks, m.Stamp.Age(g.now()), min(v.stamp, m.Stamp)
	}
}
