// Package anchornews passes the anchor's entries and notices between peers, so that a node hears of them before its own poll returns.
package anchornews

import (
	"cmp"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/bars"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/startup"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Feed      *anchorcopy.Feed
	Sources   *anchorcopy.Sources
	Freshness *startup.Freshness
	Net       *network.Network
	Sockets   network.Links

	// Relays says that the anchor's log passes between peers.
	Relays bool
}

// A Relay knows what it has passed on, and who has forged a piece of the log.
type Relay struct {
	Config
	entries uint64
	notice  chain.Signature
	forgers bars.List
}

// pushedTail is the most entries in a push. A peer that lacks more pulls them.
const pushedTail = 16

// Begin takes the log that the node starts with for old news.
func (r *Relay) Begin() { r.entries = r.Anchor.Len() }

// Hear takes any news of the anchor that rides along with a message.
func (r *Relay) Hear(p *network.Peer, m *wire.Message) {
	if r.Relays && !r.forgers.Has(r.Now(), p.Key) && !r.Freshness.AwaitsHandover() {
		r.Net.Shun(p, &r.forgers, r.take(p, m))
	}
}

// take takes what a peer relays, and returns an error if that is forged.
func (r *Relay) take(p *network.Peer, m *wire.Message) error {
	held := r.Anchor.Len()
	err := r.Feed.Hear(m.Summary, m.Entries)
	if r.Anchor.Len() > held {
		r.Sources.PeerBrought(p.Key)
	}
	return cmp.Or(err, r.Feed.HearNotice(m.AnchorNotice))
}

// Step saves the newest notice, and pushes whatever is new to the peers that ask for it.
func (r *Relay) Step() {
	r.Feed.Step()
	if !r.Relays || r.Jobs.Err() != nil {
		return
	}
	r.Sources.Step()
	notice, length := r.Feed.NewestNotice(), r.Anchor.Len()
	if length == r.entries && (notice == nil || notice.Signature == r.notice) {
		return
	}
	news, from := wire.News{}, length
	r.entries = length
	if notice != nil {
		news.AnchorNotice, r.notice = new(*notice), notice.Signature
	}
	var askers []chain.Key
	for _, p := range r.Sources.Askers(r.Self) {
		// A follower gets its entries from the tree, and has no use for notices.
		if !p.Status.InTree && (p.Status.Entries < length || notice != nil) {
			askers, from = append(askers, p.Key), min(from, p.Status.Entries)
		}
	}
	if len(askers) > 0 {
		news.Entries = r.Anchor.Entries(max(from, length-min(length, pushedTail)), pushedTail)
		r.Sockets.SendAll(askers, news.Alone())
	}
}
