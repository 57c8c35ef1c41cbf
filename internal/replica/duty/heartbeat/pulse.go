package heartbeat

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
)

// Once a block is listensFor late, whoever was lost has been found, and more messages could only feed the stall.
// The pulse goes on a little longer, for peers that entered the height later.
const listensFor, pulsesFor = 2 * time.Second, 3 * time.Second

// keepPulse lets validators tell within a fraction of a second that one of them is lost. While blocks come, votes stand in for it.
func (b *Heart) keepPulse() {
	h := b.Height.State
	if !b.Anchor.Allows(release.Pulses) || !b.Tree.InMesh() {
		return
	}
	for _, key := range b.Peers.TakeReturned() {
		b.Net.Send(key, wire.About(wire.Missed{}))
	}
	b.callIfUnanswered()
	late := b.Now().Sub(h.Due)
	// A holder of orphans may have its link full of them.
	if late < listensFor && h.Rounds != nil && !b.Progress.BringsOrphans() && b.Clock.Reached(h.Pause.Over) {
		b.Peers.Listen(h.Set, b.Fork())
		b.checkProposers()
	}
	if late >= pulsesFor || !h.Set.Has(b.Self) {
		return
	}
	pulse := b.Peers.Pulse(h.Set)
	if b.Clock.Reached(max(b.toldAt, h.Pause.Due).Add(pulse)) && !b.Peers.Remote(h.Set) {
		b.broadcast(wire.News{Votes: h.Mine}, nil, true)
		b.Clock.WakeAt(b.Now().Add(pulse))
	}
}

// checkProposers leaves a round trip before they would count as silent. Asking everyone would swamp each validator that stalls.
func (b *Heart) checkProposers() {
	if h := b.Height; b.Net.Gatherer.InUse() {
		for _, key := range []chain.Key{h.ProposerOf(h.Round()), h.ProposerAt(h.Number+1, 0)} {
			b.Net.Gatherer.Check(key, 2*b.Peers.Pulse(h.Set))
		}
	}
}
