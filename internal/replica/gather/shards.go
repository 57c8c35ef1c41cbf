package gather

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// shardGrace is how long after the first shard of a layout the others may come.
	shardGrace = 300 * time.Millisecond
	// mostShardsMissed is more turns than hostile proposers, who can starve an honest collector, often get in a row.
	mostShardsMissed = 12
)

// A delivery is the tracks on which the shards of a height's first layout have yet to come.
type delivery struct {
	at      chain.Position
	layout  shard.Layout
	awaited wire.Tracks
	// dueAt is when it is judged. It is kept for a while after that, or a late shard would count against all the others.
	dueAt  chain.Time
	judged bool
}

// PassOn sends a message to this node's audience on its tracks. The caller has checked it, and passes it only once.
func (g *Gatherer) PassOn(m *wire.Message) { g.PassOnBut(m, func(chain.Key) bool { return false }) }

// PassOnBut is PassOn, less those that have been sent the message already.
func (g *Gatherer) PassOnBut(m *wire.Message, has func(chain.Key) bool) {
	if g.collects(m.Tracks) {
		g.cfg.SendAll(slices.DeleteFunc(g.audience(m.Tracks), has), m)
	}
	at, layout := turnOf(m)
	// Liars have some later round at most heights, and may send any number of parts.
	if m.Shard == nil || !g.inUse || at.Round > 0 {
		return
	}
	i := slices.IndexFunc(g.deliveries, func(d delivery) bool { return d.at == at })
	if i < 0 {
		i, g.deliveries = len(g.deliveries), append(g.deliveries, delivery{at: at, layout: layout, awaited: wire.TracksOf(layout), dueAt: g.now().Add(shardGrace)})
	}
	if d := &g.deliveries[i]; d.layout == layout {
		d.awaited &^= m.Tracks
	}
}

// turnOf takes a part or a proposal.
func turnOf(m *wire.Message) (chain.Position, shard.Layout) {
	if m.Part != nil {
		return m.Part.Position(), m.Part.Shards
	}
	p := m.Proposal
	return chain.Position{Fork: p.Header.Fork, Height: p.Header.Height, Round: p.Round, Step: chain.Propose}, p.Shards
}

func (g *Gatherer) concludeDeliveries() {
	for i := range g.deliveries {
		d := &g.deliveries[i]
		if d.judged || g.now() < d.dueAt {
			continue
		}
		d.judged = true
		for t, own := range g.tracks {
			if wire.TracksOf(d.layout)&wire.Track(t) != 0 && own.collector != nil {
				g.judge(own.collector, &own.collector.shardsMissed, mostShardsMissed, d.awaited&wire.Track(t) == 0)
			}
		}
	}
	g.deliveries = slices.DeleteFunc(g.deliveries, func(d delivery) bool { return g.now().Sub(d.dueAt) > pileLife })
}
