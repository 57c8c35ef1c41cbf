package replica

import (
	"cmp"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/anchorcopy"
)

// pushedTail is the most entries in a push. A peer that lacks more pulls them.
const pushedTail = 16

// anchorNews is who brings this node the anchor's entries and notices early, and what it has passed on itself.
type anchorNews struct {
	sources *anchorcopy.Sources
	entries uint64
	notice  chain.Signature
}

func (r *Replica) openAnchorNews() {
	r.news = anchorNews{sources: anchorcopy.NewSources(&r.clock, r.table, r.cfg.Seed), entries: r.anchor.Len()}
}

// hearOfAnchor takes what a peer relays, and returns an error if that is forged.
func (r *Replica) hearOfAnchor(p *peer, m *wire.Message) error {
	held := r.anchor.Len()
	err := r.feed.Hear(m.Summary, m.Entries)
	if r.anchor.Len() > held {
		r.news.sources.PeerBrought(p.Key)
	}
	return cmp.Or(err, r.feed.HearNotice(m.AnchorNotice))
}

// passOnAnchorNews saves the newest notice, and pushes whatever is new to the peers that ask for it.
func (r *Replica) passOnAnchorNews() {
	r.feed.Step()
	if !r.cfg.Relay || r.jobs.Err() != nil {
		return
	}
	r.news.sources.Step()
	notice, length := r.feed.NewestNotice(), r.anchor.Len()
	if length == r.news.entries && (notice == nil || notice.Signature == r.news.notice) {
		return
	}
	m, from := new(wire.Message), length
	r.news.entries = length
	if notice != nil {
		m.AnchorNotice, r.news.notice = new(*notice), notice.Signature
	}
	var askers []chain.Key
	for _, p := range r.net.Connected() {
		// A follower gets its entries from the tree, and has no use for notices.
		if anchorcopy.Asks(p.Peer, r.self) && !p.Status.InTree && (p.Status.Entries < length || notice != nil) {
			askers, from = append(askers, p.Key), min(from, p.Status.Entries)
		}
	}
	if len(askers) > 0 {
		m.Entries = r.anchor.Entries(max(from, length-min(length, pushedTail)), pushedTail)
		r.cfg.Env.SendAll(askers, m)
	}
}

// AnchorNotice takes a notice from the anchor itself.
func (r *Replica) AnchorNotice(n *anchor.Notice) error { return r.feed.Notice(n) }

// SavedNotice returns the one on this node's disk, or nil if it adds nothing to the log.
func (r *Replica) SavedNotice() *anchor.Notice { return r.feed.SavedNotice() }

// PollMustWait reports that the node is still saving what the anchor last told it.
func (r *Replica) PollMustWait() bool { return r.feed.PollMustWait() }

// AnchorHolding returns what the node can tell the anchor that it holds.
func (r *Replica) AnchorHolding() remote.Holding {
	h := remote.Holding{Len: r.anchor.Len(), Hash: r.anchor.Hash(), Saved: r.AnchorSaved(), Able: r.Able(), Roll: r.feed.SavedRoll()}
	if n := r.SavedNotice(); n != nil {
		h.Noted = n.Block.Height
	}
	return h
}
