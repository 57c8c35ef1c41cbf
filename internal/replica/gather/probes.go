package gather

import (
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
)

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

// sendProbes tells collectors what is needed of them, and measures distance. It also
// fetches each status that has not come, so that collectors can't make a validator seem silent.
func (g *Gatherer) sendProbes() {
	now, spared, overdue := g.now(), g.Spared() != 0, g.Heartbeat()+overdueAfter
	room, routine, first := probesAtOnce+len(g.others)/8, 2, g.cfg.Dice.IntN(len(g.others)+1)
	for i := range g.others {
		v := g.others[(first+i)%len(g.others)]
		p := g.peerOf(v)
		switch age := now.Sub(v.sentAt); {
		case p == nil || !p.Up || p.Indirect:
		case v.needed != v.probe.Tracks:
			g.sendProbe(v)
		case !g.on || room == 0 || age < probePatience:
		case v.open || !v.measured() || (spared && now.Sub(p.StatusAt) >= overdue):
			room--
			g.sendProbe(v)
		case routine > 0 && (age >= remeasure || (age >= remeasureSoon && len(v.trips) < tripsKept)):
			routine--
			g.sendProbe(v)
		}
	}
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
