// Package keywatch trades the hand-overs of the anchor's key with peers, and notices that the node's log ends under a retired key.
package keywatch

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/peer/wire"
)

// handoverGrace is how long a ready node answers on, since the news of a hand-over can outrun its entry.
const handoverGrace = 2 * time.Second

// Config is all that a Watch may touch.
type Config struct {
	Retired *remote.Retirements
	// HearsPeers says that the node takes news of the anchor from its peers.
	HearsPeers bool
	Send       func(to chain.Key, m *wire.Message)
	Broadcast  func(*wire.Message)
}

// A Watch is used only on the loop.
type Watch struct {
	cfg Config
	// own are the log's keys at the last step.
	own anchor.Keys
	// soundAt is when the node was last ready with no news against its key.
	soundAt time.Time
}

// New takes the keys of the log that the node starts with.
func New(cfg Config, own anchor.Keys) *Watch { return &Watch{cfg: cfg, own: own} }

// Greet tells a peer of the hand-overs in the log, if there are any.
func (w *Watch) Greet(peer chain.Key) {
	if len(w.own.Handovers) > 0 {
		w.cfg.Send(peer, wire.News{Handovers: w.own.Handovers}.Alone())
	}
}

// Hear takes the hand-overs in a peer's message.
func (w *Watch) Hear(peer chain.Key, shown []chain.Handover) {
	switch known := len(w.own.Handovers); {
	case len(shown) > 0 && len(shown) < known:
		w.Greet(peer)
	case len(shown) > known && w.cfg.HearsPeers:
		// One is enough to end the log's key, and bounds the work.
		_, _ = w.cfg.Retired.Hear(w.own, shown[:known+1])
	}
}

// Step reports that the node must not answer from its log.
func (w *Watch) Step(own anchor.Keys, isReady bool, now time.Time) (isRetired bool) {
	if len(own.Handovers) > len(w.own.Handovers) {
		w.cfg.Broadcast(wire.News{Handovers: own.Handovers}.Alone())
	}
	w.own = own
	if w.cfg.Retired.Outdate(own) {
		return now.Sub(w.soundAt) > handoverGrace
	}
	if isReady {
		w.soundAt = now
	}
	return false
}
