package progress

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/cede"
)

// OfferTurns keeps this node's word on its first turns up to date. voting says that it could take one now.
func (m *Meter) OfferTurns(voting bool) {
	h := m.Height
	var restsUntil chain.Time
	if h.Opens < h.Due {
		restsUntil = h.Due
	}
	h.Ceding.Step(cede.View{
		Fork: m.Fork(), Height: h.Number, Set: h.Set, Interval: m.BlockInterval(), RestsUntil: restsUntil, Slow: m.Peers.SaysSlow(m.Self),
		Calm: voting && h.HasDeputies() && !m.BringsOrphans() && !m.Orphans.Replay.MayOwe(),
	})
}

// TurnTakes is as Takes in cede.Config.
func (m *Meter) TurnTakes(key chain.Key) uint64 {
	p := m.Peers.Get(key)
	if !m.Peers.Serves(p) || !p.Status.Voting || p.Status.Slow || p.Status.Fork != m.Fork() || m.Peers.MissedPulse(key) {
		return 0
	}
	return p.Status.Turns.Takes
}
